"""The thread that runs graphs, one at a time, and the emulation of a slower device."""

import asyncio
import contextlib
import ctypes
import math
import sys
import threading
import time
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import NamedTuple

from splitserve.errors import UserError
from splitserve.tensor.device import Batch, Device, DeviceError
from splitserve.worker.interface import RunResult

_REFERENCE_POSITION = 8000
_PR_SET_TIMERSLACK = 29
# This thread and the event loop wake before an emulated step ends, by a quantile of the time that
# waking takes on this host. See journal/step-overhead.md.
_WAKE_UP_QUANTILE = 0.8
_LEAD_ADJUSTMENT_S = 0.00001
_MAX_LEAD_S = 0.001


class StepTime(NamedTuple):
    """The minimum duration of a step, per layer."""

    base_ms: float
    row_ms: float
    context_ms: float  # Per row at `_REFERENCE_POSITION`; proportional to the position.

    def compute_duration(self, layer_count: int, positions: list[int]) -> float:
        """Return seconds."""
        context_ms = self.context_ms * sum(positions) / _REFERENCE_POSITION
        return layer_count * (self.base_ms + self.row_ms * len(positions) + context_ms) / 1000


def parse_step_time(text: str) -> StepTime:
    with contextlib.suppress(ValueError):
        values = [float(part) for part in text.split(",")]
        if len(values) == 3 and all(0 <= value < math.inf for value in values):
            return StepTime(*values)
    raise UserError(
        f"--step-time is {text!r}, expected three non-negative numbers: BASE_MS,ROW_MS,CONTEXT_MS"
    )


class DeviceThread:
    """Create it, and call its methods, on the event loop. `handle_result` runs there too."""

    def __init__(
        self, device: Device, step_time: StepTime | None, handle_result: Callable[[RunResult], None]
    ) -> None:
        self._device = device
        self._step_time = step_time
        self._handle_result = handle_result
        self._loop = asyncio.get_running_loop()
        # A job runs on the thread, and returns a callback for the event loop.
        self._jobs: SimpleQueue[Callable[[], Callable[[], None]] | None] = SimpleQueue()
        self._idle_at = 0.0
        self._wake_up_lead_s = 0.0

    async def run_jobs(self) -> None:
        """Run until cancelled. An unexpected error on the thread is raised here."""
        failure: asyncio.Future[None] = self._loop.create_future()
        # A daemon, so that a hung device cannot block the exit.
        threading.Thread(
            target=self._run_thread, args=[failure], name="device", daemon=True
        ).start()
        try:
            await failure
        finally:
            self._jobs.put(None)

    def submit_run(self, graph: str, batch: Batch, layer_count: int) -> None:
        self._jobs.put(partial(self._run_graph, graph, batch, layer_count, time.monotonic()))

    async def wait_until_idle(self) -> None:
        """Return once the result of every run submitted so far has been handled."""
        idle = asyncio.Event()
        self._jobs.put(lambda: idle.set)
        await idle.wait()

    def _run_thread(self, failure: asyncio.Future[None]) -> None:
        if sys.platform == "linux":  # The default timer slack adds 50 µs to each sleep.
            ctypes.CDLL(None).prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(1))
        while job := self._jobs.get():
            try:
                callback = job()
            except Exception as error:
                callback = partial(failure.set_exception, error)
            with contextlib.suppress(RuntimeError):  # The event loop closes first at shutdown.
                self._loop.call_soon_threadsafe(callback)

    def _run_graph(
        self, graph: str, batch: Batch, layer_count: int, submitted_at: float
    ) -> Callable[[], None]:
        _sleep_until(self._idle_at)
        started_at = deadline = max(submitted_at, self._idle_at)
        outputs: bytes | DeviceError
        is_overrun = False
        try:
            outputs = self._device.run_graph(graph, batch)
        except DeviceError as error:
            outputs = error
        else:
            if self._step_time:
                deadline += self._step_time.compute_duration(layer_count, batch.positions.tolist())
                is_overrun = time.monotonic() > deadline
                _sleep_until(deadline - self._wake_up_lead_s)
        self._idle_at = max(deadline, time.monotonic())
        result = RunResult(outputs, self._idle_at - started_at, is_overrun)
        return partial(self._deliver_result, result, deadline)

    def _deliver_result(self, result: RunResult, deadline: float) -> None:
        if not result.is_overrun:
            is_late = time.monotonic() > deadline
            lead_s = self._wake_up_lead_s + (is_late + _WAKE_UP_QUANTILE - 1) * _LEAD_ADJUSTMENT_S
            self._wake_up_lead_s = min(lead_s, _MAX_LEAD_S)
        while time.monotonic() < deadline:  # At most `_MAX_LEAD_S`; a sleep would overshoot.
            pass
        self._handle_result(result)


def _sleep_until(deadline: float) -> None:
    if (remaining_s := deadline - time.monotonic()) > 0:
        time.sleep(remaining_s)
