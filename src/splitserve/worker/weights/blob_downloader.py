"""Chooses the source of each part of a download (journal/weight-distribution.md).

The first usable peer is preferred, and the coordinator comes last. A low rate alone proves nothing
about a peer, whose own source may be the limit. So the next source gets a short trial at intervals,
and takes over only if it is much faster. A trial continues the download, and wastes no bytes.
"""

import asyncio
import logging
import time
from collections.abc import Sequence

from splitserve.errors import UserError
from splitserve.rpc.connection import Connection, RemoteError, RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.worker.interface import CommandError
from splitserve.worker.weights.blob_store import has_digest
from splitserve.worker.weights.blob_transfer import BlobSource, Download, Throughput

logger = logging.getLogger(__name__)

PEER_TIMEOUT_S = 2.0  # For one reply.
PEER_RETRY_S = 30.0  # A failed peer costs one timeout, not one per blob.
TRIAL_INTERVAL_S = 5.0
TRIAL_DURATION_S = 0.25
MIN_TRIAL_SPEEDUP = 4
IDLE_TIMEOUT_S = 5.0  # After the last download, for the connections to peers.

_COORDINATOR = "coordinator"  # In place of a peer's address.


class BlobDownloader:
    def __init__(self, endpoint: Endpoint, progress: asyncio.Event) -> None:
        self._endpoint = endpoint
        self._progress = progress
        # One download fills the link. The lock is fair, so a whole chain downloads in one order.
        self._lock = asyncio.Lock()
        self._coordinator: BlobSource | None = None
        self._peers: dict[str, BlobSource] = {}
        self._retry_times: dict[str, float] = {}
        self._throughput = Throughput()  # Since the last trial or the last failure of a peer.
        self._idle_timer: asyncio.TimerHandle | None = None

    async def download_blob(
        self, download: Download, peers: Sequence[str], coordinator: Connection
    ) -> None:
        """Complete and verify `download`. Only the coordinator's failures are raised."""
        async with self._lock:
            if self._coordinator is None or self._coordinator.connection is not coordinator:
                self._coordinator = BlobSource(coordinator, self._progress, reply_timeout_s=None)
            if self._idle_timer:
                self._idle_timer.cancel()
            try:
                await self._read_from_best_source(download, peers)
            finally:
                loop = asyncio.get_running_loop()
                self._idle_timer = loop.call_later(IDLE_TIMEOUT_S, self._close_peers)
        if await asyncio.to_thread(has_digest, download.data, download.digest):
            return
        if not peers:
            raise CommandError(f"the data received for blob {download.digest} has another digest")
        # The damage may come from any worker up the chain, so no peer is suspended.
        logger.warning("blob %s from peers %s has another digest", download.digest, peers)
        download.received_bytes = 0
        await self.download_blob(download, (), coordinator)

    async def _read_from_best_source(self, download: Download, peers: Sequence[str]) -> None:
        while not download.is_complete:
            usable = [peer for peer in peers if self._retry_times.get(peer, 0) <= time.monotonic()]
            sources = [*usable, _COORDINATOR]
            total = self._throughput
            if (remaining_s := TRIAL_INTERVAL_S - total.duration_s) > 0:
                part = await self._read_from_source(download, sources[0], remaining_s)
                total.byte_count += part.byte_count
                total.duration_s += part.duration_s
            else:
                self._throughput = Throughput()
                await self._run_trials(download, sources, total.rate)

    async def _run_trials(self, download: Download, sources: list[str], rate: float) -> None:
        """Compare `rate`, that of `sources[0]`, with the next source that supplies any bytes."""
        for index in range(1, len(sources)):
            trial = await self._read_from_source(download, sources[index], TRIAL_DURATION_S)
            if trial.rate > MIN_TRIAL_SPEEDUP * rate:
                for peer in sources[:index]:
                    self._suspend_peer(peer, f"{sources[index]} is faster")
            if trial.byte_count:
                return

    async def _read_from_source(
        self, download: Download, source: str, duration_s: float
    ) -> Throughput:
        if source == _COORDINATOR and self._coordinator:
            return await self._coordinator.read_chunks(download, duration_s)
        try:
            if source not in self._peers:
                connection = await self._endpoint.connect(source, RepliesOnly())
                self._peers[source] = BlobSource(connection, self._progress, PEER_TIMEOUT_S)
            return await self._peers[source].read_chunks(download, duration_s)
        except (OSError, RemoteError, CommandError, UserError) as error:
            self._suspend_peer(source, str(error) or f"no reply within {PEER_TIMEOUT_S:g} s")
            return Throughput()

    def _suspend_peer(self, peer: str, reason: str) -> None:
        logger.info("reading no weights from %s for %g s: %s", peer, PEER_RETRY_S, reason)
        self._retry_times[peer] = time.monotonic() + PEER_RETRY_S
        self._throughput = Throughput()
        if source := self._peers.pop(peer, None):
            source.connection.close()

    def _close_peers(self) -> None:
        for source in self._peers.values():
            source.connection.close()
        self._peers.clear()
