import itertools
import random

import pytest

from splitserve.protocol.peer import KvAppend, KvRead, KvReadReply
from splitserve.protocol.worker.blocks import BlockCopy, CopyBlocks, DropBlocks, FetchBlocks
from splitserve.protocol.worker.layers import AssignLayers
from splitserve.protocol.worker.steps import StepResult
from splitserve.rpc import pacing
from splitserve.tensor.device import KvLayout
from splitserve.worker.replication.stream import ACK_INTERVAL_BYTES, MIN_WINDOW_BYTES
from tests.worker.core_harness import (
    ALL_LAYERS,
    LAYOUT,
    FakeNetwork,
    compute_reference,
    compute_reference_kv,
    create_chain,
    create_step,
    decode_states,
    list_keys,
)

LARGE_KV = KvLayout(block_count=40, block_size=64, layer_count=14, head_count=1, head_size=40)
LINK_BYTES_PER_S = 5e6


def submit_prefill(worker, blocks):
    for block in blocks:
        worker.send_command(create_step(create_chain([block]), [block] * 64, block_size=64))


def count_kv_bytes(messages):
    return sum(len(m.payload.data) for m in messages if isinstance(m, KvAppend | KvReadReply))


def test_gap_is_not_applied_and_fetch_rejoins_the_stream():
    network, chain, tokens = FakeNetwork(), create_chain([0, 1, 2]), list(range(12))
    source, replica = network.workers
    source.run_step(create_step(chain, tokens[:5]))
    network.packets.clear()
    source.run_step(create_step(chain, tokens[:6], 5))
    network.deliver_packets()
    assert replica.get_states() == {}
    replica.send_command(FetchBlocks(0, list_keys(chain), ALL_LAYERS))
    for position in range(6, 11):
        source.run_step(create_step(chain, tokens[: position + 1], position))
        network.deliver_packet(network.packets.popleft())
    network.deliver_packets()
    result = replica.run_step(create_step(chain, tokens, 11, route=(1,)))
    assert result.outputs == compute_reference(tokens)[-1]


def test_repeated_fetch_batches_tails_and_reads_each_once():
    layout = KvLayout(200, 4, 14, 1, 4)
    network = FakeNetwork(layout=layout)
    source, replica = network.workers
    for block in range(200):
        source.run_step(create_step(create_chain([block]), [block]))
    network.packets.clear()
    fetch, messages = FetchBlocks(0, [(block, 1) for block in range(200)], (0, 14)), []
    for _ in range(3):
        replica.send_command(fetch)
        network.now += 0.001
        messages.append(network.deliver_packet(network.packets.popleft()))
    messages += network.deliver_packets()
    assert replica.get_states() == source.get_states()
    assert not any(item._queue for item in replica.core.replica.fetcher._fetchers.values())
    assert count_kv_bytes(messages) == 200 * layout.token_bytes
    read_count = sum(isinstance(message, KvRead) for message in messages)
    # The pacer's request size sets the count. The first few reads are smaller.
    assert read_count <= count_kv_bytes(messages) / pacing.MIN_WINDOW_BYTES + 4


def test_saturated_link_slows_steps_and_loses_no_kv():
    network = FakeNetwork(layout=LARGE_KV)
    source, replica = network.workers
    submit_prefill(source, range(40))
    while source.runs or network.packets:
        source.finish_runs()
        assert len(source.get_states()) - len(replica.get_states()) <= 5
        packet = network.packets.popleft()
        network.advance_time(2 * count_kv_bytes([packet[1]]) / LINK_BYTES_PER_S)  # Half the link.
        network.deliver_packet(packet)
    assert replica.get_states() == dict.fromkeys(range(40), (1, 64))


def test_silent_replica_gets_one_window_and_the_stream_resumes():
    network = FakeNetwork(layout=LARGE_KV)
    source, replica = network.workers
    submit_prefill(source, range(39))
    for _ in range(5):
        network.advance_time(0.02)
        source.finish_runs()
    assert len(source.events) == 39
    network.advance_time(1.0)
    sent_bytes = count_kv_bytes(packet[1] for packet in network.packets)
    assert sent_bytes <= MIN_WINDOW_BYTES + ACK_INTERVAL_BYTES
    network.packets.clear()  # The connection is reset.
    network.advance_time(0.2)
    assert count_kv_bytes(network.deliver_packets()) == 0
    submit_prefill(source, [39])
    source.finish_runs()
    network.deliver_packets()
    assert replica.get_states() == {39: (1, 64)}


