"""The copies of a group's shards: which can serve, and which have missed KV."""

import logging
from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass
from functools import partial

from splitserve.placement.topology import Slot, Topology
from splitserve.protocol.scheduler import Health
from splitserve.protocol.worker import FetchBlocks
from splitserve.scheduler.health.failure_detector import FailureDetector
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.kv.repair import ShardCatchUp
from splitserve.scheduler.router import DRAINING_COST, HEALTH_COSTS, Candidate, Router
from splitserve.scheduler.sequence import Block

logger = logging.getLogger(__name__)

RESTORING_LAG_TOKENS = 512
RESTORED_LAG_TOKENS = 16


@dataclass(slots=True)
class Replica:
    """A member of the group. It stays one while disconnected, until it is fenced."""

    name: str
    slot: Slot
    has_inventory: bool = False
    has_weights: bool = False
    is_draining: bool = False
    is_restoring: bool = True
    lag_tokens: int = 0
    step_count: int = 0
    overrun_count: int = 0
    disk_problem: str | None = None


class ReplicaSet(dict[int, Replica]):
    """The replicas by worker id."""

    def __init__(
        self, topology: Topology, inventory: KvInventory, detector: FailureDetector
    ) -> None:
        self._topology = topology
        self._inventory = inventory
        self._detector = detector
        self._catch_ups = [ShardCatchUp(inventory) for _ in range(topology.shard_count)]

    @property
    def has_all_inventories(self) -> bool:
        inventory_count = sum(replica.has_inventory for replica in self.values())
        return inventory_count >= self._topology.shard_count * self._topology.replication_factor

    def list_sources(self, shard: int) -> list[int]:
        """Return the shard's copies whose KV is known and reachable."""
        return [
            worker_id
            for worker_id, replica in self.items()
            if replica.slot.shard == shard
            and replica.has_inventory
            and self._detector.get_health(worker_id) < Health.DOWN
        ]

    def is_in_sync(self, worker_id: int) -> bool:
        """Return whether the worker could take over its shard's sessions at once."""
        replica = self.get(worker_id)
        is_complete = replica is not None and replica.has_weights and not replica.is_restoring
        return is_complete and self._detector.get_health(worker_id) == Health.HEALTHY

    def has_exclusive_kv(self, worker_id: int, shard: int) -> bool:
        """Return whether the shard's other live copies lack more than the worker's latest KV."""
        others = [other for other in self.list_servers(shard) if other != worker_id]
        lengths = self._inventory.get_lengths(worker_id)
        exclusive_count = (lengths - self._inventory.get_max_lengths(others)).clip(0).sum()
        limit = RESTORING_LAG_TOKENS + lengths.sum() // 100
        return bool(exclusive_count > limit)

    def build_router(self) -> Router:
        def create_candidate(worker_id: int) -> Candidate:
            replica, health = self[worker_id], self._detector.get_health(worker_id)
            cost = HEALTH_COSTS[health] + replica.is_draining * DRAINING_COST
            return Candidate(worker_id, replica.slot.replica_index, cost)

        shards = range(self._topology.shard_count)
        stages = [list(map(create_candidate, self.list_servers(shard))) for shard in shards]
        link_costs = {
            link: HEALTH_COSTS[state.health_state.health]
            for link, state in self._detector.links.items()
        }
        return Router(stages, link_costs, self._topology.replication_factor)

    def skip_repairs(self) -> None:
        for replica in self.values():
            replica.is_restoring = not replica.has_inventory

    def plan_repairs(
        self, list_blocks_by_priority: Callable[[int], Iterable[Block]], exempt: Collection[Block]
    ) -> Iterator[tuple[int, FetchBlocks]]:
        """Update each replica's lag, and yield the fetch commands for those that have any."""
        exempt_indices = [block.header.block for block in exempt]
        for shard, catch_up in enumerate(self._catch_ups):
            catch_up.scan_sources(self.list_sources(shard), exempt_indices)
        for worker_id, replica in self.items():
            if not replica.has_inventory:
                continue
            catch_up = self._catch_ups[replica.slot.shard]
            replica.lag_tokens = catch_up.count_missed_tokens(worker_id)
            limit = RESTORED_LAG_TOKENS if replica.is_restoring else RESTORING_LAG_TOKENS
            if replica.is_restoring != (replica.lag_tokens > limit):
                replica.is_restoring = not replica.is_restoring
                state = "lags behind" if replica.is_restoring else "has caught up with"
                logger.info("%s %s its shard's KV", replica.name, state)
            if replica.lag_tokens and self._detector.get_health(worker_id) < Health.DOWN:
                list_blocks = partial(list_blocks_by_priority, replica.slot.replica_index)
                yield worker_id, catch_up.plan_fetch(worker_id, list_blocks)

    def list_servers(self, shard: int) -> list[int]:
        return [worker_id for worker_id in self.list_sources(shard) if self[worker_id].has_weights]
