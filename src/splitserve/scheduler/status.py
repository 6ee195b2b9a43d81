"""Summarizes a group for the coordinator's membership decisions and for operators."""

from collections.abc import Mapping
from dataclasses import dataclass

from splitserve.placement.topology import ReplicaId
from splitserve.protocol.scheduler import GroupStatus, Health, ReplicaStatus
from splitserve.protocol.session import WorkerState
from splitserve.scheduler.cursors import CursorTable
from splitserve.scheduler.health.failure_detector import FailureDetector, Link
from splitserve.scheduler.replicas import Replica, ReplicaState, ReplicaTable
from splitserve.scheduler.workers import WorkerTable


@dataclass(frozen=True)
class StatusBuilder:
    """Reads the group's tables, and changes none."""

    workers: WorkerTable
    detector: FailureDetector
    replicas: ReplicaTable
    cursors: CursorTable

    def build_status(
        self, membership_version: int, outage: str | None, counters: Mapping[str, int]
    ) -> GroupStatus:
        replica_ids = {replica.replica_id for replica in self.replicas.list_replicas()}
        for worker_id in self.workers.disconnection_reasons:  # It may never have connected.
            replica_ids.update(role.replica_id for role in self.workers.list_roles(worker_id))
        prefilling = [cursor for cursor in self.cursors.list_cursors() if cursor.is_prefilling]
        statistics = self.workers.statistics.values()
        return GroupStatus(
            membership_version,
            outage,
            self._list_degradations(),
            {replica_id: self._describe_replica(replica_id) for replica_id in sorted(replica_ids)},
            dict(counters),
            prefill_token_count=sum(cursor.pending_count for cursor in prefilling),
            step_count=sum(worker.step_count for worker in statistics),
            overrun_count=sum(worker.overrun_count for worker in statistics),
        )

    def describe_link(self, link: Link) -> str:
        sender, receiver = map(self.workers.get_name, link)
        return f"the link from {sender} to {receiver}"

    def _list_degradations(self) -> list[str]:
        degradations = []
        if rebuilding_count := self.cursors.count_rebuilding_sequences():
            degradations.append(f"the KV of {rebuilding_count} sessions is being rebuilt")
        for worker in self.workers.statistics.values():
            if worker.disk_problem:
                degradations.append(f"on {worker.name}, {worker.disk_problem}")
        for link, state in self.detector.find_unhealthy_links().items():
            degradations.append(f"{self.describe_link(link)} {state.reason}")
        return degradations

    def _describe_replica(self, replica_id: ReplicaId) -> ReplicaStatus:
        worker_id = replica_id.worker_id
        status = ReplicaStatus(health=self.detector.get_health(worker_id))
        if reason := self.workers.disconnection_reasons.get(worker_id):
            status.state, status.detail = "down", reason
            status.is_reachable = False
        replica = self.replicas.find_replica(replica_id)
        if replica is None:
            return status
        if self.workers.is_connected(worker_id):
            status.state, status.detail = self._describe_state(replica)
            status.is_reachable = self.detector.is_reachable(
                worker_id, has_inventory=replica.has_inventory
            )
        status.lag_tokens = replica.lag_tokens
        status.is_serving = replica in self.replicas.list_serving_replicas(replica.slot.shard)
        status.is_in_sync = self.replicas.can_take_over(replica)
        status.is_used = self.cursors.is_replica_used(replica_id)
        if status.health == Health.DOWN:
            status.has_exclusive_kv = self.replicas.has_exclusive_kv(replica)
        return status

    def _describe_state(self, replica: Replica) -> tuple[WorkerState, str]:
        state = self.detector.get_health_state(replica.worker_id)
        if state.health == Health.DOWN:
            return "down", f"it {state.reason}"
        # A download saturates the worker's link, so its replies are often late.
        if not replica.has_weights:
            return "loading", ""
        if state.health != Health.HEALTHY:
            return "suspect", f"it {state.reason}"
        return "healthy" if replica.state is ReplicaState.IN_SYNC else "restoring", ""
