"""Which worker holds which slot: eviction, readmission, spares and planned work.

A worker is fenced at once, but admitted only after the new epoch is committed. Rerouting depends
on neither.
"""

import logging
from collections.abc import Iterable

from msgspec.structs import replace

from splitserve.clock import TAKEOVER_GRACE_S, Clock
from splitserve.coordinator.interface import (
    Effects,
    KvPoolReady,
    WorkerConnected,
    WorkerDisconnected,
)
from splitserve.coordinator.schedulers.client import GroupFailedError, GroupTable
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
from splitserve.tokenlog.commit_queue import CommitQueue

logger = logging.getLogger(__name__)

# These durations are in eviction timeouts.
SUBSTITUTION_TIMEOUTS = 1 / 15  # Until a spare joins a shard whose copies are all down.
LAST_COPY_TIMEOUTS = 4  # Until that spare replaces the copy that has the shard's KV.
CRASH_LOOP_TIMEOUTS = 4  # The window in which a second restart counts as a crash loop.
PROGRESS_TIMEOUTS = 4  # Until a spare replaces a member that neither loads a blob nor is healthy.
FALLBACK_TIMEOUTS = 1 / 3  # Until a worker that does not answer is tried at its other address.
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
        self._busy_at = 0.0
        effects.set_epoch(term)
        groups.start_missing_groups(term)
        for worker_id, worker_record in enumerate(record.workers):
            worker_record.join_epoch = worker_record.join_epoch or term
            if worker_record.mode != "removed":
                self.add_worker(worker_id)
        self.epochs.propose_epoch()

    def handle_connection(self, event: WorkerConnected) -> None:
        worker = self.workers[event.worker_id]
        aliases = [w for w in self.workers.values() if w.record.incarnation == event.incarnation]
        if aliases and worker not in aliases and not worker.record.is_member:
            logger.warning(
                "%s is the same process as %s", worker.record.name, aliases[0].record.name
            )
            if aliases[0].disconnection:
                aliases[0].record.fallback_address = worker.dialed_address
            self._remove_worker(worker, erase=False)
            return
        record = worker.record
        has_restarted = record.incarnation not in (0, event.incarnation)
        has_moved = record.address != worker.dialed_address
        has_changed = has_moved or record.incarnation != event.incarnation
        record.incarnation, worker.memory_limit = event.incarnation, event.memory_limit
        worker.defect = self.record.defects.get(event.incarnation)
        if has_moved:
            logger.info("%s has moved to %s", record.name, worker.dialed_address)
            record.address, record.fallback_address = worker.dialed_address, None
        if has_restarted:
            worker.has_stalled = False
        slot = worker.member_slot
        if slot and (shortfall := self.describe_memory_shortfall(worker)):
            self._evict_worker(worker, slot, shortfall)
        elif slot and has_restarted:
            self._handle_restart(worker, slot)
        elif slot and worker.defect:  # A new placement has given it a slot.
            self._evict_worker(worker, slot, worker.defect)
        elif has_moved or (slot and has_changed):
            self.epochs.propose_epoch()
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
        if worker.disconnection is None:
            worker.dialed_at = self._clock.now
        worker.was_refused |= event.is_refused
        worker.disconnection = event
        worker.reset_provisioning()

    def handle_defect(self, group: int, report: WorkerDefect) -> None:
        generations = self.record.min_generations
        generations[group] = max(generations.get(group, 0), report.min_valid_generation)
        self.record.defects[report.incarnation] = report.defect
        worker = self.workers.get(report.worker_id)
        if worker and worker.record.incarnation == report.incarnation:
            worker.defect = report.defect
            if slot := worker.member_slot:
                self._evict_worker(worker, slot, report.defect)
                return
        self.epochs.propose_epoch()

    def handle_kv_pool(self, pool: KvPoolReady) -> None:
        worker = self.workers[pool.worker_id]
        if worker.is_provisioning and (slot := worker.member_slot):
            worker.pool, worker.pool_ready_at = pool, self._clock.now
            self._configure_group(slot.group)

    def handle_progress(self, worker_id: int, missing_bytes: int) -> None:
        worker = self.workers[worker_id]
        if missing_bytes < worker.missing_weight_bytes:
            worker.stalled_s = 0.0
        worker.missing_weight_bytes = missing_bytes

    def handle_weights(self, worker_id: int) -> None:
        worker = self.workers[worker_id]
        if worker.pool:
            worker.was_refused, worker.has_weights = False, True
            worker.stalled_s = 0.0
            self.publish_role(worker)

    def get_replica(self, worker: Worker) -> ReplicaStatus:
        """Return what the worker's group last reported about it."""
        slot = worker.member_slot
        return self.groups[slot.group].get_replica(worker.worker_id) if slot else ReplicaStatus()

    def is_reachable(self, worker: Worker) -> bool:
        if worker.disconnection:
            return not worker.memory_limit and self._clock.now < TAKEOVER_GRACE_S
        return self.get_replica(worker).is_reachable

    def describe_memory_shortfall(self, worker: Worker) -> str | None:
        """Return why the worker's memory is too small for its slot, if it is."""
        slot = worker.record.slot
        if slot is None or self._has_memory(worker, slot):
            return None
        return (
            f"it has {worker.memory_limit / 1e6:,.1f} MB of memory, but shard {slot.shard} needs "
            f"{self.record.placement.required_bytes[slot.shard] / 1e6:,.1f} MB"
        )

    def add_worker(self, worker_id: int) -> None:
        record = self.record.workers[worker_id]
        worker = Worker(worker_id, record, record.address)
        self.workers[worker_id] = worker
        self._connect_worker(worker, "it has not answered yet")

    def publish_role(self, worker: Worker) -> None:
        if (slot := worker.member_slot) and worker.pool and worker.configuration:
            update = UpdateReplica(
                worker.worker_id,
                worker.record.name,
                worker.record.address,
                slot,
                worker.record.join_epoch,
                AttachScheduler(self._term, worker.record.incarnation, worker.pool.handle),
                worker.configuration,
                worker.has_weights,
                is_draining=worker.record.mode != "active",
            )
            self.groups[slot.group].send_command(update)

    def reconcile_slots(self) -> None:
        # Just after a takeover, a group looks idle because its sessions are still being loaded.
        for index, group in self.groups.items() if self._clock.now > TAKEOVER_GRACE_S else ():
            if self.record.group_modes[index] == "draining" and group.view.capacity.is_idle:
                self._remove_group(index)
        for worker in list(self.workers.values()):
            if slot := worker.member_slot:
                self._review_member(worker, slot)
            elif worker.record.mode == "removing":
                self._remove_worker(worker, erase=True)
        holders: dict[Slot, list[Worker]] = {slot: [] for slot in self.record.list_slots()}
        for worker in self.workers.values():
            self._try_other_address(worker)
            if worker.record.mode == "active" and (slot := worker.member_slot):
                holders[slot].append(worker)
        for slot, members in holders.items():
            if len(members) > 1:
                self._fence_surplus_holder(slot, members)
            elif (not members or self._needs_substitute(members[0], slot)) and (
                candidate := self._find_candidate(slot)
            ):
                self._admit_worker(candidate, slot)
        self._shrink_kv_pools()
        self._provision_workers(self.workers.values())

    def _handle_restart(self, worker: Worker, slot: Slot) -> None:
        now = self._clock.now
        is_looping = now - worker.restarted_at < CRASH_LOOP_TIMEOUTS * self._eviction_timeout_s
        worker.restarted_at = now
        substitutes = [w for w in self._list_holders(slot) if w.is_substitute and w is not worker]
        self._evict_worker(worker, slot, "it restarted")
        if substitutes and not is_looping and worker.record.mode == "active":
            # Its KV checkpoint saves the substitute from recomputing every context.
            self._admit_worker(worker, slot)
            worker.is_substitute, substitutes[0].is_substitute = False, True
        elif is_looping and not self._list_holders(slot) and (spare := self._find_candidate(slot)):
            self._admit_worker(spare, slot)

    def _try_other_address(self, worker: Worker) -> None:
        record = worker.record
        is_due = self._clock.now - worker.dialed_at > FALLBACK_TIMEOUTS * self._eviction_timeout_s
        if record.fallback_address and worker.disconnection and is_due:
            is_primary = worker.dialed_address == record.address
            worker.dialed_address = record.fallback_address if is_primary else record.address
            self._connect_worker(worker, worker.disconnection.reason)

    def _needs_substitute(self, holder: Worker, slot: Slot) -> bool:
        """Return whether every copy of the slot's shard is down."""
        deadline = self._clock.now - SUBSTITUTION_TIMEOUTS * self._eviction_timeout_s

        def is_down(worker: Worker) -> bool:
            # Until a connected worker has its pool, its group cannot tell that it is alive.
            is_observed = worker.disconnection or (worker.pool and worker.pool_ready_at < deadline)
            return bool(is_observed) and worker.alive_at < deadline

        return (
            self._clock.now > TAKEOVER_GRACE_S
            and is_down(holder)
            and all(map(is_down, self._list_copies(slot)))
        )

    def _shrink_kv_pools(self) -> None:
        """Fit the pools to workers that lost memory and that no spare has replaced.

        That discards all KV, so it waits until no session has run for an eviction timeout.
        """
        if any(g.view.is_serving and g.view.capacity.session_count for g in self.groups.values()):
            self._busy_at = self._clock.now
        if self._clock.now - self._busy_at < max(self._eviction_timeout_s, TAKEOVER_GRACE_S):
            return
        placement = self.record.placement
        for worker in self.workers.values():
            if worker.is_available and (slot := worker.record.slot):
                placement = placement.shrink_to_fit(slot.shard, worker.memory_limit)
        if placement is self.record.placement:
            return

        def end_term() -> None:
            raise GroupFailedError(f"the KV pools shrink to {placement.block_count} blocks")

        self.record.placement = placement
        self.epochs.propose_epoch()
        self.epochs.run_after_commit(end_term)

    def _provision_workers(self, workers: Iterable[Worker]) -> None:
        kv_deadline = self._clock.now - DRAINED_KV_TIMEOUTS * self._eviction_timeout_s
        for worker in workers:
            is_ready = (
                worker.disconnection is None and worker.record.join_epoch <= self.epochs.committed
            )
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
        worker.dialed_at = self._clock.now
        self._effects.connect_worker(worker.worker_id, worker.dialed_address)

    def _remove_worker(self, worker: Worker, *, erase: bool) -> None:
        logger.info("%s is removed", worker.record.name)
        worker.record.mode, worker.record.slot = "removed", None
        del self.workers[worker.worker_id]
        self._effects.release_worker(worker.worker_id, erase=erase)
        self.epochs.propose_epoch()

    def _review_member(self, worker: Worker, slot: Slot) -> None:
        replica = self.get_replica(worker)
        is_down = replica.health == Health.DOWN
        elapsed_s, worker.reviewed_at = self._clock.now - worker.reviewed_at, self._clock.now
        if replica.is_serving and replica.health == Health.HEALTHY:
            worker.stalled_s = max(worker.stalled_s - elapsed_s, 0.0)
        elif not is_down:
            worker.stalled_s += elapsed_s
        if not (is_down or worker.was_refused) or worker.record.join_epoch > self.epochs.committed:
            worker.alive_at = self._clock.now
        if not self.groups[slot.group].is_status_current:
            return  # The status may count on a copy that has just been removed.
        down_s = self._clock.now - worker.alive_at
        if worker.record.mode != "active" and self._can_drain(worker, slot):
            logger.info("%s is drained", worker.record.name)
            self._fence_worker(worker, slot)
        elif is_down and down_s > self._eviction_timeout_s:
            is_given_up = down_s > LAST_COPY_TIMEOUTS * self._eviction_timeout_s
            is_replaceable = len(self._list_holders(slot)) > 1 or self._find_candidate(slot)
            if self._is_redundant(worker, slot) or (is_given_up and is_replaceable):
                self._evict_worker(worker, slot, f"it was down for {down_s:.0f} s")
                if worker.disconnection is None:
                    self._connect_worker(worker, "it was evicted")
        elif not is_down:
            self._replace_if_stalled(worker, slot)

    def _replace_if_stalled(self, worker: Worker, slot: Slot) -> None:
        stalled_s = worker.stalled_s
        if stalled_s < PROGRESS_TIMEOUTS * self._eviction_timeout_s:
            return
        is_needed = self.get_replica(worker).is_serving and not any(
            self.get_replica(copy).is_protecting for copy in self._list_copies(slot)
        )
        spare = self._find_candidate(slot)
        # If the spare has stalled too, the cause is elsewhere, and swapping would undo progress.
        if spare and not spare.has_stalled and not is_needed:
            worker.has_stalled = True
            self._evict_worker(worker, slot, f"it made no progress for {stalled_s:.0f} s")
            self._connect_worker(worker, "it was evicted")

    def _list_holders(self, slot: Slot) -> list[Worker]:
        return [worker for worker in self.workers.values() if worker.member_slot == slot]

    def _has_memory(self, worker: Worker, slot: Slot) -> bool:
        return worker.memory_limit >= self.record.placement.required_bytes[slot.shard]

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

    def _fence_surplus_holder(self, slot: Slot, holders: list[Worker]) -> None:
        """Release the substitute once the slot's own worker is complete again."""
        *others, surplus = sorted(holders, key=lambda w: (w.is_substitute, w.record.join_epoch))
        # After a takeover neither is known to be the substitute, so either may have the only KV.
        is_dispensable = surplus.is_substitute or self.get_replica(surplus).is_protecting
        is_complete = any(self.get_replica(other).is_protecting for other in others)
        if self.groups[slot.group].is_status_current and is_dispensable and is_complete:
            logger.info("%s becomes a spare", surplus.record.name)
            self._fence_worker(surplus, slot)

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
        candidates = [
            worker
            for worker in self.workers.values()
            if worker.is_available
            and worker.record.slot in (slot, None)
            and self._has_memory(worker, slot)
        ]
        return min(candidates, key=lambda w: (w.has_stalled, w.record.slot is None), default=None)

    def _admit_worker(self, worker: Worker, slot: Slot) -> None:
        logger.info("%s joins group %d as shard %d, copy %d", worker.record.name, *slot)
        worker.stalled_s, worker.reviewed_at = 0.0, self._clock.now
        worker.is_substitute = bool(self._list_holders(slot))
        worker.record.slot, worker.record.is_member = slot, True
        worker.is_provisioning, worker.alive_at = False, self._clock.now
        self._release_slot(slot)
        worker.record.join_epoch = self.epochs.propose_epoch()

    def _evict_worker(self, worker: Worker, slot: Slot, reason: str) -> None:
        logger.warning("%s is evicted: %s", worker.record.name, reason)
        self.record.eviction_count += 1
        self._fence_worker(worker, slot)

    def _fence_worker(self, worker: Worker, slot: Slot) -> None:
        group = self.groups[slot.group]
        for holder in self._list_holders(slot):
            holder.is_substitute = False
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
            and worker.record.incarnation
            and worker.record.join_epoch <= epoch
        }
        version = next(self._versions)
        for worker, configuration in build_configurations(
            shards, version, epoch, streams_kv=self._streams_kv
        ):
            known = worker.configuration
            if known is None or replace(known, version=version, epoch=epoch) != configuration:
                worker.configuration = configuration
                self.publish_role(worker)
