"""The grammar states that the last worker of a route keeps from one step to the next.

A mask is computed in the background, while the token before it passes through the other shards. A
row whose mask is missing still runs, and its `MaskStatus` makes the scheduler repeat it. The other
rows of its step are unaffected. See journal/constrained-decoding.md.
"""

from array import array
from collections import OrderedDict
from collections.abc import Mapping
from dataclasses import dataclass, field

from splitserve.protocol.worker.steps import ConstraintDelta, MaskStatus
from splitserve.tensor.device import Batch
from splitserve.worker.execution.sampling_records import EXPIRY_S, decompress_record
from splitserve.worker.interface import (
    ComputeMask,
    Effect,
    MaskJob,
)
from splitserve.worker.kv.step_plan import StepRejectedError

MAX_CONSTRAINT_COUNT = 1024

_Deltas = Mapping[int, ConstraintDelta]  # By output index.


@dataclass(slots=True)
class _Constraint:
    job: MaskJob  # The latest one.
    prompt_length: int
    token_ids: "array[int]" = field(default_factory=lambda: array("I"))
    submitted_count: int = 0  # Of `token_ids`, in `job` and the jobs before it.
    is_running: bool = False
    is_late: bool = False  # Steps no longer wait for `job`.
    expires_at: float = 0.0

    @property
    def last_position(self) -> int:
        return self.prompt_length + len(self.token_ids) - 1


class Constraints:
    def __init__(self, effects: list[Effect]) -> None:
        self._effects = effects
        self._constraints: OrderedDict[int, _Constraint] = OrderedDict()  # By key, oldest first.

    def apply_deltas(self, deltas: _Deltas, graph: str, now: float) -> None:
        """Update the grammar states of a step's constrained rows.

        Call it when a step arrives. Raises `StepRejectedError`.
        """
        for delta in deltas.values():
            if len(delta.token_ids) % 4:
                raise StepRejectedError("the token_ids of a constraint are truncated")
            constraint = self._constraints.pop(delta.key, None)
            if delta.grammar is not None:
                grammar = decompress_record(delta.grammar).decode(errors="replace")
                constraint = _Constraint(MaskJob(delta.key, graph, grammar), delta.position)
            if constraint and _merge_tokens(constraint, delta):
                self._constraints[delta.key] = constraint
                constraint.expires_at = now + EXPIRY_S
                if delta.grammar is not None:
                    self._submit_job(constraint)
                self._update_mask(constraint)
        self.evict_constraints(now)

    def is_mask_due(self, deltas: _Deltas) -> bool:
        """Return whether the step should wait, because a mask is running and not yet late."""
        constraints = filter(None, (self._constraints.get(item.key) for item in deltas.values()))
        return any(item.is_running and not item.is_late for item in constraints)

    def attach_masks(self, deltas: _Deltas, batch: Batch) -> dict[int, int]:
        """Set `batch.masks`, and return the step's `StepResult.mask_positions`."""
        masks, mask_positions = {}, {}
        for index, position in enumerate(batch.positions[batch.output_rows].tolist()):
            if index not in deltas:
                continue
            constraint = self._constraints.get(deltas[index].key)
            if constraint is None or constraint.last_position != position:
                position = MaskStatus.UNKNOWN
            elif constraint.is_running:
                position = MaskStatus.PENDING
            elif constraint.job.mask is None:
                position = MaskStatus.FAILED
            else:
                masks[index] = constraint.job.mask
            mask_positions[index] = int(position)
        batch.masks = masks
        return mask_positions

    def append_outputs(
        self, deltas: _Deltas, mask_positions: dict[int, int], outputs: bytes
    ) -> None:
        """Start on the masks that follow the tokens of a finished step."""
        for index, position in mask_positions.items():
            constraint = self._constraints.get(deltas[index].key)
            if constraint and constraint.last_position == position:
                constraint.token_ids.frombytes(outputs[4 * index : 4 * index + 4])
                self._update_mask(constraint)

    def finish_job(self, job: MaskJob) -> None:
        constraint = self._constraints.get(job.key)
        if constraint and constraint.job is job:
            constraint.is_running = False
            self._update_mask(constraint)

    def record_timeout(self, job: MaskJob) -> None:
        constraint = self._constraints.get(job.key)
        if constraint and constraint.job is job:
            constraint.is_late = True

    def evict_constraints(self, now: float) -> None:
        while self._constraints:
            oldest = next(iter(self._constraints.values()))
            if len(self._constraints) <= MAX_CONSTRAINT_COUNT and now < oldest.expires_at:
                return
            self._constraints.popitem(last=False)

    def _update_mask(self, constraint: _Constraint) -> None:
        if not constraint.is_running and constraint.submitted_count < len(constraint.token_ids):
            self._submit_job(constraint)

    def _submit_job(self, constraint: _Constraint) -> None:
        new_token_ids = constraint.token_ids[constraint.submitted_count :]
        constraint.job = constraint.job.create_successor(new_token_ids)
        constraint.submitted_count, constraint.is_running = len(constraint.token_ids), True
        constraint.is_late = False
        self._effects.append(ComputeMask(constraint.job))


def _merge_tokens(constraint: _Constraint, delta: ConstraintDelta) -> bool:
    """Append the new tokens of `delta`. Return False if it contradicts the known ones."""
    start, token_ids = delta.position - constraint.prompt_length, array("I", delta.token_ids)
    known_ids = constraint.token_ids[start : start + len(token_ids)]
    if not 0 <= start <= len(constraint.token_ids) or token_ids[: len(known_ids)] != known_ids:
        return False
    constraint.token_ids += token_ids[len(known_ids) :]
    return True
