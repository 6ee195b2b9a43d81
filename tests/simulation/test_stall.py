"""The worst stall at full load, in virtual time, where the host's load cannot change it."""

import pytest

from splitserve.membership.events import WorkerStopping
from tests.simulation import scenarios
from tests.simulation.roverlake import start_full_load

MAX_STALL_S = 0.2
FAULT_DURATION_S = 1


def crash_worker(world, worker, duration_s):
    scenarios.kill_worker(world, worker, duration_s)
    worker.connection.reset()


def reset_connection(world, worker, duration_s):
    """A garbled frame has this effect too."""
    worker.connection.reset()


def cut_step_link(world, worker, duration_s):
    successor = world.leader if worker.shard == 5 else world.workers[worker.worker_id + 1]
    world.network.cut_link(worker.name, successor.name, duration_s)


def cut_command_link(world, worker, duration_s):
    world.network.cut_link(world.leader.name, worker.name, duration_s)


def cut_kv_link(world, worker, duration_s):
    world.network.cut_link(worker.name, world.workers[worker.worker_id + 6].name, duration_s)


FAULTS = [
    (crash_worker, 0),
    (scenarios.pause_worker, 2),
    (scenarios.pause_worker, 5),
    (scenarios.isolate_worker, 0),
    (scenarios.slow_device, 3),
    (scenarios.hang_device, 4),
    (reset_connection, 5),
    (cut_step_link, 1),
    (cut_step_link, 5),
    (cut_command_link, 0),
    (cut_kv_link, 2),
]


@pytest.mark.parametrize(("inject_fault", "worker_id"), FAULTS)
def test_worker_fault_and_rejoin_stall_no_session_for_200_ms(inject_fault, worker_id):
    world, users = start_full_load(seed=worker_id)
    inject_fault(world, world.workers[worker_id], FAULT_DURATION_S)
    assert users.measure_load(FAULT_DURATION_S + 2).max_gap_s < MAX_STALL_S


@pytest.mark.parametrize("worker_id", [0, 3, 11])
def test_planned_stop_stalls_no_session_for_150_ms(worker_id):
    world, users = start_full_load(seed=worker_id)
    world.leader.dispatch_event(WorkerStopping(worker_id))
    assert users.measure_load(1).max_gap_s < 0.15
    (group,) = world.list_groups()
    assert not group.cursors.is_worker_used(worker_id)


def test_crash_recomputes_no_kv_that_a_distant_replica_has_yet_to_report():
    world, _ = start_full_load(seed=1, overhead_s=0.004, session_count=6)
    crash_worker(world, world.workers[2], FAULT_DURATION_S)
    (group,) = world.list_groups()
    inventory_version = group.detector.get_inventory_version(8)
    reroute_count = group.counters["reroutes"]
    while group.counters["reroutes"] == reroute_count:
        world.engine.run_for(0.0001)
    assert group.detector.get_inventory_version(8) > inventory_version
