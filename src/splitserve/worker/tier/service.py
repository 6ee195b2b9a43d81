"""Executes a scheduler's commands for the disk tier, without delaying steps or polls."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from concurrent.futures import Executor
from functools import partial
from typing import NamedTuple, TypeVar

from splitserve.protocol.worker.blocks import BlockHeader
from splitserve.protocol.worker.tier import EraseChains, KeyedBlock, LoadChain, SaveChain, TierReply
from splitserve.protocol.worker.unions import TierCommand
from splitserve.worker.core import TICK_INTERVAL_S
from splitserve.worker.interface import CHUNK_BYTES
from splitserve.worker.kv.cache import KvCache
from splitserve.worker.layers.assignment import LayerSet
from splitserve.worker.tier.store import ChainStore, Pages

COMMAND_TIMEOUT_S = 30.0  # Bounds the commands that accumulate behind a hung disk.
READ_BATCH_BYTES = 8 * 2**20  # Or one block. An urgent load of layers may wait for one batch.

_Result = TypeVar("_Result")


class TierPool(NamedTuple):
    cache: KvCache
    layers: LayerSet
    read_block: Callable[[list[int], int, int], Awaitable[Pages]]  # As `Pager.read_block`.
    is_disk_busy: Callable[[], bool]  # With an urgent load of layers.


class _BlockPrefix(NamedTuple):
    header: BlockHeader
    token_count: int
    key: bytes


class DiskTier:
    """Executes the commands that save, load and erase idle conversations.

    Call its methods on the event loop. `executor` must run one job at a time, in order.
    """

    def __init__(self, store: ChainStore, executor: Executor) -> None:
        self._store = store
        self._executor = executor
        self._pool: TierPool | None = None
        self._tasks: dict[asyncio.Task[None], None] = {}
        # With one chain at a time, the first sequence starts without waiting for the others.
        self._save_lock, self._load_lock = asyncio.Lock(), asyncio.Lock()

    @property
    def is_enabled(self) -> bool:
        return self._store.size_limit > 0

    def attach_pool(self, pool: TierPool) -> None:
        if self.is_enabled:
            self._pool, cache = pool, pool.cache
            self._executor.submit(self._store.select_pool, cache.handle, cache.layout.page_bytes)
            self._executor.submit(self._access_store, self._store.list_tags)
        else:
            self.delete_files()  # Nothing else would erase those of an earlier process.

    def detach_pool(self) -> None:
        self._pool = None
        for task in self._tasks:
            task.cancel()

    def delete_files(self) -> None:
        self.detach_pool()
        self._executor.submit(self._access_store, self._store.delete_files)

    def start_command(self, command: TierCommand, send_reply: Callable[[TierReply], None]) -> None:
        if self._pool:
            task = asyncio.create_task(self._run_command(self._pool, command, send_reply))
            self._tasks[task] = None
            task.add_done_callback(self._tasks.pop)

    async def _run_command(
        self, pool: TierPool, command: TierCommand, send_reply: Callable[[TierReply], None]
    ) -> None:
        def finish_command() -> None:
            table = pool.cache.table
            states = table.encode_states(list(filter(table.is_in_range, blocks)))
            send_reply(TierReply(command.request_id, tags, states, table.inventory_version))

        tags: list[int] = []
        blocks: list[int] = []
        try:
            async with asyncio.timeout(COMMAND_TIMEOUT_S):
                match command:
                    case SaveChain():
                        await self._save_chain(pool, command)
                    case LoadChain():
                        blocks = [item.header.block for item in command.blocks]
                        await self._load_chain(pool, command.blocks)
                    case EraseChains():
                        await self._run_blocking(partial(self._store.erase_chains, command.tags))
                        if command.lists_tags:
                            tags = await self._run_blocking(self._store.list_tags)
        except OSError:
            if isinstance(command, EraseChains):
                return  # Without a reply, the scheduler repeats it.
        pool.cache.schedule_change(finish_command, [])  # It follows the deferred writes.

    async def _save_chain(self, pool: TierPool, command: SaveChain) -> None:
        blocks = [_BlockPrefix(block.header, *max(block.keys.items())) for block in command.blocks]
        # Before the lock, so that a later `EraseChains` finds the chain.
        add_chain = partial(self._store.add_chain, command.tag, [b.key for b in blocks])
        stored_layers = await self._run_blocking(add_chain)
        async with self._save_lock:
            for block, layers in zip(blocks, stored_layers, strict=True):
                if pool.cache.table.hosted_layers.issubset(layers):
                    continue
                await _wait_for_disk(pool)
                pages = await _read_pages(pool, block)
                if pages.keys() - layers:
                    await self._run_blocking(partial(self._store.write_block, block.key, pages))

    async def _load_chain(self, pool: TierPool, chain: list[KeyedBlock]) -> None:
        if not chain or not any(map(self._store.may_have_block, chain[0].keys.values())):
            return  # A new prompt does not wait for the disk.
        block_bytes = max(len(pool.layers.hosted), 1) * pool.cache.layout.page_bytes
        batch_size = max(READ_BATCH_BYTES // block_bytes, 1)
        async with self._load_lock:
            blocks = await self._run_blocking(partial(self._find_stored_prefixes, chain))
            for start in range(0, len(blocks), batch_size):
                await _wait_for_disk(pool)
                keys = [block.key for block in blocks[start : start + batch_size]]
                contents = await self._run_blocking(partial(self._store.read_blocks, keys))
                for index, pages in enumerate(contents, start):
                    await _write_pages(pool, blocks[index], pages)
                if len(contents) < len(keys):
                    return

    def _find_stored_prefixes(self, chain: list[KeyedBlock]) -> list[_BlockPrefix]:
        """Return the longest one of each block, up to the first that is incomplete."""
        prefixes = []
        for block in chain:
            counts = [count for count, key in block.keys.items() if self._store.has_block(key)]
            if token_count := max(counts, default=0):
                prefixes.append(_BlockPrefix(block.header, token_count, block.keys[token_count]))
            if token_count < max(block.keys):
                break
        return prefixes

    async def _run_blocking(self, function: Callable[[], _Result]) -> _Result:
        return await asyncio.wrap_future(self._executor.submit(self._access_store, function))

    def _access_store(self, function: Callable[[], _Result]) -> _Result:
        try:
            return function()
        except OSError as error:
            self._store.discard_index()
            self._store.monitor.record_problem(f"the KV disk tier has failed: {error.strerror}")
            raise


async def _wait_for_disk(pool: TierPool) -> None:
    """Wait until the tier may use the disk.

    An urgent load of layers goes first, because every stream of the group waits for it.
    """
    while pool.is_disk_busy():
        await asyncio.sleep(TICK_INTERVAL_S)


async def _read_pages(pool: TierPool, block: _BlockPrefix) -> Pages:
    """Return the pages that the pool has under the block's header, with all of the prefix."""
    table, index = pool.cache.table, block.header.block
    pages: dict[int, bytes] = {}
    for layers in _split_layers(pool, table.hosted_layers):
        await asyncio.sleep(0)
        if table.headers.get(index) == block.header:
            pages.update(await pool.read_block(layers, index, block.token_count))
    return pages


async def _write_pages(pool: TierPool, block: _BlockPrefix, pages: Pages) -> None:
    cache, header = pool.cache, block.header
    for layers in _split_layers(pool, pages):
        chunk = {layer: pages[layer] for layer in layers}
        write_chunk = partial(cache.write_pages, header, chunk, block.token_count)
        cache.schedule_change(write_chunk, [header.block])
        await asyncio.sleep(0)
    # A layer on disk has memory for few pages, and each tick updates `congested_layers`.
    while len(pool.layers.targets) < len(pool.layers.hosted):
        await asyncio.sleep(TICK_INTERVAL_S)
        if not cache.congested_layers:
            return


def _split_layers(pool: TierPool, layers: Iterable[int]) -> list[list[int]]:
    """Return groups of layers whose pages are small enough for one iteration of the event loop."""
    ordered, size = sorted(layers), max(CHUNK_BYTES // pool.cache.layout.page_bytes, 1)
    return [ordered[start : start + size] for start in range(0, len(ordered), size)]
