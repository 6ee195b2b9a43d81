"""What the coordinator knows of a worker in this term, and the configuration of a member."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from splitserve.coordinator.interface import KvPoolReady, WorkerDisconnected
from splitserve.membership.cluster_state import WorkerRecord
from splitserve.placement.topology import Slot
from splitserve.protocol.worker import Configure, Member


@dataclass(slots=True, eq=False)
class Worker:
    worker_id: int
    record: WorkerRecord
    dialed_address: str = ""  # The record's address or its fallback.
    dialed_at: float = 0.0
    memory_limit: int = 0  # 0 until it first connects in this term.
    disconnection: WorkerDisconnected | None = None  # None while connected.
    defect: str | None = None  # Why this incarnation is never admitted again.
    was_refused: bool = False  # Since it last finished loading, so a new attempt proves nothing.
    is_provisioning: bool = False  # Provisioning for its present role has begun.
    pool: KvPoolReady | None = None  # While this is set, its group keeps a connection to it.
    has_weights: bool = False
    missing_weight_bytes: int = 0
    configuration: Configure | None = None
    is_substitute: bool = False  # It joined a slot that another member still holds.
    has_stalled: bool = False  # This incarnation was replaced for making no progress.
    alive_at: float = 0.0
    pool_ready_at: float = 0.0
    reviewed_at: float = 0.0
    stalled_s: float = 0.0  # Grows while it neither loads a blob nor is healthy.
    restarted_at: float = -math.inf

    @property
    def member_slot(self) -> Slot | None:
        return self.record.slot if self.record.is_member else None

    @property
    def is_available(self) -> bool:
        """Whether it could take a slot."""
        is_idle = not (self.record.is_member or self.disconnection or self.defect)
        return is_idle and self.record.mode == "active"

    def reset_provisioning(self) -> None:
        self.is_provisioning = self.has_weights = False
        self.pool = self.configuration = None
        self.missing_weight_bytes = 0


def build_configurations(
    shards: dict[Worker, int], version: int, epoch: int, *, streams_kv: bool
) -> Iterator[tuple[Worker, Configure]]:
    """`shards` has one group's members. Yield a configuration for each that has its KV pool."""
    members = [
        Member(w.worker_id, w.record.address, w.record.incarnation, w.record.join_epoch)
        for w in shards
    ]
    for worker, shard in shards.items():
        if worker.pool:
            copies = [w.worker_id for w in shards if shards[w] == shard and w != worker]
            configuration = Configure(
                version,
                epoch,
                worker.worker_id,
                worker.pool.graph,
                members,
                replicas=copies if streams_kv else [],
                successors=[w.worker_id for w in shards if shards[w] == shard + 1],
            )
            yield worker, configuration
