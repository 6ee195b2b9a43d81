"""KV blocks are allocated on demand, and an exhausted pool costs only a reported pause."""

import dataclasses

import pytest

from splitserve.placement.replication import Replication
from splitserve.sessions.admission.controller import PREEMPTED, QUEUED
from tests.simulation.harness import create_world
from tests.simulation.model import BLOCK_SIZE
from tests.simulation.scenarios import inject_overlapping_faults
from tests.simulation.small_pool import CheckingGateway, SmallPoolWorld


def start_gateway():
    """The pool has 96 blocks, which are six full contexts."""
    world = create_world(copy_count=2)
    world.settings = dataclasses.replace(world.settings, kv_headroom_tokens=BLOCK_SIZE)
    world.replace_leader()
    return world, CheckingGateway(world)


def test_sessions_beyond_the_watermark_are_told_that_they_are_queued():
    world, gateway = start_gateway()
    turns = [gateway.start_turn(gateway.draw_tokens(2), max_tokens=126) for _ in range(50)]
    world.wait_until(lambda: all(turn.token_ids for turn in turns[:48]), "too few sessions run")
    assert [turn.pause_reasons for turn in turns] == [set()] * 48 + [{QUEUED}] * 2


def test_preempted_sessions_report_the_pause_and_lose_nothing():
    world, gateway = start_gateway()
    turns = [gateway.start_turn(gateway.draw_tokens(2), max_tokens=126) for _ in range(12)]
    gateway.wait_for_turns(turns)
    assert [turn.pause_reasons for turn in turns[:6]] == [set()] * 6
    assert turns[-1].pause_reasons == {PREEMPTED}
    assert world.leader.core.get_status().counters["preemptions"] >= 6


def test_long_session_finishes_while_other_tenants_keep_the_pool_exhausted():
    world, gateway = start_gateway()
    turns = [gateway.start_turn([1], 60, f"tenant-{index}") for index in range(20)]
    long_turn = gateway.start_turn(gateway.draw_tokens(60), max_tokens=68)
    deadline = world.engine.now + 60
    while not long_turn.is_finished:
        assert world.engine.now < deadline
        turns = [
            gateway.start_turn([1], 60, turn.request.tenant) if turn.is_finished else turn
            for turn in turns
        ]
        world.engine.run_for(0.05)
    assert long_turn.pause_reasons == {PREEMPTED}


@pytest.mark.parametrize("replication", Replication)
def test_promises_hold_under_random_faults_in_a_small_pool(replication):
    preemption_count = 0
    for seed in range(8):
        world = inject_overlapping_faults(SmallPoolWorld(seed, replication), seed)
        preemption_count += world.sum_counter("preemptions")
    assert preemption_count > 0
