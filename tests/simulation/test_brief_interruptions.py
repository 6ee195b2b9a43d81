"""A client's reconnection, and an outage that a reconnection or a takeover ends."""

import dataclasses

import pytest

from splitserve.protocol.session import GetSession, SessionSnapshot, Unsubscribe
from splitserve.sessions.admission.controller import RESERVATION_DURATION_S
from splitserve.timeouts import DEFAULT_TIMEOUTS
from tests.simulation.harness import RecordingGateway, create_world, start_session


@pytest.mark.parametrize("max_running", [1, 100], ids=["slots are full", "blocks are full"])
def test_stopped_answer_keeps_its_capacity_only_briefly(max_running):
    def list_running():
        return [
            sequence.request.session_id for sequence in world.leader.core.sessions.admission.running
        ]

    world = create_world(2)
    world.settings = dataclasses.replace(world.settings, max_running=max_running)
    world.replace_leader()
    gateway, _ = start_session(world)
    for worker in world.workers:  # So that no answer finishes.
        worker.slow_until = world.engine.now + 10
    for channel in range(1, 10):
        gateway.open_session(channel)
    world.engine.run_for(0.02)
    running = list_running()
    assert world.leader.core.sessions.admission.queued_count

    gateway.send_command(Unsubscribe(0))
    world.engine.run_for(0.1)
    gateway.send_command(GetSession(10, "0", "tenant", subscribe=True))
    world.engine.run_for(0.02)
    assert sorted(list_running()) == sorted(running)

    gateway.send_command(Unsubscribe(10))
    world.engine.run_for(RESERVATION_DURATION_S + 0.15)
    assert len(list_running()) == len(running) and "0" not in list_running()


@pytest.mark.parametrize("duration_s", [1, 10])
def test_new_session_waits_briefly_after_every_connection_is_reset(duration_s):
    world = create_world(2)
    gateway = RecordingGateway(world)
    for worker in world.workers:
        world.network.cut_link(world.leader.name, worker.name, duration_s)
        worker.connection.reset()
        world.device_connections[worker].reset()
    world.engine.run_for(0.1)
    assert world.leader.core.get_status().state == "unavailable"
    gateway.open_session(0)
    world.engine.run_for(0.5)
    assert not gateway.replies
    world.engine.run_for(DEFAULT_TIMEOUTS.worker_down_s)
    if duration_s < DEFAULT_TIMEOUTS.worker_down_s:
        assert isinstance(gateway.replies[0], SessionSnapshot)
    else:
        gateway.open_session(1)
        world.engine.run_for(0.02)
        assert [reply.code for reply in gateway.replies.values()] == ["redundancy_exhausted"] * 2
        assert not world.log.sessions


@pytest.mark.parametrize("is_every_link_paused", [False, True])
def test_late_worker_is_suspected_unless_all_are_late(is_every_link_paused):
    world = create_world(2)
    start_session(world)  # Its steps calibrate the timeouts.
    world.engine.run_for(1)
    [group] = world.list_groups()
    for worker in world.workers if is_every_link_paused else world.workers[:1]:
        world.network.cut_link(worker.name, world.leader.name, 0.3)
    world.engine.run_for(0.29)
    assert group.counters["health_changes"] == (0 if is_every_link_paused else 1)
