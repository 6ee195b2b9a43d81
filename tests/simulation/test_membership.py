"""Membership under load: what a takeover keeps, and when a spare takes a slot."""

import pytest

from splitserve.membership.events import WeightsReady
from splitserve.placement.replication import Replication
from splitserve.protocol.worker.connection import Configure
from tests.simulation.harness import create_world, measure_token_rate, start_world
from tests.simulation.world import World


def replace_coordinator(world):
    world.leader.kill()
    world.wait_until(lambda: world.leader.is_alive, "the standby did not take over")


def get_worker_state(world, worker_id):
    return world.leader.core.get_status().workers[worker_id].state


def test_takeover_sends_workers_the_members_that_they_already_have():
    def record_message(connection, message):
        if isinstance(message, Configure):
            member_lists.append(message.members)
        receive_message(connection, message)

    world, member_lists = start_world(), []
    worker = world.workers[0]
    expected = worker.core.fencing.configuration.members
    receive_message, worker.receive_control_message = worker.receive_control_message, record_message
    replace_coordinator(world)
    world.check_recovery()
    assert member_lists
    assert all(members == expected for members in member_lists)


def test_convicted_worker_is_refused_after_a_takeover_until_it_restarts():
    world = World(0, Replication.VERIFY, (2,), (1,))
    world.start_clients()
    world.engine.run_for(1)
    world.workers[0].device.damage_kv()
    world.wait_until(lambda: get_worker_state(world, 0) == "refused", "it was not convicted")
    world.engine.run_for(0.2)
    replace_coordinator(world)
    world.engine.run_for(5)
    assert get_worker_state(world, 0) == "refused"
    world.kill_worker(0, downtime_s=0.1)
    world.check_recovery()


def test_spare_replaces_a_worker_that_hangs_while_loading():
    def drop_weights(event):
        if event != WeightsReady(0):
            dispatch_event(event)

    world = start_world()
    dispatch_event, world.leader.dispatch_event = world.leader.dispatch_event, drop_weights
    world.kill_worker(0, downtime_s=0.1)
    world.engine.run_for(2)
    assert get_worker_state(world, 0) == "loading"
    world.engine.run_for(5)
    assert get_worker_state(world, 0) == "spare"
    world.check_recovery()


def test_spare_replaces_a_device_that_stays_slow():
    def submit_delayed_run(*arguments):
        worker.busy_until = max(worker.busy_until, world.engine.now) + 2
        submit_run(*arguments)

    world = start_world()
    worker = world.workers[0]
    submit_run, worker.submit_run = worker.submit_run, submit_delayed_run
    world.wait_until(lambda: get_worker_state(world, 0) == "spare", "it kept its slot")
    world.check_recovery()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_spare_serves_a_shard_without_replicas_before_its_worker_returns(fault):
    world = create_world(1, has_spare=True)
    world.start_clients()
    world.engine.run_for(4)
    downtime_s = 3 * world.settings.eviction_timeout_s
    if fault == "kill":
        world.kill_worker(0, downtime_s)
    else:
        world.workers[0].pause_for(downtime_s)
    world.engine.run_for(0.2)
    assert measure_token_rate(world, downtime_s - 0.21) > 0
    world.engine.run_for(3)
    assert len(world.leader.core.get_status().shards[0].workers) == 1
    world.check_recovery()
