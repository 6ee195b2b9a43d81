"""Decides whether a group is faster with or without its degraded workers and links."""

import math

from splitserve.clock import Clock
from splitserve.placement.routes import WorkerRoute
from splitserve.scheduler.health.latency import SampleWindows

SWITCH_RATIO = 1.05
MIN_LOAD_RATIO = 0.7  # At a lower load, the alternative has more room than when it was measured.
# A burst of prompts can distort a measurement, so each improbable choice is tried again.
RETRY_WINDOW_COUNT = 40
SEVERE_RETRY_WINDOW_COUNT = 10
MAX_RETRY_FACTOR = 32  # Both intervals double with each retry, which in a ring moves layers twice.


class AvoidancePolicy:
    """Measures both choices, and keeps the one in which the slowest route has the lower latency.

    A step's latency is the time between two tokens of its sessions.
    """

    def __init__(self, clock: Clock) -> None:
        self.is_avoiding = False
        self.route_latencies_s: dict[WorkerRoute, float] = {}  # Since the last switch.
        self._clock = clock
        self._windows = SampleWindows[WorkerRoute]()
        self._switched_at = -math.inf
        self._other_latency_s = math.inf  # Of the choice that is not in effect.
        self._sequence_count = 0  # When that was measured.
        self._retry_factor = 1

    def record_latency(self, route: WorkerRoute, latency_s: float) -> None:
        self._windows.add_sample(route, self._clock.now, latency_s)

    def update_latencies(self, start: float) -> None:
        quartiles = self._windows.compute_quartiles(max(start, self._switched_at))
        self.route_latencies_s = {route: item.median for route, item in quartiles.items()}

    def record_degradation(self, excess_s: float) -> None:
        """Choose for a new degradation, which adds `excess_s` to each step that crosses it."""
        latencies_s = self.route_latencies_s.values() or [math.inf]
        degraded_s = max(*latencies_s, min(latencies_s) + excess_s)
        best_alternative_s = SWITCH_RATIO * min(latencies_s)
        if self.is_avoiding or degraded_s >= SWITCH_RATIO * best_alternative_s:
            self._switch_choice(degraded_s, is_avoiding=True)
        else:  # There is too little to gain for a trial.
            self._sequence_count = 0
            self._switch_choice(best_alternative_s, is_avoiding=False)

    def stop_avoiding(self) -> None:
        self.is_avoiding, self._retry_factor = False, 1

    def restart_trial(self) -> None:
        self._switched_at = self._clock.now

    def update_choice(self, window_s: float, sequence_count: int, *, is_severe: bool) -> None:
        elapsed_s = self._clock.now - self._switched_at
        # The first half window after a switch is slow, but a severe degradation needs no more.
        trial_s = window_s / 2 if is_severe and not self.is_avoiding else 1.5 * window_s
        if not self.route_latencies_s or elapsed_s < trial_s:
            return
        latency_s = max(self.route_latencies_s.values())
        window_count = elapsed_s / (self._retry_factor * window_s)
        if self.is_avoiding:
            is_retry_due = is_outdated = not is_severe and window_count > RETRY_WINDOW_COUNT
        else:
            is_retry_due = is_severe and window_count > SEVERE_RETRY_WINDOW_COUNT
            is_outdated = is_retry_due or sequence_count < MIN_LOAD_RATIO * self._sequence_count
        if is_retry_due:
            self._retry_factor = min(2 * self._retry_factor, MAX_RETRY_FACTOR)
        if is_outdated or latency_s > SWITCH_RATIO * self._other_latency_s:
            self._sequence_count = sequence_count
            self._switch_choice(latency_s, is_avoiding=not self.is_avoiding)

    def _switch_choice(self, latency_s: float, *, is_avoiding: bool) -> None:
        self.is_avoiding = is_avoiding
        self._other_latency_s = latency_s
        self._switched_at = self._clock.now