def test_short_pause_loses_no_kv_of_a_large_step():
    network = FakeNetwork(layout=LARGE_KV)
    source, replica = network.workers
    source.run_step(create_step(create_chain(range(10)), range(640), block_size=64))
    network.advance_time(0.2)
    network.deliver_packets()
    assert replica.get_states() == source.get_states()


class RandomCoordinator:
    """Issues commands regardless of what the workers hold, and reuses blocks that are in use."""

    def __init__(self, generator):
        self.generator = generator
        self.sequences = []
        self.expected_outputs = []
        self.expected_kv = {}  # By generation.
        self.generations = itertools.count(1, 3)
        self.add_sequence([], [])

    def add_sequence(self, shared_chain, shared_tokens):
        unused = sorted(set(range(LAYOUT.block_count)) - {header.block for header in shared_chain})
        blocks = self.generator.sample(unused, 3 - len(shared_chain))
        parent = shared_chain[-1] if shared_chain else None
        chain = shared_chain + create_chain(blocks, next(self.generations), parent)
        tokens = shared_tokens + self.generator.choices(range(1000), k=12 - len(shared_tokens))
        kv = compute_reference_kv(tokens)
        for depth, header in enumerate(chain):
            self.expected_kv[header.generation] = kv[4 * depth : 4 * depth + 4]
        self.sequences = [*self.sequences[-2:], (chain, tokens)]
        return chain

    def create_command(self, worker_id):
        generator = self.generator
        chain, tokens = generator.choice(self.sequences)
        (kind,) = generator.choices(["step", "fetch", "fork", "drop", "assign"], [30, 4, 2, 1, 1])
        if kind == "fetch":
            layers = generator.choice([ALL_LAYERS, (0, 1), (1, 2)])
            return FetchBlocks(generator.randrange(3), list_keys(chain), layers)
        if kind == "assign":
            return AssignLayers(0, generator.choice([[0], [1], *4 * [[0, 1]]]))
        if kind == "drop":
            return DropBlocks([generator.choice(list_keys(chain))])
        if kind == "fork":
            depth, offset = generator.randrange(3), generator.randrange(4)
            target = self.add_sequence(chain[:depth], tokens[: 4 * depth + offset])[depth]
            return CopyBlocks([BlockCopy(*list_keys(chain)[depth], offset, target)])
        end, step_id = generator.randint(1, 12), len(self.expected_outputs)
        self.expected_outputs.append(compute_reference(tokens)[end - 1])
        start = generator.randrange(end)
        return create_step(chain, tokens[:end], start, route=(worker_id,), step_id=step_id)


@pytest.mark.parametrize("seed", range(40))
def test_valid_kv_is_correct_under_loss_reordering_and_duplication(seed):
    generator, network = random.Random(seed), FakeNetwork(3)
    coordinator = RandomCoordinator(generator)
    for _ in range(2000):
        worker, choice = generator.choice(network.workers), generator.random()
        if choice < 0.25:
            worker.send_command(coordinator.create_command(worker.member.worker_id))
        elif choice < 0.35 and worker.runs:
            worker.device.run_graphs(*worker.runs[0])  # Kernels write before the core has a result.
        elif choice < 0.55 and worker.runs:
            worker.finish_run()
        elif choice < 0.95 and network.packets:
            network.packets.rotate(generator.randrange(len(network.packets)))
            packet = network.packets[0] if generator.random() < 0.2 else network.packets.popleft()
            if generator.random() < 0.7:
                network.deliver_packet(packet)
        else:
            network.advance_time(0.05)
        for layer in () if worker.runs else range(LAYOUT.layer_count):
            states = decode_states(worker.get_report().block_states, layer)
            for block, (generation, length) in states.items():
                expected = b"".join(coordinator.expected_kv[generation][:length])
                assert worker.device.pool[block, :length, layer].tobytes() == expected
    events = [event for worker in network.workers for event in worker.events]
    results = [event for event in events if isinstance(event, StepResult)]
    assert results
    for result in results:
        assert result.outputs == coordinator.expected_outputs[result.step_id]
