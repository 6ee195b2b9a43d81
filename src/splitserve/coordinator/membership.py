"""Which worker holds which slot: eviction, readmission, spares and planned work.

A worker is fenced at once, but admitted only after the new epoch is committed. Rerouting depends
on neither.
"""

import logging
import math
from dataclasses import dataclass
from functools import partial

from splitserve.coordinator.blob_sources import list_blob_sources
from splitserve.coordinator.clock import TAKEOVER_GRACE_S, Clock
from splitserve.coordinator.cluster_state import (
    ClusterRecord,
    WorkerMode,
    WorkerRecord,
    encode_cluster_record,
)
from splitserve.coordinator.commit_queue import CommitQueue
from splitserve.coordinator.group import ReplicaGroup
from splitserve.coordinator.health import Health
from splitserve.coordinator.interface import (
    Effects,
    Slot,
    WorkerConnected,
    WorkerDisconnected,
    WorkerMessage,
)
from splitserve.coordinator.placement import list_slots
from splitserve.coordinator.sequence import generate_ids
from splitserve.coordinator.settings import Settings
from splitserve.errors import UserError
from splitserve.rpc.address import format_address, parse_address
from splitserve.rpc.session_messages import ChangeWorker
from splitserve.rpc.tls import require_credentials
from splitserve.rpc.worker_messages import Configure, Member
from splitserve.tokenlog.entries import EpochAdvanced

logger = logging.getLogger(__name__)

# In eviction timeouts: how long a shard's last copy is awaited before a spare recomputes its KV,
# and the window in which a second restart counts as a crash loop.
LAST_COPY_TIMEOUTS = 4
CRASH_LOOP_TIMEOUTS = 4

_MODES: dict[str, WorkerMode] = {"add": "active", "drain": "draining", "remove": "removing"}


@dataclass(slots=True, eq=False)
class Worker:
    worker_id: int
    record: WorkerRecord
    join_epoch: int
    incarnation: int = 0  # 0 until it first connects in this term.
    memory_limit: int = 0
    disconnection: WorkerDisconnected | None = None  # None while connected.
    defect: str | None = None  # Why this incarnation is never admitted again.
    was_refused: bool = False  # Since it last finished loading, so a new attempt proves nothing.
    is_provisioning: bool = False  # Provisioning for its present role has begun.
    graph: str | None = None  # Set once it has its KV pool.
    configuration: Configure | None = None
    alive_at: float = 0.0
    restarted_at: float = -math.inf

    @property
    def member_slot(self) -> Slot | None:
        return self.record.slot if self.record.is_member else None

    @property
    def is_available(self) -> bool:
        """Whether it could take a slot."""
        is_idle = not (self.record.is_member or self.disconnection or self.defect)
        return is_idle and self.record.mode == "active"


