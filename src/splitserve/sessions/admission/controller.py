"""Queues sequences, and assigns them to groups by prefix affinity and load."""

import itertools
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from splitserve.clock import TAKEOVER_GRACE_S, Clock
from splitserve.coordinator.schedulers.client import GroupHandle, GroupTable
from splitserve.protocol.scheduler import EraseTags, GroupOutput, StartSequence, StopSequence
from splitserve.rpc.frame import MAX_BODY_SIZE
from splitserve.scheduler.sequence import Sequence
from splitserve.sessions.admission.affinity import hash_prefixes
from splitserve.sessions.admission.backfill import BackfillBudget
from splitserve.sessions.admission.labelling import BlockLabeller
from splitserve.sessions.admission.queue import AdmissionQueue, QueueEntry
from splitserve.settings import Settings

LOAD_COST_TOKENS = 200  # The cached tokens worth giving up for a group with one sequence fewer.
SHORT_PROMPT_BLOCKS = 2  # With no more to compute, a prompt overtakes the long ones in its group.
MAX_STARTS_PER_CALL = 256  # The next tick continues, so the log's heartbeat is not delayed.
MAX_UNCONFIRMED_BYTES = MAX_BODY_SIZE // 4  # Of requests on their way to the groups.
RECONNECTION_HOLD_S = 0.5
OUTAGE_GRACE_S = 2.0  # As long as the failure detector waits for a silent worker.
EVACUATION_DELAY_S = 1.0  # A move recomputes the whole context, which a reconnection does not.


@dataclass(slots=True, eq=False)
class Run:
    """One assignment of a sequence to a group."""

    run_id: int
    sequence: Sequence
    group: GroupHandle
    unconfirmed_block_count: int
    unconfirmed_bytes: int
    has_priority: bool  # In the queue, if the group declines it.


class Hold(NamedTuple):
    """Capacity that a stopped answer keeps in its group, in case its client reconnects."""

    group: GroupHandle
    block_count: int
    expires_at: float


