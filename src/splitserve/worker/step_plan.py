"""Checks a step against the KV block rules, and turns it into a batch for the device."""

from dataclasses import dataclass, field
from functools import cached_property
from itertools import chain

import numpy as np

from splitserve.rpc.worker_messages import NO_BLOCK, BlockHeader, Segment, Step
from splitserve.tensor.device import Batch
from splitserve.worker.blocks import BlockTable
from splitserve.worker.peer_messages import KvRange

MAX_STEP_ROWS = 8192


class StepRejectedError(Exception):
    def __init__(self, reason: str, block_states: bytes = b"") -> None:
        super().__init__(reason)
        self.block_states = block_states


@dataclass(eq=False)
class StepPlan:
    batch: Batch
    new_headers: dict[int, BlockHeader]  # Of the blocks that the step resets.
    new_ranges: list[KvRange]  # The positions that become valid.
    chains: list[list[int]]  # Per segment, from the sequence's first block to its own.
    damaged_blocks: list[int] = field(default_factory=list)  # Found while the step was submitted.

    @cached_property
    def pinned_blocks(self) -> set[int]:
        return set(chain.from_iterable(self.chains))


def plan_step(table: BlockTable, step: Step) -> StepPlan:
    """Return the plan or raise `StepRejectedError`. No block changes in either case."""
    _check_bounds(table, step)
    return _Planner(table, step).build_plan()


def count_rows(step: Step) -> int:
    return sum(segment.row_count for segment in step.segments)


def _check_bounds(table: BlockTable, step: Step) -> None:
    if not 1 <= (row_count := count_rows(step)) <= MAX_STEP_ROWS:
        raise StepRejectedError(f"the step has {row_count} rows, expected 1 to {MAX_STEP_ROWS}")
    for segment in step.segments:
        if not (
            table.is_in_range(segment.block)
            and 0 <= segment.position < table.block_count * table.block_size
            and 0 < segment.row_count <= table.block_size - segment.position % table.block_size
        ):
            raise StepRejectedError(
                f"segment out of bounds: block {segment.block}, position {segment.position}, "
                f"row_count {segment.row_count}"
            )


class _Planner:
    """Sees the table as it will be after the step's headers and the segments checked so far."""

    def __init__(self, table: BlockTable, step: Step) -> None:
        self._table = table
        self._step = step
        self._new_headers = {
            header.block: header
            for header in step.headers
            if table.can_assign(header)
            and any(segment.block == header.block for segment in step.segments)
        }
        self._new_lengths: dict[int, int] = {}
        self._failures: dict[int, str] = {}

    def build_plan(self) -> StepPlan:
        chains: list[list[int]] = []
        new_ranges: list[KvRange] = []
        write_mask: list[bool] = []
        for segment in self._step.segments:
            block, generation = segment.block, segment.generation
            depth, offset = divmod(segment.position, self._table.block_size)
            header, valid_length = self._check_block(block, generation, offset)
            if header is None:
                continue
            chains.append([*self._resolve_ancestors(header, depth), block])
            new_count = max(offset + segment.row_count - valid_length, 0)
            write_mask += [False] * (segment.row_count - new_count) + [True] * new_count
            if new_count:
                new_ranges.append(KvRange(block, generation, valid_length, new_count))
                self._new_lengths[block] = valid_length + new_count
        if self._failures:
            block, reason = next(iter(self._failures.items()))
            states = self._table.encode_states(self._failures)
            raise StepRejectedError(f"block {block} {reason}", states)
        batch = _build_batch(self._step.segments, self._step.inputs, chains, write_mask)
        return StepPlan(batch, self._new_headers, new_ranges, chains)

    def _check_block(
        self, block: int, generation: int, required_length: int
    ) -> tuple[BlockHeader | None, int]:
        """Return the header, or None for another generation, and the valid length."""
        header = self._new_headers.get(block) or self._table.headers.get(block)
        if header is None or header.generation != generation:
            actual = header.generation if header else 0
            self._failures[block] = f"has generation {actual}, expected {generation}"
            return None, 0
        length = self._new_lengths.get(block) or self._table.get_valid_length(block, generation)
        if length < required_length:
            self._failures[block] = f"has valid length {length}, expected {required_length}"
        return header, length

    def _resolve_ancestors(self, header: BlockHeader, depth: int) -> list[int]:
        block, reset_blocks = header.block, self._new_headers.keys()
        ancestors = self._table.get_full_ancestors(block)
        if (
            ancestors is None
            or len(ancestors) != depth
            or (reset_blocks and not reset_blocks.isdisjoint([block, *ancestors]))
        ):
            ancestors = self._walk_chain(header, depth)
            if not self._failures and reset_blocks.isdisjoint([block, *ancestors]):
                self._table.cache_ancestors(block, ancestors)
        return ancestors

    def _walk_chain(self, tail: BlockHeader, depth: int) -> list[int]:
        ancestors: list[int] = []
        header = tail
        while header.parent != NO_BLOCK and len(ancestors) < depth:
            parent, _ = self._check_block(
                header.parent, header.parent_generation, self._table.block_size
            )
            if parent is None:
                return []
            ancestors.append(parent.block)
            header = parent
        if header.parent != NO_BLOCK or len(ancestors) != depth:
            self._failures[tail.block] = f"does not have the {depth} ancestors of its position"
        return ancestors[::-1]


def _build_batch(
    segments: list[Segment], inputs: bytes, chains: list[list[int]], write_mask: list[bool]
) -> Batch:
    positions: list[int] = []
    table_indices: list[int] = []
    output_rows = []
    block_tables = np.zeros((len(chains), max(map(len, chains))), np.int32)
    for index, (segment, blocks) in enumerate(zip(segments, chains, strict=True)):
        block_tables[index, : len(blocks)] = blocks
        positions += range(segment.position, segment.position + segment.row_count)
        table_indices += [index] * segment.row_count
        if segment.sampling:
            output_rows.append(len(positions) - 1)
    return Batch(
        inputs=inputs,
        positions=np.array(positions, np.int32),
        table_indices=np.array(table_indices, np.int32),
        block_tables=block_tables,
        write_mask=np.array(write_mask, np.bool_),
        output_rows=np.array(output_rows, np.int32),
        sampling=[segment.sampling for segment in segments if segment.sampling],
    )
