"""Obtains verified blobs, and passes them on to peers even while they are being downloaded."""

import asyncio
import contextlib
from weakref import WeakValueDictionary

from splitserve.protocol.worker import LoadBlob, ReadBlob
from splitserve.rpc.connection import Connection
from splitserve.rpc.endpoint import Endpoint
from splitserve.worker.interface import CommandError
from splitserve.worker.weights.blob_downloader import BlobDownloader
from splitserve.worker.weights.blob_store import BlobStore
from splitserve.worker.weights.blob_transfer import Download

RANGE_TIMEOUT_S = 0.25  # An empty reply at this interval tells the reader that the worker is alive.


class BlobLoader:
    def __init__(self, store: BlobStore, endpoint: Endpoint) -> None:
        self._store = store
        self._progress = asyncio.Event()
        self._downloader = BlobDownloader(endpoint, self._progress)
        self._downloads: dict[str, Download] = {}
        self._digest_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    async def load_blob(self, blob: LoadBlob, coordinator: Connection) -> bytes | memoryview:
        async with self._digest_locks.setdefault(blob.digest, asyncio.Lock()):
            # A miss uses no thread, so downloads start in the order of their requests.
            if self._store.has_blob(blob.digest) and (cached := await self._read_cache(blob)):
                return cached
            download = self._downloads[blob.digest] = Download(blob.digest, blob.size)
            try:
                await self._downloader.download_blob(download, blob.peers, coordinator)
                await asyncio.to_thread(self._store.store_blob, blob.digest, download.data)
            finally:
                del self._downloads[blob.digest]
            return download.data

    async def read_range(self, read: ReadBlob) -> bytes | None:
        """Return unverified bytes for a peer, or None if the worker does not have them."""
        end = read.offset + read.size
        if download := self._downloads.get(read.digest):
            is_received = end <= download.received_bytes
            return bytes(download.data[read.offset : end]) if is_received else None
        if not self._store.has_blob(read.digest):
            return None
        return await asyncio.to_thread(self._store.read_range, read.digest, read.offset, read.size)

    async def wait_for_range(self, read: ReadBlob) -> bytes:
        """Like `read_range`, but return no bytes unless they arrive within `RANGE_TIMEOUT_S`."""
        deadline = asyncio.get_running_loop().time() + RANGE_TIMEOUT_S
        with contextlib.suppress(TimeoutError):
            while (data := await self.read_range(read)) is None:
                async with asyncio.timeout_at(deadline):
                    await self._progress.wait()
            return data
        return b""

    async def _read_cache(self, blob: LoadBlob) -> bytes | None:
        data = await asyncio.to_thread(self._store.load_blob, blob.digest)
        if data is not None and len(data) != blob.size:
            raise CommandError(f"size is {blob.size}, but the blob has {len(data)} bytes")
        return data
