"""How much of each KV block each worker of a group holds.

These are hints: workers check every access themselves, so a wrong hint costs a retry.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from splitserve.protocol.worker import BLOCK_STATE, SEGMENT, BlockCopy, DropBlocks, Route
from splitserve.scheduler.sequence import Block


class KvInventory:
    def __init__(self, block_count: int, block_size: int) -> None:
        self.block_size = block_size
        self.generations = np.zeros(block_count, np.int64)
        self._applied_lengths = np.zeros((0, block_count), np.int16)
        self._finished_segments: defaultdict[Route, list[bytes]] = defaultdict(list)
        self._held_generations = np.zeros((0, block_count), np.int64)
        self._rows: dict[int, int] = {}

    def reset_worker(self, worker_id: int) -> None:
        if worker_id not in self._rows:
            self._rows[worker_id] = len(self._rows)
            self._applied_lengths = np.pad(self._valid_lengths, ((0, 1), (0, 0)))
            self._held_generations = np.pad(self._held_generations, ((0, 1), (0, 0)))
        row = self._rows[worker_id]
        self._valid_lengths[row] = self._held_generations[row] = 0

    def reset_block(self, block: int, generation: int) -> None:
        self.generations[block] = generation
        self._valid_lengths[:, block] = 0

    def get_lengths(self, worker_id: int) -> NDArray[np.int16]:
        return self._valid_lengths[self._rows[worker_id], :]

    def get_max_lengths(self, worker_ids: Iterable[int]) -> NDArray[np.int16]:
        lengths: NDArray[np.int16] = self._valid_lengths[self._get_rows(worker_ids)].max(
            axis=0, initial=0
        )
        return lengths

    def get_max_length(self, block: int) -> int:
        return int(self._valid_lengths[:, block].max())

    def count_computed_tokens(self, chain: Sequence[Block]) -> dict[int, int]:
        """Return, per worker, how many leading tokens of `chain` have KV."""
        lengths = self._valid_lengths[:, [block.header.block for block in chain]]
        follows_full_blocks = np.logical_and.accumulate(lengths[:, :-1] == self.block_size, axis=1)
        counts = lengths[:, 0] + (lengths[:, 1:] * follows_full_blocks).sum(axis=1)
        return dict(zip(self._rows, counts.tolist(), strict=True))

    def plan_drops(self, worker_id: int, next_generation: int) -> Iterator[DropBlocks]:
        """Yield the commands that erase what a worker holds and no sequence can use."""
        held = self._held_generations[self._rows[worker_id]]
        blocks = np.flatnonzero((held != self.generations) & (held != 0))
        drops: defaultdict[bool, list[tuple[int, int]]] = defaultdict(list)
        for block, generation in zip(blocks.tolist(), held[blocks].tolist(), strict=True):
            is_final = generation < (int(self.generations[block]) or next_generation)
            drops[is_final].append((block, generation))
        for is_final, pairs in drops.items():
            yield DropBlocks(pairs, is_final)

    def apply_states(self, worker_id: int, block_states: bytes) -> None:
        states = np.frombuffer(block_states, BLOCK_STATE)
        is_current = states["generation"] == self.generations[states["block"]]
        self.get_lengths(worker_id)[states["block"]] = states["valid_length"] * is_current
        self._held_generations[self._rows[worker_id], states["block"]] = states["generation"]

    def apply_step(self, route: Route, segments: bytes) -> None:
        """Takes effect at the next access, so that it does not delay the route's next step."""
        self._finished_segments[route].append(segments)

    def apply_copy(self, worker_ids: Iterable[int], copy: BlockCopy) -> None:
        rows = self._get_rows(worker_ids)
        self._valid_lengths[rows, copy.target.block] = np.minimum(
            self._valid_lengths[rows, copy.source], copy.token_count
        )

    @property
    def _valid_lengths(self) -> NDArray[np.int16]:
        lengths = self._applied_lengths
        while self._finished_segments:
            route, parts = self._finished_segments.popitem()
            segments = np.frombuffer(b"".join(parts), SEGMENT)
            is_current = self.generations[segments["block"]] == segments["generation"]
            ends = segments["position"] % self.block_size + segments["row_count"]
            cells = np.array(self._get_rows(route))[:, None], segments["block"]
            np.maximum.at(lengths, cells, (is_current * ends).astype(np.int16))
        return lengths

    def _get_rows(self, worker_ids: Iterable[int]) -> list[int]:
        return [self._rows[worker_id] for worker_id in worker_ids]
