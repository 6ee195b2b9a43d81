"""Finds how many prompt rows in flight the decoding sequences of one route can tolerate.

This is delay-based congestion control. The token time is measured while no prompt is in flight.
Once per round trip, the window is set to the row count at which the measured slowdown would meet
the target. See journal/prefill-budget.md.
"""

import math
from typing import NamedTuple

from splitserve.clock import Clock
from splitserve.scheduler.batching.token_time import TokenTimeEstimate

MAX_RESIZE_FACTOR = 2  # Per round trip, in either direction.
REMEASUREMENT_ROUNDS = 32
MAX_DRAIN_ROUNDS = 3


class _Sample(NamedTuple):
    excess: float  # The slowdown minus one.
    prefill_row_count: int


class PrefillWindow:
    def __init__(self, clock: Clock, size: float) -> None:
        self.size = size
        self._clock = clock
        self._token_time = TokenTimeEstimate()
        self._samples: list[_Sample] = []  # Of this round trip.
        self._round_started_at = -math.inf
        self._stale_round_count = 0  # Since the token time was measured.
        self._drain_ends_at = -math.inf

    @property
    def is_draining(self) -> bool:
        """Whether prompts must wait, so that the token time can be measured again."""
        return self._clock.now < self._drain_ends_at

    def record_decode_step(
        self, sent_at: float, load: int, prefill_row_count: int, target_excess: float
    ) -> None:
        """Record a finished step that was created with `prefill_row_count` rows in flight."""
        now = self._clock.now
        latency_s = now - sent_at
        if not prefill_row_count:
            self._token_time.add_sample(now, latency_s, load)
            self._stale_round_count, self._drain_ends_at = 0, -math.inf
            return
        if expected_s := self._token_time.predict_duration(load):
            self._samples.append(_Sample(latency_s / expected_s - 1, prefill_row_count))
        if sent_at >= self._round_started_at:
            self._end_round(latency_s, target_excess)

    def _end_round(self, latency_s: float, target_excess: float) -> None:
        self._round_started_at = self._clock.now
        sample = max(self._samples, default=None)
        self._samples.clear()
        if sample:
            self._resize_window(sample, target_excess)
            if sample.excess < target_excess / 2:
                return
        # The route may have become slower for another reason, which would starve the prompts.
        self._stale_round_count += 1
        if self._stale_round_count % REMEASUREMENT_ROUNDS == 0:
            self._drain_ends_at = self._clock.now + MAX_DRAIN_ROUNDS * latency_s

    def _resize_window(self, sample: _Sample, target_excess: float) -> None:
        excess, row_count = sample
        estimate = row_count * target_excess / max(excess, target_excess / MAX_RESIZE_FACTOR)
        if excess <= target_excess:
            self.size = max(self.size, estimate)
        elif MAX_RESIZE_FACTOR * row_count >= self.size:  # Fewer rows are not the likely cause.
            self.size = min(self.size, max(estimate, self.size / MAX_RESIZE_FACTOR, 1))
