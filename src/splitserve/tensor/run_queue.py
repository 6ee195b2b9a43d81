"""Hands prepared runs to a thread that never takes the GIL. See journal/native-run-queue.md."""

import contextlib
import ctypes
import os
import threading
from array import array
from collections import deque

from splitserve.tensor.device import DeviceError, FinishedRun, PreparedRun
from splitserve.tensor.executor import CpuRun
from splitserve.tensor.kernels import run_loop
from splitserve.tensor.kernels.library import RUN_PROGRAM, execute_runs
from splitserve.tensor.memory import get_address
from splitserve.tensor.thread_pool import ThreadPool

_LIBC = ctypes.PyDLL(None)  # Its calls keep the GIL.


class CpuRunQueue:
    """See `RunQueue` for the contract of each method."""

    def __init__(self, threads: ThreadPool) -> None:
        self.descriptor = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        self._threads = threads
        self._state = array("q", [0]) * _get_slot(run_loop.SLOT_COUNT - 1).stop
        self._semaphore = ctypes.c_void_p(get_address(self._state) + 8 * run_loop.SEMAPHORE)
        self._runs: deque[CpuRun | DeviceError] = deque()  # They own the memory of their records.
        _LIBC.sem_init(self._semaphore, 0, 0)
        # A daemon, so that a hung device cannot block the exit. It keeps this object alive.
        threading.Thread(target=self._run_thread, name="device", daemon=True).start()

    def start_run(self, run: PreparedRun | DeviceError) -> None:
        assert isinstance(run, CpuRun | DeviceError) and len(self._runs) < run_loop.SLOT_COUNT
        self._runs.append(run)
        record_index = _get_slot(self._state[run_loop.STARTED_COUNT]).start + run_loop.RECORD
        self._state[record_index] = run.address if isinstance(run, CpuRun) else 0
        self._state[run_loop.STARTED_COUNT] += 1
        _LIBC.sem_post(self._semaphore)

    def take_finished_runs(self) -> list[FinishedRun]:
        with contextlib.suppress(BlockingIOError):
            os.eventfd_read(self.descriptor)
        first_index = self._state[run_loop.STARTED_COUNT] - len(self._runs)
        indices = range(first_index, self._state[run_loop.FINISHED_COUNT])
        return [_finish_run(self._runs.popleft(), self._state[_get_slot(i)]) for i in indices]

    def close(self) -> None:
        self._state[run_loop.IS_STOPPED] = 1
        _LIBC.sem_post(self._semaphore)

    def _run_thread(self) -> None:
        state = get_address(self._state)
        execute_runs(state, RUN_PROGRAM.address, self._threads.address, self.descriptor)
        os.close(self.descriptor)


def _get_slot(run_index: int) -> slice:
    start = run_loop.FIRST_SLOT + run_index % run_loop.SLOT_COUNT * run_loop.SLOT_SIZE
    return slice(start, start + run_loop.SLOT_SIZE)


def _finish_run(run: CpuRun | DeviceError, slot: "array[int]") -> FinishedRun:
    ended_at = slot[run_loop.END_TIME] + slot[run_loop.END_TIME + 1] / 1e9
    outputs = run if isinstance(run, DeviceError) else run.read_outputs(slot[run_loop.STATUS])
    return FinishedRun(outputs, ended_at)
