"""The replicas of one group, and the exchange with its scheduler about them."""

from splitserve.membership.effects import Effect, SendToScheduler
from splitserve.membership.replica import Replica
from splitserve.placement.layout import Assignment, Placement
from splitserve.placement.topology import Slot
from splitserve.protocol.ids import generate_ids
from splitserve.protocol.scheduler import (
    GroupStatus,
    RemoveReplica,
    ReplicaChange,
    ReplicaStatus,
    UpdateReplica,
)
from splitserve.protocol.worker import AttachScheduler, Configure, KvTarget, Member


class Group:
    """Publishes each change of the replicas to the scheduler, whose reports lag behind."""

    def __init__(
        self, index: int, term: int, epoch: int, effects: list[Effect], *, streams_kv: bool
    ) -> None:
        self.index = index
        self.replicas: dict[int, Replica] = {}  # By worker id.
        self.sent_change_count = 0
        self._term = term
        self._scheduler_epoch = epoch
        self._configuration_versions = generate_ids(epoch)
        self._is_restarting = False
        self._missed_change_count = 0  # Those of `sent_change_count` before the present scheduler.
        self._effects = effects
        self._streams_kv = streams_kv
        self._status = GroupStatus()
        self._removal_counts: dict[int, int] = {}  # `sent_change_count` at each last removal.

    # The scheduler's reports

    @property
    def applied_change_count(self) -> int:
        return self._missed_change_count + self._status.change_count

    @property
    def is_status_current(self) -> bool:
        """An older status may count on a replica that has been removed since."""
        return self.applied_change_count == self.sent_change_count

    @property
    def is_settled(self) -> bool:
        """Whether all members are active and in sync, and no shard is moving between them."""
        is_stable = self.is_status_current and not self._status.is_moving
        members = self.replicas.values()
        return is_stable and all(r.worker.is_active and self.is_in_sync(r) for r in members)

    @property
    def route(self) -> tuple[int, ...]:
        """The id of the worker that runs each shard of a ring. Empty if there is none."""
        return self._status.route

    def record_status(self, status: GroupStatus) -> None:
        self._status = status

    def get_status(self, replica: Replica) -> ReplicaStatus:
        worker_id = replica.worker.worker_id
        if self.applied_change_count < self._removal_counts.get(worker_id, 0):
            return ReplicaStatus()
        return self._status.replicas.get(worker_id) or ReplicaStatus()

    # Redundancy

    def list_shard_replicas(self, shard: int) -> list[Replica]:
        return [replica for replica in self.replicas.values() if shard in replica.assignment.shards]

    def list_slot_replicas(self, slot: Slot) -> list[Replica]:
        """A slot has several replicas while one drains, or is down and has a substitute."""
        return [replica for replica in self.replicas.values() if replica.slot == slot]

    def is_redundant(self, replica: Replica) -> bool:
        """Return whether its shards serve without this member, which is down, and have its KV."""
        is_serving = all(
            any(self.get_status(other).is_serving for other in self.list_shard_replicas(shard))
            for shard in replica.assignment.shards
        )
        return is_serving and not self.get_status(replica).has_exclusive_kv

    def is_covered(self, replica: Replica) -> bool:
        """Return whether each of its shards has another member that is in sync."""
        holders = map(self.list_shard_replicas, replica.assignment.shards)
        return all(
            any(self.is_in_sync(other) for other in replicas if other is not replica)
            for replicas in holders
        )

    def list_partners(self, slot: Slot, assignment: Assignment) -> list[Replica]:
        """Return the members in other slots that back up, or are backed up by, this one."""
        return [
            other
            for other in self.replicas.values()
            if other.slot != slot
            and (
                set(assignment.served).intersection(other.assignment.shards)
                or set(assignment.shards).intersection(other.assignment.served)
            )
        ]

    def is_in_sync(self, replica: Replica) -> bool:
        """Return whether it could take over its shard's sessions at once."""
        return self.get_status(replica).is_in_sync

    def can_drain(self, replica: Replica) -> bool:
        """Return whether it is unused, and its shards' remaining replicas are all in sync."""
        for shard in replica.assignment.shards:
            remaining = [r for r in self.list_shard_replicas(shard) if r.worker.is_active]
            if not remaining or not all(map(self.is_in_sync, remaining)):
                return False
        return not self.get_status(replica).is_used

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

    def restart_scheduler(self, epoch: int) -> None:
        """Forget a failed scheduler. Its successor gets no replica until `epoch` is committed."""
        self._scheduler_epoch, self._is_restarting = epoch, True
        self._configuration_versions = generate_ids(epoch)
        self._status, self._missed_change_count = GroupStatus(), self.sent_change_count

    def finish_restart(self, committed_epoch: int) -> bool:
        """Return whether a new scheduler waited for this epoch. It needs `configure_replicas`."""
        if not self._is_restarting or committed_epoch < self._scheduler_epoch:
            return False
        self._is_restarting = False
        for replica in self.replicas.values():
            replica.clear_configuration()
        return True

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

    def configure_replicas(self, epoch: int, placement: Placement) -> None:
        """Tell each replica that has its KV pool about the members admitted by `epoch`."""
        version = next(self._configuration_versions)
        shards: dict[int, set[int]] = {}
        members = []
        for worker_id, replica in sorted(self.replicas.items()):
            record = replica.worker.record
            if record.incarnation and record.join_epoch <= epoch:
                shards[worker_id] = set(replica.assignment.shards)
                members.append(
                    Member(worker_id, record.address, record.incarnation, record.join_epoch)
                )
        boundaries = (0, *(stop for _, stop in placement.layer_ranges))
        for worker_id, hosted in shards.items():
            replica = self.replicas[worker_id]
            if replica.pool is None:
                continue
            peers = [
                KvTarget(other, placement.layer_ranges[shard])
                for other in shards
                if other != worker_id
                for shard in sorted(shards[other] & hosted)
            ]
            next_shards = {shard + 1 for shard in hosted}
            configuration = Configure(
                version,
                epoch,
                worker_id,
                boundaries,
                members,
                replicas=peers if self._streams_kv else [],
                successors=[
                    other for other in shards if shards[other] & next_shards and other != worker_id
                ],
            )
            if replica.update_configuration(configuration):
                self.publish_replica(replica)

    def publish_replica(self, replica: Replica) -> None:
        """Send the replica's role to the scheduler, once it has a configuration."""
        if replica.pool is None or replica.configuration is None:
            return
        worker, record = replica.worker, replica.worker.record
        update = UpdateReplica(
            worker.worker_id,
            record.name,
            record.address,
            replica.slot,
            record.join_epoch,
            AttachScheduler(
                self._term, record.incarnation, replica.pool.handle, self._scheduler_epoch
            ),
            replica.configuration,
            replica.has_weights,
            is_draining=worker.is_stopping or not worker.is_active,
            assignment=replica.assignment,
            memory_limit=worker.memory_limit,
            block_count=replica.block_count,
        )
        self._send_change(update)

    def _send_change(self, change: ReplicaChange) -> None:
        self.sent_change_count += 1
        if isinstance(change, RemoveReplica):
            self._removal_counts[change.worker_id] = self.sent_change_count
        if self._is_restarting:
            self._missed_change_count += 1
        else:
            self._effects.append(SendToScheduler(self.index, change))
