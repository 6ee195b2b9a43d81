"""Which worker holds which slot: eviction, readmission, spares and planned work.

A worker is fenced at once, but admitted only after the new epoch is committed. Rerouting depends
on neither.
"""

import logging
from collections.abc import Iterable

from splitserve.clock import TAKEOVER_GRACE_S, Clock
from splitserve.coordinator.commit_queue import CommitQueue
from splitserve.coordinator.interface import (
    Effects,
    KvPoolReady,
    WorkerConnected,
    WorkerDisconnected,
)
from splitserve.coordinator.schedulers.client import GroupTable
from splitserve.membership.cluster_state import ClusterRecord
from splitserve.membership.epochs import Epochs
from splitserve.membership.provisioning.blob_sources import list_blob_sources
from splitserve.membership.worker_state import Worker, build_configurations
from splitserve.placement.topology import Slot
from splitserve.protocol.ids import generate_ids
from splitserve.protocol.scheduler import (
    Health,
    RemoveReplica,
    ReplicaStatus,
    UpdateReplica,
    WorkerDefect,
)
from splitserve.protocol.worker import AttachScheduler
from splitserve.settings import Settings

logger = logging.getLogger(__name__)

# In eviction timeouts: how long a shard's last copy is awaited before a spare recomputes its KV,
# and the window in which a second restart counts as a crash loop.
LAST_COPY_TIMEOUTS = 4
CRASH_LOOP_TIMEOUTS = 4
# A drained worker learns of no deletions, so it keeps its KV only for the time of a short reboot.
DRAINED_KV_TIMEOUTS = 4


