"""The threads that compute token masks."""

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from splitserve.tensor.device import Device, DeviceError
from splitserve.tensor.grammar import GrammarError
from splitserve.worker.interface import MASK_TIMEOUT_S, MaskJob

logger = logging.getLogger(__name__)

_JobHandler = Callable[[MaskJob, float], None]


class MaskThreads:
    """Compilations and slow grammars have one thread each, so they delay no other mask."""

    def __init__(
        self, device: Device, handle_result: _JobHandler, handle_timeout: _JobHandler
    ) -> None:
        self._device = device
        self._handle_result = handle_result
        self._handle_timeout = handle_timeout
        self._compiler_thread = ThreadPoolExecutor(1, "grammar-compiler")
        self._fast_thread = ThreadPoolExecutor(1, "fast-masks")
        self._slow_thread = ThreadPoolExecutor(1, "slow-masks")

    def submit_job(self, job: MaskJob) -> None:
        def finish_job(future: asyncio.Future[None]) -> None:
            timer.cancel()
            self._handle_result(job, time.monotonic())

        thread = self._slow_thread if job.is_slow else self._fast_thread
        if job.matcher is None:
            thread = self._compiler_thread
        loop = asyncio.get_running_loop()
        timer = loop.call_later(MASK_TIMEOUT_S, lambda: self._handle_timeout(job, time.monotonic()))
        loop.run_in_executor(thread, self._compute_mask, job).add_done_callback(finish_job)

    def _compute_mask(self, job: MaskJob) -> None:
        try:
            job.matcher = job.matcher or self._device.create_matcher(job.graph, job.grammar)
            started_at = time.thread_time()
            job.mask = job.matcher.compute_mask(job.token_ids)
            job.is_slow = time.thread_time() - started_at > MASK_TIMEOUT_S
        except (DeviceError, GrammarError) as error:
            # The message could quote the client's schema.
            logger.warning("cannot compute a token mask: %s", type(error).__name__)
