"""The lifetime of the native threads that run `kernels.parallel` loops."""

import ctypes
import os
import weakref

from splitserve.tensor.device import DeviceError
from splitserve.tensor.kernels import parallel
from splitserve.tensor.kernels.library import RUN_THREAD
from splitserve.tensor.memory import Region
from splitserve.tensor.validation import check_range

MAX_THREADS = 1024

_LIBC = ctypes.CDLL(None)


class ThreadPool:
    """`thread_count - 1` threads that join the caller. They exit when the pool is collected."""

    def __init__(self, thread_count: int) -> None:
        check_range("thread_count", thread_count, 1, MAX_THREADS)
        # The finalizer also runs at exit, when a daemon thread may still be using the state.
        state = self._state = Region(parallel.STATE_BYTES)
        self.thread_count = thread_count
        self.address = state.address
        ctypes.c_int64.from_address(state.address + parallel.THREAD_COUNT).value = thread_count
        _LIBC.sem_init(ctypes.c_void_p(state.address + parallel.SEMAPHORE), 0, 0)

        threads: list[ctypes.c_void_p] = []
        weakref.finalize(self, _stop_threads, state, threads)
        routine, argument = ctypes.c_void_p(RUN_THREAD.address), ctypes.c_void_p(state.address)
        for _ in range(thread_count - 1):
            thread = ctypes.c_void_p()
            if error := _LIBC.pthread_create(ctypes.byref(thread), None, routine, argument):
                raise DeviceError(f"cannot start {thread_count} threads: {os.strerror(error)}")
            threads.append(thread)


def _stop_threads(state: Region, threads: list[ctypes.c_void_p]) -> None:
    ctypes.c_int64.from_address(state.address + parallel.IS_STOPPED).value = 1
    for _ in threads:
        _LIBC.sem_post(ctypes.c_void_p(state.address + parallel.SEMAPHORE))
    for thread in threads:
        _LIBC.pthread_join(thread, None)
