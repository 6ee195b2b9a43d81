"""A replica group: one set of shards with their copies, and the sequences that run on it.

Groups share no state with each other.
"""

import logging
from collections import Counter
from collections.abc import Iterator

from splitserve.clock import Clock, IntervalTimer
from splitserve.placement.replication import Replication
from splitserve.placement.topology import Slot
from splitserve.protocol.scheduler import BlocksAdopted, StartGroup
from splitserve.protocol.worker import (
    BlockCopy,
    BlockHeader,
    ControlMessage,
    CopyBlocks,
    DropBlocks,
    RejectionCode,
    Report,
    Route,
    Scrub,
    StepRejected,
    StepResult,
)
from splitserve.scheduler.batching.depth import PipelineDepth
from splitserve.scheduler.batching.step_builder import StepBuilder
from splitserve.scheduler.health.failure_detector import FailureDetector
from splitserve.scheduler.health.isolation import IsolationTable
from splitserve.scheduler.health.probes import ProbeTable
from splitserve.scheduler.health.progress import ProgressMonitor
from splitserve.scheduler.interface import GroupEffects
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.kv.identity import GenerationCounter
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.kv.prefix_index import PrefixMatch
from splitserve.scheduler.kv.recovery import BlockScan
from splitserve.scheduler.kv.repair import SCAN_INTERVAL_S
from splitserve.scheduler.replicas import Replica, ReplicaSet
from splitserve.scheduler.scheduler import Scheduler
from splitserve.scheduler.sequence import Block, Output, Sequence
from splitserve.scheduler.verifier import Outcome, compare_output

logger = logging.getLogger(__name__)

# After a disconnection, long enough for fresh reports, which save recomputing tokens.
REROUTE_DELAY_S = 0.004
# Early enough for a standby to take over before the workers count as down and sessions are refused.
UNREACHABLE_TIMEOUT_S = 0.4
RECOVERY_PROBE_INTERVAL_S = 0.5
NO_PROGRESS_OUTAGE = "the workers answer polls but complete no steps; check their links"
STEP_FAILURE_CODES = (RejectionCode.INVALID_STEP, RejectionCode.DEVICE_ERROR)


