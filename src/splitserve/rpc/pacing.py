"""A delay-based window for receiver-driven bulk transfers. It does no I/O.

The window is the recent delivery rate times the lowest round trip plus `TARGET_DELAY_S`, so it
shrinks while the link's queue exceeds the target. Foreground traffic alone may exceed it, so the
window always keeps `MIN_WINDOW_S` of link time, estimated from the highest delivery rate.

Two kinds of delay are not a queue of replies, and do not shrink the window: the time until a busy
source replies (`_SourceDelay`), and jitter (`_JitterWindow`).
"""

import math
from collections import deque
from typing import NamedTuple

TARGET_DELAY_S = 0.002
MIN_WINDOW_S = 0.001
MIN_WINDOW_BYTES = 4 * 2**10  # Also the smallest efficient request.
MAX_REQUEST_BYTES = 256 * 2**10  # Bounds the time that one reply takes on an event loop.

# A probe is a small request on a drained window. Without probes, every round trip would include
# the transfer's own queue, and the window would grow without bound.
PROBE_BYTES = 512
PROBE_INTERVAL_S = 0.5

_RATE_HISTORY_S = 0.02
_LINK_HISTORY_S = 10.0
_MAX_SOURCE_DELAY_S = 0.01  # Bounds the work queued at a source, and its burst after a pause.
_JITTER_PERIOD_S = 0.1
_JITTER_TARGET_S = 0.001


class PacedRequest(NamedTuple):
    size: int
    sent_at: float
    delivered_bytes: int  # The pacer's total at `sent_at`.
    previous_round_trip_s: float


class _SlidingMaximum:
    def __init__(self, history_s: float) -> None:
        self._history_s = history_s
        self._samples: deque[tuple[float, float]] = deque()  # Times ascend and values descend.

    def add_sample(self, value: float, now: float) -> float:
        """Return the maximum of the last `history_s` seconds."""
        samples = self._samples
        while samples and samples[-1][1] <= value:
            samples.pop()
        samples.append((now, value))
        while samples[0][0] < now - self._history_s:
            samples.popleft()
        return samples[0][1]


class _SourceDelay:
    """The time from a request to the departure of its reply, above the lowest such time.

    The two times are on different clocks, whose offset cancels out.
    """

    def __init__(self) -> None:
        self._negated_delays = _SlidingMaximum(_LINK_HISTORY_S)
        self._mean_s = 0.0

    def add_sample(self, sent_at: float, replied_at: float, now: float) -> float:
        """Return the moving average."""
        delay_s = replied_at - sent_at
        excess_s = delay_s + self._negated_delays.add_sample(-delay_s, now)
        if excess_s <= now - sent_at:
            self._mean_s += (min(excess_s, _MAX_SOURCE_DELAY_S) - self._mean_s) / 8
        else:  # More than the round trip, so the source now has another clock.
            self._negated_delays = _SlidingMaximum(_LINK_HISTORY_S)
        return self._mean_s


class _JitterWindow:
    """A window that follows each period's lowest round trip: only a queue delays every reply."""

    def __init__(self) -> None:
        self._size = 0.0
        self._used_bytes = 0
        self._lowest_round_trip_s = math.inf
        self._period_end = -math.inf

    def add_sample(
        self, round_trip_s: float, base_delay_s: float, used_bytes: int, now: float
    ) -> float:
        """Return the size in bytes."""
        self._lowest_round_trip_s = min(self._lowest_round_trip_s, round_trip_s)
        self._used_bytes = max(self._used_bytes, used_bytes)
        if now >= self._period_end:
            gain = min((base_delay_s + _JITTER_TARGET_S) / self._lowest_round_trip_s, 1.5)
            # Short round trips are no evidence for the part of a window that was not in use.
            self._size = gain * max(min(self._size, self._used_bytes), MIN_WINDOW_BYTES / 2)
            self._used_bytes = 0
            self._lowest_round_trip_s, self._period_end = math.inf, now + _JITTER_PERIOD_S
        return self._size


class BulkPacer:
    """Paces the requests to one source. Each started request must be finished or cancelled."""

    def __init__(self) -> None:
        self._rates = _SlidingMaximum(_RATE_HISTORY_S)
        self._peak_rates = _SlidingMaximum(_LINK_HISTORY_S)
        self._negated_round_trips = _SlidingMaximum(_LINK_HISTORY_S)
        self._source_delay = _SourceDelay()
        self._jitter_window = _JitterWindow()
        self._window_bytes = MIN_WINDOW_BYTES
        self._request_bytes = MIN_WINDOW_BYTES
        self._in_flight_bytes = 0
        self._delivered_bytes = 0
        self._round_trip_s = 0.0
        self._probe_at = -math.inf

    def start_request(self, now: float) -> PacedRequest | None:
        """Reserve the bytes that the next request may ask for, or return None if it must wait."""
        if now >= self._probe_at:
            if self._in_flight_bytes:
                return None
            size = PROBE_BYTES
            self._probe_at = now + PROBE_INTERVAL_S
        else:
            size = self._request_bytes
            if self._in_flight_bytes + size // 2 > self._window_bytes:
                return None
        self._in_flight_bytes += size
        return PacedRequest(size, now, self._delivered_bytes, self._round_trip_s)

    def finish_request(
        self, request: PacedRequest, byte_count: int, now: float, replied_at: float
    ) -> None:
        """Record the reply to a paced request.

        `replied_at` is on the source's clock. Any delay before it is not queueing.
        """
        self._in_flight_bytes -= request.size
        self._delivered_bytes += byte_count
        self._round_trip_s = max(now - request.sent_at, 1e-6)
        base_delay_s = -self._negated_round_trips.add_sample(-self._round_trip_s, now)
        waiting_s = self._round_trip_s - base_delay_s
        base_delay_s += self._source_delay.add_sample(request.sent_at, replied_at, now)
        if request.size == PROBE_BYTES:
            return
        # Replies that arrive in a burst shorten one round trip, but not two in succession.
        interval_s = max(self._round_trip_s, request.previous_round_trip_s)
        round_trip_bytes = self._delivered_bytes - request.delivered_bytes
        rate_sample = round_trip_bytes / interval_s
        rate = self._rates.add_sample(rate_sample, now)
        peak_rate = self._peak_rates.add_sample(rate_sample, now)
        jitter_bytes = self._jitter_window.add_sample(
            self._round_trip_s, base_delay_s, round_trip_bytes, now
        )
        min_bytes = max(jitter_bytes, peak_rate * MIN_WINDOW_S, MIN_WINDOW_BYTES)
        self._window_bytes = window = int(max(rate * (base_delay_s + TARGET_DELAY_S), min_bytes))
        # Bytes that wait in any case go in fewer requests, because each one costs the source time.
        preferred_bytes = max(rate * max(TARGET_DELAY_S, waiting_s) / 2, MIN_WINDOW_BYTES)
        # Equal parts, or a window of a few requests could grow only by a whole request at a time.
        request_count = max(round(window / preferred_bytes), 1)
        self._request_bytes = min(window // request_count, MAX_REQUEST_BYTES)

    def cancel_request(self, request: PacedRequest) -> None:
        self._in_flight_bytes -= request.size
