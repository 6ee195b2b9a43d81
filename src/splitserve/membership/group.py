"""The replicas of one group, and the exchange with its scheduler about them."""

from splitserve.membership.effects import Effect, SendToScheduler
from splitserve.membership.replica import Replica
from splitserve.placement.topology import Slot
from splitserve.protocol.scheduler import (
    GroupStatus,
    RemoveReplica,
    ReplicaChange,
    ReplicaStatus,
    UpdateReplica,
)
from splitserve.protocol.worker import AttachScheduler, Configure, Member


class Group:
    """Publishes each change of the replicas to the scheduler, whose reports lag behind."""

    def __init__(self, index: int, term: int, effects: list[Effect], *, streams_kv: bool) -> None:
        self.index = index
        self.replicas: dict[int, Replica] = {}  # By worker id.
        self.sent_change_count = 0
        self._term = term
        self._effects = effects
        self._streams_kv = streams_kv
        self._status = GroupStatus()
        self._removal_counts: dict[int, int] = {}  # `sent_change_count` at each last removal.

    # The scheduler's reports

    @property
    def applied_change_count(self) -> int:
        return self._status.change_count

    @property
    def is_status_current(self) -> bool:
        """An older status may count on a replica that has been removed since."""
        return self.applied_change_count == self.sent_change_count

    def record_status(self, status: GroupStatus) -> None:
        self._status = status

    def get_status(self, replica: Replica) -> ReplicaStatus:
        worker_id = replica.worker.worker_id
        if self.applied_change_count < self._removal_counts.get(worker_id, 0):
            return ReplicaStatus()
        return self._status.replicas.get(replica.replica_id) or ReplicaStatus()

    # Redundancy

    def list_shard_replicas(self, shard: int) -> list[Replica]:
        return [replica for replica in self.replicas.values() if replica.slot.shard == shard]

    def list_slot_replicas(self, slot: Slot) -> list[Replica]:
        """A slot has several replicas while one drains, or is down and has a substitute."""
        return [replica for replica in self.replicas.values() if replica.slot == slot]

    def is_redundant(self, replica: Replica) -> bool:
        """Return whether the shard serves without this replica, which is down, and has its KV."""
        statuses = map(self.get_status, self.list_shard_replicas(replica.slot.shard))
        is_serving = any(status.is_serving for status in statuses)
        return is_serving and not self.get_status(replica).has_exclusive_kv

    def is_in_sync(self, replica: Replica) -> bool:
        """Return whether it could take over its shard's sessions at once."""
        return self.get_status(replica).is_in_sync

    def can_drain(self, replica: Replica) -> bool:
        """Return whether it is unused, and its shard's remaining replicas are all in sync."""
        remaining = [r for r in self.list_shard_replicas(replica.slot.shard) if r.worker.is_active]
        is_covered = bool(remaining) and all(map(self.is_in_sync, remaining))
        return is_covered and not self.get_status(replica).is_used

    def find_surplus_replica(self, replicas: list[Replica]) -> Replica | None:
        """Return which of one slot's `replicas` can leave, now that another is in sync."""
        *others, last = sorted(
            replicas, key=lambda r: (r.is_substitute, r.worker.record.join_epoch)
        )
        # After a takeover none is known to be the substitute, so any may have the only KV.
        is_dispensable = last.is_substitute or self.is_in_sync(last)
        if self.is_status_current and is_dispensable and any(map(self.is_in_sync, others)):
            return last
        return None

    # Changes

    def add_replica(self, replica: Replica) -> None:
        self.replicas[replica.worker.worker_id] = replica

    def disconnect_replica(self, replica: Replica, *, is_refused: bool) -> None:
        if replica.pool:
            self._send_change(RemoveReplica(replica.worker.worker_id, is_fenced=False))
        replica.handle_disconnection(is_refused=is_refused)

    def remove_replica(self, replica: Replica) -> None:
        del self.replicas[replica.worker.worker_id]
        for other in self.list_slot_replicas(replica.slot):
            other.set_substitute(False)
        self._send_change(RemoveReplica(replica.worker.worker_id, is_fenced=True))

    def configure_replicas(self, version: int, epoch: int) -> None:
        """Tell each replica that has its KV pool about the members admitted by `epoch`."""
        shards: dict[int, int] = {}
        members = []
        for worker_id, replica in sorted(self.replicas.items()):
            record = replica.worker.record
            if record.incarnation and record.join_epoch <= epoch:
                shards[worker_id] = replica.slot.shard
                members.append(
                    Member(worker_id, record.address, record.incarnation, record.join_epoch)
                )
        for worker_id, shard in shards.items():
            replica = self.replicas[worker_id]
            if replica.pool is None:
                continue
            peers = [other for other in shards if shards[other] == shard and other != worker_id]
            configuration = Configure(
                version,
                epoch,
                worker_id,
                replica.pool.graph,
                members,
                replicas=peers if self._streams_kv else [],
                successors=[other for other in shards if shards[other] == shard + 1],
            )
            if replica.update_configuration(configuration):
                self.publish_replica(replica)

    def publish_replica(self, replica: Replica) -> None:
        """Send the replica's role to the scheduler, once it has a configuration."""
        if replica.pool is None or replica.configuration is None:
            return
        worker, record = replica.worker, replica.worker.record
        update = UpdateReplica(
            replica.replica_id,
            record.name,
            record.address,
            replica.slot,
            record.join_epoch,
            AttachScheduler(self._term, record.incarnation, replica.pool.handle),
            replica.configuration,
            replica.has_weights,
            is_draining=not worker.is_active,
        )
        self._send_change(update)

    def _send_change(self, change: ReplicaChange) -> None:
        self.sent_change_count += 1
        if isinstance(change, RemoveReplica):
            self._removal_counts[change.worker_id] = self.sent_change_count
        self._effects.append(SendToScheduler(self.index, change))
