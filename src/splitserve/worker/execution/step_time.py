"""Emulates a slower device: holds each result until its step time has passed. Linux only."""

import asyncio
import contextlib
import ctypes
import math
import os
import struct
import sys
import time
import weakref
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from splitserve.errors import UserError
from splitserve.tensor.device import Batch
from splitserve.worker.execution.device_thread import (
    DeviceThread,
    GraphDevice,
    GraphRunner,
    ResultHandler,
)
from splitserve.worker.interface import RunResult

_REFERENCE_POSITION = 8000
# The event loop wakes before an emulated step ends, by a quantile of the time that waking takes on
# this host. See journal/step-overhead.md.
_WAKE_UP_QUANTILE = 0.8
_LEAD_ADJUSTMENT_S = 0.00001
_MAX_LEAD_S = 0.001

_LIBC = ctypes.PyDLL(None)
_TFD_TIMER_ABSTIME = 1
_ITIMERSPEC = struct.Struct("4l")


class StepTime(NamedTuple):
    """The minimum duration of a step, per layer."""

    base_ms: float
    row_ms: float
    context_ms: float  # Per row at `_REFERENCE_POSITION`; proportional to the position.

    @property
    def speed(self) -> float:
        """The layers per second of a step with one row."""
        return 1 / max(self.compute_duration(1, [_REFERENCE_POSITION]), 1e-6)

    def compute_duration(self, layer_count: int, positions: list[int]) -> float:
        """Return seconds."""
        context_ms = self.context_ms * sum(positions) / _REFERENCE_POSITION
        return layer_count * (self.base_ms + self.row_ms * len(positions) + context_ms) / 1000


def parse_step_time(text: str) -> StepTime:
    if sys.platform != "linux":
        raise UserError(f"--step-time requires Linux, but the platform is {sys.platform}")
    with contextlib.suppress(ValueError):
        values = [float(part) for part in text.split(",")]
        if len(values) == 3 and all(0 <= value < math.inf for value in values):
            return StepTime(*values)
    raise UserError(
        f"--step-time is {text!r}, expected three non-negative numbers: BASE_MS,ROW_MS,CONTEXT_MS"
    )


class _RunTiming(NamedTuple):
    deadline: float
    duration_s: float
    is_overrun: bool


class StepTimeEmulator(GraphRunner):
    """Wraps a device, so that each of its runs takes at least `step_time`."""

    def __init__(
        self, step_time: StepTime, device: GraphDevice, handle_result: ResultHandler
    ) -> None:
        self._step_time = step_time
        self._device = device
        self._handle_result = handle_result
        self._thread = DeviceThread(self, self._delay_result)
        self._timer = PreciseTimer()
        self._submission_times: deque[float] = deque()
        self._timings: deque[_RunTiming] = deque()
        self._idle_at = 0.0

    async def run_jobs(self) -> None:
        await self._thread.run_jobs()

    def submit_run(self, graphs: tuple[str, ...], batch: Batch) -> None:
        self._submission_times.append(time.monotonic())
        self._thread.submit_run(graphs, batch)

    async def wait_until_idle(self) -> None:
        await self._thread.wait_until_idle()
        idle = asyncio.Event()
        self._timer.call_at(0.0, idle.set)
        await idle.wait()

    def run_graphs(self, graphs: tuple[str, ...], batch: Batch) -> bytes:
        """Run on the device thread, once the previous run's step time has passed."""
        submitted_at = self._submission_times.popleft()
        if (remaining_s := self._idle_at - time.monotonic()) > 0:
            time.sleep(remaining_s)
        started_at = deadline = max(submitted_at, self._idle_at)
        is_overrun = False
        try:
            outputs = self._device.run_graphs(graphs, batch)
            deadline += self._step_time.compute_duration(len(graphs), batch.positions.tolist())
            is_overrun = time.monotonic() > deadline
            return outputs
        finally:
            self._idle_at = max(deadline, time.monotonic())
            self._timings.append(_RunTiming(deadline, self._idle_at - started_at, is_overrun))

    def _delay_result(self, result: RunResult) -> None:
        deadline, result.duration_s, result.is_overrun = self._timings.popleft()
        self._timer.call_at(deadline, partial(self._handle_result, result))


class PreciseTimer:
    """Runs callbacks in order on the event loop, whose own timers round to 1 ms."""

    def __init__(self) -> None:
        self._callbacks: deque[tuple[float, Callable[[], None]]] = deque()
        self._lead_s = 0.0
        self._descriptor = _LIBC.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        asyncio.get_running_loop().add_reader(self._descriptor, self._handle_expiry)
        weakref.finalize(self, os.close, self._descriptor)

    def call_at(self, deadline: float, callback: Callable[[], None]) -> None:
        self._callbacks.append((deadline, callback))
        if len(self._callbacks) == 1:
            self._run_due_callbacks()

    def _handle_expiry(self) -> None:
        os.read(self._descriptor, 8)
        is_late = time.monotonic() > self._callbacks[0][0]
        lead_s = self._lead_s + (is_late + _WAKE_UP_QUANTILE - 1) * _LEAD_ADJUSTMENT_S
        self._run_due_callbacks()
        self._lead_s = min(lead_s, _MAX_LEAD_S)

    def _run_due_callbacks(self) -> None:
        try:
            while self._callbacks and time.monotonic() >= self._callbacks[0][0] - self._lead_s:
                deadline, callback = self._callbacks.popleft()
                while time.monotonic() < deadline:  # A sleep would overshoot.
                    pass
                callback()
        finally:
            if self._callbacks:
                expiry = divmod(math.ceil((self._callbacks[0][0] - self._lead_s) * 1e9), 10**9)
                setting = _ITIMERSPEC.pack(0, 0, *expiry)
                _LIBC.timerfd_settime(self._descriptor, _TFD_TIMER_ABSTIME, setting, None)
