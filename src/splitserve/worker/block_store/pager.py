"""Moves the KV of one pool between memory and the block file.

A loaded layer has all its pages in memory. Any other hosted layer is sparse: it keeps in memory
only its tail, the pages that are still growing or not yet stored. A page that cannot be read is
lost, which the coordinator sees as a lower valid length.
"""

import asyncio
import time
from collections.abc import Collection, Iterable, Mapping
from functools import partial

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from splitserve.tensor.device import Blocks, Device, KvRegion
from splitserve.worker.block_store.file import BlockFile
from splitserve.worker.block_store.image_reader import ImageReader
from splitserve.worker.disk.reader import DiskReader
from splitserve.worker.kv.cache import KvCache

# Shares of `tail_block_count`.
TAIL_WATERMARK = 7 / 8  # Above it, the oldest partial pages go to disk.
URGENT_WATERMARK = 29 / 32  # Below it, the layers take turns to be trimmed.
CONGESTION_WATERMARK = 15 / 16  # Above it, fetches pause.
CONGESTION_TIMEOUT_S = 3.0  # A shorter congestion is a burst, and no fault of the disk.
MAX_JOINED_PAGES = 32  # Per iteration of the event loop.


class Pager:
    """Loads, evicts and verifies the pages of a pool's layers.

    Call its methods on the event loop.
    """

    def __init__(self, cache: KvCache, device: Device, disk: DiskReader) -> None:
        self.cache = cache
        self._file: BlockFile | None = None  # While it is None, no page is stored or absent.
        self.loaded_layers: set[int] = set()
        # By block: whether its pages are on their way to the file, and whether they are due now.
        self._is_writing = np.zeros(cache.layout.block_count, np.bool_)
        self._is_write_due = np.zeros(cache.layout.block_count, np.bool_)
        self._device = device
        self._disk = disk
        self._pages = cache.table.pages
        self._trim_count = 0
        self._uncongested_at = time.monotonic()
        self._watermark = int(TAIL_WATERMARK * cache.layout.tail_block_count)

    def attach_file(self, file: BlockFile) -> None:
        self._file = file

    def detach_file(self) -> None:
        self._file = None
        self._pages.stored_lengths[:] = self._is_writing[:] = 0
        for layer in range(self.cache.layout.layer_count):
            self._lose_pages(layer, self._pages.list_absent_blocks(layer))

    async def read_block(
        self, layers: Iterable[int], block: int, token_count: int
    ) -> dict[int, bytes]:
        """Return a block's pages of at least `token_count` tokens as they are now, by layer.

        A page that is partly in memory and partly in its slot is omitted.
        """
        pages = self._pages
        contents, checksums = {}, {}
        for layer in layers:
            if pages.absent_lengths[layer, block] >= token_count:
                checksums[layer] = int(pages.slot_checksums[layer, block])
            elif (page := self.cache.read_page(layer, block)) and page.token_count >= token_count:
                contents[layer] = page.data
        stored = await self._read_slots({i: [int(pages.slots[i, block])] for i in checksums})
        for layer, (data,) in stored.items():
            if xxh3_64_intdigest(data) == checksums[layer]:
                contents[layer] = data
        return contents

    # Writes

    @property
    def has_due_writes(self) -> bool:
        return bool(self._is_write_due.any())

    def take_due_writes(self, blocks: Blocks) -> NDArray[np.bool_]:
        """Return a mask of the `blocks` that must be written now, and clear all such requests."""
        is_due = self._is_write_due[blocks]
        self._is_write_due[:] = False
        return is_due

    def start_write(self, block: int) -> None:
        """Treat the block's slots as unreadable until `finish_writes`."""
        self._is_writing[block] = True

    def finish_writes(self) -> None:
        self._is_writing[:] = False

    # Whole layers

    async def load_layer(self, layer: int) -> None:
        pages = self._pages
        blocks = self._list_stored_blocks(layer)
        region = await self._allocate_region(blocks, is_sparse=False)
        checksums = pages.slot_checksums[layer, blocks]
        if not await self._read_pages(layer, blocks, region.view):
            # A read that failed may still write to the region.
            blocks, checksums = blocks[:0], checksums[:0]
            region = await self._allocate_region(blocks, is_sparse=False)
        await self.join_split_pages(layer)

        # Blocks may have changed during the reads, so only the pages that still match count.
        is_absent = pages.absent_lengths[layer, blocks] > 0
        is_current = is_absent & (pages.slot_checksums[layer, blocks] == checksums)
        self._device.replace_kv_region(layer, region, pages.list_resident_blocks(layer))
        pages.absent_lengths[layer, blocks[is_current]] = 0
        self._lose_pages(layer, pages.list_absent_blocks(layer))
        for block in blocks[~is_current].tolist():
            self._device.erase_kv_page(layer, block, int(pages.valid_lengths[layer, block]))
        self.loaded_layers.add(layer)

    async def evict_layer(self, layer: int) -> None:
        """Make a loaded layer sparse, without I/O. No step may be using it."""
        blocks = self._pages.list_resident_blocks(layer)
        tail_blocks = np.setdiff1d(
            blocks, self._select_released_blocks(layer, blocks), assume_unique=True
        )
        region = await self._allocate_region(tail_blocks, is_sparse=True)
        blocks = self._pages.list_resident_blocks(layer)
        self._make_absent(layer, self._select_released_blocks(layer, blocks))
        self._device.replace_kv_region(layer, region, self._pages.list_resident_blocks(layer))
        self.loaded_layers.remove(layer)

    def remove_layer(self, layer: int) -> None:
        self._device.remove_kv_layer(layer)
        self.loaded_layers.discard(layer)

    # Sparse layers

    def trim_tails(self, layers: Collection[int]) -> None:
        """Release the pages that `layers`, which are sparse, must not or need not keep."""
        congested_layers = set() if self._file else set(layers)
        tail_block_count = self.cache.layout.tail_block_count
        # A busy tail is always near the watermark, and to trim all at once would delay a step.
        self._trim_count += 1
        for index, layer in enumerate(layers):
            is_turn = index == self._trim_count % len(layers)
            limit = self._watermark if is_turn else URGENT_WATERMARK * tail_block_count
            if self._pages.count_resident_blocks(layer) <= limit:
                continue
            blocks = self._pages.list_resident_blocks(layer)
            released_blocks = self._select_released_blocks(layer, blocks)
            self._make_absent(layer, released_blocks)
            for block in released_blocks.tolist():
                self._device.erase_kv_page(layer, block, 0)
            if len(blocks) - len(released_blocks) > CONGESTION_WATERMARK * tail_block_count:
                congested_layers.add(layer)
        self.cache.set_congested_layers(congested_layers)
        if not (self._file and congested_layers):
            self._uncongested_at = time.monotonic()
        elif time.monotonic() - self._uncongested_at > CONGESTION_TIMEOUT_S:
            self._disk.monitor.record_problem("the disk is too slow for the KV of its backups")

    async def join_split_pages(self, layer: int) -> None:
        """Read the absent tokens of each page that has grown, or is the copy of an absent page."""
        pages = self._pages
        job_page_count = max(self._disk.job_bytes // self.cache.layout.page_bytes, 1)
        page_limit = min(job_page_count, MAX_JOINED_PAGES)
        while len(blocks := pages.list_split_blocks(layer)[:page_limit]):
            slots, checksums = pages.slots[layer, blocks], pages.slot_checksums[layer, blocks]
            contents = (await self._read_slots({layer: slots.tolist()}))[layer]
            for block, checksum, data in zip(
                blocks.tolist(), checksums.tolist(), contents, strict=True
            ):
                absent_length = int(pages.absent_lengths[layer, block])
                if not absent_length or int(pages.slot_checksums[layer, block]) != checksum:
                    continue
                if xxh3_64_intdigest(data) == checksum:
                    self._device.write_kv_page(layer, block, data, absent_length)
                    pages.absent_lengths[layer, block] = 0
                    continue
                if data and pages.slots[layer, block] == block:  # A copy's source may be erased.
                    self._record_damage(layer, np.array([block]))
                self._lose_pages(layer, np.array([block]))

    async def verify_pages(self, layer: int, blocks: range, scratch: memoryview) -> None:
        """Read the absent pages of `blocks`, so that damage is found before they are needed."""
        stored_blocks = self._list_stored_blocks(layer)
        selected = stored_blocks[(blocks.start <= stored_blocks) & (stored_blocks < blocks.stop)]
        await self._read_pages(layer, selected, scratch, blocks.start)

    def _list_stored_blocks(self, layer: int) -> Blocks:
        """Return the blocks whose pages are whole in their slots, and not in memory."""
        blocks = self._pages.list_absent_blocks(layer)
        return np.setdiff1d(blocks, self._pages.list_split_blocks(layer), assume_unique=True)

    def _select_released_blocks(self, layer: int, resident_blocks: Blocks) -> Blocks:
        """Choose the pages that leave memory now, and have those written that should follow."""
        pages, layout = self._pages, self.cache.layout
        is_partial = pages.valid_lengths[layer, resident_blocks] < layout.block_size
        # Full pages first, then the least recently changed.
        ages = self.cache.table.changed_at[resident_blocks] * is_partial
        blocks = resident_blocks[np.argsort(ages, kind="stable")]
        is_dirty = pages.valid_lengths[layer, blocks] > pages.stored_lengths[layer, blocks]
        is_surplus = np.arange(len(blocks))[::-1] >= min(is_partial.sum(), self._watermark)
        self._is_write_due[blocks[is_surplus & is_dirty]] = True
        is_dirty |= self._is_writing[blocks]
        # Beyond the limit, newer clean pages leave too, and only then do dirty ones lose tokens.
        count = max((is_surplus & ~is_dirty).sum(), len(blocks) - layout.tail_block_count)
        return blocks[np.argsort(is_dirty, kind="stable")[:count]]

    def _make_absent(self, layer: int, blocks: Blocks) -> None:
        """Keep only the stored tokens of the pages."""
        pages = self._pages
        pages.stored_lengths[layer, blocks[self._is_writing[blocks]]] = 0  # Not readable so far.
        stored_lengths = pages.stored_lengths[layer, blocks]
        truncated_blocks = blocks[pages.valid_lengths[layer, blocks] > stored_lengths]
        pages.valid_lengths[layer, blocks] = pages.absent_lengths[layer, blocks] = stored_lengths
        if len(truncated_blocks):
            pages.sealed_checksums[layer, truncated_blocks] = 0
            self.cache.table.mark_changed(truncated_blocks)

    def _lose_pages(self, layer: int, blocks: Blocks) -> None:
        if len(blocks):
            pages = self._pages
            is_split = pages.valid_lengths[layer, blocks] > pages.absent_lengths[layer, blocks]
            for block in blocks[is_split].tolist():
                self._device.erase_kv_page(layer, block, 0)
            pages.clear_pages(layer, blocks)
            self.cache.table.mark_changed(blocks)

    def _record_damage(self, layer: int, blocks: Blocks) -> None:
        # A power loss tears the last writes of a process, which is no fault of the disk.
        if not self._pages.is_restored[layer, blocks].all():
            self._disk.monitor.record_damage("KV on the disk was damaged, and has been discarded")

    def _record_read_error(self, error: OSError) -> None:
        cause = error.strerror or "timeout"
        self._disk.monitor.record_problem(f"KV on the disk could not be read: {cause}")

    async def _allocate_region(self, blocks: Blocks, *, is_sparse: bool) -> KvRegion:
        return await asyncio.to_thread(self._device.allocate_kv_region, blocks, is_sparse=is_sparse)

    async def _read_pages(
        self, layer: int, blocks: Blocks, target: memoryview, first_block: int = 0
    ) -> bool:
        """Read absent pages, and lose those that are damaged. Return False after a disk error."""
        if self._file is None or not len(blocks):
            return not len(blocks)
        pages, is_readable = self._pages, True
        checksums = pages.slot_checksums[layer].copy()
        reader = ImageReader(self._disk, self._file, layer, target, first_block)
        try:
            failed = await reader.read_pages(blocks, checksums[blocks])
        except OSError as error:
            self._record_read_error(error)
            failed, is_readable = blocks, False
        failed = np.intersect1d(failed, self._list_stored_blocks(layer))  # Others have changed.
        failed = failed[pages.slot_checksums[layer, failed] == checksums[failed]]
        if len(failed) and is_readable:
            self._record_damage(layer, failed)
        self._lose_pages(layer, failed)
        pages.is_restored[layer, blocks] = False  # A later mismatch is not a torn write.
        return is_readable

    async def _read_slots(self, slots: Mapping[int, list[int]]) -> dict[int, list[bytes]]:
        """Return unverified pages by layer, from one disk job. After an error, they are empty."""

        def read_layers(file: BlockFile) -> dict[int, list[bytes]]:
            return {layer: file.read_slots(layer, indices) for layer, indices in slots.items()}

        if self._file and slots:
            try:
                return (await self._disk.run_jobs([partial(read_layers, self._file)]))[0]
            except OSError as error:
                self._record_read_error(error)
        return {layer: [b""] * len(indices) for layer, indices in slots.items()}
