"""Describes shards and serves their blobs, holding only the blobs that are being transferred."""

import asyncio
import ctypes
import platform
from concurrent.futures import ThreadPoolExecutor

from splitserve.model.loader import Model
from splitserve.model.shard import Blob, Shard, WeightBuffer
from splitserve.placement.layout import Placement
from splitserve.placement.resources import ShardSize
from splitserve.protocol.worker.layers import BlobSpec, BufferSpec, DefineLayer
from splitserve.tensor.device import BLOCK_SIZE

READER_THREAD_COUNT = 4
READ_EXPIRY_S = 10.0  # For the data of a blob whose transfer was abandoned, or is very slow.
MAX_RETAINED_BYTES = 4 * 2**20  # Of freed memory, per arena of the C allocator.

_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD = -1, -3


def limit_retained_memory() -> None:
    """Make glibc release freed blobs. By default, it keeps about one for each thread.

    The kernel frees a killed process's memory before it closes the sockets, so each 100 MB would
    delay a takeover. See journal/hot-standby.md.
    """
    if platform.libc_ver()[0] == "glibc":
        for parameter in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD):
            ctypes.CDLL(None).mallopt(parameter, MAX_RETAINED_BYTES)


class ModelStore:
    def __init__(self, model: Model) -> None:
        self.model = model
        self.sent_bytes = 0
        self._readers = ThreadPoolExecutor(READER_THREAD_COUNT)
        self._blobs: dict[str, Blob] = {}  # By digest, once that is known.
        self._layers: dict[int, Shard] = {}
        self._definitions: dict[int, DefineLayer] = {}
        self._reads: dict[str, asyncio.Future[bytes]] = {}
        self._pending_digests: dict[Blob, asyncio.Task[str]] = {}

    def reset_sent_bytes(self) -> None:
        self.sent_bytes = 0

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
        digest = await asyncio.shield(self._pending_digests[blob])
        self._blobs[digest] = blob
        return digest

    async def define_layer(self, layer: int) -> DefineLayer:
        if layer not in self._layers:
            layers = range(layer, layer + 1)
            self._layers[layer] = self.model.build_shard(layers, 1, first_kv_layer=layer)
        if layer not in self._definitions:
            shard = self._layers[layer]
            buffers = await asyncio.gather(*map(self._describe_buffer, shard.buffers))
            self._definitions[layer] = DefineLayer(layer, shard.encoded_graph, tuple(buffers))
        return self._definitions[layer]

    async def read_blob(self, digest: str, offset: int, size: int) -> bytes:
        blob = self._blobs.get(digest) or await self._find_blob(digest)
        if digest not in self._reads:
            loop = asyncio.get_running_loop()
            self._reads[digest] = loop.run_in_executor(self._readers, blob.read_data)
            loop.call_later(READ_EXPIRY_S, self._reads.pop, digest, None)
        read, is_finished = self._reads[digest], True
        try:
            data = (await asyncio.shield(read))[offset : offset + size]
            is_finished = offset + size >= blob.size
        finally:
            if is_finished:
                self._reads.pop(digest, None)
        self.sent_bytes += len(data)
        return data

    async def _describe_buffer(self, buffer: WeightBuffer) -> BufferSpec:
        blobs = [BlobSpec(await self.get_digest(blob), blob.size) for blob in buffer.blobs]
        return BufferSpec(buffer.handle, tuple(blobs))

    async def _find_blob(self, digest: str) -> Blob:
        """Look up a digest that the worker has from an earlier coordinator."""
        for layer in range(self.model.config.layer_count):
            await self.define_layer(layer)
            if blob := self._blobs.get(digest):
                return blob
        raise FileNotFoundError(f"the model has no blob {digest}")
