"""A worker's certificate gives no control over another worker."""

import asyncio

import pytest

from splitserve.protocol.peer import ToWorker
from splitserve.protocol.worker.blocks import DropBlocks
from splitserve.protocol.worker.connection import AttachScheduler, CheckLiveness, Hello
from splitserve.protocol.worker.device import (
    AllocateBuffer,
    CopyTensor,
    Done,
    FreeBuffer,
    GetTensor,
    LoadBlob,
    SetTensor,
)
from splitserve.protocol.worker.layers import DefineLayer, SetKvPool
from splitserve.protocol.worker.reports import Poll
from splitserve.rpc.connection import RemoteError, RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import FrameDecoder
from tests.helpers import TIMEOUT_S
from tests.rpc.roles import create_roles
from tests.worker.socket_harness import WorkerClient

WEIGHTS = b"weights"
READ_WEIGHTS = GetTensor("a", 0, len(WEIGHTS))


@pytest.fixture
def roles(tmp_path):
    return create_roles(tmp_path / "credentials")


@pytest.fixture
async def workers(start_worker, roles):
    """The coordinator's clients of two members. The first member holds `WEIGHTS`."""
    clients = [await start_worker(role_credentials=roles) for _ in range(2)]
    for client in clients:
        await client.configure_worker(clients)
    await clients[0].send_request(AllocateBuffer("a", len(WEIGHTS)))
    await clients[0].send_request(SetTensor("a", 0, WEIGHTS))
    return clients


async def connect_as_worker(target, roles, incarnation=None):
    peer = WorkerClient(target.address, incarnation=incarnation, credentials=roles["worker"])
    peer.endpoint.set_epoch(1)
    return await peer.connect()


async def test_member_cannot_take_control_or_write_weights(workers, roles):
    target, member = workers
    peer = await connect_as_worker(target, roles, member.member.incarnation)
    for request in (Hello("cluster", 99), AttachScheduler(1, target.member.incarnation, "")):
        with pytest.raises(RemoteError, match="requires the certificate of a coordinator"):
            await peer.send_request(request)
    for request in (
        SetTensor("a", 0, b"x"),
        CopyTensor("a", 1, "a", 0, 1),
        LoadBlob("0" * 64, 1, "a"),
        AllocateBuffer("a", 1),
        FreeBuffer("a"),
        SetKvPool("", None),
        DefineLayer(0, b"", ()),
    ):
        with pytest.raises(RemoteError, match="not allowed"):
            await peer.send_request(request)
    assert (await target.send_request(READ_WEIGHTS)).data == WEIGHTS
    await target.send_hello(term=1)  # The refused term was not recorded.


@pytest.mark.parametrize("message", [Poll(1, 0, []), DropBlocks([])])
async def test_control_message_from_a_member_closes_its_connection(workers, roles, message):
    target, member = workers
    peer = await connect_as_worker(target, roles, member.member.incarnation)
    peer.send_message(message)
    await asyncio.wait_for(peer.connection.wait_closed(), TIMEOUT_S)
    assert (await target.get_report()).configuration_version == 1


async def test_nonmember_reads_no_buffer_and_learns_no_incarnation(workers, roles, monkeypatch):
    class RefusingSource(RepliesOnly):
        def handle_message(self, connection, envelope):
            download_stamps.append(envelope.incarnation)
            connection.send_error(envelope.request_id, "no blob")

    def record_frame(decoder):
        if envelope := decode_frame(decoder):
            reply_stamps.append(envelope.incarnation)
        return envelope

    target, download_stamps, reply_stamps = workers[0], [], []
    endpoint = Endpoint(ToWorker, roles["worker"])
    listener = await endpoint.listen("127.0.0.1", 0, RefusingSource())
    await target.load_blob(b"blob", peers=(f"127.0.0.1:{listener.sockets[0].getsockname()[1]}",))
    listener.close()
    assert set(download_stamps) == {0}

    decode_frame = FrameDecoder.decode_frame
    monkeypatch.setattr(FrameDecoder, "decode_frame", record_frame)
    peer = await connect_as_worker(target, roles, incarnation=7)
    with pytest.raises(RemoteError, match="current member"):
        await peer.send_request(READ_WEIGHTS)
    assert reply_stamps == [7, 0]  # The request, then the reply.


async def test_members_reach_each_other(workers):
    source, target = workers
    await target.send_request(AllocateBuffer("a", len(WEIGHTS)))
    await target.send_request(CopyTensor("a", 0, "a", 0, len(WEIGHTS), peer=source.worker_id))
    assert (await target.send_request(READ_WEIGHTS)).data == WEIGHTS


async def test_standby_checks_liveness_without_taking_control(workers, roles):
    standby = await WorkerClient(workers[0].address, credentials=roles["coordinator"]).connect()
    assert await standby.send_request(CheckLiveness()) == Done()
    assert (await workers[0].send_request(READ_WEIGHTS)).data == WEIGHTS


async def test_scheduler_attaches_but_cannot_take_control(workers, roles):
    target = workers[0]
    scheduler = await WorkerClient(target.address, credentials=roles["scheduler"]).connect()
    assert await scheduler.send_request(AttachScheduler(1, target.member.incarnation, "")) == Done()
    with pytest.raises(RemoteError, match=r"requires the certificate of a coordinator$"):
        await scheduler.send_request(Hello("cluster", 99))
    with pytest.raises(RemoteError, match="not allowed"):
        await scheduler.send_request(SetTensor("a", 0, b"x"))
    assert (await target.send_request(READ_WEIGHTS)).data == WEIGHTS
