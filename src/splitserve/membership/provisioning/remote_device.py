"""Device commands on one connection to a worker: the handshake, and the loading of shards."""

import asyncio
from collections.abc import Callable, Iterable, Sequence

from splitserve.errors import UserError
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.model.shard import Blob, Shard
from splitserve.protocol.ids import StaleTermError
from splitserve.protocol.worker import (
    AllocateBuffer,
    FreeBuffer,
    Hello,
    LoadBlob,
    RegisterGraph,
    SetKvPool,
    TermRefused,
    WorkerInfo,
)
from splitserve.rpc.connection import Connection
from splitserve.tensor.graph import hash_graph
from splitserve.tensor.self_test import EXPECTED_DIGEST

CONCURRENT_LOAD_COUNT = 2  # One blob is read and verified while the other is on the link.


class DefectiveWorkerError(UserError):
    """The worker's own checks have found that it computes wrongly."""

    def __init__(self, defect: str, incarnation: int) -> None:
        super().__init__(defect)
        self.incarnation = incarnation


class RemoteDevice:
    """Methods raise `ConnectionError`, or `RemoteError` or `UserError` to refuse the worker."""

    def __init__(self, connection: Connection, hello: Hello, store: ModelStore) -> None:
        self._connection = connection
        self._hello = hello
        self._store = store

    async def get_info(self) -> WorkerInfo:
        info = await self._connection.send_request(self._hello)
        if isinstance(info, TermRefused):
            raise StaleTermError(info.epoch)  # It ends the term.
        if not isinstance(info, WorkerInfo):
            raise UserError(f"it answered Hello with {type(info).__name__}")
        if info.defect:
            raise DefectiveWorkerError(info.defect, info.incarnation)
        if info.self_test_digest != EXPECTED_DIGEST:
            raise UserError(
                f"its self-test gives different bits (digest {info.self_test_digest[:16]}, "
                f"expected {EXPECTED_DIGEST[:16]}); check its splitserve version and hardware"
            )
        return info

    async def allocate_shard(self, shard: Shard, pool_handle: str) -> None:
        """Keep what the worker already holds of `shard`, and free everything else."""
        info = await self.get_info()
        await self._free_buffers(set(info.buffers) - {buffer.handle for buffer in shard.buffers})
        await self._connection.send_request(SetKvPool(pool_handle, shard.kv_layout))

    async def load_shard(
        self, shard: Shard, peers: tuple[str, ...], report_missing_bytes: Callable[[int], None]
    ) -> None:
        # The graph is registered last and goes with any of its buffers, so it proves the weights.
        if hash_graph(shard.encoded_graph) in (await self.get_info()).graphs:
            return
        for buffer in shard.buffers:
            await self._connection.send_request(AllocateBuffer(buffer.handle, buffer.size))
        blobs = [(blob, buffer.handle) for buffer in shard.buffers for blob in buffer.blobs]
        await self._load_blobs(blobs, peers, report_missing_bytes)
        await self._connection.send_request(RegisterGraph(shard.encoded_graph))

    async def stage_shards(
        self, shards: Sequence[Shard], sources: Sequence[tuple[str, ...]]
    ) -> None:
        for shard, peers in zip(shards, sources, strict=True):
            blobs = [(blob, None) for buffer in shard.buffers for blob in buffer.blobs]
            await self._load_blobs(blobs, peers)

    async def free_memory(self) -> None:
        info = await self.get_info()
        await self._connection.send_request(SetKvPool("", None))
        await self._free_buffers(info.buffers)

    async def _free_buffers(self, handles: Iterable[str]) -> None:
        for handle in handles:
            await self._connection.send_request(FreeBuffer(handle))

    async def _load_blobs(
        self,
        blobs: Sequence[tuple[Blob, str | None]],
        peers: tuple[str, ...],
        report_missing_bytes: Callable[[int], None] = lambda _: None,
    ) -> None:
        missing_bytes = sum(blob.size for blob, _ in blobs)
        report_missing_bytes(missing_bytes)
        remaining = iter(blobs)
        order_lock = asyncio.Lock()  # A worker waits for its peer, so both need the same order.

        async def load_remaining() -> None:
            nonlocal missing_bytes
            for blob, handle in remaining:
                async with order_lock:
                    digest = await self._store.get_digest(blob)
                with self._store.offer_blob(digest, blob):
                    request = LoadBlob(digest, blob.size, handle, blob.offset, peers)
                    await self._connection.send_request(request)
                missing_bytes -= blob.size
                report_missing_bytes(missing_bytes)

        async with asyncio.TaskGroup() as tasks:
            for _ in range(CONCURRENT_LOAD_COUNT):
                tasks.create_task(load_remaining())
