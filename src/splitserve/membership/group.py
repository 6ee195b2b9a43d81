"""The members of one group, and the exchange with its scheduler about them."""

from splitserve.membership.effects import Effect, SendToScheduler
from splitserve.membership.member import GroupMember
from splitserve.placement.layout import Assignment, Placement
from splitserve.placement.topology import Slot
from splitserve.protocol.ids import generate_ids
from splitserve.protocol.scheduler import (
    GroupStatus,
    MemberChange,
    MemberStatus,
    RemoveMember,
    UpdateMember,
)
from splitserve.protocol.worker.connection import AttachScheduler, Configure, KvTarget, Member


class Group:
    """Publishes each change of the members to the scheduler, whose reports lag behind."""

    def __init__(
        self, index: int, term: int, epoch: int, effects: list[Effect], *, streams_kv: bool
    ) -> None:
        self.index = index
        self.members: dict[int, GroupMember] = {}  # By worker id.
        self.sent_version = 0
        self._term = term
        self._scheduler_epoch = epoch
        self._configuration_versions = generate_ids(epoch)
        self._is_restarting = False
        self._missed_version = 0  # Those of `sent_version` before the present scheduler.
        self._effects = effects
        self._streams_kv = streams_kv
        self._status = GroupStatus()
        self._removal_versions: dict[int, int] = {}  # `sent_version` at each last removal.

    # The scheduler's reports

    @property
    def applied_version(self) -> int:
        return self._missed_version + self._status.membership_version

    @property
    def is_status_current(self) -> bool:
        """Whether the status reflects every change. An older one may count on a removed member."""
        return self.applied_version == self.sent_version

    @property
    def is_settled(self) -> bool:
        """Whether all members are active and in sync, and no shard is moving between them."""
        is_stable = self.is_status_current and not self._status.is_moving
        members = self.members.values()
        return is_stable and all(m.worker.is_active and self.is_in_sync(m) for m in members)

    @property
    def route(self) -> tuple[int, ...]:
        """The id of the worker that runs each shard of a ring. Empty if there is none."""
        return self._status.route

    def record_status(self, status: GroupStatus) -> None:
        self._status = status

    def get_status(self, member: GroupMember) -> MemberStatus:
        worker_id = member.worker.worker_id
        if self.applied_version < self._removal_versions.get(worker_id, 0):
            return MemberStatus()
        return self._status.members.get(worker_id) or MemberStatus()

    # Redundancy

    def list_shard_members(self, shard: int) -> list[GroupMember]:
        return [member for member in self.members.values() if shard in member.assignment.shards]

    def list_slot_members(self, slot: Slot) -> list[GroupMember]:
        """Return the members in `slot`.

        A slot has several members while one drains, or is down and has a substitute.
        """
        return [member for member in self.members.values() if member.slot == slot]

    def is_redundant(self, member: GroupMember) -> bool:
        """Return whether its shards serve without this member, which is down, and have its KV."""
        is_serving = all(
            any(self.get_status(other).is_serving for other in self.list_shard_members(shard))
            for shard in member.assignment.shards
        )
        return is_serving and not self.get_status(member).has_exclusive_kv

    def is_covered(self, member: GroupMember) -> bool:
        """Return whether each of its shards has another member that is in sync."""
        holders = map(self.list_shard_members, member.assignment.shards)
        return all(
            any(self.is_in_sync(other) for other in members if other is not member)
            for members in holders
        )

    def list_partners(self, slot: Slot, assignment: Assignment) -> list[GroupMember]:
        """Return the members in other slots that back up, or are backed up by, this one."""
        return [
            other
            for other in self.members.values()
            if other.slot != slot
            and (
                set(assignment.served).intersection(other.assignment.shards)
                or set(assignment.shards).intersection(other.assignment.served)
            )
        ]

    def is_in_sync(self, member: GroupMember) -> bool:
        """Return whether it could take over its shard's sessions at once."""
        return self.get_status(member).is_in_sync

    def can_drain(self, member: GroupMember) -> bool:
        """Return whether it is unused, and its shards' remaining replicas are all in sync."""
        for shard in member.assignment.shards:
            remaining = [m for m in self.list_shard_members(shard) if m.worker.is_active]
            if not remaining or not all(map(self.is_in_sync, remaining)):
                return False
        return not self.get_status(member).is_used

    def find_surplus_member(self, members: list[GroupMember]) -> GroupMember | None:
        """Return which of one slot's `members` can leave, now that another is in sync."""
        *others, last = sorted(members, key=lambda m: (m.is_substitute, m.worker.record.join_epoch))
        # After a takeover none is known to be the substitute, so any may have the only KV.
        is_dispensable = last.is_substitute or self.is_in_sync(last)
        if self.is_status_current and is_dispensable and any(map(self.is_in_sync, others)):
            return last
        return None

    # Changes

    def restart_scheduler(self, epoch: int) -> None:
        """Forget a failed scheduler. Its successor gets no member until `epoch` is committed."""
        self._scheduler_epoch, self._is_restarting = epoch, True
        self._configuration_versions = generate_ids(epoch)
        self._status, self._missed_version = GroupStatus(), self.sent_version

    def finish_restart(self, committed_epoch: int) -> bool:
        """Return whether a new scheduler waited for this epoch. It needs `configure_members`."""
        if not self._is_restarting or committed_epoch < self._scheduler_epoch:
            return False
        self._is_restarting = False
        for member in self.members.values():
            member.clear_configuration()
        return True

    def add_member(self, member: GroupMember) -> None:
        self.members[member.worker.worker_id] = member

    def disconnect_member(self, member: GroupMember, *, is_refused: bool) -> None:
        if member.pool:
            self._send_change(RemoveMember(member.worker.worker_id, is_fenced=False))
        member.handle_disconnection(is_refused=is_refused)

    def remove_member(self, member: GroupMember) -> None:
        del self.members[member.worker.worker_id]
        for other in self.list_slot_members(member.slot):
            other.set_substitute(False)
        self._send_change(RemoveMember(member.worker.worker_id, is_fenced=True))

    def configure_members(self, epoch: int, placement: Placement) -> None:
        """Tell each member that has its KV pool about the members admitted by `epoch`."""
        version = next(self._configuration_versions)
        shards: dict[int, set[int]] = {}
        peer_records = []
        for worker_id, member in sorted(self.members.items()):
            record = member.worker.record
            if record.incarnation and record.join_epoch <= epoch:
                shards[worker_id] = set(member.assignment.shards)
                peer_records.append(
                    Member(worker_id, record.address, record.incarnation, record.join_epoch)
                )
        boundaries = (0, *(stop for _, stop in placement.layer_ranges))
        for worker_id, hosted in shards.items():
            member = self.members[worker_id]
            if member.pool is None:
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
                peer_records,
                replicas=peers if self._streams_kv else [],
                successors=[
                    other for other in shards if shards[other] & next_shards and other != worker_id
                ],
            )
            if member.update_configuration(configuration):
                self.publish_member(member)

    def publish_member(self, member: GroupMember) -> None:
        """Send the member's role to the scheduler, once it has a configuration."""
        if member.pool is None or member.configuration is None:
            return
        worker, record = member.worker, member.worker.record
        update = UpdateMember(
            worker.worker_id,
            record.name,
            record.address,
            member.slot,
            record.join_epoch,
            AttachScheduler(
                self._term, record.incarnation, member.pool.handle, self._scheduler_epoch
            ),
            member.configuration,
            member.has_weights,
            is_draining=worker.is_stopping or not worker.is_active,
            assignment=member.assignment,
            memory_limit=worker.memory_limit,
            block_count=member.block_count,
        )
        self._send_change(update)

    def _send_change(self, change: MemberChange) -> None:
        self.sent_version += 1
        if isinstance(change, RemoveMember):
            self._removal_versions[change.worker_id] = self.sent_version
        if self._is_restarting:
            self._missed_version += 1
        else:
            self._effects.append(SendToScheduler(self.index, change))
