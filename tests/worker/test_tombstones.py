"""A dropped block stays empty, whichever frames are still in transit."""

import pytest
from msgspec.structs import replace

from splitserve.protocol.ids import generate_ids
from splitserve.protocol.worker.blocks import BlockCopy, CopyBlocks, DropBlocks
from splitserve.protocol.worker.steps import StepRejected
from tests.worker.core_harness import (
    FakeNetwork,
    compute_reference,
    create_chain,
    create_step,
    list_keys,
)

TOKENS = list(range(10, 18))
CHAIN = create_chain([3, 1], first_generation=5)
STEP = create_step(CHAIN, TOKENS)


def start_term(worker, term):
    configuration = worker.core.fencing.configuration
    worker.send_command(replace(configuration, version=next(generate_ids(term)), epoch=term))


@pytest.mark.parametrize("has_takeover", [True, False])
@pytest.mark.parametrize("is_repeated", [True, False])
def test_late_kv_stream_does_not_restore_dropped_blocks(is_repeated, has_takeover):
    network = FakeNetwork()
    source, replica = network.workers
    source.run_step(STEP)
    packets = list(network.packets)
    if is_repeated:
        network.deliver_packets()
        assert replica.get_states()
    replica.send_command(DropBlocks(list_keys(CHAIN)))
    if has_takeover:
        start_term(replica, 2)
    assert isinstance(replica.run_step(replace(STEP, route=(1, 1))), StepRejected)
    network.packets.extend(packets)
    assert network.deliver_packets()
    assert replica.get_states() == {}
    assert not replica.device.pool.any()


def test_late_step_or_copy_does_not_restore_dropped_blocks():
    [worker] = FakeNetwork(1).workers
    worker.run_step(create_step(create_chain([7]), TOKENS[:4]))
    worker.send_command(DropBlocks(list_keys(CHAIN)))
    assert isinstance(worker.run_step(STEP), StepRejected)
    worker.send_command(CopyBlocks([BlockCopy(7, 1, 4, CHAIN[0])]))
    assert worker.get_states() == {7: (1, 4)}


def test_drop_during_a_step_erases_the_blocks_that_it_overwrites():
    [worker] = FakeNetwork(1).workers
    worker.run_step(create_step(create_chain([3]), [1]))
    worker.send_command(STEP)
    worker.send_command(DropBlocks(list_keys(CHAIN)))
    worker.finish_runs()
    assert worker.get_states() == {}
    assert not worker.device.pool.any()


def test_generation_from_a_lost_history_does_not_exclude_older_ones():
    [worker] = FakeNetwork(1).workers
    worker.run_step(create_step(create_chain([3], 99), [1]))
    worker.send_command(DropBlocks([(3, 99)], is_final=False))
    assert worker.run_step(STEP).outputs == compute_reference(TOKENS)[-1]


def test_only_a_new_term_may_use_a_dropped_generation():
    network = FakeNetwork()
    worker, peer = network.workers
    worker.send_command(DropBlocks(list_keys(CHAIN)))
    network.configure_worker(worker, [replace(worker.member, join_epoch=2), peer.member], 2)
    assert isinstance(worker.run_step(replace(STEP, epoch=2)), StepRejected)
    start_term(worker, 3)
    result = worker.run_step(replace(STEP, step_id=2, epoch=3))
    assert result.outputs == compute_reference(TOKENS)[-1]
