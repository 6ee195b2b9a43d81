"""Joins each `ChainedStep` with the results of its sources, which may arrive before or after it."""

import contextlib
from functools import reduce
from typing import TypeVar

from splitserve.protocol.worker.steps import ChainedStep, Step, StepResult

# An entry is needed for a few step times. Losing one delays a step, or runs it twice.
MAX_ENTRIES = 64
EXPIRY_S = 5.0  # Entries hold token ids, which must not outlive their session for long.

_StepKey = tuple[int, int, int]  # The route's last worker, the epoch and the step id.
_Value = TypeVar("_Value")


class ChainedSteps:
    def __init__(self) -> None:
        self._waiting: dict[_StepKey, ChainedStep] = {}
        self._results: dict[_StepKey, StepResult] = {}
        self._started: dict[_StepKey, None] = {}
        self._old_keys: list[_StepKey] = []
        self._discard_at = 0.0

    def add_chained_step(self, chained: ChainedStep) -> list[Step]:
        """Return the steps to start now, in order."""
        _insert_entry(self._waiting, _get_key(chained.step), chained)
        return self._take_ready_steps([chained])

    def add_result(self, result: StepResult, sender_id: int) -> list[Step]:
        """Return the steps to start now, in order."""
        _insert_entry(self._results, (sender_id, result.epoch, result.step_id), result)
        return self._take_ready_steps(list(self._waiting.values()))

    def claim_step(self, step: Step) -> bool:
        """Record that a complete step starts. Return False if it has started before."""
        key = _get_key(step)
        self._waiting.pop(key, None)
        is_new = key not in self._started
        _insert_entry(self._started, key, None)
        return is_new

    def handle_tick(self, now: float) -> None:
        """Keep recent entries: later steps would overtake a discarded one."""
        if now >= self._discard_at:
            self._discard_at = now + EXPIRY_S / 2
            for key in self._old_keys:
                self._waiting.pop(key, None)
                self._results.pop(key, None)
            self._old_keys = [*self._waiting, *self._results]

    def discard_inputs(self) -> None:
        self._waiting.clear()
        self._results.clear()

    def _take_ready_steps(self, candidates: list[ChainedStep]) -> list[Step]:
        steps = []
        for chained in candidates:
            last_worker_id, epoch, _ = _get_key(chained.step)
            keys = [(last_worker_id, epoch, step_id) for step_id in chained.sources]
            if all(map(self._results.__contains__, keys)):
                # If a result does not fit, the complete step follows or the coordinator retries.
                with contextlib.suppress(IndexError, ValueError):
                    results = map(self._results.__getitem__, keys)
                    steps.append(reduce(ChainedStep.apply_result, results, chained).step)
        return list(filter(self.claim_step, steps))


def _get_key(step: Step) -> _StepKey:
    return step.route[-1], step.epoch, step.step_id


def _insert_entry(entries: dict[_StepKey, _Value], key: _StepKey, value: _Value) -> None:
    entries[key] = value
    if len(entries) > MAX_ENTRIES:
        del entries[next(iter(entries))]
