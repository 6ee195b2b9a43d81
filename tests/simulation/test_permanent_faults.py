"""Faults that never end, of a worker that still answers polls."""

from splitserve.membership.events import WeightsReady, WorkerDisconnected
from splitserve.tensor.device import DeviceError
from splitserve.worker.interface import RunResult
from tests.simulation.harness import measure_token_rate, start_world
from tests.simulation.scenarios import SINGLE_FAULT_STALL_S


def test_device_that_fails_every_step_is_avoided():
    def fail_run():
        worker.handle_run_result(RunResult(DeviceError("failed"), 0.001))

    def submit_failing_run(*arguments):
        worker.busy_until = max(worker.busy_until, world.engine.now) + 0.001  # Runs end in order.
        worker.call_later(worker.busy_until - world.engine.now, fail_run)

    world = start_world()
    worker = world.workers[0]
    worker.submit_run = submit_failing_run
    world.engine.run_for(15)
    world.is_stopping = True
    world.wait_until(lambda: not any(c.request for c in world.clients), "a session is stuck", 10)
    assert max(client.max_gap_s for client in world.clients) < SINGLE_FAULT_STALL_S


def test_device_that_stays_slow_stays_avoided():
    def submit_delayed_run(*arguments):
        worker.busy_until = max(worker.busy_until, world.engine.now) + 2
        submit_run(*arguments)

    world = start_world()
    healthy_rate = measure_token_rate(world, 5)
    worker = world.workers[0]
    submit_run, handle_result = worker.submit_run, worker.handle_run_result
    worker.submit_run = submit_delayed_run
    worker.handle_run_result = lambda run: handle_result(RunResult(run.outputs, 2))
    for _ in range(6):
        assert measure_token_rate(world, 30) > healthy_rate / 2


def test_spare_replaces_a_worker_that_cannot_load_its_weights():
    def refuse_weights(event):
        if event == WeightsReady(0):
            event = WorkerDisconnected(0, "out of memory", is_refused=True)
            retry_delay_s = world.settings.eviction_timeout_s / 5  # The ratio of the defaults.
            world.engine.call_later(retry_delay_s, world.workers[0].connection.reset)
        dispatch_event(event)

    world = start_world()
    dispatch_event, world.leader.dispatch_event = world.leader.dispatch_event, refuse_weights
    world.kill_worker(0, downtime_s=0.1)
    world.engine.run_for(10)
    assert world.leader.core.get_status().state == "healthy"


def test_kv_is_recomputed_after_a_worker_reports_a_defect():
    world = start_world()
    world.is_stopping = True
    world.wait_until(lambda: not any(c.request for c in world.clients), "a session is stuck")
    for worker in world.workers:  # Its wrong output has spread to every copy and shard.
        worker.device.damage_kv()
    world.workers[0].core.set_defect("damaged weights")
    world.engine.run_for(1)
    assert world.leader.core.get_status().workers[0].state == "refused"
    world.is_stopping = False
    for client in world.clients:
        client.start_turn()
    assert measure_token_rate(world, 3) > 0
