"""Keeps a coordinator ready for its next term. It runs during a term too."""

import asyncio
import contextlib
import functools
from typing import NamedTuple, NoReturn

from splitserve.coordinator.election.worker_probe import WorkerProbe
from splitserve.coordinator.schedulers.process_pool import ShadowPool
from splitserve.coordinator.schedulers.shadow_client import ShadowClient, describe_followed_group
from splitserve.coordinator.worker_survey import WorkerSurvey
from splitserve.membership.cluster_state import decode_cluster_record
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.protocol.scheduler import CommandBatch, FollowGroup
from splitserve.rpc.pool import PooledEndpoint
from splitserve.tokenlog.follower import LogFollower
from splitserve.tokenlog.log import TokenLog
from splitserve.tokenlog.records import DamagedRecordError
from splitserve.tokenlog.store import LogStore, StoreError

FETCH_INTERVAL_S = 0.1
FETCH_INTERVAL_PER_SESSION_S = 1e-4  # A fetch visits every session, so many make it less frequent.
IDLE_FETCH_INTERVAL_S = 0.5
INDEX_PAGE_SIZE = 32  # Per group and fetch, which bounds the load on an active coordinator.


class _ShadowRequest(NamedTuple):
    group_index: int
    shadow: ShadowClient
    tags: list[int]


class Standby:
    """Follows the log, and keeps the spare connections and the shadows current."""

    def __init__(
        self,
        log_store: LogStore,
        model_store: ModelStore,
        endpoint: PooledEndpoint,
        probe: WorkerProbe,
        pool: ShadowPool,
    ) -> None:
        self.follower = LogFollower(log_store)
        self.active_log: TokenLog | None = None  # Set during this coordinator's term.
        self.endpoint = endpoint
        self.pool = pool
        self.survey = WorkerSurvey(endpoint)
        self.get_shards = functools.lru_cache(maxsize=1)(model_store.build_shards)
        self._model_store = model_store
        self._sent_weight_bytes = 0
        self._probe = probe
        self._cluster_state: bytes | None = None
        self._groups: dict[int, FollowGroup] = {}

    @property
    def is_ready(self) -> bool:
        shadows = self.pool.shadows
        return all(index in shadows and shadows[index].is_ready for index in self._groups or [0])

    async def run(self) -> NoReturn:
        follower = self.follower
        while True:
            await self._wait_for_urgent_reads()
            # A leader reads whatever is missing, and reports these errors.
            with contextlib.suppress(StoreError, DamagedRecordError):
                await follower.fetch_commits()
                if follower.cluster_state and follower.cluster_state != self._cluster_state:
                    self._apply_cluster_state(follower.cluster_state)
                self.pool.follow_groups(self._groups)
                await self._send_requested_sessions()
            self._discount_weight_transfers()
            is_idle = follower.is_log_idle and self.is_ready
            interval_s = max(
                FETCH_INTERVAL_S, FETCH_INTERVAL_PER_SESSION_S * len(follower.sessions)
            )
            await asyncio.sleep(IDLE_FETCH_INTERVAL_S if is_idle else interval_s)

    async def _wait_for_urgent_reads(self) -> None:
        while self.active_log and self.active_log.has_urgent_reads:
            await asyncio.sleep(FETCH_INTERVAL_S)

    def _discount_weight_transfers(self) -> None:
        """Sending weights would delay any leader's probes, so it is no reason for a takeover."""
        if self._model_store.sent_bytes != self._sent_weight_bytes:
            self._sent_weight_bytes = self._model_store.sent_bytes
            self._probe.clear_samples()

    async def _send_requested_sessions(self) -> None:
        """A load takes three queries however small it is, so groups share one."""
        requests: list[_ShadowRequest] = []
        for index, shadow in list(self.pool.shadows.items()):
            tags = shadow.take_requested_tags(INDEX_PAGE_SIZE, self.follower.is_running)
            requests.append(_ShadowRequest(index, shadow, tags))
            if sum(len(request.tags) for request in requests) >= INDEX_PAGE_SIZE:
                await self._answer_requests(requests)
                requests.clear()
                await self._wait_for_urgent_reads()
        await self._answer_requests(requests)

    async def _answer_requests(self, requests: list[_ShadowRequest]) -> None:
        follower = self.follower
        all_tags = dict.fromkeys(tag for request in requests for tag in request.tags)
        loaded = {stored.tag: stored for stored in await follower.load_sessions(list(all_tags))}
        for index, shadow, tags in requests:
            if self.pool.shadows.get(index) is shadow:  # Otherwise it is a scheduler by now.
                sessions = [loaded[tag] for tag in tags if tag in loaded]
                for command in shadow.build_commands(tags, sessions, follower.is_running):
                    self.pool.send_message(index, CommandBatch([command]))

    def _apply_cluster_state(self, cluster_state: bytes) -> None:
        self._cluster_state = cluster_state
        record = decode_cluster_record(cluster_state)
        self.endpoint.set_addresses(record.list_addresses())
        self._probe.set_workers([worker.address for worker in record.workers if worker.is_member])
        self.survey.set_workers([worker for worker in record.workers if worker.mode != "removed"])
        self._groups = {i: describe_followed_group(record, i) for i in record.list_groups()}
        if record.model_fingerprint == self._model_store.model.fingerprint:
            self.get_shards(record.placement)
