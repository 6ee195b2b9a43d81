"""The block store: a worker's KV on its disk, for restarts and for layers that are not in memory.

It restores a new pool from the block file, then keeps the file up to date, and starts again with an
empty one after a disk error. One thread changes the file, so its operations take effect in order.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar, TypeVarTuple

from splitserve.errors import get_first_error
from splitserve.worker.block_store.file import BlockDirectory, BlockFile
from splitserve.worker.block_store.pager import Pager
from splitserve.worker.block_store.write_back import WriteBack
from splitserve.worker.kv.cache import KvCache, StoredBlock

logger = logging.getLogger(__name__)

WRITE_INTERVAL_S = 0.2
SYNC_INTERVAL_S = 1.0
READ_TIMEOUT_S = 10.0  # A hung disk must not hide the worker's inventory indefinitely.
MIN_RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 8.0
RESTORE_BATCH_SIZE = 16  # Blocks per iteration of the event loop.

_Item = TypeVar("_Item")
_Arguments = TypeVarTuple("_Arguments")


class BlockStore:
    """Owns the block file and the task that updates it.

    Call its methods on the event loop. None of them waits for the disk.
    """

    def __init__(self, directory: BlockDirectory, *, is_enabled: bool = True) -> None:
        self.problem: str | None = None  # Set from a failure until the file is complete again.
        self.has_urgent_load = False
        self._retry_delay_s = MIN_RETRY_DELAY_S
        self._directory = directory
        self.is_enabled = is_enabled
        self._thread = ThreadPoolExecutor(1, "block-store")
        # A sync can take seconds, and the tails of the layers on disk cannot wait that long.
        self._sync_thread = ThreadPoolExecutor(1, "block-store-sync")
        self._task: asyncio.Task[None] | None = None
        self._write_request = asyncio.Event()

    def attach_pool(self, pager: Pager, handle_restored: Callable[[], None]) -> None:
        """Give a new pool the stored blocks, and then store its changes."""
        if not self.is_enabled:
            self.delete_file()  # Nothing else would erase the blocks of an earlier process.
            return
        self.detach_pool()
        pager.cache.start_restore()
        self._task = asyncio.create_task(self._maintain_file(pager, handle_restored))

    def detach_pool(self) -> None:
        if self._task:
            self._task.cancel()

    def set_urgent_load(self, *, is_running: bool) -> None:
        """Postpone the writes of idle pages while a load of served layers needs the disk."""
        self.has_urgent_load = is_running

    def request_write(self) -> None:
        self._write_request.set()

    def delete_file(self) -> None:
        self.detach_pool()
        self.problem = None
        self._thread.submit(self._delete_file)

    def close(self) -> None:
        self.detach_pool()
        self._thread.submit(self._directory.close)

    async def _maintain_file(self, pager: Pager, handle_restored: Callable[[], None]) -> None:
        def finish_restore() -> None:
            pager.cache.finish_restore()
            handle_restored()

        while True:
            try:
                file = await self._open_file(pager.cache)
                pager.attach_file(file)
                finish_restore()
                await self._store_changes(pager, file)
            except Exception as error:  # Whatever the cause, the worker can serve meanwhile.
                self._record_problem(get_first_error(error))
            pager.detach_file()
            finish_restore()
            # Dropped blocks would stay in the file, and a log node may need the space.
            await asyncio.shield(asyncio.wrap_future(self._thread.submit(self._delete_file)))
            await asyncio.sleep(self._retry_delay_s)
            self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_DELAY_S)

    async def _open_file(self, cache: KvCache) -> BlockFile:
        async with asyncio.timeout(READ_TIMEOUT_S):
            file = await self._run_blocking(self._directory.open_file, cache.handle, cache.layout)
            entries = await self._run_blocking(file.recover_index)
        if cache.is_restoring:
            await _restore_blocks(cache, entries)
        else:  # Otherwise each retry on a disk that is too small would fill it again.
            page_count = len(cache.table.headers) * len(cache.table.hosted_layers)
            await self._run_blocking(file.check_free_space, page_count)
        return file

    async def _store_changes(self, pager: Pager, file: BlockFile) -> NoReturn:
        write_back = WriteBack(pager, file)
        await self._write_batches(write_back, file)
        await self._run_blocking(self._directory.sync_directory)
        is_unsynced = asyncio.Event()
        is_unsynced.set()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._repeat_syncs(file, is_unsynced))
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(WRITE_INTERVAL_S):
                        await self._write_request.wait()
                self._write_request.clear()
                if await self._write_batches(write_back, file):
                    is_unsynced.set()

    async def _write_batches(self, write_back: WriteBack, file: BlockFile) -> int:
        """Write the updates that are due, and return their number."""
        update_count = 0
        async for batch in write_back.generate_batches(includes_idle=not self.has_urgent_load):
            await self._run_blocking(file.write_blocks, batch)
            update_count += len(batch)
        return update_count

    async def _repeat_syncs(self, file: BlockFile, is_unsynced: asyncio.Event) -> NoReturn:
        while True:
            await is_unsynced.wait()
            is_unsynced.clear()
            await asyncio.wrap_future(self._sync_thread.submit(file.sync_changes))
            self._clear_problem()
            # Syncs on one disk end together, and with a fixed interval would stay together.
            await asyncio.sleep(random.uniform(0.5, 1.5) * SYNC_INTERVAL_S)

    def _record_problem(self, error: BaseException) -> None:
        cause = getattr(error, "strerror", None) or str(error) or type(error).__name__
        problem = f"KV checkpoints are disabled until the disk works again: {cause}"
        if problem != self.problem:
            is_unexpected = not isinstance(error, OSError)
            logger.warning("%s: %s", self._directory.path, problem, exc_info=is_unexpected)
        self.problem = problem

    def _clear_problem(self) -> None:
        if self.problem:
            logger.info("KV checkpoints have resumed")
        self.problem = None
        self._retry_delay_s = MIN_RETRY_DELAY_S

    def _delete_file(self) -> None:
        try:
            self._directory.delete_file()
        except OSError as error:
            logger.warning("cannot delete %s: %s", self._directory.path, error)

    async def _run_blocking(
        self, function: Callable[[*_Arguments], _Item], *arguments: *_Arguments
    ) -> _Item:
        return await asyncio.wrap_future(self._thread.submit(function, *arguments))


async def _restore_blocks(cache: KvCache, entries: list[StoredBlock]) -> None:
    for index, stored in enumerate(entries):
        cache.restore_block(stored)
        if index % RESTORE_BATCH_SIZE == 0:
            await asyncio.sleep(0)
    if entries:
        logger.info("found %d KV blocks on the disk", len(entries))
