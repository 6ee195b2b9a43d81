"""Decides whether a scheduler node may run groups, from a coordinator's probes. Does no I/O."""

import math
from collections import deque

from splitserve.coordinator.election.evidence import is_much_slower

PROBATION_S = 5.0
# Only a node's processes notice a partition, so it is tried again after this long.
PARTITION_RETRY_S = 30.0
PARTITIONED_PROBE_COUNT = 5
SAMPLE_COUNT = 12
MAX_LATE_COUNT = 3  # Of those samples. A fifth of the packets lost makes a third of them late.


class NodeHealth:
    def __init__(self) -> None:
        self._problem = "starting", "it has not answered yet"
        self._available_at = math.inf
        self._has_answered = False
        self._late_samples: deque[bool] = deque(maxlen=SAMPLE_COUNT)
        self._partitioned_count = 0

    def is_available(self, now: float) -> bool:
        return now >= self._available_at

    def describe_state(self, now: float) -> tuple[str, str]:
        """Return the state and the detail of the node's `NodeStatus`."""
        return ("healthy", "") if self.is_available(now) else self._problem

    def record_failure(self, reason: str) -> None:
        self._problem = "down", f"{reason}; restart it, or check its link"
        self._available_at = math.inf

    def record_reply(self, now: float, latency_s: float, worker_latency_s: float) -> None:
        """`worker_latency_s` is the coordinator's, which a local scheduler would have."""
        if self._available_at == math.inf:
            self._problem = "starting", "it has just reconnected"
            self._available_at = now + PROBATION_S * self._has_answered
        self._has_answered = True
        self._late_samples.append(is_much_slower(latency_s, worker_latency_s))
        if sum(self._late_samples) > MAX_LATE_COUNT:
            detail = "it responds later than the workers; check its load and its link"
            self._record_problem(now + PROBATION_S, "slow", detail)

    def record_reachability(self, now: float, missing_address: str | None) -> None:
        """`missing_address` is a worker that answers the coordinator, but not the node."""
        self._partitioned_count = self._partitioned_count + 1 if missing_address else 0
        if self._partitioned_count >= PARTITIONED_PROBE_COUNT:
            detail = f"it cannot reach the worker at {missing_address}; check its link"
            self._record_problem(now + PARTITION_RETRY_S, "down", detail)

    def _record_problem(self, end_time: float, state: str, detail: str) -> None:
        if end_time > self._available_at:
            self._problem, self._available_at = (state, detail), end_time
