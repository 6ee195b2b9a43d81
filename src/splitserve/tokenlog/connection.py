"""Connects a coordinator to the store behind its log endpoints."""

from collections.abc import Awaitable, Callable, Sequence

from splitserve.rpc.tls import Credentials
from splitserve.tokenlog.election import TAKEOVER_TIMEOUT_S
from splitserve.tokenlog.etcd.store import open_etcd_store
from splitserve.tokenlog.store import LogStore


async def run_with_store(
    endpoints: Sequence[str],
    cluster_name: str,
    credentials: Credentials | None,
    use_store: Callable[[LogStore], Awaitable[None]],
) -> None:
    async with open_etcd_store(endpoints, cluster_name, credentials, TAKEOVER_TIMEOUT_S) as store:
        await use_store(store)
