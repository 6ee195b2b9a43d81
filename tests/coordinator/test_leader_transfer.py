import math

import pytest

from splitserve.coordinator.election.leader_transfer import MIN_STANDBY_S, OutageEvidence
from splitserve.protocol.session import OutageReport


def find_takeover_time(evidence, reachable_at, reported_until, addresses=("worker:1",)):
    for now in (index / 10 for index in range(200)):
        if now < reported_until:
            evidence.record_report(now, OutageReport(list(addresses)))
        if evidence.is_reported(now):
            evidence.record_probe(now, has_succeeded=now >= reachable_at)
        if evidence.should_take_over(now):
            return now
    return None


def test_standby_that_reaches_the_workers_takes_over_within_a_second():
    assert find_takeover_time(OutageEvidence(), 0, math.inf) < 1


@pytest.mark.parametrize(
    ("reachable_at", "reported_until"), [(math.inf, math.inf), (0, 0.4), (5, 7)]
)
def test_worker_outage_and_its_end_cause_no_takeover(reachable_at, reported_until):
    assert find_takeover_time(OutageEvidence(), reachable_at, reported_until) is None


def test_reconnecting_gateway_causes_no_takeover():
    assert find_takeover_time(OutageEvidence(), 0, 1.4, addresses=()) is None


def test_deposed_coordinator_waits_before_it_takes_over():
    evidence = OutageEvidence()
    evidence.record_term_end(0)
    assert find_takeover_time(evidence, 0, math.inf) > MIN_STANDBY_S
