"""Decides when a degradation has cost enough to move a ring's layers.

A degradation's duration is unknown, so the time that it has cost so far is the estimate of what a
move would save. See journal/ring-convergence.md.
"""

import math

from splitserve.clock import Clock

MOVE_COST_S = 0.8  # What each session loses while a worker's layers leave and return.
MAX_DOUBLING_COUNT = 2
HISTORY_S = 600.0  # A worker's move count restarts after this long without a move.


class MoveBackoff:
    """Counts the recent moves that each worker has caused."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._moves: dict[int, tuple[int, float]] = {}  # By worker id: the count and the last time.

    def compute_min_loss(self, worker_id: int, *, is_device: bool) -> float:
        """Return the seconds that each session must have lost before the worker's layers move."""
        move_count = self._count_moves(worker_id)
        if is_device and not move_count:  # Unlike a network delay, it shrinks with each layer.
            return 0.0
        return MOVE_COST_S * 2.0 ** min(move_count, MAX_DOUBLING_COUNT)

    def record_move(self, worker_id: int) -> None:
        self._moves[worker_id] = self._count_moves(worker_id) + 1, self._clock.now

    def _count_moves(self, worker_id: int) -> int:
        move_count, moved_at = self._moves.get(worker_id, (0, -math.inf))
        return move_count if self._clock.now - moved_at < HISTORY_S else 0
