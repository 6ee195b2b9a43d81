"""A connection with heartbeats is replaced when it is silent, although TCP reports no error."""

import asyncio

from splitserve.rpc.connection import RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.pool import PooledEndpoint
from tests.helpers import wait_until


class ConnectionRecorder(RepliesOnly):
    def __init__(self):
        self.connections = []

    def handle_open(self, connection):
        self.connections.append(connection)


class EchoHandler(ConnectionRecorder):
    def handle_message(self, connection, envelope):
        connection.send_message(envelope.message)


class HeartbeatHandler(EchoHandler):
    def handle_open(self, connection):
        super().handle_open(connection)
        connection.send_message(1)


async def test_only_a_connection_that_lacks_its_heartbeats_is_replaced(monkeypatch):
    monkeypatch.setattr("splitserve.rpc.connection.SILENCE_CHECK_INTERVAL_S", 0.01)
    endpoint, reasons = Endpoint(int, None), []
    silent, idle, active = ConnectionRecorder(), ConnectionRecorder(), HeartbeatHandler()
    server = await endpoint.listen("127.0.0.1", 0, EchoHandler())
    address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    connectors = asyncio.gather(
        endpoint.maintain_connection(address, silent, reasons.append, has_heartbeats=True),
        endpoint.maintain_connection(address, active, has_heartbeats=True),
        endpoint.maintain_connection(address, idle),
        return_exceptions=True,
    )
    try:
        await wait_until(lambda: len(silent.connections) >= 3)
    finally:
        connectors.cancel()
        await asyncio.gather(connectors, return_exceptions=True)
        server.close()
    assert set(reasons) == {"it does not answer"}
    assert len(idle.connections) == len(active.connections) == 1


async def test_silent_spare_connection_is_replaced(monkeypatch):
    monkeypatch.setattr("splitserve.rpc.pool.SILENCE_CHECK_INTERVAL_S", 0.01)
    endpoint, peer = PooledEndpoint(int, None), ConnectionRecorder()
    server = await endpoint.listen("127.0.0.1", 0, peer)
    endpoint.set_addresses([f"127.0.0.1:{server.sockets[0].getsockname()[1]}"])
    try:
        await wait_until(lambda: len(peer.connections) >= 2)
        assert not peer.connections[0].is_open
    finally:
        endpoint.set_addresses([])
        server.close()
