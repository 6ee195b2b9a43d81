"""Behaviour that the random schedules do not check: queue limits, rebuild order and spares."""

import itertools

from msgspec.structs import replace

from splitserve.protocol.session import (
    DeleteSession,
    GetSession,
    Refused,
    SessionSnapshot,
    Unsubscribe,
)
from splitserve.protocol.worker.blocks import DropBlocks
from splitserve.scheduler.steps import SENT_STATES, filter_steps
from splitserve.tokenlog.entries import SessionOpened
from tests.simulation.harness import RecordingGateway, create_world


def test_full_queue_refuses_at_once_and_only_its_own_tenant():
    world = create_world(copy_count=1)
    gateway = RecordingGateway(world)
    session_count = world.settings.max_queued + 50
    for channel in range(session_count):
        gateway.open_session(channel)
    world.engine.run_for(0.04)
    codes = [reply.code for reply in gateway.replies.values() if isinstance(reply, Refused)]
    assert set(codes) == {"capacity_exceeded"}
    admission = world.leader.core.sessions.admission
    assert admission.queued_count == world.settings.max_queued
    assert len(codes) + admission.queued_count + len(admission.running) == session_count

    gateway.open_session(session_count, tenant="other")
    world.wait_until(lambda: session_count in gateway.token_times, "the other tenant waits")
    assert len(gateway.replies) == session_count + 1
    assert isinstance(gateway.replies[session_count], SessionSnapshot)
    assert admission.queued_count > world.settings.max_queued - 10


def test_sessions_resume_one_after_another_when_all_kv_of_a_shard_is_lost():
    world = create_world(copy_count=1)
    gateway = RecordingGateway(world)
    for channel in range(3):
        gateway.open_session(channel)
    world.wait_until(lambda: len(gateway.token_times) == 3, "a session has no token")
    assert len(world.list_groups()[0].cursors.sequences) == 3
    world.kill_worker(0, downtime_s=0.5)
    world.engine.run_for(0.4)
    gateway.token_times.clear()
    steps = world.list_groups()[0].steps
    for _ in range(2000):
        world.engine.run_for(0.001)
        assert len(filter_steps(steps.get_steps(), *SENT_STATES)) <= world.settings.pipeline_depth
        assert world.leader.core.get_status().state != "healthy" or len(gateway.token_times) >= 2
    gaps_s = [end - start for start, end in itertools.pairwise(gateway.token_times.values())]
    assert len(gaps_s) == 2
    assert min(gaps_s) > 0.01  # One context takes a device at least 0.02 s.


def test_session_stops_generating_when_its_last_subscriber_leaves():
    world = create_world(copy_count=1)
    gateway = RecordingGateway(world)
    gateway.open_session(0)
    while 0 not in gateway.replies:
        world.engine.run_for(0.001)
    gateway.send_command(Unsubscribe(0))
    world.engine.run_for(2)
    assert world.log.find_session("0").token_ids == []


def test_lost_erasure_command_is_repeated():
    def drop_first_erasure(connection, message):
        if isinstance(message, DropBlocks) and not lost_commands:
            lost_commands.append(message)
        else:
            receive_message(connection, message)

    world = create_world(copy_count=1)
    gateway, worker, lost_commands = RecordingGateway(world), world.workers[0], []
    receive_message = worker.receive_control_message
    worker.receive_control_message = drop_first_erasure
    gateway.open_session(0)
    world.engine.run_for(2)
    gateway.send_command(DeleteSession(1, "0", "tenant"))
    world.engine.run_for(1)
    assert lost_commands
    assert not worker.core.replica.cache.table.headers


def test_spare_replaces_a_worker_at_its_second_restart():
    world = create_world(copy_count=2, has_spare=True)
    world.start_clients()
    for is_member in (True, False):
        world.kill_worker(0, downtime_s=0.1)
        world.engine.run_for(0.5)
        world.wait_until_healthy()
        assert world.leader.core.membership.workers[0].record.is_member == is_member
    world.check_recovery()


def test_resumed_session_without_blocks_of_its_own_reuses_the_recovered_prefix():
    world = create_world(copy_count=1)
    gateway = RecordingGateway(world)
    gateway.open_session(0)
    world.engine.run_for(2)
    request = replace(world.log.find_session("0").request, session_id="1")
    world.leader.append_entries([SessionOpened(1, request, 0)])
    world.wait_until(lambda: world.log.find_session("1"), "the session is not logged")
    world.replace_leader()
    gateway.send_command(GetSession(1, "1", "tenant", subscribe=True))
    world.wait_until(lambda: 1 in gateway.token_times, "the session has no token")
    world.engine.run_for(0.2)  # Until the group's next status.
    assert world.leader.core.get_status().counters["prefix_cache_hits"] == 99
