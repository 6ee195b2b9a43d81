"""Weights pass from worker to worker. Every test counts the bytes that each source sends."""

import asyncio
import random
from collections import Counter

import pytest

from splitserve.protocol.worker.blocks import FetchBlocks
from splitserve.protocol.worker.device import Data, ReadBlob
from splitserve.rpc.connection import Connection
from splitserve.rpc.endpoint import Endpoint
from splitserve.worker import commands
from splitserve.worker.weights import blob_downloader
from splitserve.worker.weights.blob_store import BLOB_DIRECTORY
from tests.helpers import wait_until
from tests.worker.core_harness import create_chain, create_step, list_keys

BLOB_SIZE = 400_000
BLOBS = [random.Random(seed).randbytes(BLOB_SIZE) for seed in range(3)]
DATA = BLOBS[0]
TOTAL_BYTES = len(BLOBS) * BLOB_SIZE


@pytest.fixture(autouse=True)
def disable_trials(monkeypatch):
    """A trial would change the byte counts on a slow machine."""
    monkeypatch.setattr(blob_downloader, "TRIAL_INTERVAL_S", 600)


@pytest.fixture
def get_sent_bytes(monkeypatch):
    """Return a function that counts the blob bytes that a worker has sent."""
    sent_bytes, send_reply = Counter(), Connection.send_reply

    def count_and_send(connection, request_id, message):
        if isinstance(message, Data):
            sent_bytes[connection._sender.incarnation] += len(message.data)
        send_reply(connection, request_id, message)

    monkeypatch.setattr(Connection, "send_reply", count_and_send)
    return lambda worker: sent_bytes[worker.member.incarnation]


class FaultyPeer:
    """Sends the first half of `DATA`, and passes each later request to `fault`."""

    def __init__(self, fault):
        self.sent_bytes = 0
        self.connections = []
        self._fault = fault

    def handle_open(self, connection):
        self.connections.append(connection)

    def handle_close(self, connection):
        pass

    def handle_message(self, connection, envelope):
        read = envelope.message
        data = DATA[read.offset : read.offset + read.size]
        if read.offset + read.size <= BLOB_SIZE // 2:
            self.sent_bytes += read.size
            connection.send_reply(envelope.request_id, Data(data))
        else:
            self._fault(connection, envelope.request_id, data)


@pytest.fixture
async def start_faulty_peer():
    listeners = []

    async def start_faulty_peer(fault):
        peer = FaultyPeer(fault)
        listeners.append(await Endpoint(ReadBlob, None).listen("127.0.0.1", 0, peer))
        peer.listener = listeners[-1]
        peer.address = f"127.0.0.1:{peer.listener.sockets[0].getsockname()[1]}"
        return peer

    yield start_faulty_peer
    for listener in listeners:
        listener.close()


def reply_later(connection, request_id, data):
    asyncio.get_running_loop().call_later(0.2, connection.send_reply, request_id, Data(data))


def intercept_reads(worker, handle_read):
    """Call `handle_read(read, send_reply)` for each request of `worker` to the model store."""
    handle_message = worker.handle_message

    def intercept_message(connection, envelope):
        handle_read(envelope.message, lambda: handle_message(connection, envelope))

    worker.handle_message = intercept_message


async def load_chain(workers, blobs):
    """Start the last worker first, so that each one asks a peer that has not begun to load."""
    addresses = [worker.address for worker in workers]
    await asyncio.gather(
        *(
            workers[index].load_blob(blob, peers=tuple(addresses[:index][::-1]))
            for index in reversed(range(len(workers)))
            for blob in blobs
        )
    )


async def test_store_and_each_worker_of_a_chain_send_every_blob_once(
    start_worker, get_sent_bytes, tmp_path
):
    workers = [await start_worker() for _ in range(6)]
    await load_chain(workers, BLOBS)
    assert [worker.served_bytes for worker in workers] == [TOTAL_BYTES] + 5 * [0]
    # A reader repeats the requests that followed one with an empty reply.
    expected_bytes = pytest.approx(5 * [TOTAL_BYTES] + [0], rel=0.2)
    assert list(map(get_sent_bytes, workers)) == expected_bytes
    assert {path.read_bytes() for path in (tmp_path / "5" / BLOB_DIRECTORY).iterdir()} == set(BLOBS)


async def test_bytes_are_passed_on_before_their_blob_is_complete(start_worker, get_sent_bytes):
    workers, withheld_replies = [await start_worker() for _ in range(3)], []

    def withhold_last_chunk(read, send_reply):
        if read.offset + read.size == BLOB_SIZE:
            withheld_replies.append(send_reply)
        else:
            send_reply()

    intercept_reads(workers[0], withhold_last_chunk)
    loading = asyncio.create_task(load_chain(workers, [DATA]))
    await wait_until(lambda: withheld_replies and get_sent_bytes(workers[1]))
    await asyncio.sleep(1.2 * blob_downloader.PEER_TIMEOUT_S)  # A waiting peer is not a dead one.
    withheld_replies.pop()()
    await loading
    assert [worker.served_bytes for worker in workers] == [BLOB_SIZE, 0, 0]


