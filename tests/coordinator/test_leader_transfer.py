import math
from types import SimpleNamespace

import pytest

from splitserve.coordinator.election import worker_probe
from splitserve.coordinator.election.evidence import MIN_STANDBY_S, TakeoverEvidence
from splitserve.protocol.session import LeaderReport

HEALTHY = LeaderReport(is_reachable=True)
CUT_OFF = LeaderReport(is_reachable=False)
WITHOUT_WORKER = LeaderReport(True, ["worker:1"])


def create_latencies(*milliseconds):
    return {f"worker:{index}": value / 1000 for index, value in enumerate(milliseconds)}


def report_latencies(*milliseconds):
    return LeaderReport(True, worker_latencies=create_latencies(*milliseconds))


def find_takeover_time(reports, until=math.inf, reachable_at=0, own=(1, 1, 1), evidence=None):
    """Each gateway repeats its item of `reports` before `until`, and `HEALTHY` afterwards."""
    evidence = evidence or TakeoverEvidence()
    for now in (index / 10 for index in range(200)):
        for gateway_id, report in enumerate(reports):
            evidence.record_report(now, gateway_id, report if now < until else HEALTHY)
        evidence.update_conditions(now, create_latencies(*own), reaches_workers=now >= reachable_at)
        if evidence.find_takeover_reason(now):
            return now
    return None


def test_standby_that_reaches_the_workers_takes_over_within_a_second():
    assert find_takeover_time([WITHOUT_WORKER]) < 1


@pytest.mark.parametrize(("reachable_at", "until"), [(math.inf, math.inf), (0, 0.4), (5, 7)])
def test_worker_outage_and_its_end_cause_no_takeover(reachable_at, until):
    assert find_takeover_time([WITHOUT_WORKER], until, reachable_at) is None


def test_reconnecting_gateway_causes_no_takeover():
    assert find_takeover_time([CUT_OFF], until=1.4) is None


def test_only_a_majority_of_the_gateways_deposes_the_leader():
    assert find_takeover_time([CUT_OFF, HEALTHY]) is None
    assert find_takeover_time([CUT_OFF, CUT_OFF, HEALTHY]) < 2


def test_deposed_coordinator_waits_before_it_takes_over():
    evidence = TakeoverEvidence()
    evidence.record_term_end(0)
    assert find_takeover_time([WITHOUT_WORKER], evidence=evidence) >= MIN_STANDBY_S


def test_leader_with_a_lasting_delay_is_replaced():
    assert find_takeover_time([report_latencies(21, 21, 21)]) < 3
    assert find_takeover_time([report_latencies(21, 21, 21)], until=1.5) is None


@pytest.mark.parametrize(
    ("leader", "own"),
    [((1, 1, 150), (1, 1, 1)), ((40, 40, 40), (25, 25, 25)), ((8, 8, 8), (1, 1, 1)), ((50,), ())],
)
def test_standby_that_is_not_clearly_better_does_not_take_over(leader, own):
    assert find_takeover_time([report_latencies(*leader)], own=own) is None


@pytest.mark.parametrize(("term_ms", "takes_over"), [((30, 30), False), ((1, 30), True)])
def test_latency_that_moves_with_the_leadership_causes_no_flapping(term_ms, takes_over):
    evidence = TakeoverEvidence()
    evidence.record_term_start()
    for milliseconds in term_ms:
        evidence.record_term_latencies(create_latencies(milliseconds))
    evidence.record_term_end(0)
    takeover_time = find_takeover_time([report_latencies(30, 30, 30)], evidence=evidence)
    assert (takeover_time is not None) == takes_over


@pytest.mark.parametrize(("cpu_s", "expected_s"), [(0.02, 0.15), (0.26, 0)])
async def test_late_probe_counts_for_a_starved_process_but_not_for_a_busy_one(
    monkeypatch, cpu_s, expected_s
):
    async def send_request(address, request):
        clock.monotonic, clock.process_time = lambda: 0.3, lambda: cpu_s

    clock = SimpleNamespace(monotonic=lambda: 0.0, process_time=lambda: 0.0)
    monkeypatch.setattr(worker_probe, "time", clock)
    monkeypatch.setattr(worker_probe, "SAMPLE_COUNT", 1)
    probe = worker_probe.WorkerProbe(SimpleNamespace(send_request=send_request))
    probe.set_workers(["a:1"])
    await probe._measure_latency("a:1")
    assert probe.get_latencies(discounts_load=True) == {"a:1": expected_s}
    # A busy standby must not look faster than the leader, nor the workers than a scheduler node.
    assert probe.get_latencies() == {"a:1": pytest.approx(min(0.3 - cpu_s, 0.15))}


@pytest.mark.parametrize(("run_delay_ms", "takes_over"), [(0, True), (1, True), (15, False)])
async def test_standby_that_waits_for_a_core_does_not_replace_a_leader_that_does(
    monkeypatch, tmp_path, run_delay_ms, takes_over
):
    async def send_request(address, request):
        statistics_path.write_text(f"9 {(500 + run_delay_ms) * 10**6} 3\n")

    statistics_path = tmp_path / "schedstat"
    statistics_path.write_text(f"7 {500 * 10**6} 2\n")
    clock = SimpleNamespace(monotonic=lambda: 0.0, process_time=lambda: 0.0)
    monkeypatch.setattr(worker_probe, "time", clock)
    monkeypatch.setattr(worker_probe, "SAMPLE_COUNT", 1)
    monkeypatch.setattr(worker_probe, "SCHEDULER_STATISTICS_PATH", statistics_path)
    probe = worker_probe.WorkerProbe(SimpleNamespace(send_request=send_request))
    probe.set_workers(["worker:0"])
    await probe._measure_latency("worker:0")
    own_ms = 1000 * probe.estimate_leader_latencies()["worker:0"]
    assert (find_takeover_time([report_latencies(25)], own=[own_ms]) is not None) == takes_over


def test_run_delay_is_zero_without_scheduler_statistics(monkeypatch, tmp_path):
    monkeypatch.setattr(worker_probe, "SCHEDULER_STATISTICS_PATH", tmp_path / "absent")
    assert worker_probe.read_run_delay() == 0
