"""The time as the core sees it."""

TICK_INTERVAL_S = 0.005
MAX_ADVANCE_S = 3 * TICK_INTERVAL_S
TAKEOVER_GRACE_S = 3.0  # Until then, workers that have not answered yet are not an outage.


class Clock:
    """Seconds for which the coordinator has been running since its election.

    The coordinator's own pauses do not count, so they never make a peer look late.
    """

    def __init__(self, monotonic_s: float) -> None:
        self.now = 0.0
        self._monotonic_s = monotonic_s

    def advance_to(self, monotonic_s: float) -> None:
        self.now += min(monotonic_s - self._monotonic_s, MAX_ADVANCE_S)
        self._monotonic_s = monotonic_s


class IntervalTimer:
    def __init__(self, clock: Clock, interval_s: float) -> None:
        self._clock = clock
        self._interval_s = interval_s
        self._due_at = 0.0

    def restart_if_due(self) -> bool:
        if self._clock.now < self._due_at:
            return False
        self._due_at = self._clock.now + self._interval_s
        return True
