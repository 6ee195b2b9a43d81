"""The thread that runs graphs, one at a time."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Protocol

from splitserve.tensor.device import Batch, DeviceError
from splitserve.worker.interface import RunResult

ResultHandler = Callable[[RunResult], None]
_Callback = Callable[[], None]  # A job on the thread may return one, for the event loop to run.


class GraphDevice(Protocol):
    """The part of `Device` that the thread calls."""

    def run_graphs(self, graphs: tuple[str, ...], batch: Batch, /) -> bytes: ...


class GraphRunner(Protocol):
    """Runs graphs in order. Its methods and its `ResultHandler` run on the event loop."""

    async def run_jobs(self) -> None:
        """Run until cancelled. An unexpected error of the device is raised here."""

    def submit_run(self, graphs: tuple[str, ...], batch: Batch) -> None: ...

    async def wait_until_idle(self) -> None:
        """Return once the result of every run submitted so far has been handled."""


RunnerFactory = Callable[[GraphDevice, ResultHandler], GraphRunner]


class DeviceThread(GraphRunner):
    def __init__(self, device: GraphDevice, handle_result: ResultHandler) -> None:
        self._device = device
        self._handle_result = handle_result
        self._loop = asyncio.get_running_loop()
        self._jobs: SimpleQueue[Callable[[], _Callback | None] | None] = SimpleQueue()
        self._idle_at = 0.0

    async def run_jobs(self) -> None:
        failure: asyncio.Future[None] = self._loop.create_future()
        # A daemon, so that a hung device cannot block the exit.
        threading.Thread(
            target=self._run_thread, args=[failure], name="device", daemon=True
        ).start()
        try:
            await failure
        finally:
            self._jobs.put(None)

    def submit_run(self, graphs: tuple[str, ...], batch: Batch) -> None:
        self._jobs.put(partial(self._run_graphs, graphs, batch, time.monotonic()))

    async def wait_until_idle(self) -> None:
        idle = asyncio.Event()
        self._jobs.put(lambda: idle.set)
        await idle.wait()

    def _run_thread(self, failure: asyncio.Future[None]) -> None:
        while job := self._jobs.get():
            try:
                callback = job()
            except Exception as error:
                callback = partial(failure.set_exception, error)
            if callback:
                with contextlib.suppress(RuntimeError):  # The event loop closes first at shutdown.
                    self._loop.call_soon_threadsafe(callback)

    def _run_graphs(self, graphs: tuple[str, ...], batch: Batch, submitted_at: float) -> _Callback:
        started_at = max(submitted_at, self._idle_at)
        outputs = self._compute_outputs(graphs, batch)
        self._idle_at = time.monotonic()
        return partial(self._handle_result, RunResult(outputs, self._idle_at - started_at))

    def _compute_outputs(self, graphs: tuple[str, ...], batch: Batch) -> bytes | DeviceError:
        try:
            return self._device.run_graphs(graphs, batch)
        except DeviceError as error:
            return error
