"""Obtains a verified blob from the disk cache, a peer or the coordinator."""

import asyncio
import logging
import time
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from weakref import WeakValueDictionary

import numpy as np

from splitserve.rpc.connection import Connection, RemoteError
from splitserve.rpc.pacing import BulkPacer, PacedRequest
from splitserve.rpc.worker_messages import Data, LoadBlob, ReadBlob
from splitserve.worker.blob_store import BlobStore, has_digest
from splitserve.worker.interface import CommandError
from splitserve.worker.peers import PeerLinks

logger = logging.getLogger(__name__)

PEER_RETRY_S = 10.0  # An unreachable peer costs one timeout, not one per blob.

_SendRequest = Callable[[ReadBlob], Coroutine[Any, Any, object]]


@dataclass
class _Source:
    pacer: BulkPacer = field(default_factory=BulkPacer)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)  # One download fills the window.
    retry_at: float = 0.0


class BlobLoader:
    def __init__(self, store: BlobStore, peers: PeerLinks) -> None:
        self._store = store
        self._peers = peers
        self._coordinator_source = _Source()
        self._peer_sources: defaultdict[int, _Source] = defaultdict(_Source)
        self._digest_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def load_blob(self, blob: LoadBlob, coordinator: Connection) -> bytes | memoryview:
        async with self._digest_locks.setdefault(blob.digest, asyncio.Lock()):
            cached = await asyncio.to_thread(self._store.load_blob, blob.digest)
            if cached is not None:
                if len(cached) != blob.size:
                    raise CommandError(f"size is {blob.size}, but the blob has {len(cached)} bytes")
                return cached
            data = await self._download_from_peers(blob)
            if data is None:
                data = await _download_blob(
                    blob, self._coordinator_source, coordinator.send_request
                )
            await asyncio.to_thread(self._store.store_blob, blob.digest, data)
            return data

    async def _download_from_peers(self, blob: LoadBlob) -> memoryview | None:
        for worker_id in blob.peers:
            source = self._peer_sources[worker_id]
            if time.monotonic() < source.retry_at:
                continue
            send_request = partial(self._peers.send_request, worker_id)
            try:
                return await _download_blob(blob, source, send_request)
            except (ConnectionError, RemoteError, CommandError) as error:
                logger.debug("peer %d did not supply blob %s: %s", worker_id, blob.digest, error)
                if isinstance(error, ConnectionError):
                    source.retry_at = time.monotonic() + PEER_RETRY_S
        return None


async def _download_blob(blob: LoadBlob, source: _Source, send_request: _SendRequest) -> memoryview:
    async with source.lock:
        data = await _read_chunks(blob, source.pacer, send_request)
    if not await asyncio.to_thread(has_digest, data, blob.digest):
        raise CommandError(f"the data received for blob {blob.digest} has another digest")
    return data


async def _read_chunks(blob: LoadBlob, pacer: BulkPacer, send_request: _SendRequest) -> memoryview:
    data = np.empty(blob.size, np.uint8).data  # A bytearray would be zeroed on the event loop.
    reads: deque[tuple[PacedRequest, ReadBlob, asyncio.Task[object]]] = deque()
    offset = 0
    try:
        while offset < blob.size or reads:
            while offset < blob.size and (request := pacer.start_request(time.monotonic())):
                read = ReadBlob(blob.digest, offset, min(request.size, blob.size - offset))
                reads.append((request, read, asyncio.create_task(send_request(read))))
                offset += read.size
            request, read, task = reads[0]
            reply = await task
            if not isinstance(reply, Data) or len(reply.data) != read.size:
                raise CommandError(f"the reply to {read} does not have the requested size")
            reads.popleft()
            pacer.finish_request(request, read.size, time.monotonic(), reply.replied_at)
            data[read.offset : read.offset + read.size] = reply.data
    finally:
        for request, _, task in reads:
            pacer.cancel_request(request)
            task.cancel()
        await asyncio.gather(*(task for _, _, task in reads), return_exceptions=True)
    return data
