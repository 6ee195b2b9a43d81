"""A replica group: one set of shards with their copies, and the sequences that run on it.

Groups share no state with each other.
"""

import logging
from array import array
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial

from splitserve.coordinator.block_manager import BlockManager
from splitserve.coordinator.catch_up import SCAN_INTERVAL_S, ShardCatchUp
from splitserve.coordinator.clock import Clock, IntervalTimer
from splitserve.coordinator.failure_detector import FailureDetector
from splitserve.coordinator.health import Health
from splitserve.coordinator.interface import Effects, Slot
from splitserve.coordinator.inventory import KvInventory
from splitserve.coordinator.placement import Placement
from splitserve.coordinator.prefix_index import PrefixMatch
from splitserve.coordinator.router import DRAINING_COST, HEALTH_COSTS, Candidate, Router
from splitserve.coordinator.scheduler import Scheduler
from splitserve.coordinator.sequence import Block, Sequence
from splitserve.coordinator.settings import Settings
from splitserve.rpc.worker_messages import (
    BlockHeader,
    ControlMessage,
    CopyBlocks,
    DropBlocks,
    Report,
    StepRejected,
    StepResult,
)

logger = logging.getLogger(__name__)

ADOPTION_WAIT_S = 0.3  # For the inventories of the remaining copies, once a route exists.
# After a disconnection, long enough for fresh reports, which save recomputing tokens.
REROUTE_DELAY_S = 0.004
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


