"""Connects a coordinator to its log endpoints, which may be journal nodes or etcd members."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AbstractAsyncContextManager
from urllib.parse import urlsplit

from splitserve.errors import UserError
from splitserve.rpc.tls import Credentials
from splitserve.timeouts import DEFAULT_TIMEOUTS
from splitserve.tokenlog.election import TAKEOVER_TIMEOUT_S
from splitserve.tokenlog.etcd.client import EtcdClient, format_url
from splitserve.tokenlog.etcd.messages import Response
from splitserve.tokenlog.etcd.store import open_etcd_store
from splitserve.tokenlog.quorum.client import QuorumStore, probe_node
from splitserve.tokenlog.store import LogStore
from splitserve.tokenlog.store_kind import StoreKind
from splitserve.tokenlog.waiting import retry_operation, wait_for_first

logger = logging.getLogger(__name__)

MIGRATION_POLL_INTERVAL_S = 0.5


async def run_with_store(
    endpoints: Sequence[str],
    cluster_name: str,
    credentials: Credentials | None,
    use_store: Callable[[LogStore], Awaitable[None]],
) -> None:
    """Run `use_store`. If the log migrates, cancel it and run it again on the journal."""
    connector = LogConnector(endpoints, cluster_name, credentials)
    if await retry_operation(connector.detect_store) is StoreKind.ETCD:
        logger.info("the token log is on etcd")
        async with connector.open_store(StoreKind.ETCD) as store:
            if not await wait_for_first(use_store(store), connector.wait_for_journal()):
                return
    logger.info("the token log is on the journal")
    async with connector.open_store(StoreKind.JOURNAL) as store:
        await use_store(store)


class LogConnector:
    def __init__(
        self, endpoints: Sequence[str], cluster_name: str, credentials: Credentials | None
    ) -> None:
        """Each endpoint is HOST:PORT or a URL."""
        self._urls = [format_url(endpoint, credentials) for endpoint in endpoints]
        self._cluster_name = cluster_name
        is_plain_text = all(url.startswith("http://") for url in self._urls)
        self._credentials = None if is_plain_text else credentials

    def open_store(self, kind: StoreKind) -> AbstractAsyncContextManager[LogStore]:
        arguments = self._cluster_name, self._credentials
        if kind is StoreKind.ETCD:
            return open_etcd_store(self._urls, *arguments, TAKEOVER_TIMEOUT_S)
        addresses = [urlsplit(url).netloc for url in self._urls]
        return QuorumStore(addresses, *arguments, DEFAULT_TIMEOUTS.journal_leader_s)

    async def detect_store(self) -> StoreKind:
        # A node starts the journal only when no log depends on etcd anymore.
        if await self._has_journal_node(self._urls):
            return StoreKind.JOURNAL
        async with EtcdClient(self._urls, self._credentials) as client:
            await client.send_request("maintenance/status", {}, Response)
        return StoreKind.ETCD

    async def wait_for_journal(self) -> bool:
        async with EtcdClient(self._urls, self._credentials) as client:
            while True:
                statuses = await client.get_statuses_by_url()
                if await self._has_journal_node(url for url in statuses if not statuses[url]):
                    return True
                await asyncio.sleep(MIGRATION_POLL_INTERVAL_S)

    async def _has_journal_node(self, urls: Iterable[str]) -> bool:
        probes = [asyncio.create_task(self._is_journal_node(url)) for url in urls]
        try:
            for probe in asyncio.as_completed(probes):
                if await probe:
                    return True
            return False
        finally:
            for task in probes:
                task.cancel()

    async def _is_journal_node(self, url: str) -> bool:
        with contextlib.suppress(UserError):  # Only etcd can have a URL without a port.
            address = urlsplit(url).netloc
            return await probe_node(address, self._cluster_name, self._credentials) is not None
        return False
