"""Reads a blob's bytes in order from the coordinator or a peer, paced by the link's delay."""

import asyncio
import time
from collections import deque
from dataclasses import dataclass

import numpy as np

from splitserve.protocol.worker.device import Data, ReadBlob
from splitserve.rpc.connection import Connection
from splitserve.rpc.pacing import BulkPacer, PacedRequest
from splitserve.worker.interface import CommandError


class Download:
    """A blob in transit. Its received prefix is unverified, and can already be sent on."""

    def __init__(self, digest: str, size: int) -> None:
        self.digest = digest
        self.data = np.empty(size, np.uint8).data  # A bytearray would be zeroed on the event loop.
        self.received_bytes = 0

    @property
    def is_complete(self) -> bool:
        return self.received_bytes == len(self.data)


@dataclass
class Throughput:
    byte_count: int = 0
    duration_s: float = 0.0

    @property
    def rate(self) -> float:
        return self.byte_count / self.duration_s if self.duration_s else 0.0


class BlobSource:
    """A connection that supplies blobs. It wakes the waiters of `progress` after each chunk."""

    def __init__(
        self, connection: Connection, progress: asyncio.Event, reply_timeout_s: float | None
    ) -> None:
        self.connection = connection
        self._progress = progress
        self._reply_timeout_s = reply_timeout_s
        self._pacer = BulkPacer()

    async def read_chunks(self, download: Download, duration_s: float) -> Throughput:
        """Extend `download` until it is complete or `duration_s` has passed."""
        start_time, start_bytes = time.monotonic(), download.received_bytes
        while not download.is_complete and time.monotonic() < start_time + duration_s:
            await self._read_available_chunks(download, start_time + duration_s)
        return Throughput(download.received_bytes - start_bytes, time.monotonic() - start_time)

    async def _read_available_chunks(self, download: Download, deadline: float) -> None:
        connection, pacer = self.connection, self._pacer
        reads: deque[tuple[PacedRequest, ReadBlob, asyncio.Task[object]]] = deque()
        offset, size = download.received_bytes, len(download.data)
        try:
            while True:
                now = time.monotonic()
                while offset < size and now < deadline and (request := pacer.start_request(now)):
                    read = ReadBlob(download.digest, offset, min(request.size, size - offset))
                    task = asyncio.create_task(connection.send_request(read))
                    reads.append((request, read, task))
                    offset += read.size
                if not reads:
                    return
                request, read, task = reads[0]
                async with asyncio.timeout(self._reply_timeout_s):
                    reply = await task
                if not isinstance(reply, Data) or len(reply.data) not in (0, read.size):
                    raise CommandError(f"the reply to {read} does not have the requested size")
                if not reply.data:  # The peer has not received this range yet.
                    return
                reads.popleft()
                pacer.finish_request(request, read.size, time.monotonic(), reply.replied_at)
                download.data[read.offset : read.offset + read.size] = reply.data
                download.received_bytes += read.size
                self._progress.set()
                self._progress.clear()
        finally:
            for request, _, task in reads:
                pacer.cancel_request(request)
                task.cancel()
            await asyncio.gather(*(task for _, _, task in reads), return_exceptions=True)