class ReplicaGroup:
    def __init__(
        self,
        index: int,
        term: int,
        placement: Placement,
        settings: Settings,
        clock: Clock,
        effects: Effects,
    ) -> None:
        self.index = index
        self.replicas: dict[int, Replica] = {}
        self.counters: Counter[str] = Counter()
        self._topology = placement.topology
        self._clock = clock
        self._effects = effects
        self._inventory = KvInventory(placement.block_count, placement.block_size)
        self.blocks = BlockManager(self._inventory, term)
        self.detector = FailureDetector(clock, effects)
        self.scheduler = Scheduler(
            clock,
            self._inventory,
            self.detector,
            self._build_router(),
            settings.pipeline_depth,
            self.counters,
        )
        self._catch_ups = [ShardCatchUp(self._inventory) for _ in placement.layer_ranges]
        self._scan_timer = IntervalTimer(clock, SCAN_INTERVAL_S)
        self._reroute_at: float | None = None
        self.is_adopted = False  # The blocks that earlier coordinators left are in `blocks`.
        self._found_headers: dict[int, BlockHeader] = {}
        self._unknown_blocks: set[tuple[int, int]] = set()
        self._unroutable_at = 0.0

    @property
    def outage(self) -> str | None:
        return self.scheduler.router.describe_outage()

    # Workers

    def connect_replica(self, worker_id: int, name: str, slot: Slot) -> None:
        self.replicas[worker_id] = Replica(name, slot)
        self._inventory.reset_worker(worker_id)
        self.detector.add_worker(worker_id)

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
        self._update_routes(REROUTE_DELAY_S)

    def fence_replica(self, worker_id: int) -> None:
        self.replicas.pop(worker_id, None)
        self.disconnect_replica(worker_id)

    def list_idle_copies(self, shard: int) -> tuple[int, ...]:
        """Return the copies that can send weights. A busy copy's link is needed for KV."""
        is_idle = not self.scheduler.cursors
        return tuple(filter(self.is_protecting, self._list_sources(shard))) if is_idle else ()

    def is_protecting(self, worker_id: int) -> bool:
        """Return whether the worker could take over its shard's sessions at once."""
        replica = self.replicas.get(worker_id)
        is_complete = replica is not None and replica.has_weights and not replica.is_restoring
        return is_complete and self.detector.get_health(worker_id) == Health.HEALTHY

    def is_redundant(self, worker_id: int, shard: int) -> bool:
        """Return whether the shard's other live copies hold all but the worker's latest KV."""
        others = [
            other
            for other in self._list_sources(shard)
            if other != worker_id and self.replicas[other].has_weights
        ]
        if worker_id not in self.replicas:
            return bool(others)
        lengths = self._inventory.get_lengths(worker_id)
        exclusive_count = (lengths - self._inventory.get_max_lengths(others)).clip(0).sum()
        limit = RESTORING_LAG_TOKENS + lengths.sum() // 100
        return bool(others and exclusive_count <= limit)

    # Sequences

    def add_sequence(self, sequence: Sequence, match: PrefixMatch) -> None:
        if copy := self.blocks.allocate_sequence(sequence, match):
            self._broadcast_message(CopyBlocks([copy]))
            self._inventory.apply_copy(self.detector.workers, copy)
        self.scheduler.add_sequence(sequence)

    def remove_sequence(self, sequence: Sequence) -> None:
        self.scheduler.remove_sequence(sequence)
        self.blocks.release_sequence(sequence)

    # Events

    def handle_result(self, worker_id: int, result: StepResult) -> list[Sequence]:
        """Return the sequences that gained a token. The caller removes those that finished."""
        if not self._is_outstanding(worker_id, result):
            return []
        new_tokens = self.scheduler.complete_step(result.step_id, array("i", result.outputs))
        for sequence, token_id in new_tokens:
            sequence.tokens.append(token_id)
            if sequence.finish_reason is None:
                self.blocks.extend_sequence(sequence)
                self.scheduler.continue_sequence(sequence)
        return [sequence for sequence, _ in new_tokens]

    def handle_rejection(self, worker_id: int, rejection: StepRejected) -> None:
        if self._is_outstanding(worker_id, rejection):
            logger.debug("%s rejected a step: %s", self.replicas[worker_id].name, rejection.reason)
            self.counters["rejected_steps"] += 1
            self._apply_states(worker_id, rejection.block_states)
            self.scheduler.abandon_steps([rejection.step_id])
            self._request_reroute(REROUTE_DELAY_S)

    def handle_report(self, worker_id: int, report: Report) -> None:
        if not self.detector.is_expected(worker_id, report):
            return
        lost_step_ids = self.detector.handle_report(worker_id, report)
        replica = self.replicas[worker_id]
        replica.step_count, replica.overrun_count = report.step_count, report.overrun_count
        if report.headers is not None:
            self._start_inventory(worker_id, report.headers)
        self._apply_states(worker_id, report.block_states)
        if lost_step_ids:
            self.counters["lost_steps"] += len(lost_step_ids)
            self.scheduler.abandon_steps(lost_step_ids)
            self._request_reroute(0)
            self._update_health()

    def handle_tick(self) -> None:
        self.detector.handle_tick()
        self._update_health()
        if not self.is_adopted:
            self._adopt_blocks_when_ready()
        elif self._scan_timer.restart_if_due():
            self.scheduler.resume_followers()
            self._repair_replicas()
            if dropped := self.blocks.take_dropped_blocks():
                self._broadcast_message(DropBlocks(dropped))

    def issue_steps(self, epoch: int) -> None:
        if self._reroute_at is not None and self._clock.now >= self._reroute_at:
            self._reroute_at = None
            self.scheduler.reroute_sequences()
        for step in self.scheduler.issue_steps(epoch):
            self._effects.send_to_worker(step.route[0], step)

    def _is_outstanding(self, worker_id: int, reply: StepResult | StepRejected) -> bool:
        """Fencing a worker abandons every step that crosses it, so no such reply passes."""
        step = self.scheduler.steps.get(reply.step_id)
        if step and step.message.epoch == reply.epoch and worker_id in step.message.route:
            return True
        self.counters["stale_replies"] += 1
        return False

    def _broadcast_message(self, message: ControlMessage) -> None:
        for worker_id in self.detector.workers:
            self._effects.send_to_worker(worker_id, message)

    # Routing

    def _update_health(self) -> None:
        worker_ids, links = self.detector.update_verdicts()
        verdicts = {self.replicas[i].name: self.detector.workers[i].verdict for i in worker_ids}
        for link in links:
            sender, receiver = (self.replicas[worker_id].name for worker_id in link)
            verdicts[f"the link from {sender} to {receiver}"] = self.detector.links[link].verdict
        for subject, verdict in verdicts.items():
            self.counters["health_changes"] += 1
            cause = f": it {verdict.reason}" if verdict.reason else ""
            logger.info("%s is %s%s", subject, verdict.health.name.lower(), cause)
        if verdicts:
            self._update_routes()

    def _update_routes(self, delay_s: float = 0.0) -> None:
        self.scheduler.router = self._build_router()
        self._request_reroute(delay_s)

    def _request_reroute(self, delay_s: float) -> None:
        if self._reroute_at is None:
            self._reroute_at = self._clock.now + delay_s

    def _build_router(self) -> Router:
        stages: list[list[Candidate]] = [[] for _ in range(self._topology.shard_count)]
        for shard, stage in enumerate(stages):
            for worker_id in self._list_sources(shard):
                replica = self.replicas[worker_id]
                if replica.has_weights:
                    cost = HEALTH_COSTS[self.detector.get_health(worker_id)]
                    cost += replica.is_draining * DRAINING_COST
                    stage.append(Candidate(worker_id, replica.slot.copy, cost))
        link_costs = {
            link: HEALTH_COSTS[state.verdict.health] for link, state in self.detector.links.items()
        }
        return Router(stages, link_costs, self._topology.copy_count)

    # KV

    def _list_sources(self, shard: int) -> list[int]:
        """Return the shard's copies whose KV is known and reachable."""
        return [
            worker_id
            for worker_id, replica in self.replicas.items()
            if replica.slot.shard == shard
            and replica.has_inventory
            and self.detector.get_health(worker_id) < Health.DOWN
        ]

    def _start_inventory(self, worker_id: int, headers: list[BlockHeader]) -> None:
        if not self.is_adopted:
            for header in headers:
                known = self._found_headers.get(header.block)
                if known is None or header.generation > known.generation:
                    self._found_headers[header.block] = header
                    self._inventory.reset_block(header.block, header.generation)
        self._inventory.reset_worker(worker_id)
        self.replicas[worker_id].has_inventory = True
        self._update_routes()

    def _apply_states(self, worker_id: int, block_states: bytes) -> None:
        unknown_blocks = self._inventory.apply_states(worker_id, block_states)
        if unknown_blocks and self.is_adopted:
            self._effects.send_to_worker(worker_id, DropBlocks(unknown_blocks))
        elif unknown_blocks:
            self._unknown_blocks.update(unknown_blocks)

    def _adopt_blocks_when_ready(self) -> None:
        if self.outage:
            self._unroutable_at = self._clock.now
            return
        inventory_count = sum(replica.has_inventory for replica in self.replicas.values())
        is_complete = inventory_count >= self._topology.shard_count * self._topology.copy_count
        if not is_complete and self._clock.now - self._unroutable_at < ADOPTION_WAIT_S:
            return
        self.is_adopted = True
        self._effects.load_tags(self.index, self.blocks.adopt_blocks(self._found_headers.values()))
        generations = self._inventory.generations
        stale = [pair for pair in sorted(self._unknown_blocks) if generations[pair[0]] != pair[1]]
        self._broadcast_message(DropBlocks(stale))
        self._found_headers.clear()
        self._unknown_blocks.clear()

    def _repair_replicas(self) -> None:
        for shard, catch_up in enumerate(self._catch_ups):
            catch_up.scan_sources(self._list_sources(shard))
        for worker_id, replica in self.replicas.items():
            if not replica.has_inventory:
                continue
            catch_up = self._catch_ups[replica.slot.shard]
            replica.lag_tokens = catch_up.count_missed_tokens(worker_id)
            limit = RESTORED_LAG_TOKENS if replica.is_restoring else RESTORING_LAG_TOKENS
            if replica.is_restoring != (replica.lag_tokens > limit):
                replica.is_restoring = not replica.is_restoring
                state = "lags behind" if replica.is_restoring else "has caught up with"
                logger.info("%s %s its shard's KV", replica.name, state)
            if replica.lag_tokens and self.detector.get_health(worker_id) < Health.DOWN:
                list_blocks = partial(self._list_blocks_by_priority, replica.slot.copy)
                self._effects.send_to_worker(worker_id, catch_up.plan_fetch(worker_id, list_blocks))

    def _list_blocks_by_priority(self, lane: int) -> Iterator[Block]:
        """Yield whole sequences, those of `lane` first: each one relieves the survivor."""
        cursors = self.scheduler.cursors.values()
        for cursor in sorted(cursors, key=lambda c: (c.lane != lane, c.sequence.tag)):
            yield from cursor.sequence.blocks
        yield from self.blocks.list_cached_blocks()
