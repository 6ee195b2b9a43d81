from splitserve.protocol.worker.reports import Report
from tests.simulation.harness import create_world


def test_status_names_a_disk_problem_until_it_ends():
    def send_with_problem(message):
        if isinstance(message, Report):
            message.disk_problem = "the disk is full"
        send_message(message)

    world = create_world(copy_count=2)
    world.wait_until_healthy()
    worker = world.workers[0]
    send_message, worker.send_to_coordinator = worker.send_to_coordinator, send_with_problem
    world.engine.run_for(2)
    status = world.leader.core.get_status()
    assert (status.state, status.reason) == ("degraded", "on worker-0, the disk is full")
    worker.send_to_coordinator = send_message
    world.wait_until_healthy()
