from tests.worker.core_harness import FakeNetwork, create_chain, create_step

CHAIN = create_chain([0, 1])


def test_deferred_kv_is_not_written_to_the_next_pool():
    network = FakeNetwork()
    sender, receiver = network.workers
    receiver.send_command(create_step(CHAIN, [1], route=(1,)))
    sender.run_step(create_step(CHAIN, [1, 2, 3]))
    network.deliver_packets()
    receiver.attach_pool("another group")
    network.configure_worker(receiver, [sender.member, receiver.member], 2)
    receiver.finish_runs()
    assert not receiver.device.pool[0, 1:].any()


def test_queued_step_does_not_run_on_the_next_pool():
    worker = FakeNetwork().workers[0]
    worker.send_command(create_step(CHAIN, [1]))
    worker.send_command(create_step(CHAIN, [1, 2], step_id=2))
    worker.attach_pool("another group")
    worker.finish_runs()
    assert worker.events == []
    assert worker.get_states() == {}
