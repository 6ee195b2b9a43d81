"""No client gains from a retry, and no request blocks another."""

import dataclasses
from array import array

import pytest

from splitserve.protocol.session import (
    GetSession,
    OpenSession,
    Refused,
    SessionRequest,
    SessionSnapshot,
    Unsubscribe,
    hash_request,
)
from splitserve.sessions.admission.controller import QUEUED
from splitserve.tensor.sampling import SamplingParams
from tests.simulation.harness import RecordingGateway, create_world
from tests.simulation.model import VOCAB_SIZE


def start_slow_cluster(**settings):
    """Return a world with 96 blocks, in which 100 tokens take over 8 s, and its gateway."""
    world = create_world(copy_count=1)
    world.settings = dataclasses.replace(world.settings, **settings)
    world.replace_leader()
    for worker in world.workers:
        worker.slow_until = float("inf")
    return world, RecordingGateway(world)


def open_session(world, gateway, channel, tenant, max_tokens):
    prompt = array("i", world.rng.choices(range(VOCAB_SIZE), k=8)).tobytes()
    request = SessionRequest(str(channel), tenant, prompt, SamplingParams(), max_tokens, (), b"")
    gateway.send_command(OpenSession(channel, request))
    world.engine.run_for(0.03)


@pytest.mark.parametrize("has_tokens", [False, True])
def test_resumed_sessions_pass_neither_the_queue_limit_nor_another_tenant(has_tokens):
    world, gateway = start_slow_cluster(max_running=2, max_queued=2)
    open_session(world, gateway, 100, "a", 120)
    if not has_tokens:
        open_session(world, gateway, 101, "a", 120)
    for channel in range(4):
        open_session(world, gateway, channel, "a", 120)
        while has_tokens and channel not in gateway.token_times:
            world.engine.run_for(0.01)
        gateway.send_command(Unsubscribe(channel))
    if has_tokens:
        open_session(world, gateway, 101, "a", 120)
    world.engine.run_for(1)
    open_session(world, gateway, 102, "b", 120)

    for channel in range(4):
        gateway.send_command(GetSession(10 + channel, str(channel), "a", subscribe=True))
        world.engine.run_for(0.03)
    reply_types = [type(gateway.replies[10 + channel]) for channel in range(4)]
    assert reply_types == [SessionSnapshot, SessionSnapshot, Refused, Refused]
    gateway.send_command(Unsubscribe(101))
    world.engine.run_for(1.5)
    assert 102 in gateway.token_times
    assert not gateway.token_times.keys() & {10, 11}


def test_takeover_restarts_the_running_answers_before_the_queued_sessions():
    world, gateway = start_slow_cluster(max_running=2, max_queued=1)
    tenants = ["a", "a", "a", "b"]
    for channel, tenant in enumerate(tenants):
        open_session(world, gateway, channel, tenant, 120)
    world.engine.run_for(1)
    world.replace_leader()
    gateway.token_times.clear()
    for channel, tenant in reversed(list(enumerate(tenants))):
        digest = hash_request(gateway.replies[channel].request)
        gateway.send_command(GetSession(10 + channel, str(channel), tenant, True, digest))
    world.engine.run_for(3)
    assert gateway.token_times.keys() - {0, 1} == {10, 11}
    assert world.leader.core.sessions.admission.queued_count == 2


def test_small_request_overtakes_one_that_does_not_fit():
    world, gateway = start_slow_cluster()
    for channel in range(6):
        open_session(world, gateway, channel, "a", 112)  # 15 blocks.
    open_session(world, gateway, 6, "b", 120)
    for channel, tenant in enumerate("abc", 7):
        open_session(world, gateway, channel, tenant, 1)
    world.engine.run_for(2)
    assert gateway.token_times.keys() == {*range(6), 7, 8, 9}


def queue_resumed_answer():
    """Return a world with 6 free blocks, in which the answer on channel 10 waits for 16."""
    world, gateway = start_slow_cluster()
    open_session(world, gateway, 0, "a", 120)
    world.wait_until(lambda: gateway.token_times, "no token")
    gateway.send_command(Unsubscribe(0))
    world.engine.run_for(1)  # Its reservation expires.
    for channel, tenant in enumerate("bbbccc", 1):
        open_session(world, gateway, channel, tenant, 112)
    gateway.send_command(GetSession(10, "0", "a", subscribe=True))
    world.engine.run_for(0.1)
    return world, gateway


def test_resumed_answer_is_told_that_it_is_queued():
    _, gateway = queue_resumed_answer()
    assert gateway.replies[10].token_ids
    assert gateway.replies[10].pause_reason == QUEUED


def test_small_request_does_not_overtake_a_resumed_answer():
    world, gateway = queue_resumed_answer()
    for channel, tenant in enumerate("ab", 11):
        open_session(world, gateway, channel, tenant, 16)  # 3 blocks.
    world.engine.run_for(0.5)
    assert not gateway.token_times.keys() & {10, 11, 12}
    gateway.send_command(Unsubscribe(1))
    world.engine.run_for(1.5)
    assert 10 in gateway.token_times