class Admission:
    def __init__(
        self,
        groups: GroupTable,
        labeller: BlockLabeller,
        block_size: int,
        settings: Settings,
        clock: Clock,
    ) -> None:
        self.running: dict[Sequence, Run] = {}
        self.runs_by_id: dict[int, Run] = {}
        self._groups = groups
        self._labeller = labeller
        self._block_size = block_size
        self._settings = settings
        self._clock = clock
        self._unconfirmed_bytes = 0
        self._run_ids = itertools.count(1)
        self._queue = AdmissionQueue()
        self._backfill = BackfillBudget(groups._record.placement.block_count)
        self._tenant_loads: Counter[str] = Counter()
        self._holds: dict[Sequence, Hold] = {}

    @property
    def queued_count(self) -> int:
        return len(self._queue)

    @property
    def is_taking_over(self) -> bool:
        is_early = self._clock.now < TAKEOVER_GRACE_S
        return is_early and not all(group.is_adopted for group in self._groups.values())

    @property
    def is_outage_new(self) -> bool:
        """Whether a reconnection or a standby's takeover may still end the outage in time."""
        serving_at = max(group.serving_at for group in self._groups.values() if group.is_active)
        return serving_at > 0 and self._clock.now < serving_at + OUTAGE_GRACE_S

    @property
    def is_cache_unknown(self) -> bool:
        return self.is_taking_over or self._labeller.is_awaited

    def is_queue_full(self, tenant: str) -> bool:
        return self._queue.count_tenant_entries(tenant) >= self._settings.max_queued

    def is_interrupted(self, sequence: Sequence, *, is_stream_open: bool) -> bool:
        """Return whether a takeover or a reconnection stopped an answer, and not its client."""
        is_recent = is_stream_open or sequence in self._holds or self.is_cache_unknown
        return sequence.position > 0 and is_recent

    def describe_outage(self, sequence: Sequence | None = None) -> str | None:
        """Return why `sequence`, or else a new one, cannot run."""
        if sequence in self.running:
            return self.running[sequence].group.status.outage
        return None if self.is_taking_over else self._groups.describe_outage()

    def erase_tag(self, tag: int) -> None:
        self._groups.broadcast_command(EraseTags([tag]))

    def estimate_cached_tokens(self, sequence: Sequence) -> int:
        hashes = hash_prefixes(sequence, self._block_size)
        counts = (group.affinity.count_cached_blocks(hashes) for group in self._groups.values())
        return max(counts) * self._block_size

    def submit_sequence(self, sequence: Sequence, *, has_priority: bool) -> None:
        entry = self._create_entry(sequence, has_priority=has_priority)
        self._queue.add_entry(entry, at_front=sequence.position > 0 and not has_priority)
        self.admit_sequences()

    def hold_capacity(self, sequence: Sequence) -> None:
        """Call this before `withdraw_sequence`, so that a queued sequence cannot displace it."""
        if (run := self.running.get(sequence)) and sequence.position:
            block_count = sequence.count_max_blocks(self._block_size)
            expires_at = self._clock.now + RECONNECTION_HOLD_S
            self._holds[sequence] = Hold(run.group, block_count, expires_at)
            run.group.hold_count += 1
            run.group.unconfirmed_block_count += block_count

    def expire_holds(self) -> None:
        for sequence, hold in list(self._holds.items()):
            if hold.expires_at < self._clock.now:
                self._release_hold(sequence)
                self._backfill.release_blocks(sequence)

    def withdraw_sequence(self, sequence: Sequence) -> None:
        if run := self.running.get(sequence):
            self._end_run(run)
            run.group.affinity.add_prefixes(hash_prefixes(sequence, self._block_size))
            if not sequence.finish_reason:  # Otherwise the group has ended the run itself.
                run.group.send_command(StopSequence(run.run_id))
        self._queue.discard_sequence(sequence)
        self._backfill.discard_head(sequence)

    def confirm_runs(self, group: GroupHandle, output: GroupOutput) -> None:
        group.has_declined &= group.available_block_count == output.available_block_count
        group.available_block_count = output.available_block_count
        for run_id in output.cached_counts:
            if run := self.runs_by_id.get(run_id):
                self._release_reservation(run)
                self._backfill.record_start(run.sequence)
                run.has_priority = True

    def requeue_declined_runs(self, run_ids: list[int]) -> None:
        for run_id in reversed(run_ids):
            if run := self.runs_by_id.get(run_id):
                run.group.has_declined = True
                self._end_run(run)
                entry = self._create_entry(run.sequence, has_priority=run.has_priority)
                self._queue.add_entry(entry, at_front=True)

    def requeue_unlabelled_sequences(self) -> None:
        self._queue.restore_entries()

    def requeue_adopted_sequences(self, group: GroupHandle) -> None:
        self._queue.restore_entries(lambda entry: entry.sequence.tag in group.adopted_lengths)

    def admit_sequences(self) -> None:
        is_cache_unknown = self.is_cache_unknown
        if not is_cache_unknown:
            self._queue.restore_entries()
        max_running_count = len(self.running) + MAX_STARTS_PER_CALL
        while len(self.running) < max_running_count and self._has_bandwidth:
            head = self._queue.get_head(self._tenant_loads)
            if head is None:
                return
            if is_cache_unknown and not self._is_mostly_cached(head.sequence, head.prefix_hashes):
                self._queue.defer_entry(head)
            elif group := self._choose_group(head.sequence, head.prefix_hashes, head.block_count):
                self._start_run(head, group)
            elif is_cache_unknown or not self._backfill_entry(head):
                return

    def evacuate_groups(self) -> None:
        """Move the sequences of groups with an outage to others, as capacity allows."""
        deadline = self._clock.now - EVACUATION_DELAY_S
        groups = {g for g in self._groups.values() if g.status.outage and g.serving_at < deadline}
        for run in list(self.running.values()) if groups else ():
            if run.group in groups:
                entry = self._create_entry(run.sequence, has_priority=run.has_priority)
                group = self._choose_group(run.sequence, entry.prefix_hashes, entry.block_count)
                if group is None or not self._has_bandwidth:
                    return
                self.withdraw_sequence(run.sequence)
                self._start_run(entry, group)

    @property
    def _has_bandwidth(self) -> bool:
        return self._unconfirmed_bytes <= MAX_UNCONFIRMED_BYTES

    def _create_entry(self, sequence: Sequence, *, has_priority: bool) -> QueueEntry:
        hashes = hash_prefixes(sequence, self._block_size)
        block_count = sequence.count_max_blocks(self._block_size)
        return QueueEntry(sequence, hashes, block_count, has_priority)

    def _backfill_entry(self, head: QueueEntry) -> bool:
        """Start one entry that fits although `head` does not. Return False if there is none."""
        for entry in self._queue.list_smallest_entries(self._tenant_loads):
            groups = [
                group
                for group in self._groups.values()
                if self._backfill.can_backfill(entry, head, group.index)
            ]
            fields = entry.sequence, entry.prefix_hashes, entry.block_count
            if group := self._find_cheapest_group(groups, *fields):
                self._start_run(entry, group)
                self._backfill.record_backfill(entry, head, group.index)
                return True
        return False

    def _is_mostly_cached(self, sequence: Sequence, hashes: list[int]) -> bool:
        return bool(self._labeller.list_adopting_groups(sequence.tag)) or any(
            group.affinity.count_cached_blocks(hashes) >= max(len(hashes) - 1, 1)
            for group in self._groups.values()
        )

    def _start_run(self, entry: QueueEntry, group: GroupHandle) -> None:
        sequence, hashes, block_count = entry.sequence, entry.prefix_hashes, entry.block_count
        self._queue.discard_sequence(sequence)
        self._release_hold(sequence)
        size = sequence.tokens.itemsize * len(sequence.tokens) + len(sequence.request.metadata)
        run = Run(next(self._run_ids), sequence, group, block_count, size, entry.has_priority)
        self._unconfirmed_bytes += size
        self.running[sequence] = self.runs_by_id[run.run_id] = run
        self._tenant_loads[sequence.tenant] += 1
        group.run_count += 1
        group.unconfirmed_block_count += block_count
        missing_count = len(hashes) - group.count_cached_blocks(sequence.tag, hashes)
        group.prefill_token_count += missing_count * self._block_size
        group.affinity.add_prefixes(hashes)
        self._labeller.discard_tag(sequence.tag)
        token_ids = sequence.tokens[sequence.prompt_length :].tolist()
        group.send_command(StartSequence(run.run_id, sequence.tag, sequence.request, token_ids))

    def _choose_group(
        self, sequence: Sequence, hashes: list[int], block_count: int
    ) -> GroupHandle | None:
        if (hold := self._holds.get(sequence)) and hold.group.is_serving:
            return hold.group
        # After a takeover, a session returns to its group: the loads are still incomplete.
        for groups in (self._labeller.list_adopting_groups(sequence.tag), self._groups.values()):
            if group := self._find_cheapest_group(groups, sequence, hashes, block_count):
                return group
        return None

    def _find_cheapest_group(
        self, groups: Iterable[GroupHandle], sequence: Sequence, hashes: list[int], block_count: int
    ) -> GroupHandle | None:
        costs: dict[GroupHandle, tuple[int, int, int]] = {}
        for group in groups:
            adopted_count = group.adopted_lengths.get(sequence.tag, 0)
            is_open = group.is_serving and (group.is_active or adopted_count)
            if not is_open or group.run_count + group.hold_count >= self._settings.max_running:
                continue
            cached_count = group.count_cached_blocks(sequence.tag, hashes)
            # Only the group knows whether running sequences have reserved the cached blocks.
            required_count = block_count - (0 if group.has_declined else cached_count)
            if required_count <= group.available_block_count - group.unconfirmed_block_count:
                missing_count = len(hashes) - cached_count
                cost = group.run_count * LOAD_COST_TOKENS + missing_count * self._block_size
                if missing_count > SHORT_PROMPT_BLOCKS:
                    cost += group.prefill_token_count
                # Recomputation would stall an answer that has begun, so it outweighs any load.
                costs[group] = -adopted_count, missing_count if sequence.position else 0, cost
        return min(costs, key=costs.__getitem__, default=None)

    def _end_run(self, run: Run) -> None:
        del self.running[run.sequence], self.runs_by_id[run.run_id]
        self._tenant_loads[run.sequence.tenant] -= 1
        run.group.run_count -= 1
        if run.sequence not in self._holds:
            self._backfill.release_blocks(run.sequence)
        self._release_reservation(run)

    def _release_hold(self, sequence: Sequence) -> None:
        if hold := self._holds.pop(sequence, None):
            hold.group.hold_count -= 1
            hold.group.unconfirmed_block_count -= hold.block_count

    def _release_reservation(self, run: Run) -> None:
        run.group.unconfirmed_block_count -= run.unconfirmed_block_count
        self._unconfirmed_bytes -= run.unconfirmed_bytes
        run.unconfirmed_block_count = run.unconfirmed_bytes = 0
