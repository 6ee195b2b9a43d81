"""The replicas of a group's shards: which can serve, and which lag behind their shard's KV."""

import logging
from enum import Enum, auto

from splitserve.placement.topology import ReplicaId, Topology
from splitserve.protocol.scheduler import Health, UpdateReplica
from splitserve.scheduler.health.failure_detector import FailureDetector
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.router import DRAINING_COST, HEALTH_COSTS, Candidate, Router

logger = logging.getLogger(__name__)

MAX_IN_SYNC_LAG_TOKENS = 512
CAUGHT_UP_LAG_TOKENS = 16


class ReplicaState(Enum):
    """How complete a replica's KV is. Each new connection to its worker starts at `UNREPORTED`.

    The transitions are `UNREPORTED` -> `CATCHING_UP` <-> `IN_SYNC`.
    """

    UNREPORTED = auto()  # Its inventory has not arrived, so it neither serves nor supplies KV.
    CATCHING_UP = auto()  # It serves the sequences whose KV it has, and fetches the rest.
    IN_SYNC = auto()


class Replica:
    """One shard on one worker. It remains while the worker is disconnected, until it is fenced."""

    def __init__(self, role: UpdateReplica) -> None:
        self.replica_id = role.replica_id
        self.worker_id = role.worker_id
        self.slot = role.slot
        self.state = ReplicaState.UNREPORTED
        self.lag_tokens = 0
        self.has_weights = False  # The coordinator decides these two.
        self.is_draining = False
        self._name = role.name

    @property
    def has_inventory(self) -> bool:
        return self.state is not ReplicaState.UNREPORTED

    def apply_role(self, role: UpdateReplica) -> bool:
        """Apply the coordinator's decisions, and return whether they change the routes."""
        previous = self.has_weights, self.is_draining
        self.has_weights = self.has_weights or role.has_weights
        self.is_draining = role.is_draining
        return (self.has_weights, self.is_draining) != previous

    def record_inventory(self) -> None:
        if self.state is ReplicaState.UNREPORTED:
            self.state = ReplicaState.CATCHING_UP

    def record_lag(self, lag_tokens: int) -> None:
        self.lag_tokens = lag_tokens
        if self.state is ReplicaState.CATCHING_UP and lag_tokens <= CAUGHT_UP_LAG_TOKENS:
            self.state = ReplicaState.IN_SYNC
            logger.info("%s has caught up with its shard's KV", self._name)
        elif self.state is ReplicaState.IN_SYNC and lag_tokens > MAX_IN_SYNC_LAG_TOKENS:
            self.state = ReplicaState.CATCHING_UP
            logger.info("%s lags behind its shard's KV", self._name)


class ReplicaTable:
    """Holds the replicas, each with a row in `inventory`. A replica's health is its worker's."""

    def __init__(
        self, topology: Topology, inventory: KvInventory, detector: FailureDetector
    ) -> None:
        self._topology = topology
        self._inventory = inventory
        self._detector = detector
        self._replicas: dict[ReplicaId, Replica] = {}

    @property
    def has_all_inventories(self) -> bool:
        inventory_count = sum(replica.has_inventory for replica in self._replicas.values())
        return inventory_count >= self._topology.shard_count * self._topology.replication_factor

    def reset_replica(self, role: UpdateReplica) -> Replica:
        """Add a replica in state `UNREPORTED`, in place of any with the same id."""
        replica = self._replicas[role.replica_id] = Replica(role)
        self._inventory.reset_replica(role.replica_id)
        return replica

    def remove_worker(self, worker_id: int) -> None:
        for replica in self.list_hosted_replicas(worker_id):
            del self._replicas[replica.replica_id]
            self._inventory.remove_replica(replica.replica_id)

    def find_replica(self, replica_id: ReplicaId) -> Replica | None:
        return self._replicas.get(replica_id)

    def list_replicas(self) -> list[Replica]:
        return list(self._replicas.values())

    def list_hosted_replicas(self, worker_id: int) -> list[Replica]:
        return [replica for replica in self._replicas.values() if replica.worker_id == worker_id]

    def list_kv_sources(self, shard: int) -> list[Replica]:
        """Return the shard's replicas whose KV is known and reachable."""
        return [
            replica
            for replica in self._replicas.values()
            if replica.slot.shard == shard
            and replica.has_inventory
            and self._detector.get_health(replica.worker_id) < Health.DOWN
        ]

    def list_serving_replicas(self, shard: int) -> list[Replica]:
        """Return the shard's replicas that a route may cross."""
        return [replica for replica in self.list_kv_sources(shard) if replica.has_weights]

    def is_down(self, replica: Replica) -> bool:
        return self._detector.get_health(replica.worker_id) == Health.DOWN

    def can_take_over(self, replica: Replica) -> bool:
        """Return whether the replica could run all of its shard's sequences at once."""
        is_complete = replica.has_weights and replica.state is ReplicaState.IN_SYNC
        return is_complete and self._detector.get_health(replica.worker_id) == Health.HEALTHY

    def has_exclusive_kv(self, replica: Replica) -> bool:
        """Return whether the shard's other serving replicas lack more than its latest KV."""
        serving = self.list_serving_replicas(replica.slot.shard)
        other_ids = [other.replica_id for other in serving if other is not replica]
        lengths = self._inventory.get_lengths(replica.replica_id)
        exclusive_count = (lengths - self._inventory.merge_lengths(other_ids)).clip(0).sum()
        limit = MAX_IN_SYNC_LAG_TOKENS + lengths.sum() // 100
        return bool(exclusive_count > limit)

    def build_router(self) -> Router:
        stages = [
            [self._create_candidate(replica) for replica in self.list_serving_replicas(shard)]
            for shard in range(self._topology.shard_count)
        ]
        link_costs = {
            link: HEALTH_COSTS[state.health]
            for link, state in self._detector.find_unhealthy_links().items()
        }
        return Router(stages, link_costs, self._topology.replication_factor)

    def _create_candidate(self, replica: Replica) -> Candidate:
        cost = HEALTH_COSTS[self._detector.get_health(replica.worker_id)]
        if replica.is_draining:
            cost += DRAINING_COST
        return Candidate(replica.replica_id, replica.slot.replica_index, cost)
