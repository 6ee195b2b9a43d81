"""Threads for work that cannot be divided into time slices: templates and tokenization."""

import asyncio
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from splitserve.gateway.limits.semaphore import FairSemaphore

_Result = TypeVar("_Result")


class FairThreadPool:
    """A tenant uses at most half of the threads."""

    def __init__(self, thread_count: int) -> None:
        self._executor = ThreadPoolExecutor(thread_count, "tokenizer")
        self._semaphore = FairSemaphore(thread_count, thread_count // 2)

    async def run_call(self, tenant: str, function: Callable[[], _Result]) -> _Result:
        """Run `function` in a thread. Even if cancelled, it counts until it returns."""
        permit = await self._semaphore.acquire_permit(tenant)

        def release_thread(future: asyncio.Future[_Result]) -> None:
            self._semaphore.release_permit(permit)
            if error := future.exception():
                # The frames would keep the decoded body until the next garbage collection.
                traceback.clear_frames(error.__traceback__)

        future = asyncio.get_running_loop().run_in_executor(self._executor, function)
        future.add_done_callback(release_thread)
        await asyncio.wait([future])
        return future.result()
