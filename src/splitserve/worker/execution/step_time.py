"""Emulates a slower device: holds each result until its step time has passed. Linux only."""

import asyncio
import contextlib
import ctypes
import math
import os
import struct
import sys
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from splitserve.errors import UserError
from splitserve.tensor.device import Batch, DeviceError
from splitserve.worker.execution.device_thread import DeviceThread, GraphDevice, ResultHandler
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


@dataclass(slots=True)
class _Run:
    graphs: tuple[str, ...]
    batch: Batch
    started_at: float  # When it was submitted, or when the previous run ended if that is later.
    deadline: float = 0.0
    computed_at: float = 0.0
    outputs: bytes | DeviceError = b""
    # The end of the kernels and the deadline both try to acquire it. The later one ends the run.
    latch: threading.Lock = field(default_factory=threading.Lock)
    waiters: tuple[asyncio.Event, ...] = ()


class StepTimeEmulator(DeviceThread):
    """Makes each run take at least `step_time`. Unless it overruns, the event loop wakes once."""

    def __init__(
        self, step_time: StepTime, device: GraphDevice, handle_result: ResultHandler
    ) -> None:
        super().__init__(device, handle_result)
        self._step_time = step_time
        self._timer = PreciseTimer(self._handle_deadline)
        self._runs: deque[_Run] = deque()  # Only the first has started.

    def submit_run(self, graphs: tuple[str, ...], batch: Batch) -> None:
        self._runs.append(_Run(graphs, batch, time.monotonic()))
        if len(self._runs) == 1:
            self._start_run(self._runs[0])

    async def wait_until_idle(self) -> None:
        if self._runs:
            idle = asyncio.Event()
            self._runs[-1].waiters += (idle,)
            await idle.wait()

    def _start_run(self, run: _Run) -> None:
        run.started_at = max(run.started_at, self._idle_at)
        duration_s = self._step_time.compute_duration(len(run.graphs), run.batch.positions.tolist())
        run.deadline = run.started_at + duration_s
        self._timer.set_deadline(run.deadline)
        self._jobs.put(partial(self._run_kernels, run))

    def _run_kernels(self, run: _Run) -> Callable[[], None] | None:
        """Run on the device thread."""
        run.outputs = self._compute_outputs(run.graphs, run.batch)
        run.computed_at = time.monotonic()
        return None if run.latch.acquire(blocking=False) else self._finish_run

    def _handle_deadline(self) -> None:
        if not self._runs[0].latch.acquire(blocking=False):
            self._finish_run()

    def _finish_run(self) -> None:
        run = self._runs[0]
        self._idle_at = max(run.deadline, run.computed_at)
        is_overrun = run.computed_at > run.deadline
        try:
            self._handle_result(RunResult(run.outputs, self._idle_at - run.started_at, is_overrun))
        finally:
            for waiter in self._runs.popleft().waiters:
                waiter.set()
            # Started any earlier, the thread would hold the GIL while the result is being sent.
            if self._runs:
                self._start_run(self._runs[0])


class PreciseTimer:
    """Calls `callback` at each deadline on the event loop, whose own timers round to 1 ms."""

    def __init__(self, callback: Callable[[], None]) -> None:
        self._callback = callback
        self._deadline = 0.0
        self._lead_s = 0.0
        self._descriptor = _LIBC.timerfd_create(time.CLOCK_MONOTONIC, os.O_CLOEXEC)
        asyncio.get_running_loop().add_reader(self._descriptor, self._handle_expiry)
        weakref.finalize(self, os.close, self._descriptor)

    def set_deadline(self, deadline: float) -> None:
        """Call it only after the callback for the previous deadline has started."""
        self._deadline = deadline
        expiry = divmod(math.ceil((deadline - self._lead_s) * 1e9), 10**9)
        setting = _ITIMERSPEC.pack(0, 0, *expiry)
        _LIBC.timerfd_settime(self._descriptor, _TFD_TIMER_ABSTIME, setting, None)

    def _handle_expiry(self) -> None:
        os.read(self._descriptor, 8)
        is_late = time.monotonic() > self._deadline
        lead_s = self._lead_s + (is_late + _WAKE_UP_QUANTILE - 1) * _LEAD_ADJUSTMENT_S
        self._lead_s = min(lead_s, _MAX_LEAD_S)
        while time.monotonic() < self._deadline:  # A sleep would overshoot.
            pass
        self._callback()
