"""Describes shards and serves their blobs, holding only the blobs that are being transferred."""

import asyncio
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from splitserve.model.loader import Model
from splitserve.model.shard import Blob, Shard
from splitserve.placement.planner import Placement, ShardSize
from splitserve.tensor.device import BLOCK_SIZE

# The C allocator keeps about one freed blob per thread that has read one.
READER_THREAD_COUNT = 4


class ModelStore:
    def __init__(self, model: Model) -> None:
        self.model = model
        self.sent_bytes = 0
        self._readers = ThreadPoolExecutor(READER_THREAD_COUNT)
        self._offers: dict[str, Blob] = {}
        self._offer_counts: Counter[str] = Counter()
        self._reads: dict[str, asyncio.Future[bytes]] = {}
        self._pending_digests: dict[Blob, asyncio.Task[str]] = {}

    def measure_shard(self, layers: range) -> ShardSize:
        shard = self.model.build_shard(layers, 1, BLOCK_SIZE)
        return ShardSize(shard.weight_bytes, shard.kv_layout.total_bytes)

    def build_shards(self, placement: Placement) -> list[Shard]:
        return [
            self.model.build_shard(range(*layers), placement.block_count, placement.block_size)
            for layers in placement.layer_ranges
        ]

    async def get_digest(self, blob: Blob) -> str:
        """Hash `blob` at most once, although all workers of its shard start together."""
        if blob not in self._pending_digests:
            task = asyncio.create_task(asyncio.to_thread(blob.get_digest))
            task.add_done_callback(lambda _: self._pending_digests.pop(blob))
            self._pending_digests[blob] = task
        return await asyncio.shield(self._pending_digests[blob])

    @contextmanager
    def offer_blob(self, digest: str, blob: Blob) -> Iterator[None]:
        """Let workers read `blob`. It is not read from the model unless one does."""
        self._offers[digest] = blob
        self._offer_counts[digest] += 1
        try:
            yield
        finally:
            self._offer_counts[digest] -= 1
            if not self._offer_counts[digest]:
                del self._offers[digest], self._offer_counts[digest]
                self._reads.pop(digest, None)

    async def read_blob(self, digest: str, offset: int, size: int) -> bytes:
        if digest not in self._offers:
            raise FileNotFoundError(f"blob {digest} is not being loaded")
        if digest not in self._reads:
            loop = asyncio.get_running_loop()
            self._reads[digest] = loop.run_in_executor(
                self._readers, self._offers[digest].read_data
            )
        data = (await asyncio.shield(self._reads[digest]))[offset : offset + size]
        self.sent_bytes += len(data)
        return data
