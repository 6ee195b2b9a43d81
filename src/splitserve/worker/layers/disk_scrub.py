"""Verifies the layers on disk, so that damage is repaired before a failover needs them.

Its reads also keep the measured rate of the disk current. Damage is seldom confined to one file,
so it starts an urgent pass, which uses half of the disk's time.
"""

import asyncio
import mmap
import random
import time
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from typing import NoReturn

from splitserve.worker.block_store.image_reader import count_aligned_pages
from splitserve.worker.block_store.pager import Pager
from splitserve.worker.layers.assignment import LayerSet
from splitserve.worker.weights.blob_store import BlobStore

READ_BYTES = 32 * 2**20  # Of KV per check, like the largest blob.
MIN_PAUSE_S = 1.0
MAX_PAUSE_S = 10.0  # So that the recovery of a slow disk is noticed.
MAX_DISK_SHARE = 0.05

_Check = tuple[int, Callable[[memoryview], Awaitable[object]]]  # With the scratch size it needs.


async def scrub_disk_layers(layers: LayerSet, pager: Pager, store: BlobStore) -> NoReturn:
    scratch, duration_s = memoryview(b""), 0.0
    monitor = store.disk.monitor
    while True:
        await asyncio.sleep(MIN_PAUSE_S)
        is_urgent = monitor.is_scrub_due
        checks = list(_list_checks(layers, pager, store))
        random.shuffle(checks)  # Every load interrupts a pass.
        for size, run_check in checks:
            if monitor.is_scrub_due and not is_urgent:
                break
            pause_s = duration_s if is_urgent else max(duration_s / MAX_DISK_SHARE, MIN_PAUSE_S)
            await asyncio.sleep(pause_s)
            while monitor.is_hung:  # Every check would fail, and discard intact data.
                await asyncio.sleep(MIN_PAUSE_S)
            if len(scratch) < size:  # Populated, because page faults would lower the measured rate.
                flags = mmap.MAP_PRIVATE | mmap.MAP_POPULATE
                scratch = memoryview(await asyncio.to_thread(mmap.mmap, -1, size, flags))
            started_at = time.monotonic()
            await run_check(scratch[:size])
            duration_s = min(time.monotonic() - started_at, MAX_PAUSE_S * MAX_DISK_SHARE)
        if is_urgent:
            monitor.is_scrub_due = False


def _list_checks(layers: LayerSet, pager: Pager, store: BlobStore) -> Iterator[_Check]:
    async def verify_blob(digest: str, scratch: memoryview) -> None:
        if store.has_blob(digest):
            await store.read_blob(digest, scratch)

    layout = pager.cache.layout
    page_count = count_aligned_pages(layout.page_bytes, READ_BYTES)
    for layer in layers.hosted[len(layers.targets) :]:
        for start in range(0, layout.block_count, page_count):
            blocks = range(start, min(start + page_count, layout.block_count))
            yield len(blocks) * layout.page_bytes, partial(pager.verify_pages, layer, blocks)
        for buffer in layers.list_buffers([layer]):
            for blob in buffer.blobs:
                yield blob.size, partial(verify_blob, blob.digest)
