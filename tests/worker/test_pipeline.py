"""Two shards with two copies each, on real sockets and kernels."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from splitserve.model.reference import Reference
from splitserve.protocol.message import pack_records
from splitserve.protocol.peer import KV_RANGE, KvAppend, KvPayload
from splitserve.protocol.worker.blocks import FetchBlocks
from splitserve.protocol.worker.device import Done
from splitserve.protocol.worker.steps import SEGMENT
from splitserve.rpc.connection import RemoteError
from splitserve.tensor.executor import CpuRun
from tests.helpers import flip_bit
from tests.worker.core_harness import create_chain, create_step, list_keys
from tests.worker.socket_harness import MODEL_LAYOUT, WorkerClient

MODEL = "synthetic:tiny"
BLOCK_SIZE = 16
CHAIN = create_chain([5, 2, 7, 0])
SHARDS = (0, 3), (3, 6)
PROMPT = list(range(100, 140))


@pytest.fixture(scope="module")
def expected_tokens():
    body = {"prompt": PROMPT, "max_tokens": 12, "temperature": 0, "ignore_eos": True}
    return PROMPT + Reference(MODEL, 1).complete_request(body)["token_ids"]


@pytest.fixture
async def clients(start_worker):
    clients = [await start_worker() for _ in range(4)]
    await asyncio.gather(*(c.load_layers(range(*SHARDS[c.worker_id % 2])) for c in clients))
    return clients


async def connect_workers(clients, *, has_streaming):
    for client in clients:
        replicas = [client.worker_id ^ 2] if has_streaming else []
        await client.configure_worker(clients, replicas, successors=[1, 3])
    for sender, receiver in [(0, 1), (0, 2), (1, 3), (2, 3)]:
        await clients[sender].wait_for_link(clients[receiver])


async def generate_tokens(clients, route, tokens, start, token_count):
    for _ in range(token_count):
        step = create_step(CHAIN, tokens, start, route=route, block_size=BLOCK_SIZE)
        clients[route[0]].send_message(step)
        result = await clients[route[-1]].get_event()
        start, tokens = len(tokens), tokens + np.frombuffer(result.outputs, np.int32).tolist()
    return tokens


@pytest.mark.parametrize("has_streaming", [True, False])
async def test_other_copy_continues_from_replicated_kv(clients, expected_tokens, has_streaming):
    await connect_workers(clients, has_streaming=has_streaming)
    tokens = await generate_tokens(clients, (0, 1), PROMPT, 0, 6)
    for source, replica in zip(clients[:2], clients[2:], strict=True):
        if not has_streaming:
            replica.send_message(
                FetchBlocks(source.worker_id, list_keys(CHAIN), SHARDS[source.worker_id])
            )
        await replica.wait_for_states(await source.get_states())
    assert await generate_tokens(clients, (2, 3), tokens, len(tokens) - 1, 6) == expected_tokens


@pytest.mark.parametrize("kind", ["activations", "kv"])
@pytest.mark.parametrize("is_fenced", [True, False])
async def test_altered_data_is_used_only_without_the_fence(
    clients, expected_tokens, kind, is_fenced
):
    await connect_workers(clients, has_streaming=False)
    receiver, header = clients[3], CHAIN[0]
    if is_fenced:
        await receiver.configure_worker(clients[1:], epoch=2)
    if kind == "activations":
        step = create_step(
            CHAIN, PROMPT[:BLOCK_SIZE], route=(0, 3), stage_index=1, block_size=BLOCK_SIZE
        )
        message = replace(step, inputs=np.ones((BLOCK_SIZE, 160), np.float32).tobytes())
    else:
        ranges = pack_records([(header.block, header.generation, 0, BLOCK_SIZE)], KV_RANGE)
        data = np.ones(BLOCK_SIZE * 3 * MODEL_LAYOUT.layer_token_bytes // 2, np.float16).tobytes()
        pool_id = xxh3_64_intdigest(b"pool")
        message = KvAppend(KvPayload(pool_id, SHARDS[1], [header], ranges, data), 0)
    peer = await WorkerClient(receiver.address, incarnation=clients[0].member.incarnation).connect()
    peer.endpoint.set_epoch(1)
    peer.send_message(message)
    with pytest.raises(RemoteError):  # The reply shows that the worker has handled `message`.
        await peer.send_request(Done())
    if kind == "activations" and not is_fenced:
        await receiver.get_event()
    assert (await generate_tokens(clients, (2, 3), PROMPT, 0, 12) == expected_tokens) == is_fenced


async def test_traces_of_two_routes_differ_from_the_hop_that_miscomputes(clients):
    async def get_trace(route, trace=b""):
        step = create_step(CHAIN, PROMPT, route=route, block_size=BLOCK_SIZE)
        segments = np.frombuffer(step.segments, SEGMENT).copy()
        segments["is_sampled"][0] = True
        step.segments, step.sampling = segments.tobytes(), step.sampling * 2
        clients[route[0]].send_message(replace(step, trace=trace))
        result = await clients[route[-1]].get_event()
        return result.trace and np.frombuffer(result.trace, np.uint64).reshape(2, 2)

    await connect_workers(clients, has_streaming=False)
    assert await get_trace((0, 1), trace=None) is None
    expected = await get_trace((0, 1))
    assert (await get_trace((2, 3)) == expected).all()
    prepare_run = clients[2].device.prepare_run

    def prepare_faulty_run(*arguments):
        run = prepare_run(*arguments)
        faulty_run = Mock(CpuRun, address=run.address)
        faulty_run.read_outputs = lambda status: flip_bit(run.read_outputs(status), -32)
        return faulty_run

    clients[2].device.prepare_run = prepare_faulty_run
    assert (await get_trace((2, 3)) == expected)[0].tolist() == [True, False]
