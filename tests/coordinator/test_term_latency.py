"""A deposed coordinator's estimate of the latency that it would have as the leader."""

from splitserve.coordinator.election.evidence import TakeoverEvidence
from splitserve.protocol.session import LeaderReport


def test_coordinator_that_was_degraded_for_its_whole_term_replaces_a_degraded_successor():
    evidence, takeover_times = TakeoverEvidence(), []
    evidence.record_term_start()
    evidence.record_term_latencies({"worker:0": 0.04})
    evidence.record_term_end(0)
    for now in (index / 10 for index in range(100)):
        latencies = {"worker:0": 0.001 if now < 5 else 0.03}
        evidence.record_report(now, 0, LeaderReport(True, worker_latencies=latencies))
        evidence.update_conditions(now, {"worker:0": 0.001}, reaches_workers=True)
        if evidence.find_takeover_reason(now):
            takeover_times.append(now)
    assert takeover_times[:1] == [7]
