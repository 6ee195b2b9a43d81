"""Measures etcd's space, and clears its NOSPACE alarm.

The alarm rejects every transaction, deletions and elections included, and outlasts restarts. Every
coordinator therefore runs this monitor, whether it is elected or not.
"""

import asyncio
import contextlib
import logging
import re
import time
from collections.abc import Sequence
from typing import NoReturn

import aiohttp
import msgspec

from splitserve.rpc.tls import Credentials
from splitserve.tokenlog.etcd.client import (
    REQUEST_TIMEOUT_S,
    EtcdClient,
    EtcdError,
    create_http_session,
    format_url,
)
from splitserve.tokenlog.etcd.messages import Request, Response
from splitserve.tokenlog.space import StoreUsage

logger = logging.getLogger(__name__)

USAGE_INTERVAL_S = 0.5
QUOTA_INTERVAL_S = 10.0
MAINTENANCE_TIMEOUT_S = 300.0
MIN_RECOVERY_INTERVAL_S = 5.0
OUT_OF_SPACE = (
    "the token log is full (etcd's NOSPACE alarm) and is being defragmented; if that frees no "
    "space, raise etcd's --quota-backend-bytes"
)

# Before version 3.6, etcd reports its quota only as a metric.
_QUOTA_PATTERN = re.compile(rb"^etcd_server_quota_backend_bytes ([1-9][\d.e+]*)$", re.MULTILINE)


class _AlarmResponse(Response):
    alarms: list[Request] = msgspec.field(default_factory=list)


class EtcdSpaceMonitor:
    def __init__(self, endpoints: Sequence[str], credentials: Credentials | None) -> None:
        self.usage: StoreUsage | None = None  # None until a member has reported a quota.
        self.is_out_of_space = False
        self._urls = [format_url(endpoint, credentials) for endpoint in endpoints]
        self._credentials = credentials
        self._quotas: dict[str, int] = {}  # By URL.

    async def run(self, client: EtcdClient) -> NoReturn:
        async with create_http_session(self._credentials) as session, asyncio.TaskGroup() as tasks:
            for url in self._urls:
                tasks.create_task(self._poll_quota(session, url))
            tasks.create_task(self._clear_alarms(client))
            while True:
                await self._measure_usage(client)
                await asyncio.sleep(USAGE_INTERVAL_S)

    async def _poll_quota(self, session: aiohttp.ClientSession, url: str) -> NoReturn:
        while True:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with (
                    asyncio.timeout(REQUEST_TIMEOUT_S),
                    session.get(f"{url}/metrics", allow_redirects=False) as response,
                ):
                    if match := _QUOTA_PATTERN.search(await response.read()):
                        self._quotas[url] = int(float(match[1]))
            await asyncio.sleep(QUOTA_INTERVAL_S if self._quotas else USAGE_INTERVAL_S)

    async def _measure_usage(self, client: EtcdClient) -> None:
        statuses = await client.get_statuses()
        self.is_out_of_space = any("NOSPACE" in text for item in statuses for text in item.errors)
        if statuses and self._quotas:  # One member at its quota raises the alarm for all.
            used_bytes = max(status.db_size_in_use for status in statuses)
            self.usage = StoreUsage(used_bytes, min(self._quotas.values()))

    async def _clear_alarms(self, client: EtcdClient) -> NoReturn:
        while True:
            await asyncio.sleep(USAGE_INTERVAL_S)
            if not self.is_out_of_space:
                continue
            logger.warning("%s (%s)", OUT_OF_SPACE, self.usage)
            start_time = time.monotonic()
            try:
                await self._reclaim_space(client)
            except EtcdError as error:
                logger.warning("cannot clear etcd's NOSPACE alarm: %s", error)
            # If live data fills the quota, the next write raises the alarm again.
            await asyncio.sleep(max(MIN_RECOVERY_INTERVAL_S, time.monotonic() - start_time))

    async def _reclaim_space(self, client: EtcdClient) -> None:
        """Free space in the members' databases.

        The quota limits the size of the file, which only defragmentation reduces.
        """
        if not await _list_alarms(client):  # Another coordinator was first.
            return
        revision = max((item.header.revision for item in await client.get_statuses()), default=0)
        with contextlib.suppress(EtcdError):  # The revision may be compacted already.
            request: Request = {"revision": revision, "physical": True}
            await _run_maintenance(client, "kv/compaction", request)
        for url in self._urls:
            try:
                await self._defragment_member(url)
            except EtcdError as error:  # The other members may be a quorum.
                logger.warning("defragmentation failed: %s", error)
        for alarm in await _list_alarms(client):  # Each member raises its own.
            request = alarm | {"action": "DEACTIVATE"}
            await client.send_request("maintenance/alarm", request, Response)
        logger.info("cleared etcd's NOSPACE alarm")

    async def _defragment_member(self, url: str) -> None:
        async with EtcdClient([url], self._credentials) as member:
            for status in await member.get_statuses():
                if self.usage is None or status.db_size > self.usage.capacity_bytes:
                    await _run_maintenance(member, "maintenance/defragment", {})


async def _list_alarms(client: EtcdClient) -> list[Request]:
    request = {"action": "GET", "alarm": "NOSPACE"}
    return (await client.send_request("maintenance/alarm", request, _AlarmResponse)).alarms


async def _run_maintenance(client: EtcdClient, path: str, request: Request) -> None:
    timeout_s = MAINTENANCE_TIMEOUT_S
    await client.send_request(path, request, Response, timeout_s=timeout_s, hedge_delay_s=timeout_s)
