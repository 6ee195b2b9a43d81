"""A copy of one worker's block table, so that a new scheduler needs only its latest changes."""

from collections.abc import Collection, Iterable

import numpy as np

from splitserve.protocol.inventory import BlockList, ListBlocks
from splitserve.protocol.worker.blocks import BLOCK_STATE, BlockHeader


class WorkerMirror:
    def __init__(self, incarnation: int, kv_pool: str) -> None:
        self.identity = incarnation, kv_pool
        self.headers: dict[int, BlockHeader] = {}
        self.inventory_version = (
            0  # It has all changes up to this one. 0 until the last page arrives.
        )
        self._states = np.zeros(0, BLOCK_STATE)
        self._next_block = 0
        self._first_page_version = 0

    def build_query(self) -> ListBlocks:
        return ListBlocks(self.inventory_version, self._next_block)

    def advance_cursor(self, page: BlockList) -> None:
        if not self._next_block:
            self._first_page_version = page.inventory_version
        self._next_block = page.next_block
        if not page.next_block:
            self.inventory_version = self._first_page_version

    def apply_changes(self, headers: Iterable[BlockHeader], block_states: bytes) -> list[int]:
        """Return the blocks that have lost their header."""
        states = np.frombuffer(block_states, BLOCK_STATE)
        if len(states):
            is_kept = np.isin(self._states["block"], states["block"], invert=True, kind="table")
            kept_states = self._states.compress(is_kept).tobytes()
            self._states = np.frombuffer(kept_states + block_states, BLOCK_STATE)
        self.headers.update((header.block, header) for header in headers)
        unused_blocks = states["block"][states["generation"] == 0].tolist()
        return [block for block in unused_blocks if self.headers.pop(block, None)]

    def encode_states(self, blocks: Collection[int] | None = None) -> bytes:
        """Return `Report.block_states` for `blocks`, or for all."""
        if blocks is None:
            return self._states.tobytes()
        return self._states.compress(np.isin(self._states["block"], list(blocks))).tobytes()
