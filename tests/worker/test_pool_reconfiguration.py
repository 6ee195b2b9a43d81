from tests.worker.core_harness import FakeNetwork, create_chain, create_step


def test_queued_step_is_dropped_even_if_the_next_pool_is_configured_before_the_device_is_idle():
    network, chain = FakeNetwork(), create_chain([0])
    worker = network.workers[0]
    worker.send_command(create_step(chain, [1]))
    worker.send_command(create_step(chain, [1, 2], step_id=2))
    worker.attach_pool("another group")
    network.configure_worker(worker, [worker.member], 2)
    worker.finish_runs()
    assert worker.events == []
    assert worker.get_states() == {}
