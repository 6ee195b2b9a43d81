"""Expires the sessions of clusters that share the store but no longer have a coordinator.

A change of the cluster name leaves such an orphaned log. The collector becomes its leader and runs
an ordinary `TokenLog` with that cluster's own retention, so the usual fencing protects a cluster
that returns. See journal/log-retention.md.
"""

import asyncio
import logging
from collections.abc import Sequence
from typing import NoReturn

from splitserve.tokenlog.election import ObservedLeader, read_range, replace_leader, watch_leader
from splitserve.tokenlog.etcd import EtcdClient
from splitserve.tokenlog.etcd_messages import Request, get_prefix_end, select_prefix
from splitserve.tokenlog.keys import CLUSTER_NAME_PATTERN, REGISTRY_PREFIX, ROOT_PREFIX, KeySpace
from splitserve.tokenlog.log import LeadershipLostError, TokenLog

logger = logging.getLogger(__name__)

ORPHAN_TIMEOUT_S = 10.0  # Far above the takeover timeout, so a cluster's own standby is first.
POLL_INTERVAL_S = 2.0
ERROR_RETRY_DELAY_S = 600.0
# Format version 1 does not record the retention, and its coordinators cannot return to a log that
# a collector has written to. Such a log stays untouched until it has been silent for this long.
MIN_ASSUMED_RETENTION_S = 24 * 3600.0


class _NullListener:
    def handle_commit(self, entry_count: int) -> None:
        pass

    def handle_expiry(self, tags: Sequence[int]) -> None:
        pass

    def is_session_loaded(self, tag: int) -> bool:
        return False


class OrphanCollector:
    def __init__(
        self, client: EtcdClient, cluster_name: str, node_name: str, retention_s: float
    ) -> None:
        """The arguments describe the collector's own coordinator."""
        self._client = client
        self._cluster_name = cluster_name
        self._node_name = f"{node_name} of cluster {cluster_name}"
        self._assumed_retention_s = max(retention_s, MIN_ASSUMED_RETENTION_S)

    async def run(self) -> NoReturn:
        watched_names = {self._cluster_name}
        names = await self._scan_cluster_names()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for name in filter(CLUSTER_NAME_PATTERN.fullmatch, names - watched_names):
                    tasks.create_task(self._watch_cluster(name))
                watched_names |= names
                await asyncio.sleep(POLL_INTERVAL_S)
                keys = await self._list_keys(select_prefix(REGISTRY_PREFIX))
                names = {key.removeprefix(REGISTRY_PREFIX).decode(errors="replace") for key in keys}

    async def _scan_cluster_names(self) -> set[str]:
        """Find the clusters of format version 1 too, which are not in the registry."""
        names, selection = set(), select_prefix(ROOT_PREFIX) | {"limit": 1}
        while keys := await self._list_keys(selection):
            name, separator, _ = keys[0].removeprefix(ROOT_PREFIX).partition(b"/")
            names.add(name.decode(errors="replace"))
            root = ROOT_PREFIX + name + separator
            selection["key"] = get_prefix_end(root) if separator else root + b"\0"
        return names

    async def _watch_cluster(self, name: str) -> NoReturn:
        keys = KeySpace(name)
        while True:
            try:
                leader = await watch_leader(self._client, keys, self._is_orphaned, POLL_INTERVAL_S)
                if leader and await self._has_session_data(keys):
                    logger.info("cluster %s has no coordinator; expiring its sessions", name)
                    await self._expire_sessions(keys, leader)
                    logger.info("all sessions of cluster %s have expired", name)
            except* LeadershipLostError:
                logger.info("another coordinator has taken over the log of cluster %s", name)
            except* Exception:  # Another cluster's records must not stop this coordinator.
                logger.exception("cannot expire the sessions of cluster %s", name)
                await asyncio.sleep(ERROR_RETRY_DELAY_S)
            await asyncio.sleep(POLL_INTERVAL_S)

    def _is_orphaned(self, leader: ObservedLeader) -> bool:
        if leader.record.retention_s is None:
            return leader.unchanged_s >= self._assumed_retention_s
        return leader.unchanged_s >= ORPHAN_TIMEOUT_S

    async def _expire_sessions(self, keys: KeySpace, leader: ObservedLeader) -> None:
        client, retention_s = self._client, leader.record.retention_s
        if retention_s is None:
            retention_s = self._assumed_retention_s
        leadership = await replace_leader(client, keys, leader, self._node_name, is_collector=True)
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(
                TokenLog(client, leadership, _NullListener(), retention_s).run()
            )
            while await self._has_session_data(keys):
                await asyncio.sleep(ORPHAN_TIMEOUT_S)
            task.cancel()

    async def _has_session_data(self, keys: KeySpace) -> bool:
        # A large log has a key in its first bucket, which saves the visit of all its keys.
        prefixes = keys.get_index_prefix(0), keys.index_prefix, keys.chunk_prefix, keys.batch_prefix
        for prefix in prefixes:
            if await self._list_keys(select_prefix(prefix) | {"limit": 1}):
                return True
        return False

    async def _list_keys(self, selection: Request) -> list[bytes]:
        response = await read_range(self._client, selection | {"keys_only": True})
        return [item.key for item in response.kvs]
