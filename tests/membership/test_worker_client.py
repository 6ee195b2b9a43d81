"""The events that a worker's handshake produces."""

import asyncio

import pytest

from splitserve.membership.events import WorkerConnected, WorkerDisconnected
from splitserve.membership.provisioning.worker_client import ClientContext, WorkerClient
from splitserve.protocol.worker.connection import Hello, WorkerInfo
from splitserve.protocol.worker.unions import FromWorker
from splitserve.rpc.connection import RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.tensor.self_test import EXPECTED_DIGEST
from tests.helpers import TIMEOUT_S


class FakeWorker(RepliesOnly):
    def __init__(self, defect):
        self._info = WorkerInfo(7, 1000, 0, EXPECTED_DIGEST, {}, None, 0, False, defect)

    def handle_message(self, connection, envelope):
        connection.send_reply(envelope.request_id, self._info)


@pytest.mark.parametrize(
    ("defect", "expected"),
    [
        (None, WorkerConnected(0, incarnation=7, memory_limit=1000)),
        ("damaged", WorkerDisconnected(0, "damaged", is_refused=True, defective_incarnation=7)),
    ],
)
async def test_handshake_reports_the_process(defect, expected):
    events = asyncio.Queue()
    listener = await Endpoint(Hello, None).listen("127.0.0.1", 0, FakeWorker(defect))
    async with listener, asyncio.TaskGroup() as tasks:
        endpoint, hello = Endpoint(FromWorker, None), Hello("cluster", 1)
        context = ClientContext(endpoint, hello, None, [], tasks, events.put_nowait)
        client = WorkerClient(0, f"127.0.0.1:{listener.sockets[0].getsockname()[1]}", context)
        assert await asyncio.wait_for(events.get(), TIMEOUT_S) == expected
        client.close()
