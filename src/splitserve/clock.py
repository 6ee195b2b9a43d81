"""The time as the core sees it."""

from splitserve.timeouts import DEFAULT_TIMEOUTS, Timeouts

TICK_INTERVAL_S = 0.005
IDLE_TICK_INTERVAL_S = 0.035  # Three of these are just above `heartbeat_interval_s`.
MAX_ADVANCE_S = 3 * TICK_INTERVAL_S


class Clock:
    """The seconds for which its owner has been running, and the timeouts that are measured in them.

    A gap above `max_advance_s` between two readings is the owner's own pause. The excess does not
    count, so it never makes a peer look late.
    """

    def __init__(
        self,
        monotonic_s: float,
        timeouts: Timeouts = DEFAULT_TIMEOUTS,
        max_advance_s: float = MAX_ADVANCE_S,
    ) -> None:
        self.now = 0.0
        self.timeouts = timeouts
        self.is_idle = False
        self._busy_max_advance_s = max_advance_s
        self._max_advance_s = max_advance_s
        self._monotonic_s = monotonic_s

    def set_idle(self, is_idle: bool) -> None:
        """While its owner is idle, a gap of `IDLE_TICK_INTERVAL_S` is no pause."""
        self.is_idle = is_idle
        idle_max_advance_s = IDLE_TICK_INTERVAL_S + TICK_INTERVAL_S
        self._max_advance_s = idle_max_advance_s if is_idle else self._busy_max_advance_s

    def advance_to(self, monotonic_s: float) -> float:
        """Return the seconds that count since the previous reading."""
        elapsed_s = min(monotonic_s - self._monotonic_s, self._max_advance_s)
        self.now += elapsed_s
        self._monotonic_s = monotonic_s
        return elapsed_s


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
