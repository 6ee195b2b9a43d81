"""Estimates a route's time per token while no prompt is being read."""

import math
from dataclasses import dataclass

# The average covers this many tokens: few after a change, and many while nothing changes. A prompt
# freezes the estimate, so a short average would apply a moment's jitter to all of it.
MIN_HISTORY_TOKENS = 4
MAX_HISTORY_TOKENS = 32
MAX_SAMPLE_TOKENS = 2  # The weight of a sample after a period without any.
LOAD_TOLERANCE = 1.125
MAX_JITTER_FACTOR = 1.75  # A sample beyond it, in either direction, is an outlier.
MAX_OUTLIER_TOKENS = 3  # Outliers that last longer are a change.
PEAK_DEVIATIONS = 5
MAX_SAMPLE_FACTOR = 2  # A stall must not become the expectation.


@dataclass(slots=True)
class TokenTimeEstimate:
    """Moving averages of the token time, and of the load (a sequence count) that it applies to."""

    _duration_s: float = 0.0
    _deviation: float = 0.0  # The mean absolute one, relative to `_duration_s`.
    _load: float = 1.0
    _sampled_at: float = -math.inf
    _history_tokens: float = MIN_HISTORY_TOKENS
    _outlier_tokens: float = 0.0  # The weight of the latest consecutive outliers.

    @property
    def has_outliers(self) -> bool:
        return self._outlier_tokens > 0

    @property
    def peak_factor(self) -> float:
        """The longest token time that jitter is expected to cause, relative to the mean."""
        return 1 + PEAK_DEVIATIONS * self._deviation

    def predict_duration(self, load: int) -> float:
        """Return the token time at `load` at most, or 0 before the first sample."""
        return self._duration_s * max(load / self._load, 1)

    def is_extrapolated(self, load: int) -> bool:
        return load > LOAD_TOLERANCE * self._load

    def add_sample(self, now: float, duration_s: float, load: int) -> None:
        gain = 1.0
        if expected_s := self.predict_duration(load):
            weight = min((now - self._sampled_at) / expected_s, MAX_SAMPLE_TOKENS)
            ratio = duration_s / expected_s
            self._update_history(weight, ratio, load)
            gain = weight / self._history_tokens
            if self._history_tokens > MIN_HISTORY_TOKENS and not self.has_outliers:
                self._deviation += gain * (abs(ratio - 1) - self._deviation)
            duration_s = min(ratio, MAX_SAMPLE_FACTOR) * expected_s
        self._duration_s += gain * (duration_s - self._duration_s)
        self._load += gain * (load - self._load)
        self._sampled_at = now

    def _update_history(self, weight: float, ratio: float, load: int) -> None:
        is_outlier = not 1 / MAX_JITTER_FACTOR < ratio < MAX_JITTER_FACTOR
        self._outlier_tokens = self._outlier_tokens + weight if is_outlier else 0.0
        has_new_load = max(load / self._load, self._load / load) > LOAD_TOLERANCE
        if has_new_load or self._outlier_tokens > MAX_OUTLIER_TOKENS:
            self._history_tokens = MIN_HISTORY_TOKENS
        else:
            self._history_tokens = min(self._history_tokens + weight, MAX_HISTORY_TOKENS)
