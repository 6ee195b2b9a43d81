"""Expires the sessions of clusters that share the store but no longer have a coordinator.

A change of the cluster name leaves such an orphaned log. The collector becomes its leader and runs
an ordinary `TokenLog` with that cluster's own retention, so the usual fencing protects a cluster
that returns. See journal/log-retention.md.
"""

import asyncio
import logging
import secrets
from collections.abc import Sequence, Set
from typing import NoReturn

from splitserve.timeouts import DEFAULT_TIMEOUTS
from splitserve.tokenlog.election import replace_leader
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.leadership import Candidate
from splitserve.tokenlog.log import TokenLog
from splitserve.tokenlog.reader import read_current_range, read_leader_record
from splitserve.tokenlog.store import KeyRange, LeadershipLostError, LogStore
from splitserve.tokenlog.waiting import retry_operation, wait_for_first

logger = logging.getLogger(__name__)

ORPHAN_TIMEOUT_S = DEFAULT_TIMEOUTS.orphaned_log_s
POLL_INTERVAL_S = 2.0
ERROR_RETRY_DELAY_S = 600.0
# Format version 1 does not record the retention, and its coordinators cannot return to a log that
# a collector has written to. Such a log stays untouched until it has been silent for this long.
MIN_ASSUMED_RETENTION_S = 24 * 3600.0


class _NullListener:
    def handle_commit(self, entry_count: int, deferred_tags: Set[int]) -> None:
        pass

    def handle_expiry(self, tags: Sequence[int]) -> None:
        pass

    def is_session_loaded(self, tag: int) -> bool:
        return False


class OrphanCollector:
    def __init__(self, store: LogStore, node_name: str, retention_s: float) -> None:
        """The arguments describe the collector's own coordinator."""
        self._store = store
        self._node_name = f"{node_name} of cluster {store.cluster_name}"
        self._assumed_retention_s = max(retention_s, MIN_ASSUMED_RETENTION_S)

    async def run(self) -> NoReturn:
        watched_names = {self._store.cluster_name}
        async with asyncio.TaskGroup() as tasks:
            while True:
                names = await retry_operation(self._store.list_cluster_names)
                for name in names - watched_names:
                    tasks.create_task(self._watch_cluster(name))
                watched_names |= names
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _watch_cluster(self, name: str) -> NoReturn:
        async with self._store.open_cluster_log(name) as store:
            while True:
                try:
                    await self._collect_when_orphaned(store)
                except* LeadershipLostError:
                    logger.info("another coordinator has taken over the log of cluster %s", name)
                except* Exception:  # Another cluster's records must not stop this coordinator.
                    logger.exception("cannot expire the sessions of cluster %s", name)
                    await asyncio.sleep(ERROR_RETRY_DELAY_S)
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _collect_when_orphaned(self, store: LogStore) -> None:
        leader = await read_leader_record(store)
        if leader is None:
            return
        timeout_s = self._assumed_retention_s if leader.retention_s is None else ORPHAN_TIMEOUT_S
        vacant_term = await wait_for_first(
            store.wait_for_vacancy(timeout_s), _wait_for_new_retention(store, leader.retention_s)
        )
        if vacant_term is None or not await _has_session_data(store):
            return
        logger.info("cluster %s has no coordinator; expiring its sessions", store.cluster_name)
        candidate = Candidate(
            self._node_name, secrets.randbits(63), is_collector=True, vacancy_s=timeout_s
        )
        election = await replace_leader(store, candidate, vacant_term)
        retention_s = election.leadership.record.retention_s or self._assumed_retention_s
        log = TokenLog(store, election, _NullListener(), retention_s)
        await wait_for_first(log.run(), _wait_until_empty(store))
        logger.info("all sessions of cluster %s have expired", store.cluster_name)


async def _wait_for_new_retention(store: LogStore, retention_s: float | None) -> None:
    while (leader := await read_leader_record(store)) and leader.retention_s == retention_s:
        await asyncio.sleep(POLL_INTERVAL_S)


async def _wait_until_empty(store: LogStore) -> None:
    while await _has_session_data(store):
        await asyncio.sleep(ORPHAN_TIMEOUT_S)


async def _has_session_data(store: LogStore) -> bool:
    keys = KeySpace(store.cluster_name)
    # A large log has a key in its first bucket, which saves etcd the visit of all its keys.
    prefixes = keys.get_index_prefix(0), keys.index_prefix, keys.chunk_prefix, keys.batch_prefix
    for prefix in prefixes:
        if await read_current_range(store, KeyRange.from_prefix(prefix, limit=1, keys_only=True)):
            return True
    return False
