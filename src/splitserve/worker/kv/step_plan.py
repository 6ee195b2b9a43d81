"""Checks a step against the KV block rules, and turns it into a batch for the device."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from splitserve.protocol.worker.blocks import BlockHeader
from splitserve.protocol.worker.steps import SEGMENT, Step
from splitserve.tensor.device import Batch
from splitserve.worker.kv import block_rules
from splitserve.worker.kv.block_rules import Failure, Indices
from splitserve.worker.kv.blocks import BlockTable

MAX_STEP_ROWS = 8192
MAX_CACHED_PLANS = 16


class StepRejectedError(Exception):
    def __init__(self, reason: str, block_states: bytes = b"") -> None:
        super().__init__(reason)
        self.block_states = block_states


@dataclass(slots=True, eq=False)
class StepPlan:
    layers: range
    batch: Batch
    new_headers: dict[int, BlockHeader]  # Of the blocks that the step resets.
    new_extents: Indices  # The positions that become valid.
    read_blocks: Indices  # Every block of every segment's chain.
    damaged_blocks: list[int]  # Found while the step was submitted.


class StepPlanner:
    """Checks steps before their inputs arrive. A plan holds until one of its blocks changes."""

    def __init__(self, table: BlockTable) -> None:
        self._table = table
        # By segments and layers, oldest first, each with the inventory version at its check.
        self._plans: dict[tuple[bytes, range], tuple[StepPlan, int]] = {}

    def prepare_plan(self, step: Step, layers: range) -> bool:
        """Return False if the step fails the check so far."""
        if step.headers:  # Their validity depends on tombstones too, which have no version.
            return True
        try:
            plan = plan_step(self._table, step, layers)
        except StepRejectedError:
            return False
        plan.batch.inputs = b""  # The cache has no expiry, so it must not hold token ids.
        self._plans[step.segments, layers] = plan, self._table.inventory_version
        if len(self._plans) > MAX_CACHED_PLANS:
            del self._plans[next(iter(self._plans))]
        return True

    def take_plan(self, step: Step, layers: range, sampling: Sequence[bytes]) -> StepPlan:
        """Equivalent to `plan_step`."""
        if not step.headers and (entry := self._plans.pop((step.segments, layers), None)):
            plan, version = entry
            if not block_rules.has_changed_block(self._table.changed_at, plan.read_blocks, version):
                plan.batch.inputs, plan.batch.sampling = step.inputs, sampling
                return plan
        return plan_step(self._table, step, layers, sampling)


def plan_step(
    table: BlockTable, step: Step, layers: range, sampling: Sequence[bytes] = ()
) -> StepPlan:
    """Return the plan or raise `StepRejectedError`. No block changes in either case."""
    blocks, segments, block_size = table.blocks, step.segments, table.block_size
    row_count = block_rules.count_segment_rows(segments, table.block_count, block_size)
    if row_count < 0:
        raise StepRejectedError("a segment is truncated or out of bounds")
    if not 1 <= row_count <= MAX_STEP_ROWS:
        raise StepRejectedError(f"the step has {row_count} rows, expected 1 to {MAX_STEP_ROWS}")

    new_headers = _select_new_headers(table, step) if step.headers else {}
    previous_states = table.preview_headers(new_headers)
    try:
        lengths = table.get_lengths(layers)
        failures, new_extents = block_rules.check_segments(blocks, lengths, segments, block_size)
        if not failures:
            indices = block_rules.index_rows(blocks, segments, block_size, new_extents)
            batch = Batch(step.inputs, *indices[:5], sampling)
            return StepPlan(layers, batch, new_headers, new_extents, indices[5], [])
    finally:
        table.restore_states(previous_states)
    block, failure, expected = failures[0]
    name = Failure(failure).name.lower().replace("_", " ")
    states = table.encode_states(list(dict.fromkeys(block for block, _, _ in failures)))
    raise StepRejectedError(f"block {block} does not have {name} {expected}", states)


def _select_new_headers(table: BlockTable, step: Step) -> dict[int, BlockHeader]:
    written_blocks = set(np.frombuffer(step.segments, SEGMENT)["block"].tolist())
    return {
        header.block: header
        for header in step.headers
        if header.block in written_blocks and table.can_assign(header, step.epoch)
    }
