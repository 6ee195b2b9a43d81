"""Decides whether a standby would serve better than the live leader. Does no I/O.

See journal/hot-standby.md for the thresholds.
"""

import math
import statistics
from collections.abc import Mapping, Sequence

from splitserve.coordinator.election.worker_probe import PROBE_INTERVAL_S, SAMPLE_COUNT
from splitserve.protocol.session import LeaderReport
from splitserve.rpc.endpoint import CONNECT_TIMEOUT_S
from splitserve.timeouts import DEFAULT_TIMEOUTS, Timeouts

# If neither coordinator reaches every node, each still gets to serve for a while.
MIN_STANDBY_S = 10.0
# Longer than one late probe stays in the mean.
DEGRADATION_DURATION_S = (SAMPLE_COUNT + 2) * PROBE_INTERVAL_S
MIN_EXCESS_LATENCY_S = 0.012
MIN_LATENCY_RATIO = 2.0
TERM_LATENCY_RETENTION_S = 300.0

Latencies = Mapping[str, float]  # Seconds, by the worker's address.
NO_LATENCIES: Latencies = {}


class _Condition:
    """Tracks for how long something has been true."""

    def __init__(self) -> None:
        self._since = math.inf

    def update_value(self, now: float, is_true: bool) -> None:
        self._since = min(self._since, now) if is_true else math.inf

    def has_lasted(self, now: float, duration_s: float) -> bool:
        return now - self._since >= duration_s


class _LatencyComparison:
    """Compares one measure of the latency to the workers between the leader and this standby.

    If the load of a term causes the latency, the leader's successor has it too. The lowest
    latency of a recent leader is therefore a lower bound, which prevents flapping.
    """

    def __init__(self) -> None:
        self.is_leader_slower = _Condition()
        self._term_latency_s = math.inf  # Any leader's lowest, since this one's last election.

    def record_term_start(self) -> None:
        self._term_latency_s = math.inf

    def record_term_latencies(self, latencies: Latencies) -> None:
        if latencies:
            latency_s = statistics.median(latencies.values())
            self._term_latency_s = min(self._term_latency_s, latency_s)

    def update_condition(
        self, now: float, term_ended_at: float, own: Latencies, reported: Sequence[Latencies]
    ) -> None:
        # By then, the successor's means no longer include its probes as a standby.
        if now > term_ended_at + DEGRADATION_DURATION_S:
            for latencies in reported:
                self.record_term_latencies(latencies)
        is_term_recent = now < term_ended_at + TERM_LATENCY_RETENTION_S
        is_known = is_term_recent and self._term_latency_s < math.inf
        min_latency_s = self._term_latency_s if is_known else 0.0
        is_slower = any(_is_faster(own, leader, min_latency_s) for leader in reported)
        self.is_leader_slower.update_value(now, is_slower)


def _is_faster(own: Latencies, leader: Latencies, min_latency_s: float) -> bool:
    """Return whether most of the leader's workers would answer this coordinator much sooner."""
    faster_count = 0
    for address, leader_s in leader.items():
        own_s = max(own.get(address, math.inf), min_latency_s)
        faster_count += is_much_slower(leader_s, own_s)
    return 2 * faster_count > len(leader)


def is_much_slower(latency_s: float, reference_s: float) -> bool:
    return latency_s > max(MIN_LATENCY_RATIO * reference_s, reference_s + MIN_EXCESS_LATENCY_S)


class TakeoverEvidence:
    def __init__(self, timeouts: Timeouts = DEFAULT_TIMEOUTS) -> None:
        self._timeouts = timeouts
        self._reports: dict[int, tuple[float, LeaderReport]] = {}  # By gateway id, with the time.
        self._lacks_gateways = _Condition()
        self._lacks_workers = _Condition()
        self._total = _LatencyComparison()
        # Where both wait for a core, that wait hides a faulty link from `_total`.
        self._uncontended = _LatencyComparison()
        self._required_outage_s = self._timeouts.leader_report_s
        self._term_ended_at = -math.inf

    def record_report(self, now: float, gateway_id: int, report: LeaderReport) -> None:
        self._reports[gateway_id] = now, report

    def record_term_start(self) -> None:
        self._total.record_term_start()
        self._uncontended.record_term_start()

    def record_term_latencies(
        self, latencies: Latencies, uncontended_latencies: Latencies = NO_LATENCIES
    ) -> None:
        self._total.record_term_latencies(latencies)
        self._uncontended.record_term_latencies(uncontended_latencies)

    def record_term_end(self, now: float) -> None:
        self._term_ended_at = now
        self._reports.clear()
        self.update_conditions(now, {}, reaches_workers=False)

    def list_unreachable_workers(self, now: float) -> list[str]:
        """Return the addresses that the leader is reported to lack."""
        return sorted({a for report in self._list_reports(now) for a in report.unreachable_workers})

    def update_conditions(
        self,
        now: float,
        latencies: Latencies,
        uncontended_latencies: Latencies = NO_LATENCIES,
        *,
        reaches_workers: bool,
    ) -> None:
        """Record which reasons for a takeover hold now.

        `reaches_workers` is whether one of `list_unreachable_workers` answers this standby.
        """
        reports = self._list_reports(now)
        cut_off_count = sum(not report.is_reachable for report in reports)
        self._lacks_gateways.update_value(now, 2 * cut_off_count > len(reports))

        has_outage = any(report.unreachable_workers for report in reports)
        self._lacks_workers.update_value(now, has_outage and reaches_workers)
        if not has_outage:
            self._required_outage_s = self._timeouts.leader_report_s
        elif not reaches_workers:
            # The standby cannot reach them either, so the leader gets time to reconnect.
            self._required_outage_s = CONNECT_TIMEOUT_S + self._timeouts.leader_report_s

        reported = [report.worker_latencies for report in reports]
        self._total.update_condition(now, self._term_ended_at, latencies, reported)
        reported = [report.uncontended_latencies for report in reports]
        self._uncontended.update_condition(
            now, self._term_ended_at, uncontended_latencies, reported
        )

    def find_takeover_reason(self, now: float) -> str | None:
        conditions = self._total.is_leader_slower, self._uncontended.is_leader_slower
        if any(condition.has_lasted(now, DEGRADATION_DURATION_S) for condition in conditions):
            return "the active coordinator reaches the workers much more slowly than this one"
        if now < self._term_ended_at + MIN_STANDBY_S:
            return None
        if self._lacks_workers.has_lasted(now, self._required_outage_s):
            return "the active coordinator cannot reach workers that this one can"
        if self._lacks_gateways.has_lasted(now, self._timeouts.process_silence_s):
            return "most gateways cannot reach the active coordinator"
        return None

    def _list_reports(self, now: float) -> list[LeaderReport]:
        # An older report is from a gateway that this standby has lost.
        deadline = now - self._timeouts.leader_report_s
        self._reports = {key: item for key, item in self._reports.items() if item[0] > deadline}
        return [report for _, report in self._reports.values()]