class Membership:
    def __init__(
        self,
        record: ClusterRecord,
        term: int,
        groups: GroupTable,
        settings: Settings,
        commits: CommitQueue,
        clock: Clock,
        effects: Effects,
    ) -> None:
        self.record = record
        self.groups = groups
        self.workers: dict[int, Worker] = {}
        self.epochs = Epochs(record, term, commits, self._enter_epoch)
        self._term = term
        self._eviction_timeout_s = settings.eviction_timeout_s
        self._streams_kv = settings.replication.streams_kv
        self._clock = clock
        self._effects = effects
        self._versions = generate_ids(term)
        effects.set_epoch(term)
        groups.start_missing_groups(term)
        for worker_id, worker_record in enumerate(record.workers):
            if worker_record.mode != "removed":
                self.add_worker(worker_id)
        self.epochs.propose_epoch()

    def handle_connection(self, event: WorkerConnected) -> None:
        worker, now = self.workers[event.worker_id], self._clock.now
        aliases = [w for w in self.workers.values() if w.incarnation == event.incarnation]
        if aliases and worker not in aliases and not worker.record.is_member:
            logger.warning(
                "%s is the same process as %s", worker.record.name, aliases[0].record.name
            )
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
        if worker.record.is_member:  # As every worker is after a takeover, so scan no others.
            self._provision_workers([worker])
        else:
            self.reconcile_slots()

    def handle_disconnection(self, event: WorkerDisconnected) -> None:
        worker = self.workers[event.worker_id]
        if worker.disconnection is None or (event.is_refused and event != worker.disconnection):
            state = "refused" if event.is_refused else "disconnected"
            logger.warning("%s is %s: %s", worker.record.name, state, event.reason)
        if worker.pool and (slot := worker.member_slot):
            self.groups[slot.group].send_command(RemoveReplica(worker.worker_id, is_fenced=False))
        worker.was_refused |= event.is_refused
        worker.disconnection = event
        worker.reset_provisioning()

    def handle_defect(self, report: WorkerDefect) -> None:
        worker = self.workers.get(report.worker_id)
        if worker and worker.incarnation == report.incarnation:
            worker.defect = report.defect
            if slot := worker.member_slot:
                self._evict_worker(worker, slot, report.defect)

    def handle_kv_pool(self, pool: KvPoolReady) -> None:
        worker = self.workers[pool.worker_id]
        if worker.is_provisioning and (slot := worker.member_slot):
            worker.pool = pool
            self._configure_group(slot.group)

    def handle_weights(self, worker_id: int) -> None:
        worker = self.workers[worker_id]
        if worker.pool:
            worker.was_refused, worker.has_weights = False, True
            self.publish_role(worker)

    def get_replica(self, worker: Worker) -> ReplicaStatus:
        """Return what the worker's group last reported about it."""
        slot = worker.member_slot
        return self.groups[slot.group].get_replica(worker.worker_id) if slot else ReplicaStatus()

    def is_reachable(self, worker: Worker) -> bool:
        if worker.disconnection:
            return not worker.incarnation and self._clock.now < TAKEOVER_GRACE_S
        return self.get_replica(worker).is_reachable

    def add_worker(self, worker_id: int) -> None:
        worker = Worker(worker_id, self.record.workers[worker_id], self.epochs.committed)
        self.workers[worker_id] = worker
        self._connect_worker(worker, "it has not answered yet")

    def publish_role(self, worker: Worker) -> None:
        if (slot := worker.member_slot) and worker.pool and worker.configuration:
            update = UpdateReplica(
                worker.worker_id,
                worker.record.name,
                worker.record.address,
                slot,
                worker.join_epoch,
                AttachScheduler(self._term, worker.incarnation, worker.pool.handle),
                worker.configuration,
                worker.has_weights,
                is_draining=worker.record.mode != "active",
            )
            self.groups[slot.group].send_command(update)

    def reconcile_slots(self) -> None:
        # Just after a takeover, a group looks idle because its sessions are still being loaded.
        for index, group in self.groups.items() if self._clock.now > TAKEOVER_GRACE_S else ():
            if self.record.group_modes[index] == "draining" and not (
                group.run_count or group.hold_count
            ):
                self._remove_group(index)
        for worker in list(self.workers.values()):
            if slot := worker.member_slot:
                self._review_member(worker, slot)
            elif worker.record.mode == "removing":
                self._remove_worker(worker, erase=True)
        holders: dict[Slot, Worker] = {}
        for worker in self.workers.values():
            if worker.record.mode == "active" and (slot := worker.member_slot):
                if slot in holders:
                    self._fence_surplus_holder(slot, holders[slot], worker)
                holders[slot] = worker
        for slot in self.record.list_slots():
            if slot not in holders and (candidate := self._find_candidate(slot)):
                self._admit_worker(candidate, slot)
        self._provision_workers(self.workers.values())

    def _provision_workers(self, workers: Iterable[Worker]) -> None:
        kv_deadline = self._clock.now - DRAINED_KV_TIMEOUTS * self._eviction_timeout_s
        for worker in workers:
            is_ready = worker.disconnection is None and worker.join_epoch <= self.epochs.committed
            has_role = worker.record.is_member or worker.is_available
            if not is_ready or worker.is_provisioning:
                continue
            if has_role:
                worker.is_provisioning = True
                sources = list_blob_sources(self.record, worker.worker_id)
                self._effects.provision_worker(worker.worker_id, worker.member_slot, sources)
            elif not worker.defect and worker.alive_at < kv_deadline:
                worker.is_provisioning = True
                self._effects.free_worker_memory(worker.worker_id)

    def _connect_worker(self, worker: Worker, reason: str) -> None:
        worker.disconnection = WorkerDisconnected(worker.worker_id, reason)
        self._effects.connect_worker(worker.worker_id, worker.record.address)

    def _remove_worker(self, worker: Worker, *, erase: bool) -> None:
        logger.info("%s is removed", worker.record.name)
        worker.record.mode, worker.record.slot = "removed", None
        del self.workers[worker.worker_id]
        self._effects.release_worker(worker.worker_id, erase=erase)
        self.epochs.propose_epoch()

    def _review_member(self, worker: Worker, slot: Slot) -> None:
        is_down = self.get_replica(worker).health == Health.DOWN
        if not (is_down or worker.was_refused) or worker.join_epoch > self.epochs.committed:
            worker.alive_at = self._clock.now
        if not self.groups[slot.group].is_status_current:
            return  # The status may count on a copy that has just been removed.
        down_s = self._clock.now - worker.alive_at
        if worker.record.mode != "active" and self._can_drain(worker, slot):
            logger.info("%s is drained", worker.record.name)
            self._fence_worker(worker, slot)
        elif is_down and down_s > self._eviction_timeout_s:
            is_given_up = down_s > LAST_COPY_TIMEOUTS * self._eviction_timeout_s
            if self._is_redundant(worker, slot) or (is_given_up and self._find_candidate(slot)):
                self._evict_worker(worker, slot, f"it was down for {down_s:.0f} s")
                if worker.disconnection is None:
                    self._connect_worker(worker, "it was evicted")

    def _list_copies(self, slot: Slot) -> list[Worker]:
        return [
            worker
            for worker in self.workers.values()
            if (other := worker.member_slot)
            and (other.group, other.shard) == (slot.group, slot.shard)
        ]

    def _is_redundant(self, worker: Worker, slot: Slot) -> bool:
        has_server = any(self.get_replica(copy).is_serving for copy in self._list_copies(slot))
        return has_server and not self.get_replica(worker).has_exclusive_kv

    def _fence_surplus_holder(self, slot: Slot, first: Worker, second: Worker) -> None:
        """A slot has two active holders if a drain was cancelled after a spare had joined."""
        for worker, other in ((first, second), (second, first)):
            if self.groups[slot.group].is_status_current and self.get_replica(other).is_protecting:
                logger.info("%s becomes a spare", worker.record.name)
                self._fence_worker(worker, slot)

    def _can_drain(self, worker: Worker, slot: Slot) -> bool:
        remaining = [copy for copy in self._list_copies(slot) if copy.record.mode == "active"]
        is_replaced = any(copy.member_slot == slot for copy in remaining)
        return (
            bool(remaining)
            and (is_replaced or not self._find_candidate(slot))
            and all(self.get_replica(copy).is_protecting for copy in remaining)
            and not self.get_replica(worker).is_used
        )

    def _remove_group(self, index: int) -> None:
        logger.info("group %d is drained, and its workers become spares", index)
        group = self.groups[index]
        self.record.group_modes[index] = "removed"
        for worker in self.workers.values():
            if worker.record.slot and worker.record.slot.group == index:
                worker.record.slot, worker.record.is_member = None, False
                worker.reset_provisioning()
                group.send_command(RemoveReplica(worker.worker_id, is_fenced=True))
        self.epochs.propose_epoch(group)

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
        worker.join_epoch = self.epochs.propose_epoch()

    def _evict_worker(self, worker: Worker, slot: Slot, reason: str) -> None:
        logger.warning("%s is evicted: %s", worker.record.name, reason)
        self.record.eviction_count += 1
        self._fence_worker(worker, slot)

    def _fence_worker(self, worker: Worker, slot: Slot) -> None:
        group = self.groups[slot.group]
        worker.record.is_member = False
        worker.reset_provisioning()
        group.send_command(RemoveReplica(worker.worker_id, is_fenced=True))
        self._release_slot(slot)
        self._configure_group(slot.group)
        self.epochs.propose_epoch(group)

    def _release_slot(self, slot: Slot) -> None:
        """Turn the slot's fenced holders into spares, if a member holds it."""
        holders = [record for record in self.record.workers if record.slot == slot]
        if any(record.is_member for record in holders):
            for record in holders:
                record.slot = slot if record.is_member else None

    def _enter_epoch(self) -> None:
        self._effects.set_epoch(self.epochs.committed)
        if self.epochs.committed == self.epochs.proposed:  # No proposal waits for a group.
            self.groups.stop_removed_groups()
        self.reconcile_slots()

    def _configure_group(self, group: int) -> None:
        epoch = self.epochs.committed
        shards = {
            worker: slot.shard
            for worker in self.workers.values()
            if (slot := worker.member_slot)
            and slot.group == group
            and worker.incarnation
            and worker.join_epoch <= epoch
        }
        version = next(self._versions)
        for worker, configuration in build_configurations(
            shards, version, epoch, streams_kv=self._streams_kv
        ):
            worker.configuration = configuration
            self.publish_role(worker)