class Membership:
    def __init__(
        self,
        record: ClusterRecord,
        term: int,
        groups: list[ReplicaGroup],
        settings: Settings,
        commits: CommitQueue,
        clock: Clock,
        effects: Effects,
    ) -> None:
        self.record = record
        self.epoch = term  # The latest that is committed.
        self.eviction_count = record.eviction_count  # As of `epoch`.
        self.workers: dict[int, Worker] = {}
        self._proposed_epoch = term
        self._groups = groups
        self._eviction_timeout_s = settings.eviction_timeout_s
        self._has_credentials = settings.has_credentials
        self._streams_kv = settings.replication.streams_kv
        self._commits = commits
        self._clock = clock
        self._effects = effects
        self._slots = list_slots(record.placement.topology)
        self._versions = generate_ids(term)
        effects.set_epoch(term)
        for worker_id, worker_record in enumerate(record.workers):
            if worker_record.mode != "removed":
                self._add_worker(worker_id)
        self._propose_epoch()

    def handle_connection(self, event: WorkerConnected) -> None:
        worker, now = self.workers[event.worker_id], self._clock.now
        twins = [w for w in self.workers.values() if w.incarnation == event.incarnation]
        if twins and worker not in twins and not worker.record.is_member:
            logger.warning("%s is the same process as %s", worker.record.name, twins[0].record.name)
            self._remove_worker(worker, erase=False)
            return
        has_restarted = worker.incarnation not in (0, event.incarnation)
        worker.incarnation, worker.memory_limit = event.incarnation, event.memory_limit
        if has_restarted:
            worker.defect = None
        if has_restarted and (slot := worker.member_slot):
            self._evict_worker(worker, slot, "it restarted")
            is_looping = now - worker.restarted_at < CRASH_LOOP_TIMEOUTS * self._eviction_timeout_s
            if is_looping and (spare := self._find_candidate(slot)):
                self._admit_worker(spare, slot)
            worker.restarted_at = now
        worker.disconnection = None
        self.reconcile_slots()

    def handle_disconnection(self, event: WorkerDisconnected) -> None:
        worker = self.workers[event.worker_id]
        if worker.disconnection is None or (event.is_refused and event != worker.disconnection):
            state = "refused" if event.is_refused else "disconnected"
            logger.warning("%s is %s: %s", worker.record.name, state, event.reason)
        if worker.graph and (slot := worker.member_slot):
            self._groups[slot.group].disconnect_replica(worker.worker_id)
        worker.was_refused |= event.is_refused
        worker.disconnection, worker.is_provisioning, worker.graph = event, False, None

    def handle_defect(self, worker_id: int, defect: str) -> None:
        """Fence a worker that computes wrongly, even if it is its shard's last copy."""
        worker = self.workers[worker_id]
        worker.defect = defect
        if slot := worker.member_slot:
            self._evict_worker(worker, slot, defect)

    def handle_kv_pool(self, worker_id: int, graph: str) -> None:
        worker = self.workers[worker_id]
        if worker.is_provisioning and (slot := worker.member_slot):
            worker.graph = graph
            self._configure_group(slot.group)
            self._groups[slot.group].connect_replica(worker_id, worker.record.name, slot)

    def handle_weights(self, worker_id: int) -> None:
        if group := self.get_group(worker_id):
            self.workers[worker_id].was_refused = False
            group.enable_replica(worker_id)

    def get_group(self, worker_id: int) -> ReplicaGroup | None:
        """Return the group that the worker is connected to, or None if it is fenced."""
        worker = self.workers.get(worker_id)
        slot = worker.member_slot if worker and worker.graph else None
        return self._groups[slot.group] if slot else None

    def is_reachable(self, worker: Worker) -> bool:
        if group := self.get_group(worker.worker_id):
            return group.is_reachable(worker.worker_id)
        is_first_attempt = not worker.incarnation and self._clock.now < TAKEOVER_GRACE_S
        return worker.disconnection is None or is_first_attempt

    def is_current(self, event: WorkerMessage) -> bool:
        worker = self.workers[event.worker_id]
        return event.incarnation == worker.incarnation and event.epoch >= worker.join_epoch

    def repair_configuration(self, worker_id: int, reported_version: int) -> None:
        configuration = self.workers[worker_id].configuration
        if configuration and reported_version < configuration.version:
            self._effects.send_to_worker(worker_id, configuration)

    def change_worker(self, change: ChangeWorker) -> None:
        records = self.record.workers
        address = change.address and format_address(*parse_address(change.address))
        if address and not self._has_credentials:
            require_credentials(parse_address(address)[0], None)
        for other in self.workers.values():
            if other.record.address == address and other.record.name != change.name:
                raise UserError(f"address {address} belongs to {other.record.name}")
        names = [record.name for record in records]
        worker_id = names.index(change.name) if change.name in names else len(names)
        if worker_id in self.workers:
            if address and address != records[worker_id].address:
                raise UserError(
                    f"{change.name} is at {records[worker_id].address}: remove it first"
                )
        elif change.action == "add" and address:
            records[worker_id : worker_id + 1] = [WorkerRecord(change.name, address)]
            self._add_worker(worker_id)
        else:
            raise UserError(f"there is no worker named {change.name}; adding one takes an address")
        records[worker_id].mode = _MODES[change.action]
        self._propose_epoch()

    def reconcile_slots(self) -> None:
        for worker in list(self.workers.values()):
            if slot := worker.member_slot:
                self._review_member(worker, slot)
            elif worker.record.mode == "removing":
                self._remove_worker(worker, erase=True)
        filled = {w.member_slot for w in self.workers.values() if w.record.mode == "active"}
        for slot in self._slots:
            if slot not in filled and (candidate := self._find_candidate(slot)):
                self._admit_worker(candidate, slot)
        for worker in self.workers.values():
            is_ready = worker.disconnection is None and worker.join_epoch <= self.epoch
            has_role = worker.record.is_member or worker.is_available
            if is_ready and has_role and not worker.is_provisioning:
                self._provision_worker(worker)

    def _add_worker(self, worker_id: int) -> None:
        worker = Worker(worker_id, self.record.workers[worker_id], join_epoch=self.epoch)
        self.workers[worker_id] = worker
        self._connect_worker(worker, "it has not answered yet")

    def _connect_worker(self, worker: Worker, reason: str) -> None:
        worker.disconnection = WorkerDisconnected(worker.worker_id, reason)
        self._effects.connect_worker(worker.worker_id, worker.record.address)

    def _remove_worker(self, worker: Worker, *, erase: bool) -> None:
        logger.info("%s is removed", worker.record.name)
        worker.record.mode, worker.record.slot = "removed", None
        del self.workers[worker.worker_id]
        self._effects.release_worker(worker.worker_id, erase=erase)
        self._propose_epoch()

    def _provision_worker(self, worker: Worker) -> None:
        worker.is_provisioning = True
        sources = list_blob_sources(self.record, worker.worker_id)
        self._effects.provision_worker(worker.worker_id, worker.member_slot, sources)

    def _review_member(self, worker: Worker, slot: Slot) -> None:
        group, worker_id = self._groups[slot.group], worker.worker_id
        is_down = group.detector.get_health(worker_id) == Health.DOWN
        if not (is_down or worker.was_refused) or worker.join_epoch > self.epoch:
            worker.alive_at = self._clock.now
        if worker_id in group.replicas:
            group.set_draining(worker_id, worker.record.mode != "active")
        down_s = self._clock.now - worker.alive_at
        if worker.record.mode != "active" and self._can_drain(worker, slot):
            logger.info("%s is drained", worker.record.name)
            self._fence_worker(worker, slot)
        elif worker.record.mode == "active" and self._is_surplus(worker, slot):
            logger.info("%s becomes a spare", worker.record.name)
            self._fence_worker(worker, slot)
        elif is_down and down_s > self._eviction_timeout_s:
            is_given_up = down_s > LAST_COPY_TIMEOUTS * self._eviction_timeout_s
            if group.replicas.is_redundant(worker_id, slot.shard) or (
                is_given_up and self._find_candidate(slot)
            ):
                self._evict_worker(worker, slot, f"it was down for {down_s:.0f} s")
                if worker.disconnection is None:
                    self._connect_worker(worker, "it was evicted")

    def _is_surplus(self, worker: Worker, slot: Slot) -> bool:
        """A slot has two active holders if a drain was cancelled after a spare had joined."""
        replicas = self._groups[slot.group].replicas
        return any(
            replica.slot == slot
            and other != worker.worker_id
            and self.workers[other].record.mode == "active"
            and replicas.is_protecting(other)
            for other, replica in replicas.items()
        )

    def _can_drain(self, worker: Worker, slot: Slot) -> bool:
        group = self._groups[slot.group]
        remaining = [
            other.worker_id
            for other in self.workers.values()
            if other.record.mode == "active"
            and (other_slot := other.member_slot)
            and (other_slot.group, other_slot.shard) == (slot.group, slot.shard)
        ]
        is_replaced = any(self.workers[other].member_slot == slot for other in remaining)
        return (
            bool(remaining)
            and (is_replaced or not self._find_candidate(slot))
            and all(map(group.replicas.is_protecting, remaining))
            and not group.scheduler.uses_worker(worker.worker_id)
        )

    def _find_candidate(self, slot: Slot) -> Worker | None:
        """Prefer the slot's last holder, which may still have its weights and KV."""
        required_bytes = self.record.placement.required_bytes[slot.shard]
        available = [worker for worker in self.workers.values() if worker.is_available]
        holders = [worker for worker in available if worker.record.slot == slot]
        spares = [w for w in available if not w.record.slot and w.memory_limit >= required_bytes]
        return next(iter(holders + spares), None)

    def _admit_worker(self, worker: Worker, slot: Slot) -> None:
        logger.info("%s joins group %d as shard %d, copy %d", worker.record.name, *slot)
        worker.record.slot, worker.record.is_member = slot, True
        worker.is_provisioning, worker.alive_at = False, self._clock.now
        self._release_slot(slot)
        worker.join_epoch = self._propose_epoch()

    def _evict_worker(self, worker: Worker, slot: Slot, reason: str) -> None:
        logger.warning("%s is evicted: %s", worker.record.name, reason)
        self.record.eviction_count += 1
        self._fence_worker(worker, slot)

    def _fence_worker(self, worker: Worker, slot: Slot) -> None:
        worker.record.is_member, worker.is_provisioning, worker.graph = False, False, None
        self._groups[slot.group].fence_replica(worker.worker_id)
        self._release_slot(slot)
        self._configure_group(slot.group)
        self._propose_epoch()

    def _release_slot(self, slot: Slot) -> None:
        """Turn the slot's fenced holders into spares, if a member holds it."""
        holders = [record for record in self.record.workers if record.slot == slot]
        if any(record.is_member for record in holders):
            for record in holders:
                record.slot = slot if record.is_member else None

    def _propose_epoch(self) -> int:
        self._proposed_epoch += 1
        entry = EpochAdvanced(self._proposed_epoch, encode_cluster_record(self.record))
        self._commits.append_entry(
            entry, partial(self._enter_epoch, entry.epoch, self.record.eviction_count)
        )
        return entry.epoch

    def _enter_epoch(self, epoch: int, eviction_count: int) -> None:
        self.epoch, self.eviction_count = epoch, eviction_count
        self._effects.set_epoch(epoch)
        self.reconcile_slots()

    def _configure_group(self, group: int) -> None:
        shards = {
            worker: slot.shard
            for worker in self.workers.values()
            if (slot := worker.member_slot)
            and slot.group == group
            and worker.incarnation
            and worker.join_epoch <= self.epoch
        }
        members = [
            Member(worker.worker_id, worker.record.address, worker.incarnation, worker.join_epoch)
            for worker in shards
        ]
        version = next(self._versions)
        for worker, shard in shards.items():
            if worker.graph:
                copies = [w.worker_id for w in shards if shards[w] == shard and w != worker]
                worker.configuration = Configure(
                    version,
                    self.epoch,
                    worker.worker_id,
                    worker.graph,
                    members,
                    replicas=copies if self._streams_kv else [],
                    successors=[w.worker_id for w in shards if shards[w] == shard + 1],
                )
                self._effects.send_to_worker(worker.worker_id, worker.configuration)
