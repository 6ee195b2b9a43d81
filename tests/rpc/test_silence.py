"""Both ends close a connection that is silent, although TCP reports no error."""

import asyncio
import contextlib

import pytest

from splitserve.rpc import connection as connection_module
from splitserve.rpc.connection import RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.pool import PooledEndpoint
from splitserve.rpc.tls import create_credentials
from tests.helpers import wait_until

HOST = "127.0.0.1"


class ConnectionRecorder(RepliesOnly):
    def __init__(self):
        self.connections, self.messages = [], []

    def handle_open(self, connection):
        self.connections.append(connection)

    def handle_message(self, connection, envelope):
        self.messages.append(envelope.message)


class CorruptingProxy:
    """Adds 8 KiB to the length of the first TLS record after `corrupted_sender` is set."""

    def __init__(self, server_port):
        self.server_port, self.corrupted_sender = server_port, None

    async def serve_client(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(HOST, self.server_port)
        await asyncio.gather(
            self.copy_stream("client", client_reader, server_writer),
            self.copy_stream("server", server_reader, client_writer),
        )

    async def copy_stream(self, sender, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := bytearray(await reader.read(2**16)):
                if sender == self.corrupted_sender:
                    data[3] ^= 0x20
                    self.corrupted_sender = None
                writer.write(data)


@pytest.fixture(autouse=True)
def shorten_check_interval(monkeypatch):
    monkeypatch.setattr(connection_module, "LIVENESS_CHECK_INTERVAL_S", 0.05)


def get_port(server):
    return server.sockets[0].getsockname()[1]


async def start_silent_server():
    async def discard_input(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            await reader.read()

    return await asyncio.start_server(discard_input, HOST, 0)


@contextlib.asynccontextmanager
async def maintain_connection(endpoint, server):
    handler, address = ConnectionRecorder(), f"{HOST}:{get_port(server)}"
    connector = asyncio.create_task(endpoint.maintain_connection(address, handler))
    try:
        await wait_until(lambda: handler.connections)
        yield handler
    finally:
        connector.cancel()
        await asyncio.wait([connector])
        server.close()


@pytest.mark.parametrize("sender_name", ["client", "server"])
async def test_link_recovers_from_a_flipped_tls_record_length(tmp_path, sender_name):
    endpoint, peer = Endpoint(int, create_credentials(tmp_path)), ConnectionRecorder()
    with contextlib.closing(await endpoint.listen(HOST, 0, peer)) as server:
        proxy = CorruptingProxy(get_port(server))
        proxy_server = await asyncio.start_server(proxy.serve_client, HOST, 0)
        async with maintain_connection(endpoint, proxy_server) as client:
            await wait_until(lambda: peer.connections)
            sender, receiver = (client, peer) if sender_name == "client" else (peer, client)
            sender.connections[0].send_message(1)
            await wait_until(lambda: receiver.messages)

            proxy.corrupted_sender = sender_name
            sender.connections[0].send_message(2)
            await wait_until(lambda: len(client.connections) == len(peer.connections) == 2)
            assert receiver.connections[0].close_reason == "it does not answer"

            sender.connections[1].send_message(3)
            await wait_until(lambda: receiver.messages == [1, 3])


async def test_idle_connection_outlasts_silent_ones():
    endpoint, peer = Endpoint(int, None), ConnectionRecorder()
    async with (
        maintain_connection(endpoint, await endpoint.listen(HOST, 0, peer)) as idle,
        maintain_connection(endpoint, await start_silent_server()) as silent,
    ):
        await wait_until(lambda: len(silent.connections) >= 3)
        assert silent.connections[0].close_reason == "it does not answer"
        assert idle.connections[0].is_open
        assert idle.messages == peer.messages == []


async def test_silent_spare_connection_is_replaced():
    endpoint = PooledEndpoint(int, None)
    with contextlib.closing(await start_silent_server()) as server:
        address = f"{HOST}:{get_port(server)}"
        endpoint.set_addresses([address])
        try:
            await wait_until(lambda: endpoint._spares)
            with pytest.raises(ConnectionError, match="it does not answer"):
                await endpoint.send_request(address, 1)
            await wait_until(lambda: endpoint._spares[address].is_open)
        finally:
            endpoint.set_addresses([])
