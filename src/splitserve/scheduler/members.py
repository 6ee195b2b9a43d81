"""Applies the coordinator's membership decisions in a group's process."""

import logging

from splitserve.protocol.scheduler import RemoveReplica, ReplicaChange, UpdateReplica
from splitserve.rpc.frame import Envelope
from splitserve.scheduler.group import ReplicaGroup
from splitserve.scheduler.interface import GroupEffects

logger = logging.getLogger(__name__)


class GroupMembers:
    """The group has its own connection to each member, and restores it without the coordinator."""

    def __init__(self, group: ReplicaGroup, effects: GroupEffects) -> None:
        self.roles: dict[int, UpdateReplica] = {}  # The latest, by worker id.
        self.disconnection_reasons: dict[int, str] = {}
        self.change_count = 0
        self.epoch = 0  # Committed, and no older than any member's `join_epoch`.
        self._group = group
        self._effects = effects
        self._defective_incarnations: set[int] = set()

    def is_connected(self, worker_id: int) -> bool:
        return worker_id in self._group.detector.workers

    def is_current(self, worker_id: int, envelope: Envelope) -> bool:
        if not self.is_connected(worker_id):
            return False
        role = self.roles[worker_id]
        is_same_process = envelope.incarnation == role.attachment.incarnation
        return is_same_process and envelope.epoch >= role.join_epoch

    def apply_change(self, change: ReplicaChange) -> None:
        self.change_count += 1
        if isinstance(change, RemoveReplica):
            self._remove_member(change.worker_id, is_fenced=change.is_fenced)
        elif change.attachment.incarnation not in self._defective_incarnations:
            self._update_member(change)

    def handle_connection(self, worker_id: int) -> None:
        role = self.roles[worker_id]
        self.disconnection_reasons.pop(worker_id, None)
        self._effects.send_to_worker(worker_id, role.configuration)
        self._group.connect_replica(worker_id, role.name, role.slot)
        self._apply_role(role)

    def handle_disconnection(self, worker_id: int, reason: str) -> None:
        self.disconnection_reasons[worker_id] = reason
        if self.is_connected(worker_id):
            logger.info("%s is avoided: %s", self.roles[worker_id].name, reason)
            self._group.disconnect_replica(worker_id)

    def repair_configuration(self, worker_id: int, reported_version: int) -> None:
        role = self.roles.get(worker_id)
        if role and reported_version < role.configuration.version:
            self._effects.send_to_worker(worker_id, role.configuration)

    def fence_defective(self, worker_id: int, incarnation: int) -> bool:
        """Fence a worker that computes wrongly at once, even if it is its shard's last copy.

        Return False if this `incarnation` was already known to be defective.
        """
        if incarnation in self._defective_incarnations:
            return False
        self._defective_incarnations.add(incarnation)
        role = self.roles.get(worker_id)
        if role is None or role.attachment.incarnation == incarnation:
            self._remove_member(worker_id, is_fenced=True)
        return True

    def _update_member(self, role: UpdateReplica) -> None:
        worker_id = role.worker_id
        previous, self.roles[worker_id] = self.roles.get(worker_id), role
        self.epoch = max(self.epoch, role.configuration.epoch)
        if previous is None:
            self._effects.connect_worker(worker_id, role.address, role.attachment)
        elif self.is_connected(worker_id):
            if role.configuration.version != previous.configuration.version:
                self._effects.send_to_worker(worker_id, role.configuration)
            self._apply_role(role)

    def _apply_role(self, role: UpdateReplica) -> None:
        if role.has_weights and not self._group.replicas[role.worker_id].has_weights:
            self._group.enable_replica(role.worker_id)
        self._group.set_draining(role.worker_id, role.is_draining)

    def _remove_member(self, worker_id: int, *, is_fenced: bool) -> None:
        if is_fenced:
            self._group.fence_replica(worker_id)
        elif self.is_connected(worker_id):
            self._group.disconnect_replica(worker_id)
        self.disconnection_reasons.pop(worker_id, None)
        if self.roles.pop(worker_id, None):
            self._effects.release_worker(worker_id)
