import pytest
from msgspec.structs import replace

from splitserve.protocol.worker.connection import Hello
from splitserve.worker.interface import CommandError, Origin
from tests.worker.core_harness import FakeNetwork, create_chain, create_step

CHAIN = create_chain([0, 1])


@pytest.fixture
def network():
    return FakeNetwork()


@pytest.mark.parametrize(
    ("origin", "step_epoch", "is_accepted"),
    [
        (Origin(100, 3), 3, True),
        (Origin(100, 9), 9, True),  # Newer than the receiver's configuration.
        (Origin(100, 2), 3, False),
        (Origin(100, 3), 2, False),
        (Origin(999, 3), 3, False),
    ],
)
def test_peer_step_needs_a_current_member(network, origin, step_epoch, is_accepted):
    sender, receiver = network.workers
    network.configure_worker(receiver, [replace(sender.member, join_epoch=3), receiver.member], 3)
    network.deliver_packet(
        (1, create_step(CHAIN, [1], route=(0, 1), stage_index=1, epoch=step_epoch), origin)
    )
    assert bool(receiver.runs) == is_accepted


@pytest.mark.parametrize("fenced_id", [0, 1])
@pytest.mark.parametrize("has_rejoined", [False, True])
def test_fence_drops_running_and_queued_steps(network, fenced_id, has_rejoined):
    receiver = network.workers[1]
    for block in range(4):
        step = create_step(create_chain([block]), [1], route=(0, 1), stage_index=1)
        network.deliver_packet((1, step, Origin(100, 1)))
    members = [worker.member for worker in network.workers]
    fenced = members.pop(fenced_id)
    if has_rejoined:
        members.append(replace(fenced, join_epoch=2))
    network.configure_worker(receiver, members, 2)
    receiver.finish_runs()
    assert not receiver.events
    assert not network.packets
    assert receiver.get_states() == {}


def test_dropped_step_invalidates_the_block_that_it_overwrote(network):
    receiver = network.workers[1]
    receiver.run_step(create_step(CHAIN, [1, 2], route=(1,)))
    network.deliver_packet(
        (1, create_step(create_chain([0], 9), [7], route=(0, 1), stage_index=1), Origin(100, 1))
    )
    network.configure_worker(receiver, [receiver.member], 2)
    receiver.finish_runs()
    assert receiver.get_states() == {}


def test_deferred_kv_is_dropped_if_its_sender_is_fenced(network):
    sender, receiver = network.workers
    receiver.send_command(create_step(CHAIN, [1], route=(1,)))
    sender.run_step(create_step(CHAIN, [1, 2, 3]))
    network.deliver_packets()
    network.configure_worker(receiver, [receiver.member], 2)
    receiver.finish_runs()
    assert receiver.get_states() == {0: (1, 1)}


def test_kv_of_another_shard_is_ignored(network):
    sender, receiver = network.workers
    receiver.attach_pool("another group")
    network.configure_worker(receiver, [sender.member, receiver.member], 2)
    sender.run_step(create_step(CHAIN, [1]))
    assert network.deliver_packets()
    assert receiver.get_states() == {}


def test_older_or_invalid_configuration_is_ignored(network):
    worker = network.workers[0]
    older = worker.core.fencing.configuration
    network.configure_worker(worker, [], 2)
    worker.send_command(older)
    network.configure_worker(worker, older.members, epoch=-1)
    assert worker.run_step(create_step(CHAIN, [1], epoch=2)) is None


def test_worker_with_a_new_pool_accepts_a_group_that_counts_from_a_lower_version(network):
    worker = network.workers[1]
    previous = worker.core.fencing.configuration
    worker.attach_pool("an older group")
    assert worker.get_report().configuration_version == 0
    worker.send_command(replace(previous, version=previous.version - 1, epoch=2))
    assert worker.get_report().configuration_version == previous.version - 1 > 0
    assert worker.run_step(create_step(CHAIN, [1], route=(1, 1), epoch=2)).outputs


def test_worker_with_a_new_pool_ignores_a_configuration_of_a_lower_epoch(network):
    worker = network.workers[1]
    previous = worker.core.fencing.configuration
    worker.send_command(replace(previous, version=previous.version + 1, epoch=previous.epoch + 1))
    worker.attach_pool("another group")
    worker.send_command(previous)
    assert worker.get_report().configuration_version == 0


def test_another_cluster_resets_only_an_unused_worker(network):
    worker = network.workers[0]
    worker.run_step(create_step(CHAIN, [1]))
    with pytest.raises(CommandError, match="in use"):
        worker.core.handle_hello(Hello("other", 9), has_coordinator=True)
    assert worker.get_states()
    assert worker.core.handle_hello(Hello("other", 0), has_coordinator=False)
    assert worker.get_states() == {}
    assert worker.get_report().configuration_version == 0


def test_probe_is_reported_once(network):
    network.workers[0].get_report(probe=[1, 42])
    network.deliver_packets()
    assert network.workers[1].get_report().probed_by == [0]
    assert network.workers[1].get_report().probed_by == []
