"""Bounds the KV blocks of the sessions that overtake a head of the queue that does not fit."""

from collections import Counter

from splitserve.sessions.admission.queue import QueueEntry
from splitserve.sessions.session import Session


class BackfillBudget:
    """In each group, backfilled sessions together hold no more blocks than the head requires.

    All other blocks that become free accumulate for the head, so it cannot starve. The budget is
    renewed when a blocked head starts. See journal/admission.md.
    """

    def __init__(self, pool_block_count: int) -> None:
        self._pool_block_count = pool_block_count
        self._blocked_heads: set[Session] = set()
        self._backfills: dict[Session, tuple[int, int]] = {}  # Group index and block count.
        self._block_counts: Counter[int] = Counter()  # By group index.

    def can_backfill(self, entry: QueueEntry, head: QueueEntry, group_index: int) -> bool:
        # The head must fit beside the backfilled sessions once all others have ended.
        limit = min(head.block_count, self._pool_block_count - head.block_count)
        is_smaller = entry.block_count < head.block_count
        return is_smaller and self._block_counts[group_index] + entry.block_count <= limit

    def record_backfill(self, entry: QueueEntry, head: QueueEntry, group_index: int) -> None:
        self.release_blocks(entry.session)
        self._blocked_heads.add(head.session)
        self._backfills[entry.session] = group_index, entry.block_count
        self._block_counts[group_index] += entry.block_count

    def record_start(self, session: Session) -> None:
        """Record that a group has confirmed `session`. A declined head must not renew it."""
        if session in self._blocked_heads:
            self._blocked_heads.clear()
            self._backfills.clear()
            self._block_counts.clear()

    def release_blocks(self, session: Session) -> None:
        if backfill := self._backfills.pop(session, None):
            group_index, block_count = backfill
            self._block_counts[group_index] -= block_count

    def discard_head(self, session: Session) -> None:
        self._blocked_heads.discard(session)