PEER_FAULTS = {
    "crash": lambda connection, request_id, data: connection.close(),
    "pause": lambda connection, request_id, data: None,
    "refusal": lambda connection, request_id, data: connection.send_error(request_id, "refused"),
    "wrong-size": lambda connection, request_id, data: reply_later(connection, request_id, b"1"),
}


@pytest.mark.parametrize("fault", PEER_FAULTS)
async def test_store_continues_where_a_failed_peer_stopped(start_worker, start_faulty_peer, fault):
    worker, peer = await start_worker(), await start_faulty_peer(PEER_FAULTS[fault])
    await worker.load_blob(DATA, peers=(peer.address,))
    assert BLOB_SIZE - peer.sent_bytes <= worker.served_bytes < BLOB_SIZE
    await worker.load_blob(BLOBS[1], peers=(peer.address,))
    assert len(peer.connections) == 1


async def test_next_peer_replaces_unreachable_ones(start_worker, start_faulty_peer, get_sent_bytes):
    worker, holder, dead = await start_worker(), await start_worker(), await start_faulty_peer(None)
    dead.listener.close()
    await holder.load_blob(DATA)
    await worker.load_blob(DATA, peers=(dead.address, "127.0.0.1:no-port", holder.address))
    assert (worker.served_bytes, get_sent_bytes(holder)) == (0, BLOB_SIZE)


@pytest.mark.parametrize("is_loading", [True, False], ids=["slow", "never-provisioned"])
async def test_faster_source_replaces_a_live_peer(
    start_worker, get_sent_bytes, monkeypatch, is_loading
):
    monkeypatch.setattr(blob_downloader, "TRIAL_INTERVAL_S", 1)
    monkeypatch.setattr(blob_downloader, "TRIAL_DURATION_S", 0.005)  # Too short for all blobs.
    peer, worker = await start_worker(), await start_worker()
    intercept_reads(peer, lambda read, send: asyncio.get_running_loop().call_later(0.5, send))
    loading = asyncio.create_task(load_chain([peer], BLOBS if is_loading else []))
    for blob in BLOBS:
        await worker.load_blob(blob, peers=(peer.address,))
    loading.cancel()
    assert get_sent_bytes(peer) < TOTAL_BYTES / 20


async def test_slow_store_does_not_break_the_chain(start_worker, monkeypatch):
    monkeypatch.setattr(blob_downloader, "TRIAL_INTERVAL_S", 1)
    monkeypatch.setattr(blob_downloader, "TRIAL_DURATION_S", 0.05)
    workers, loop = [await start_worker() for _ in range(4)], asyncio.get_running_loop()
    link_free_at = 0

    def send_over_shared_link(read, send_reply):
        nonlocal link_free_at
        link_free_at = max(link_free_at, loop.time()) + read.size / BLOB_SIZE  # One blob a second.
        loop.call_at(link_free_at, send_reply)

    for worker in workers:
        intercept_reads(worker, send_over_shared_link)
    await load_chain(workers, BLOBS)
    assert TOTAL_BYTES < sum(worker.served_bytes for worker in workers) < 1.25 * TOTAL_BYTES


async def test_damaged_blob_of_a_peer_is_replaced_along_the_chain(start_worker, tmp_path):
    holder, first, second = [await start_worker() for _ in range(3)]
    digest = await holder.load_blob(DATA)
    (tmp_path / "0" / BLOB_DIRECTORY / digest).write_bytes(bytes([DATA[0] ^ 1]) + DATA[1:])
    await asyncio.gather(
        second.load_blob(DATA, peers=(first.address,)),
        first.load_blob(DATA, peers=(holder.address,)),
    )
    assert first.served_bytes == BLOB_SIZE
    for directory in ("1", "2"):
        assert (tmp_path / directory / BLOB_DIRECTORY / digest).read_bytes() == DATA


@pytest.mark.parametrize("activity", ["idle", "lacks-blob", "steps", "kv"])
async def test_loaded_worker_sends_weights_only_while_its_link_is_idle(
    start_worker, get_sent_bytes, monkeypatch, activity
):
    monkeypatch.setattr(commands, "MIN_IDLE_S", 600)
    holder, replica, worker = [await start_worker() for _ in range(3)]
    chain = create_chain([0])
    for copy in (holder, replica):
        await copy.load_layers()
        await copy.configure_worker([holder, replica])
    if activity != "lacks-blob":
        await holder.load_blob(DATA)
    if activity in ("steps", "kv"):
        runner = holder if activity == "steps" else replica
        runner.send_message(create_step(chain, [1, 2], route=(runner.worker_id,), block_size=16))
        await runner.get_event()
    if activity == "kv":
        holder.send_message(FetchBlocks(replica.worker_id, list_keys(chain), (0, 6)))
        await holder.wait_for_states(await replica.get_states())
    await worker.load_blob(DATA, peers=(holder.address,))
    expected_bytes = (BLOB_SIZE, 0) if activity == "idle" else (0, BLOB_SIZE)
    assert (get_sent_bytes(holder), worker.served_bytes) == expected_bytes
