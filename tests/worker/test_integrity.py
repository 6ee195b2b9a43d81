"""KV checksums, the weight scrub, the repeated self-test and defects."""

import pytest
from blake3 import blake3

from splitserve.protocol.worker.blocks import FetchBlocks, Scrub
from splitserve.protocol.worker.layers import SetKvPool
from splitserve.protocol.worker.steps import StepRejected
from splitserve.rpc.connection import RemoteError
from splitserve.tensor.cpu import CpuDevice
from splitserve.worker import scrubber
from splitserve.worker.interface import CHUNK_BYTES
from splitserve.worker.weights.buffers import WeightBuffers
from tests.helpers import wait_until
from tests.worker.core_harness import (
    ALL_LAYERS,
    LAYOUT,
    FakeNetwork,
    compute_reference,
    create_chain,
    create_step,
    decode_states,
    list_keys,
)
from tests.worker.helpers import prepare_worker, run_step
from tests.worker.socket_harness import MODEL
from tests.worker.stored_blocks import flip_kv_bit, flip_weight_bit

SHARD = MODEL.build_shard(range(6), 8, 16)
CHAIN = create_chain([3, 1, 4])
TOKENS = list(range(10))


def verify_pool(worker):
    list(scrubber.verify_blocks(worker.core.replica.cache, range(LAYOUT.block_count)))


@pytest.fixture
def network():
    network = FakeNetwork()
    network.workers[0].run_step(create_step(CHAIN, TOKENS[:9]))
    network.deliver_packets()
    verify_pool(network.workers[0])
    return network


@pytest.fixture(params=["paced", "requested"])
def start_checks(request, monkeypatch):
    is_paced = request.param == "paced"
    for name in ("PASS_INTERVAL_S", "SELF_TEST_INTERVAL_S"):
        monkeypatch.setattr(scrubber, name, 0.05 if is_paced else 3600)
    return lambda client: is_paced or client.send_message(Scrub())


def test_damaged_block_is_dropped_with_its_running_step_and_fetched_again(network):
    worker, step = network.workers[0], create_step(CHAIN, TOKENS, 9)
    flip_kv_bit(worker.device, LAYOUT, 1)
    worker.send_command(step)
    verify_pool(worker)
    worker.finish_runs()
    assert decode_states(worker.events.pop().block_states) == {1: (0, 0)}
    assert worker.get_states() == {3: (1, 4), 4: (3, 1)}
    assert not network.packets

    worker.send_command(FetchBlocks(1, list_keys(CHAIN), ALL_LAYERS))
    network.deliver_packets()
    network.advance_time(0.02)
    verify_pool(worker)
    assert worker.run_step(step).outputs == compute_reference(TOKENS)[-1]


def test_block_that_a_step_is_overwriting_is_not_damaged(network):
    worker = network.workers[0]
    worker.send_command(create_step(create_chain([1], 10), [7]))
    worker.device.run_graphs(*worker.runs[0])
    verify_pool(worker)
    worker.finish_runs()
    assert worker.events.pop().outputs == compute_reference([7])[-1]


def test_defective_worker_sends_no_result_and_no_kv(network):
    worker, peer = network.workers
    worker.run_step(create_step(chain := create_chain([8], 10), [1, 2]))
    network.packets.clear()
    worker.send_command(create_step(CHAIN, TOKENS, 9))
    worker.core.set_defect("it is damaged")
    worker.finish_runs()
    assert not worker.events
    peer.send_command(FetchBlocks(0, list_keys(chain), ALL_LAYERS))
    assert [type(message).__name__ for message in network.deliver_packets()] == ["KvRead"]
    assert isinstance(worker.run_step(create_step(CHAIN, TOKENS, 9)), StepRejected)
    assert worker.get_report().defect == "it is damaged"


@pytest.mark.parametrize("change", ["write", "free", "resize", "reload"])
def test_commands_that_change_weights_during_a_pass_are_not_damage(change):
    data, weights = b"\1" * 3 * CHUNK_BYTES, WeightBuffers(CpuDevice(2**24, 1))
    weights.allocate_buffer("a", len(data))
    weights.write_blob("a", 0, data, blake3(data).hexdigest())
    chunks = weights.verify_blobs()
    next(chunks)
    if change == "free":
        weights.free_buffer("a")
    elif change == "resize":
        weights.allocate_buffer("a", len(data) + 1)
    else:
        weights.write_buffer("a", CHUNK_BYTES, b"\2")
    next(chunks, None)
    if change == "reload":
        weights.write_blob("a", 0, data, blake3(data).hexdigest())
    assert not any([*chunks, *weights.verify_blobs()])


@pytest.mark.parametrize("cause", ["weights", "self-test"])
async def test_defect_is_found_and_persists(start_checks, start_worker, cause):
    client = await prepare_worker(await start_worker())
    await run_step(client)
    assert (await client.get_report()).defect is None
    if cause == "weights":
        buffer = SHARD.buffers[-1]
        flip_weight_bit(client.device, buffer.handle, 8 * buffer.size - 1)
    else:
        client.device.run_self_test = lambda: "0" * 64
    start_checks(client)
    defect = (await client.wait_for_report(lambda report: report.defect)).defect
    assert cause in defect
    await wait_until(lambda: not client.checkpoint_path.exists())
    assert (await client.send_hello(cluster_id="other")).defect == defect
    with pytest.raises(RemoteError, match=cause):
        await client.send_request(SetKvPool("pool", SHARD.kv_layout))


async def test_damaged_kv_is_found_and_is_not_a_defect(start_checks, start_worker):
    client = await prepare_worker(await start_worker(has_checkpoints=False))
    await run_step(client)
    states = await client.get_states()
    await wait_until(lambda: not client.get_cache().table.unsealed_blocks)
    flip_kv_bit(client.device, SHARD.kv_layout, 2)
    del states[2]
    start_checks(client)
    await client.wait_for_states(states)
    assert (await client.get_report()).defect is None
