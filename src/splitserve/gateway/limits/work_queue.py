"""One tenant's share of the event loop."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import TypeVar

from starlette.requests import Request

TIME_SLICE_S = 0.002
MAX_OVERRUN_S = 0.1  # A longer one may be a pause of the whole process.
MAX_STARTS_PER_ITERATION = 16

_Result = TypeVar("_Result")


class WorkQueue:
    """Runs short calls in order, for `TIME_SLICE_S` per iteration of the event loop.

    However many requests a tenant has, it delays another tenant's token by about one time slice.
    As in deficit round robin, a call that exceeds its slice is deducted from the following ones.
    """

    def __init__(self) -> None:
        self._calls: OrderedDict[Callable[[], None], None] = OrderedDict()
        self._is_scheduled = False
        self._overrun_s = 0.0
        self._starts = asyncio.Semaphore(MAX_STARTS_PER_ITERATION)

    def schedule_call(self, function: Callable[[], None]) -> None:
        """Queue `function` unless it is already queued."""
        self._calls[function] = None
        if not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_time_slice)

    async def run_call(self, function: Callable[[], _Result]) -> _Result:
        future: asyncio.Future[_Result] = asyncio.get_running_loop().create_future()

        def resolve_future() -> None:
            if not future.cancelled():
                try:
                    future.set_result(function())
                except Exception as error:
                    future.set_exception(error)

        self.schedule_call(resolve_future)
        return await future

    async def wait_for_start(self) -> None:
        """Spread a burst of new requests, whose tasks run outside the queue, over iterations."""
        async with self._starts:
            await asyncio.sleep(0)

    def _run_time_slice(self) -> None:
        deadline = time.perf_counter() + TIME_SLICE_S - self._overrun_s
        try:
            while self._calls and time.perf_counter() < deadline:
                function, _ = self._calls.popitem(last=False)
                function()
        finally:
            self._overrun_s = min(max(time.perf_counter() - deadline, 0.0), MAX_OVERRUN_S)
            self._is_scheduled = bool(self._calls)
            if self._is_scheduled:
                asyncio.get_running_loop().call_soon(self._run_time_slice)


def get_work_queue(request: Request) -> WorkQueue:
    work_queue: WorkQueue = request.state.work_queue
    return work_queue
