"""Keeps the block file equal to the pool: writes full and idle pages, and erases obsolete ones.

The pool is accessed only on the event loop, one page per iteration, so the block rules need no
locks.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator

import numpy as np
from numpy.typing import NDArray

from splitserve.worker.block_store.file import BlockFile, BlockUpdate
from splitserve.worker.block_store.pager import Pager
from splitserve.worker.interface import CHUNK_BYTES
from splitserve.worker.kv.cache import StoredBlock

IDLE_TIMEOUT_S = 2.0  # A partial page is written once its block has not changed for this long.
BATCH_BYTES = 2**20  # Or one block. An urgent load may have to wait for one batch.
MAX_BATCH_BLOCKS = 64


class WriteBack:
    def __init__(self, pager: Pager, file: BlockFile) -> None:
        self._pager = pager
        self._file = file
        self._cache = cache = pager.cache
        self._pages = cache.table.pages
        self._inventory_version = -1  # Of the block table, at the last scan.
        self._is_pending = np.zeros(cache.layout.block_count, np.bool_)
        self._change_times = np.zeros(cache.layout.block_count)

    async def generate_batches(self, *, includes_idle: bool) -> AsyncIterator[list[BlockUpdate]]:
        """Yield the updates that are due. The caller writes each batch before it takes the next."""
        due_blocks = self._scan_blocks(IDLE_TIMEOUT_S if includes_idle else math.inf)
        # After the scan, so that no batch erases the source of a copy that has not been read.
        sparse_layers = self._cache.table.hosted_layers - self._pager.loaded_layers
        await asyncio.gather(*map(self._pager.join_split_pages, sparse_layers))
        batch, batch_bytes = [], 0
        for index, (block, is_due) in enumerate(due_blocks, 1):
            batch.append(update := await self._prepare_update(block, is_due))
            batch_bytes += len(update.pages) * self._file.page_bytes
            if (
                batch_bytes >= BATCH_BYTES
                or len(batch) == MAX_BATCH_BLOCKS
                or index == len(due_blocks)
            ):
                yield batch
                self._pager.finish_writes()
                batch, batch_bytes = [], 0

    def _scan_blocks(self, idle_timeout_s: float) -> list[tuple[int, NDArray[np.bool_]]]:
        """Return the blocks to update, each with a mask of the layers to write."""
        table, now = self._cache.table, time.monotonic()
        changed_blocks = table.list_changed_blocks(self._inventory_version)
        self._inventory_version = table.inventory_version
        self._is_pending[changed_blocks], self._change_times[changed_blocks] = True, now

        blocks = np.flatnonzero(self._is_pending)
        valid_lengths = self._pages.valid_lengths.take(blocks, axis=1)
        stored_lengths = self._pages.stored_lengths.take(blocks, axis=1)
        is_dirty = valid_lengths > stored_lengths
        is_obsolete = self._file.slot_lengths.take(blocks, axis=1) != stored_lengths
        is_idle = self._change_times[blocks] + idle_timeout_s <= now
        is_full = valid_lengths == table.block_size
        is_due = is_dirty & (is_full | is_idle | self._pager.take_due_writes(blocks))
        self._is_pending[blocks] = is_dirty.any(axis=0)
        indices = np.flatnonzero((is_due | is_obsolete).any(axis=0))
        return list(zip(blocks[indices].tolist(), is_due.T[indices], strict=True))

    async def _prepare_update(self, block: int, is_due: NDArray[np.bool_]) -> BlockUpdate:
        pages, contents = self._pages, {}
        self._pager.start_write(block)
        chunk_page_count = max(CHUNK_BYTES // self._file.page_bytes, 1)
        for index, layer in enumerate(np.flatnonzero(is_due).tolist()):
            if index % chunk_page_count == 0:
                await asyncio.sleep(0)
            if page := self._cache.read_page(layer, block):
                pages.record_slot(layer, block, page.token_count, page.checksum)
                contents[layer] = page.data
        # A page that was dropped or replaced meanwhile has a stored length of 0 again.
        lengths = pages.stored_lengths[:, block].copy()
        if not lengths.any():
            return BlockUpdate(block, None, {}, is_reused=block in self._cache.table.headers)
        checksums = pages.slot_checksums[:, block] * (lengths > 0)
        stored = StoredBlock(self._cache.table.headers[block], lengths, checksums)
        return BlockUpdate(
            block, stored, {layer: data for layer, data in contents.items() if lengths[layer]}
        )
