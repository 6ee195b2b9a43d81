"""Estimates a route's time per token while no prompt is being read."""

import math
from dataclasses import dataclass

TIME_CONSTANT_TOKENS = 4
MAX_GAIN = 0.5
LOAD_TOLERANCE = 1.125
MAX_SAMPLE_FACTOR = 2  # A stall must not become the expectation.


@dataclass(slots=True)
class TokenTimeEstimate:
    """Moving averages of the token time, and of the load (a sequence count) that it applies to."""

    _duration_s: float = 0.0
    _load: float = 1.0
    _sampled_at: float = -math.inf

    def predict_duration(self, load: int) -> float:
        """Return the token time at `load` at most, or 0 before the first sample."""
        return self._duration_s * max(load / self._load, 1)

    def is_extrapolated(self, load: int) -> bool:
        return load > LOAD_TOLERANCE * self._load

    def add_sample(self, now: float, duration_s: float, load: int) -> None:
        gain = 1.0
        if expected_s := self.predict_duration(load):
            duration_s = min(duration_s, MAX_SAMPLE_FACTOR * expected_s)
            gain = min((now - self._sampled_at) / (TIME_CONSTANT_TOKENS * expected_s), MAX_GAIN)
        self._duration_s += gain * (duration_s - self._duration_s)
        self._load += gain * (load - self._load)
        self._sampled_at = now
