"""Keeps the checkpoint equal to the pool's sealed blocks, and restores them after a restart.

The pool is accessed only on the event loop, one chunk per iteration, so the block rules need no
locks. The disk is accessed only on one thread, so its operations take effect in order.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn, TypeVar, TypeVarTuple

from splitserve.worker.checkpoint.file import CheckpointFile, CheckpointStore
from splitserve.worker.kv.blocks import SealedBlock
from splitserve.worker.kv.cache import BlockUnavailableError, KvCache

logger = logging.getLogger(__name__)

WRITE_INTERVAL_S = 0.2
SYNC_INTERVAL_S = 1.0
READ_TIMEOUT_S = 10.0  # A hung disk must not hide the worker's inventory indefinitely.
MIN_RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 8.0
BATCH_BYTES = 4 * 2**20  # Or one block. At most two batches are in memory.

_Item = TypeVar("_Item")
_Arguments = TypeVarTuple("_Arguments")


class Checkpointer:
    """Call its methods on the event loop. None of them waits for the disk."""

    def __init__(self, store: CheckpointStore, *, is_enabled: bool = True) -> None:
        self.problem: str | None = (
            None  # Set from a failure until the checkpoint is complete again.
        )
        self._retry_delay_s = MIN_RETRY_DELAY_S
        self._store = store
        self._is_enabled = is_enabled
        self._thread = ThreadPoolExecutor(1, "checkpoint")
        self._task: asyncio.Task[None] | None = None

    def attach_pool(self, cache: KvCache, *, is_new: bool) -> None:
        """Start to write the blocks of `cache`. A new pool first receives the stored blocks."""
        if not self._is_enabled:
            self.delete_checkpoint()  # Nothing else would erase the blocks of an earlier process.
            return
        self.detach_pool()
        cache.is_restoring |= is_new
        self._task = asyncio.create_task(self._maintain_checkpoint(cache))

    def detach_pool(self) -> None:
        if self._task:
            self._task.cancel()

    def delete_checkpoint(self) -> None:
        self.detach_pool()
        self.problem = None
        self._thread.submit(self._delete_file)

    def close(self) -> None:
        self.detach_pool()
        self._thread.submit(self._store.close)

    async def _maintain_checkpoint(self, cache: KvCache) -> None:
        while True:
            try:
                await _PoolCheckpoint(cache, self._thread).run(self._store, self._clear_problem)
            except Exception as error:  # Whatever the cause, the worker can serve meanwhile.
                self._record_problem(error)
            cache.finish_restore()
            # Dropped blocks would stay in the file, and a log node may need the space.
            await asyncio.shield(asyncio.wrap_future(self._thread.submit(self._delete_file)))
            await asyncio.sleep(self._retry_delay_s)
            self._retry_delay_s = min(2 * self._retry_delay_s, MAX_RETRY_DELAY_S)

    def _record_problem(self, error: Exception) -> None:
        cause = getattr(error, "strerror", None) or str(error) or type(error).__name__
        problem = f"KV checkpoints are disabled until the disk works again: {cause}"
        if problem != self.problem:
            is_unexpected = not isinstance(error, OSError)
            logger.warning("%s: %s", self._store.path, problem, exc_info=is_unexpected)
        self.problem = problem

    def _clear_problem(self) -> None:
        if self.problem:
            logger.info("KV checkpoints have resumed")
        self.problem = None
        self._retry_delay_s = MIN_RETRY_DELAY_S

    def _delete_file(self) -> None:
        try:
            self._store.delete_file()
        except OSError as error:
            logger.warning("cannot delete %s: %s", self._store.path, error)


class _PoolCheckpoint:
    def __init__(self, cache: KvCache, thread: ThreadPoolExecutor) -> None:
        self._cache = cache
        self._seals = cache.table.seals
        self._thread = thread
        self._stored: dict[int, SealedBlock] = {}
        self._sync_at: float | None = None  # None while every change is synced.

    async def run(self, store: CheckpointStore, on_complete: Callable[[], None]) -> NoReturn:
        """Call `on_complete` once, when the blocks that the pool had at the start are synced."""
        cache = self._cache
        async with asyncio.timeout(READ_TIMEOUT_S):
            file = await self._run_blocking(store.open_file, cache.handle, cache.layout)
            entries = await self._run_blocking(file.recover_index)
        self._stored = {entry.header.block: entry for entry in entries}
        if cache.is_restoring:
            await self._restore_blocks(file, entries)
        else:  # Otherwise each retry on a disk that is too small would fill it again.
            missing_count = len(self._seals.sealed_blocks.keys() - self._stored.keys())
            await self._run_blocking(file.check_free_space, missing_count)
        await self._run_blocking(store.sync_directory)
        self._seals.changed_blocks.update(self._stored, self._seals.sealed_blocks)
        await self._store_changes(file)
        await self._run_blocking(file.sync_changes)
        on_complete()
        while True:
            await asyncio.sleep(WRITE_INTERVAL_S)
            await self._sync_if_due(file)
            await self._store_changes(file)

    async def _store_changes(self, file: CheckpointFile) -> None:
        blocks, self._seals.changed_blocks = self._seals.changed_blocks, set()
        for batch in self._split_batches(sorted(blocks)):
            await self._erase_obsolete_blocks(file, batch)
            await self._write_new_blocks(file, batch)
            await self._sync_if_due(file)
            await asyncio.sleep(0)

    async def _restore_blocks(self, file: CheckpointFile, entries: list[SealedBlock]) -> None:
        started_at = time.monotonic()
        verified: dict[SealedBlock, bytes] = {}
        for batch in self._split_batches(entries):
            # The disk reads this batch while the previous one enters the pool.
            read = self._thread.submit(file.read_blocks, batch)
            await self._write_to_pool(verified)
            async with asyncio.timeout(READ_TIMEOUT_S):
                verified = dict(await asyncio.wrap_future(read))
                damaged = [entry.header.block for entry in batch if entry not in verified]
                await self._erase_blocks(file, damaged)
        await self._write_to_pool(verified)
        self._cache.finish_restore()
        if entries:
            logger.info(
                "read %d of %d KV blocks from the checkpoint in %.2f s",
                len(self._stored),
                len(entries),
                time.monotonic() - started_at,
            )

    async def _write_to_pool(self, blocks: dict[SealedBlock, bytes]) -> None:
        for sealed, data in blocks.items():
            for _ in self._cache.restore_block(sealed, data):
                await asyncio.sleep(0)

    async def _erase_obsolete_blocks(self, file: CheckpointFile, blocks: list[int]) -> None:
        stored, sealed = self._stored, self._seals.sealed_blocks
        obsolete = [block for block in blocks if stored.get(block) not in (None, sealed.get(block))]
        await self._erase_blocks(file, obsolete)

    async def _erase_blocks(self, file: CheckpointFile, blocks: list[int]) -> None:
        if blocks:
            self._schedule_sync()
            await self._run_blocking(file.erase_blocks, blocks)
            for block in blocks:
                del self._stored[block]

    async def _write_new_blocks(self, file: CheckpointFile, blocks: list[int]) -> None:
        copies = []
        for block in blocks:
            sealed = self._seals.sealed_blocks.get(block)
            if sealed and sealed != self._stored.get(block):
                try:
                    copies.append((sealed, await self._copy_block(sealed)))
                except BlockUnavailableError:
                    self._seals.changed_blocks.add(block)
        if copies:
            self._schedule_sync()
            await self._run_blocking(file.write_blocks, copies)
            self._stored.update((sealed.header.block, sealed) for sealed, _ in copies)

    async def _copy_block(self, sealed: SealedBlock) -> list[bytes]:
        chunks = []
        for chunk in self._cache.verify_block(sealed.header):
            chunks.append(chunk)
            await asyncio.sleep(0)
        return chunks

    def _schedule_sync(self) -> None:
        self._sync_at = self._sync_at or time.monotonic() + SYNC_INTERVAL_S

    async def _sync_if_due(self, file: CheckpointFile) -> None:
        if self._sync_at and time.monotonic() >= self._sync_at:
            self._sync_at = None
            await self._run_blocking(file.sync_changes)

    def _split_batches(self, blocks: list[_Item]) -> Iterator[list[_Item]]:
        size = max(self._cache.count_tokens(BATCH_BYTES) // self._cache.layout.block_size, 1)
        return (blocks[start : start + size] for start in range(0, len(blocks), size))

    async def _run_blocking(
        self, function: Callable[[*_Arguments], _Item], *arguments: *_Arguments
    ) -> _Item:
        return await asyncio.wrap_future(self._thread.submit(function, *arguments))
