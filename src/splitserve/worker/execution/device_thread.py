"""The thread that runs graphs, one at a time."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue

from splitserve.tensor.device import Batch, Device, DeviceError
from splitserve.worker.execution.step_time import PreciseTimer, StepTime
from splitserve.worker.interface import RunResult

# A job runs on the thread. It returns a time, and a callback for the event loop to run then.
_Completion = tuple[float, Callable[[], None]]


class DeviceThread:
    """Create it, and call its methods, on the event loop. `handle_result` runs there too."""

    def __init__(
        self, device: Device, step_time: StepTime | None, handle_result: Callable[[RunResult], None]
    ) -> None:
        self._device = device
        self._step_time = step_time
        self._handle_result = handle_result
        self._loop = asyncio.get_running_loop()
        self._jobs: SimpleQueue[Callable[[], _Completion] | None] = SimpleQueue()
        self._idle_at = 0.0
        self._timer = PreciseTimer() if step_time else None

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
        self._jobs.put(lambda: (0.0, idle.set))
        await idle.wait()

    def _run_thread(self, failure: asyncio.Future[None]) -> None:
        while job := self._jobs.get():
            try:
                completion = job()
            except Exception as error:
                completion = 0.0, partial(failure.set_exception, error)
            with contextlib.suppress(RuntimeError):  # The event loop closes first at shutdown.
                self._loop.call_soon_threadsafe(self._complete_job, *completion)

    def _run_graph(
        self, graph: str, batch: Batch, layer_count: int, submitted_at: float
    ) -> _Completion:
        if (remaining_s := self._idle_at - time.monotonic()) > 0:
            time.sleep(remaining_s)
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
        self._idle_at = max(deadline, time.monotonic())
        result = RunResult(outputs, self._idle_at - started_at, is_overrun)
        return deadline, partial(self._handle_result, result)

    def _complete_job(self, deadline: float, callback: Callable[[], None]) -> None:
        if self._timer:
            self._timer.call_at(deadline, callback)
        else:
            callback()
