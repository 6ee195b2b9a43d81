"""A standby's judgement of the leader on a host where both wait for a core."""

import asyncio
import socket
import time
from types import SimpleNamespace

import pytest
import uvloop

from splitserve.coordinator.election import worker_probe
from splitserve.coordinator.election.evidence import TakeoverEvidence
from splitserve.coordinator.election.worker_probe import PROBE_TIMEOUT_S, SAMPLE_COUNT, WorkerProbe
from splitserve.protocol.session import LeaderReport

ADDRESS = "worker:0"
# The round trip and the run delay within it, in ms. A round trip of None is a lost packet.
STANDBY = [(12, 8)] * SAMPLE_COUNT
HEALTHY_LEADER = [(65, 62)] * SAMPLE_COUNT
LOSSY_LEADER = [(None, 90)] + [(15, 12)] * (SAMPLE_COUNT - 1)
DELAYED_LEADER = [(50, 25)] * SAMPLE_COUNT


async def create_probe(monkeypatch, samples):
    async def send_request(address, request):
        state.run_delay_s += run_delay_ms / 1000
        state.now += round_trip_ms / 1000 if round_trip_ms else PROBE_TIMEOUT_S
        if round_trip_ms is None:
            raise TimeoutError

    state = SimpleNamespace(now=0.0, run_delay_s=0.0)
    clock = SimpleNamespace(monotonic=lambda: state.now, process_time=lambda: 0.0)
    monkeypatch.setattr(worker_probe, "time", clock)
    monkeypatch.setattr(worker_probe, "read_run_delay", lambda: state.run_delay_s)
    monkeypatch.setattr(worker_probe, "PROBE_INTERVAL_S", PROBE_TIMEOUT_S)
    probe = WorkerProbe(SimpleNamespace(send_request=send_request))
    probe.set_workers([ADDRESS])
    for round_trip_ms, run_delay_ms in samples:  # noqa: B007
        await probe._measure_latency(ADDRESS)
    return probe


@pytest.mark.parametrize(
    ("leader_samples", "standby_samples", "takes_over"),
    [
        (LOSSY_LEADER, STANDBY, True),
        (DELAYED_LEADER, STANDBY, True),
        (HEALTHY_LEADER, STANDBY, False),
        (LOSSY_LEADER, LOSSY_LEADER, False),
    ],
)
async def test_contention_neither_hides_a_faulty_link_nor_counts_as_one(
    monkeypatch, leader_samples, standby_samples, takes_over
):
    leader = await create_probe(monkeypatch, leader_samples)
    standby = await create_probe(monkeypatch, standby_samples)
    report = LeaderReport(True, [], leader.get_latencies(), leader.get_uncontended_latencies())
    own = standby.estimate_leader_latencies(), standby.get_uncontended_latencies()
    evidence = TakeoverEvidence()
    for now in (0, 2):
        evidence.record_report(now, 0, report)
        evidence.update_conditions(now, *own, reaches_workers=False)
    assert (evidence.find_takeover_reason(2) is not None) == takes_over


@pytest.mark.parametrize("create_loop", [asyncio.new_event_loop, uvloop.new_event_loop])
@pytest.mark.parametrize("has_reply", [True, False])
def test_reply_that_waits_in_the_socket_is_not_a_lost_packet(create_loop, has_reply):
    def block_loop():
        if has_reply:
            worker_socket.send(b"x")
        time.sleep(2 * PROBE_TIMEOUT_S)

    async def send_request(address, request):
        loop = asyncio.get_running_loop()
        loop.call_later(0.001, block_loop)
        await loop.sock_recv(own_socket, 1)

    own_socket, worker_socket = socket.socketpair()
    own_socket.setblocking(False)
    probe = WorkerProbe(SimpleNamespace(send_request=send_request))
    with own_socket, worker_socket, asyncio.Runner(loop_factory=create_loop) as runner:
        assert runner.run(probe._send_probe(ADDRESS)) == has_reply
