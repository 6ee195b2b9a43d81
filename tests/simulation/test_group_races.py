"""Orderings between a coordinator's main process and its groups."""

from array import array

import msgspec

from splitserve.placement.replication import Replication
from splitserve.protocol.scheduler import CommandBatch, GroupOutput, RemoveMember
from splitserve.protocol.session import (
    ChangeGroup,
    DeleteSession,
    GetSession,
    OpenSession,
    SessionRequest,
    Unsubscribe,
)
from splitserve.rpc.frame import MAX_BODY_SIZE
from splitserve.tensor.sampling import SamplingParams
from tests.simulation.coordinator import SimulatedCoordinator
from tests.simulation.harness import RecordingGateway, create_world, start_session
from tests.simulation.world import World


def test_resumed_session_avoids_its_removed_group():
    world = World(1, Replication.STREAM, (2,), (2,))
    gateway, index = start_session(world)
    gateway.send_command(Unsubscribe(0))
    world.engine.run_for(2)
    world.replace_leader()
    world.engine.run_for(10)
    gateway.send_command(GetSession(1, "0", "tenant", subscribe=False))
    world.engine.run_for(0.3)
    gateway.send_command(ChangeGroup(2, "drain", index))
    while world.leader.core.membership.record.group_modes[index] != "removed":
        world.engine.run_for(0.0002)
    gateway.send_command(GetSession(3, "0", "tenant", subscribe=True))
    assert world.log.find_session("0").finish_reason is None
    world.engine.run_for(10)
    assert world.log.find_session("0").finish_reason == "length"


def test_resumed_session_returns_to_its_group_despite_the_load():
    world = World(1, Replication.STREAM, (2,), (2,))
    gateway, index = start_session(world)
    admission = world.leader.core.sessions.admission
    [sequence] = admission.running
    while len(sequence.tokens) <= world.placement.block_size:
        world.engine.run_for(0.001)
    gateway.send_command(Unsubscribe(0))
    world.engine.run_for(0.1)
    world.leader.core.sessions.groups[index].capacity.assign_session(object(), block_count=0)
    gateway.send_command(GetSession(1, "0", "tenant", subscribe=True))
    while not admission.running:
        world.engine.run_for(0.001)
    assert admission.running[sequence].group.index == index


def test_accepted_tokens_leave_a_group_before_it_confirms_a_fence():
    world = create_world(2)
    _, index = start_session(world)
    group, messages = world.leader.groups[index], []
    while not group.core.assignments.output.token_ids:
        world.engine.run_for(0.0001)
    group.send_to_coordinator = messages.append
    group.dispatch_event(CommandBatch([RemoveMember(0, is_fenced=True)]))
    assert any(isinstance(message, GroupOutput) and message.token_ids for message in messages)


def test_takeover_of_large_requests_stays_within_the_frame_limit(monkeypatch):
    def check_size(self, index, batch):
        assert len(msgspec.msgpack.encode(batch)) <= MAX_BODY_SIZE
        send_to_group(self, index, batch)

    send_to_group = SimulatedCoordinator.send_to_group
    monkeypatch.setattr(SimulatedCoordinator, "send_to_group", check_size)
    # Five such requests stand for hundreds of the size that the log accepts.
    monkeypatch.setattr("splitserve.tokenlog.writer.MAX_RECORD_SIZE", MAX_BODY_SIZE)
    world = create_world(2)
    gateway, metadata = RecordingGateway(world), bytes(MAX_BODY_SIZE // 5)
    for index in range(5):
        prompt = array("i", [index] * 20).tobytes()
        request = SessionRequest(str(index), "tenant", prompt, SamplingParams(), 100, (), metadata)
        gateway.send_command(OpenSession(index, request))
    world.engine.run_for(0.3)
    world.replace_leader()
    for index in range(5):
        gateway.send_command(GetSession(10 + index, str(index), "tenant", subscribe=True))
    world.engine.run_for(20)
    assert [len(world.log.find_session(str(index)).token_ids) for index in range(5)] == [100] * 5


def test_drained_worker_does_not_keep_a_deleted_session():
    world = create_world(2)
    gateway, _ = start_session(world)
    world.change_worker("drain", "worker-0")
    world.engine.run_for(3)
    assert world.workers[0].core.replica.cache.table.headers
    gateway.send_command(DeleteSession(1, "0", "tenant"))
    world.engine.run_for(4 * world.settings.eviction_timeout_s)
    assert world.workers[0].core.replica is None
    world.change_worker("add", "worker-0")
    world.wait_until_healthy()
