"""A worker that accepts its scheduler's connections, but answers on none of them."""

import pytest

from tests.simulation.harness import start_world


@pytest.mark.parametrize("reset_interval_s", [0.5, 2.2])  # Below and above `worker_down_s`.
def test_reconnections_do_not_postpone_the_eviction_of_a_silent_worker(reset_interval_s):
    world = start_world()
    worker = world.workers[0]
    send_message, worker.send_to_coordinator = worker.send_to_coordinator, lambda message: None
    deadline = world.engine.now + world.settings.eviction_timeout_s
    while world.engine.now <= deadline:
        worker.connection.reset()
        world.engine.run_for(reset_interval_s)
    if worker.connection:
        worker.connection.reset()
    world.engine.run_for(0.5)
    assert world.leader.core.get_status().eviction_count == 1
    worker.send_to_coordinator = send_message
    world.check_recovery()


def test_reconnected_worker_is_down_until_it_answers():
    world = start_world()
    worker = world.workers[0]
    send_message, worker.send_to_coordinator = worker.send_to_coordinator, lambda message: None
    worker.connection.reset()
    world.engine.run_for(0.6)
    assert world.leader.core.get_status().workers[0].state == "down"
    worker.send_to_coordinator = send_message
    world.check_recovery()
    assert world.leader.core.get_status().eviction_count == 0