class ReplicaGroup:
    def __init__(
        self, start: StartGroup, generation_offset: int, clock: Clock, effects: GroupEffects
    ) -> None:
        epoch, placement, settings = start.epoch, start.placement, start.settings
        generations = GenerationCounter(epoch, generation_offset, start.min_valid_generation)
        self.counters: Counter[str] = Counter()
        self.defects: dict[int, str] = {}  # Workers found to be wrong, for the caller to fence.
        self._clock = clock
        self._effects = effects
        self._replication = settings.replication
        self._inventory = inventory = KvInventory(placement.block_count, placement.block_size)
        self.blocks = BlockManager(inventory, generations, start.model_fingerprint)
        self.detector = FailureDetector(clock, effects, settings.fixed_deadline_s)
        self.replicas = ReplicaSet(placement.topology, inventory, self.detector)
        self._depth = PipelineDepth(clock, placement.topology.shard_count, settings.pipeline_depth)
        router = self.replicas.build_router()
        is_verified = settings.replication == Replication.VERIFY
        builder = StepBuilder(epoch, placement.block_size, is_verified=is_verified)
        self._isolation = IsolationTable()
        self._probes = ProbeTable(clock, self.blocks, builder)
        self._progress = ProgressMonitor(clock, placement.topology.shard_count)
        self._routes_to_probe: set[Route] = set()
        self._recovery_timer = IntervalTimer(clock, RECOVERY_PROBE_INTERVAL_S)
        self.scheduler = Scheduler(
            clock,
            inventory,
            self.detector,
            self._isolation,
            router,
            settings.replication,
            self._depth,
            builder,
            self.counters,
        )
        self.failed_sequences = self.scheduler.failed_sequences  # For the caller to end.
        self._block_scan: BlockScan | None = BlockScan(inventory, generations)
        self._scan_timer = IntervalTimer(clock, SCAN_INTERVAL_S)
        self._unsent_copies: list[BlockCopy] = []
        self._reroute_at: float | None = None

    @property
    def is_adopted(self) -> bool:
        """Whether the blocks that earlier coordinators left are in `blocks`."""
        return self._block_scan is None

    @property
    def outage(self) -> str | None:
        if routing_outage := self.scheduler.router.describe_outage():
            return routing_outage
        return NO_PROGRESS_OUTAGE if self._progress.is_stalled else None

    # Workers

    def connect_replica(self, worker_id: int, name: str, slot: Slot) -> None:
        self.replicas[worker_id] = Replica(name, slot)
        self._inventory.reset_worker(worker_id)
        self.detector.add_worker(worker_id, slot.shard)

    def enable_replica(self, worker_id: int) -> None:
        self.replicas[worker_id].has_weights = True
        self._update_routes()

    def set_draining(self, worker_id: int, is_draining: bool) -> None:
        if self.replicas[worker_id].is_draining != is_draining:
            self.replicas[worker_id].is_draining = is_draining
            self._update_routes()

    def disconnect_replica(self, worker_id: int) -> None:
        self.detector.remove_worker(worker_id)
        self.detector.poll_workers(min_interval_s=0)
        self.scheduler.abandon_worker(worker_id)
        self._probes.abandon_worker(worker_id)
        self._routes_to_probe.clear()
        self._update_routes(REROUTE_DELAY_S)

    def is_reachable(self, worker_id: int) -> bool:
        if not self.replicas[worker_id].has_inventory:  # It can take long to send.
            return not self.detector.is_silent(worker_id)
        return self.detector.workers[worker_id].get_silence(self._clock.now) < UNREACHABLE_TIMEOUT_S

    def fence_replica(self, worker_id: int) -> None:
        self.replicas.pop(worker_id, None)
        self.disconnect_replica(worker_id)

    # Sequences

    def add_sequence(self, sequence: Sequence, match: PrefixMatch) -> None:
        if copy := self.blocks.allocate_sequence(sequence, match):
            self._unsent_copies.append(copy)
            self._inventory.apply_copy(self.detector.workers, copy)
        self.scheduler.add_sequence(sequence)

    def send_block_changes(self) -> None:
        """Call this between `add_sequence` and any other method that sends to workers."""
        if self._unsent_copies:
            for worker_id in self.detector.workers:
                if self.replicas[worker_id].has_inventory:  # Otherwise its sources are unchecked.
                    self._effects.send_to_worker(worker_id, CopyBlocks(self._unsent_copies))
            self._unsent_copies = []
        # Also to the workers that lack these blocks, because their KV may still be in transit.
        if erased_blocks := self.blocks.pop_erased_blocks():
            self._broadcast_message(DropBlocks(erased_blocks))

    def remove_sequence(self, sequence: Sequence) -> None:
        self.scheduler.remove_sequence(sequence)
        self.blocks.release_sequence(sequence)

    def count_rebuilding_sequences(self) -> int:
        """Return how many answers are interrupted until their KV is recomputed."""
        scheduler = self.scheduler
        return sum(scheduler.is_prefilling(item) for item in scheduler.cursors if item.position)

    # Events

    def handle_result(
        self, worker_id: int, result: StepResult
    ) -> Iterator[tuple[Sequence, Outcome]]:
        """Append the agreed tokens. The caller removes finished and disputed sequences.

        It does so after each token, because a step can have several for one mirrored sequence.
        """
        if probe := self._probes.pop_probe(result.step_id):
            self.failed_sequences += self._isolation.charge_failures(probe.route, probe.sent_at)
            self._progress.record_progress()
        elif self._is_outstanding(worker_id, result):
            for sequence, output in self.scheduler.complete_step(result):
                yield sequence, self._apply_output(sequence, output)
            self._progress.record_progress()

    def handle_rejection(self, worker_id: int, rejection: StepRejected) -> None:
        if self._probes.pop_probe(rejection.step_id):
            if rejection.code in STEP_FAILURE_CODES:
                self._record_device_failure(worker_id, rejection.reason)
        elif self._is_outstanding(worker_id, rejection):
            if rejection.code in STEP_FAILURE_CODES:
                self._isolate_step(worker_id, rejection)
            elif rejection.code is RejectionCode.NO_KV_POOL:
                self._record_device_failure(worker_id, rejection.reason)
            self.counters["rejected_steps"] += 1
            # Reports list only changes, so none would correct a state that a late rejection set.
            if rejection.change_count >= self.detector.workers[worker_id].change_count:
                self._apply_states(worker_id, rejection.block_states)
            self.scheduler.abandon_steps([rejection.step_id])
            self._request_reroute(REROUTE_DELAY_S)

    def handle_report(self, worker_id: int, report: Report) -> None:
        if not self.detector.is_expected(worker_id, report):
            return
        lost_step_ids = self.detector.handle_report(worker_id, report)
        self._depth.record_report(worker_id, report)
        self._progress.record_report(report)
        replica = self.replicas[worker_id]
        replica.step_count, replica.overrun_count = report.step_count, report.overrun_count
        replica.disk_problem = report.disk_problem
        if report.defect:
            self.defects[worker_id] = report.defect
        if report.headers is not None:
            self._start_inventory(worker_id, report.headers)
        self._apply_states(worker_id, report.block_states)
        if lost_step_ids:
            self.counters["lost_steps"] += len(lost_step_ids)
            self.scheduler.abandon_steps(lost_step_ids)
            self._request_reroute(0)
            self._update_health()

    def handle_tick(self, *, has_lease: bool) -> None:
        self.detector.handle_tick()
        self._update_health()
        self._monitor_progress(has_lease=has_lease)
        if self._block_scan:
            self._adopt_blocks_when_ready(self._block_scan)
        elif self._scan_timer.restart_if_due():
            self.scheduler.resume_followers()
            self._repair_replicas()

    def issue_steps(self, epoch: int) -> None:
        while self._routes_to_probe:
            self._send_probe(self._routes_to_probe.pop(), epoch)
        if self._reroute_at is not None and self._clock.now >= self._reroute_at:
            self._reroute_at = None
            self.scheduler.reroute_sequences()
        for worker_id, step in self.scheduler.issue_steps(epoch):
            self._effects.send_to_worker(worker_id, step)

    def _is_outstanding(self, worker_id: int, reply: StepResult | StepRejected) -> bool:
        """Fencing a worker abandons every step that crosses it, so no such reply passes."""
        step = self.scheduler.steps.get(reply.step_id)
        if step and step.message.epoch == reply.epoch and worker_id in step.message.route:
            return True
        self.counters["stale_replies"] += 1
        return False

    def _apply_output(self, sequence: Sequence, output: Output) -> Outcome:
        outcome = Outcome.AGREED
        if self._replication == Replication.VERIFY:
            lane_count = len(self.scheduler.cursors[sequence])
            outcome, output = compare_output(sequence, output, lane_count, self.defects)
        if outcome is Outcome.AGREED:
            sequence.tokens.append(output.token_id)
            sequence.last_logprobs = output.logprobs
            if sequence.finish_reason is None:
                self.blocks.extend_sequence(sequence)
                self.scheduler.continue_sequence(sequence)
        elif outcome is Outcome.DISPUTED:
            logger.warning("the routes of a session disagree; recomputing its KV")
            self.counters["disputed_tokens"] += 1
            self.blocks.invalidate_blocks(sequence.blocks)
            self._broadcast_message(Scrub())
        return outcome

    def _broadcast_message(self, message: ControlMessage) -> None:
        for worker_id in self.detector.workers:
            self._effects.send_to_worker(worker_id, message)

    # Failed steps and progress

    def _isolate_step(self, worker_id: int, rejection: StepRejected) -> None:
        step = self.scheduler.steps[rejection.step_id]
        is_alone = len(step.chunks) == 1
        for chunk in step.chunks:
            if chunk.cursor.sequence in self.scheduler.cursors:
                self._isolation.record_failure(chunk, worker_id, self._clock.now, is_alone=is_alone)
        if not self._probes.has_probe(step.message.route):
            logger.warning("%s failed a step: %s", self.replicas[worker_id].name, rejection.reason)
            self._routes_to_probe.add(step.message.route)

    def _record_device_failure(self, worker_id: int, reason: str) -> None:
        logger.warning("%s cannot run steps: %s", self.replicas[worker_id].name, reason)
        self._isolation.release_all_sequences()
        self.detector.record_device_failure(worker_id)
        self._update_health()

    def _send_probe(self, route: Route, epoch: int) -> None:
        if not self._probes.has_probe(route):
            latest_sequence = next(reversed(self.scheduler.cursors), None)
            step = self._probes.create_probe(route, epoch, latest_sequence)
            self._effects.send_to_worker(route[0], step)

    def _monitor_progress(self, *, has_lease: bool) -> None:
        routes = set(filter(None, self.scheduler.router.lane_routes))
        has_sequences = bool(self.scheduler.cursors)
        self._progress.handle_tick(
            self.detector.step_latency_s,
            has_runnable_sequences=has_sequences and has_lease and bool(routes),
        )
        self._probes.expire_probes(self._progress.timeout_s)
        # A stalled group gets no new sequences, so only a probe can show that it has recovered.
        is_probe_needed = self._progress.is_stalled and not has_sequences
        if is_probe_needed and self._recovery_timer.restart_if_due():
            self._routes_to_probe |= routes

    # Routing

    def _update_health(self) -> None:
        worker_ids, links = self.detector.update_health_states()
        changed_states = {
            self.replicas[i].name: self.detector.workers[i].health_state for i in worker_ids
        }
        for link in links:
            sender, receiver = (self.replicas[worker_id].name for worker_id in link)
            changed_states[f"the link from {sender} to {receiver}"] = self.detector.links[
                link
            ].health_state
        for subject, health_state in changed_states.items():
            self.counters["health_changes"] += 1
            cause = f": it {health_state.reason}" if health_state.reason else ""
            logger.info("%s is %s%s", subject, health_state.health.name.lower(), cause)
        if changed_states:
            self._update_routes()

    def _update_routes(self, delay_s: float = 0.0) -> None:
        self.scheduler.router = self.replicas.build_router()
        self._request_reroute(delay_s)

    def _request_reroute(self, delay_s: float) -> None:
        if self._reroute_at is None:
            self._reroute_at = self._clock.now + delay_s

    # KV

    def _start_inventory(self, worker_id: int, headers: list[BlockHeader]) -> None:
        for header in headers:
            self.blocks.generations.exclude_generation(header.generation)
        if self._block_scan:
            self._block_scan.add_headers(headers)
        self._inventory.reset_worker(worker_id)
        self.replicas[worker_id].has_inventory = True
        self._update_routes()

    def _apply_states(self, worker_id: int, block_states: bytes) -> None:
        self._inventory.apply_states(worker_id, block_states)
        # Repeated until the worker reports the erasure, so a lost command leaves no data behind.
        if self.is_adopted:
            next_generation = self.blocks.generations.next_generation
            for drop in self._inventory.plan_drops(worker_id, next_generation):
                self._effects.send_to_worker(worker_id, drop)

    def _adopt_blocks_when_ready(self, block_scan: BlockScan) -> None:
        if block_scan.is_finished(
            self._clock.now,
            has_route=not self.outage,
            has_all_inventories=self.replicas.has_all_inventories,
        ):
            self._block_scan = None
            chain_lengths = self.blocks.adopt_blocks(block_scan.headers.values())
            self._effects.send_to_coordinator(BlocksAdopted(chain_lengths))

    def _repair_replicas(self) -> None:
        if self._replication == Replication.REPLAY:
            self.replicas.skip_repairs()
            return
        # Mirrored routes drift apart during a long prompt, and each is to compute its own KV.
        cursors = self.scheduler.list_cursors() if self._replication.is_mirrored else []
        exempt = [block for c in cursors if c.is_prefilling for block in c.sequence.blocks]
        for worker_id, fetch in self.replicas.plan_repairs(self._list_blocks_by_priority, exempt):
            self._effects.send_to_worker(worker_id, fetch)

    def _list_blocks_by_priority(self, lane: int) -> Iterator[Block]:
        """Yield whole sequences, those of `lane` first: each one relieves the survivor."""
        cursors = self.scheduler.cursors
        for sequence in sorted(cursors, key=lambda item: (lane not in cursors[item], item.tag)):
            yield from sequence.blocks
        yield from self.blocks.list_cached_blocks()
