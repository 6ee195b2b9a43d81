"""Joins each `ChainedStep` with its source step's outputs, which may arrive in either order."""

import contextlib
from typing import TypeVar

from splitserve.rpc.worker_messages import ChainedStep, Step, StepResult

# An entry is needed for about one step time. Losing one delays a step, or runs it twice.
MAX_ENTRIES = 64
DISCARD_INTERVAL_S = 5.0  # Entries hold token ids, which must not outlive their session for long.

_StepKey = tuple[int, int, int]  # The route's last worker, the epoch and the step id.
_Value = TypeVar("_Value")


class ChainedSteps:
    """Each `add_` method returns the step to start now, if any."""

    def __init__(self) -> None:
        self._steps_by_source: dict[_StepKey, ChainedStep] = {}
        self._outputs: dict[_StepKey, bytes] = {}
        self._started: dict[_StepKey, None] = {}
        self._discard_at = 0.0

    def add_chained_step(self, chained: ChainedStep) -> Step | None:
        source = chained.step.route[-1], chained.step.epoch, chained.source_step_id
        _insert_entry(self._steps_by_source, source, chained)
        return self._join_outputs(source)

    def add_result(self, result: StepResult, sender_id: int) -> Step | None:
        source = sender_id, result.epoch, result.step_id
        _insert_entry(self._outputs, source, result.outputs)
        return self._join_outputs(source)

    def add_complete_step(self, step: Step) -> Step | None:
        key = step.route[-1], step.epoch, step.step_id
        if key in self._started:
            return None
        _insert_entry(self._started, key, None)
        return step

    def handle_tick(self, now: float) -> None:
        if now >= self._discard_at:
            self._discard_at = now + DISCARD_INTERVAL_S
            self.discard_inputs()

    def discard_inputs(self) -> None:
        self._steps_by_source.clear()
        self._outputs.clear()

    def _join_outputs(self, source: _StepKey) -> Step | None:
        if source in self._steps_by_source and source in self._outputs:
            chained, outputs = self._steps_by_source.pop(source), self._outputs.pop(source)
            # If the two do not fit, the complete step follows or the coordinator retries.
            with contextlib.suppress(IndexError, ValueError):
                return self.add_complete_step(chained.fill_inputs(outputs))
        return None


def _insert_entry(entries: dict[_StepKey, _Value], key: _StepKey, value: _Value) -> None:
    entries[key] = value
    if len(entries) > MAX_ENTRIES:
        del entries[next(iter(entries))]
