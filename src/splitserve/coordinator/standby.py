"""Keeps a coordinator ready for its next term. It runs during a term too."""

import asyncio
import contextlib
import functools
from typing import NoReturn

from splitserve.coordinator.election.worker_probe import WorkerProbe
from splitserve.coordinator.schedulers.process_pool import GroupProcessPool
from splitserve.membership.cluster_state import decode_cluster_record
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.rpc.pool import PooledEndpoint
from splitserve.tokenlog.follower import LogFollower
from splitserve.tokenlog.records import DamagedRecordError
from splitserve.tokenlog.store import LogStore, StoreError

FETCH_INTERVAL_S = 0.1
IDLE_FETCH_INTERVAL_S = 0.5


class Standby:
    """Follows the log, and prepares for the stored workers and groups."""

    def __init__(
        self,
        log_store: LogStore,
        model_store: ModelStore,
        endpoint: PooledEndpoint,
        probe: WorkerProbe,
        pool: GroupProcessPool,
    ) -> None:
        self.follower = LogFollower(log_store)
        self.endpoint = endpoint
        self.pool = pool
        self.get_shards = functools.lru_cache(maxsize=1)(model_store.build_shards)
        self._probe = probe
        self._cluster_state: bytes | None = None

    async def run(self) -> NoReturn:
        follower = self.follower
        while True:
            # A leader reads whatever is missing, and reports these errors.
            with contextlib.suppress(StoreError, DamagedRecordError):
                await follower.fetch_commits()
            if follower.cluster_state and follower.cluster_state != self._cluster_state:
                self._apply_cluster_state(follower.cluster_state)
            await asyncio.sleep(IDLE_FETCH_INTERVAL_S if follower.is_log_idle else FETCH_INTERVAL_S)

    def _apply_cluster_state(self, cluster_state: bytes) -> None:
        self._cluster_state = cluster_state
        record = decode_cluster_record(cluster_state)
        self.endpoint.set_addresses(record.list_addresses())
        self._probe.set_workers([worker.address for worker in record.workers if worker.is_member])
        self.pool.grow_to(len(record.list_groups()))
