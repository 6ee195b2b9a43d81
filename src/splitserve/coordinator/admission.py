"""Queues sequences, and assigns them to groups by prefix affinity and load."""

from collections import Counter
from collections.abc import Collection, Iterable

from splitserve.coordinator.clock import TAKEOVER_GRACE_S, Clock
from splitserve.coordinator.group import ReplicaGroup
from splitserve.coordinator.prefix_index import PrefixMatch
from splitserve.coordinator.sequence import Sequence
from splitserve.coordinator.settings import Settings
from splitserve.tokenlog.entries import StoredSession

LOAD_COST_TOKENS = 200  # The cached tokens worth giving up for a group with one sequence fewer.


class Admission:
    def __init__(
        self, groups: list[ReplicaGroup], settings: Settings, clock: Clock, counters: Counter[str]
    ) -> None:
        self.running: dict[Sequence, ReplicaGroup] = {}
        self._groups = groups
        self._settings = settings
        self._clock = clock
        self._counters = counters
        self._resumed_queue: dict[Sequence, None] = {}
        self._label_queue: dict[Sequence, None] = {}  # Resumed, and waiting for `label_blocks`.
        self._tenant_queues: dict[str, dict[Sequence, None]] = {}
        self._tenant_loads: Counter[str] = Counter()
        self._labelled_groups: set[int] = set()

    @property
    def queued_count(self) -> int:
        return sum(
            map(len, [self._resumed_queue, self._label_queue, *self._tenant_queues.values()])
        )

    def is_queue_full(self, tenant: str) -> bool:
        return len(self._tenant_queues.get(tenant, ())) >= self._settings.max_queued

    def describe_outage(self, sequence: Sequence | None = None) -> str | None:
        """Return why `sequence`, or else a new one, cannot run."""
        if sequence in self.running:
            return self.running[sequence].outage
        if self._is_taking_over() or not all(group.outage for group in self._groups):
            return None
        return self._groups[0].outage

    def describe_delay(self, sequence: Sequence) -> str:
        """Return what a sequence without an outage is waiting for."""
        if sequence not in self.running:
            return "waiting for admission"
        is_prefilling = self.running[sequence].scheduler.is_prefilling(sequence)
        return "rebuilding KV" if is_prefilling else "waiting for a worker"

    def erase_tag(self, tag: int) -> None:
        for group in self._groups:
            group.blocks.erase_tag(tag)

    def count_cached_tokens(self, sequence: Sequence) -> int:
        return max(group.blocks.index.match_prefix(sequence).length for group in self._groups)

    def submit_sequence(self, sequence: Sequence, *, is_resumed: bool) -> None:
        if is_resumed:
            self._resumed_queue[sequence] = None
        else:
            self._tenant_queues.setdefault(sequence.tenant, {})[sequence] = None
        self.admit_sequences()

    def withdraw_sequence(self, sequence: Sequence) -> None:
        if group := self.running.pop(sequence, None):
            group.remove_sequence(sequence)
            self._tenant_loads[sequence.tenant] -= 1
        self._resumed_queue.pop(sequence, None)
        self._label_queue.pop(sequence, None)
        self._tenant_queues.get(sequence.tenant, {}).pop(sequence, None)

    def restart_sequences(self, sequences: Collection[Sequence]) -> None:
        """Give running sequences new blocks in place of invalidated ones."""
        for sequence in sequences:
            self.withdraw_sequence(sequence)
            self._resumed_queue[sequence] = None

    def label_blocks(
        self, group_index: int, tags: Iterable[int], sessions: Collection[StoredSession]
    ) -> None:
        """Give a group's adopted blocks their tokens, and erase those whose session is gone."""
        blocks = self._groups[group_index].blocks
        for session in sessions:
            blocks.label_blocks(Sequence(session.tag, session.request, session.token_ids))
        for tag in set(tags) - {session.tag for session in sessions}:
            blocks.erase_tag(tag)
        self._labelled_groups.add(group_index)
        self._resumed_queue |= self._label_queue
        self._label_queue.clear()
        self.admit_sequences()

    def admit_sequences(self) -> None:
        """Start resumed sequences first, then those of the tenant with the fewest running."""
        if self._is_taking_over():
            return
        # A sequence that started before its blocks were labelled would recompute its whole history.
        is_unlabelled = any(
            g.is_adopted and g.index not in self._labelled_groups for g in self._groups
        )
        while self._resumed_queue:
            sequence = next(iter(self._resumed_queue))
            if is_unlabelled and not self._has_own_blocks(sequence):
                self._label_queue[sequence] = self._resumed_queue.pop(sequence)
            elif not self._start_sequence(sequence):
                return
        if is_unlabelled:
            return
        while tenants := [tenant for tenant, queue in self._tenant_queues.items() if queue]:
            queue = self._tenant_queues[min(tenants, key=self._tenant_loads.__getitem__)]
            if not self._start_sequence(next(iter(queue))):
                return

    def evacuate_groups(self) -> None:
        """Move the sequences of groups with an outage to others, as capacity allows."""
        for group in self._groups:
            for sequence in list(group.scheduler.cursors) if group.outage else ():
                if not self._start_sequence(sequence):
                    return

    def _is_taking_over(self) -> bool:
        is_early = self._clock.now < TAKEOVER_GRACE_S
        return is_early and not all(group.is_adopted for group in self._groups)

    def _has_own_blocks(self, sequence: Sequence) -> bool:
        """If so, its own tokens label its whole chain."""
        return any(group.blocks.has_tag(sequence.tag) for group in self._groups)

    def _start_sequence(self, sequence: Sequence) -> bool:
        offers: list[tuple[int, ReplicaGroup, PrefixMatch]] = []
        for group in self._groups:
            load = len(group.scheduler.cursors)
            if group.is_adopted and not group.outage and load < self._settings.max_running:
                group.blocks.label_blocks(sequence)
                match = group.blocks.index.match_prefix(sequence)
                if group.blocks.can_allocate(sequence, match):
                    offers.append((load * LOAD_COST_TOKENS - match.length, group, match))
        if not offers:
            return False
        _, group, match = min(offers, key=lambda offer: offer[0])
        self.withdraw_sequence(sequence)
        group.add_sequence(sequence, match)
        self.running[sequence] = group
        self._tenant_loads[sequence.tenant] += 1
        self._counters["prefix_cache_queries"] += len(sequence.tokens)
        self._counters["prefix_cache_hits"] += match.length
        return True
