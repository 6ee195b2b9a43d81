"""Bounds the KV blocks of the sequences that overtake a head of the queue that does not fit."""

from collections import Counter

from splitserve.scheduler.sequence import Sequence
from splitserve.sessions.admission.queue import QueueEntry


class BackfillBudget:
    """In each group, backfilled sequences together hold no more blocks than the head requires.

    All other blocks that become free accumulate for the head, so it cannot starve. The budget is
    renewed when a blocked head starts. See journal/admission.md.
    """

    def __init__(self, pool_block_count: int) -> None:
        self._pool_block_count = pool_block_count
        self._blocked_heads: set[Sequence] = set()
        self._backfills: dict[Sequence, tuple[int, int]] = {}  # Group index and block count.
        self._block_counts: Counter[int] = Counter()  # By group index.

    def can_backfill(self, entry: QueueEntry, head: QueueEntry, group_index: int) -> bool:
        # The head must fit beside the backfilled sequences once all others have ended.
        limit = min(head.block_count, self._pool_block_count - head.block_count)
        is_smaller = entry.block_count < head.block_count
        return is_smaller and self._block_counts[group_index] + entry.block_count <= limit

    def record_backfill(self, entry: QueueEntry, head: QueueEntry, group_index: int) -> None:
        self.release_blocks(entry.sequence)
        self._blocked_heads.add(head.sequence)
        self._backfills[entry.sequence] = group_index, entry.block_count
        self._block_counts[group_index] += entry.block_count

    def record_start(self, sequence: Sequence) -> None:
        """Record that a group has confirmed `sequence`. A declined head must not renew it."""
        if sequence in self._blocked_heads:
            self._blocked_heads.clear()
            self._backfills.clear()
            self._block_counts.clear()

    def release_blocks(self, sequence: Sequence) -> None:
        if backfill := self._backfills.pop(sequence, None):
            group_index, block_count = backfill
            self._block_counts[group_index] -= block_count

    def discard_head(self, sequence: Sequence) -> None:
        self._blocked_heads.discard(sequence)
