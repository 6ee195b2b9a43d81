"""Tells a silent gateway from one whose answer is only queued or slow.

Silence alone proves nothing, so the client asks for `/health`. It gives a gateway up only when that
gets no response although another gateway's does. Any HTTP status counts as a response.
A gateway that is cut off from the cluster is not silent, so a paused stream compares the statuses.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Sequence

import aiohttp

SILENCE_S = 0.15  # Without a byte on any of the gateway's connections, before a probe.
CHECK_INTERVAL_S = 0.05
# Waits are counted in intervals, so that a pause of this process is not taken for the gateway's.
COMPARISON_INTERVAL_COUNT = 2  # After another gateway has responded.
PROBE_TIMEOUT_S = 2.0
ISOLATION_CHECK_INTERVAL_S = 0.5


class LivenessMonitor:
    """Watches one gateway while any call waits for it. All calls share one probe."""

    def __init__(self, http: aiohttp.ClientSession, url: str, all_urls: Sequence[str]) -> None:
        self._http = http
        self._url = url
        self._other_urls = set(all_urls) - {url}
        self._timeouts: set[asyncio.Timeout] = set()
        self._silent_since = 0.0
        self._task: asyncio.Task[None] | None = None
        self._isolation_check: asyncio.Task[None] | None = None

    @contextlib.asynccontextmanager
    async def limit_wait(self, timeout_s: float) -> AsyncIterator[None]:
        """Raise `TimeoutError` after `timeout_s`, or as soon as the gateway is found silent."""
        if not self._timeouts:
            self._silent_since = time.monotonic()
        if self._other_urls and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._watch_gateway())
        async with asyncio.timeout(timeout_s) as timeout:
            self._timeouts.add(timeout)
            try:
                yield
            finally:
                self._timeouts.discard(timeout)
        self._silent_since = time.monotonic()

    def record_pause(self) -> None:
        if self._other_urls and (self._isolation_check is None or self._isolation_check.done()):
            self._isolation_check = asyncio.create_task(self._check_isolation())

    async def close(self) -> None:
        for task in filter(None, (self._task, self._isolation_check)):
            task.cancel()
            await asyncio.wait([task])

    async def _check_isolation(self) -> None:
        is_unavailable = await self._fetch_health(self._url) == 503
        others = map(self._fetch_health, self._other_urls)
        if is_unavailable and 200 in await asyncio.gather(*others):
            self._expire_waits()
        await asyncio.sleep(ISOLATION_CHECK_INTERVAL_S)

    def _expire_waits(self) -> None:
        for timeout in self._timeouts:
            if not timeout.expired():
                timeout.reschedule(0)

    async def _watch_gateway(self) -> None:
        while self._timeouts:
            silent_since = self._silent_since
            if (delay_s := silent_since + SILENCE_S - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
                continue
            if await self._is_unresponsive() and self._silent_since == silent_since:
                self._expire_waits()
            self._silent_since = time.monotonic()

    async def _is_unresponsive(self) -> bool:
        probes = [asyncio.create_task(self._probe_gateway(self._url))]
        others: list[asyncio.Task[bool]] = []
        try:
            if await _wait_for_response(probes, CHECK_INTERVAL_S):
                return False
            # If the first probe has lost a packet, a second one is faster than its retransmission.
            probes.append(asyncio.create_task(self._probe_gateway(self._url)))
            others = [asyncio.create_task(self._probe_gateway(url)) for url in self._other_urls]
            while not any(map(_has_response, others)):
                if any(map(_has_response, probes)) or all(task.done() for task in others):
                    return False
                await _wait_for_response(probes + others)
            for _ in range(COMPARISON_INTERVAL_COUNT):
                if await _wait_for_response(probes, CHECK_INTERVAL_S):
                    return False
            return True
        finally:
            for task in probes + others:
                task.cancel()

    async def _probe_gateway(self, url: str) -> bool:
        return await self._fetch_health(url) is not None

    async def _fetch_health(self, url: str) -> int | None:
        try:
            async with (
                asyncio.timeout(PROBE_TIMEOUT_S),
                self._http.get(f"{url}/health") as response,
            ):
                await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return None
        return response.status


def _has_response(probe: asyncio.Task[bool]) -> bool:
    return probe.done() and probe.result()


async def _wait_for_response(
    probes: Sequence[asyncio.Task[bool]], timeout_s: float | None = None
) -> bool:
    """Wait until one more probe ends. Return whether any of `probes` has a response."""
    pending = [probe for probe in probes if not probe.done()]
    if pending and not any(map(_has_response, probes)):
        await asyncio.wait(pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    return any(map(_has_response, probes))
