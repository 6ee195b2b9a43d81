"""An emulated network whose sockets the test holds on behalf of stub nodes."""

import contextlib
import random
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from splitserve.cluster.acceptor import Route
from splitserve.cluster.network import Network
from splitserve.cluster.ports import HOST

SOCKET_TIMEOUT_S = 30

# A stub node keeps each socket that it receives open, which makes it that socket's owner.
_OWNER_CODE = """
import socket
channel = socket.socket(fileno=0)
while socket.recv_fds(channel, 1, 1)[0]:
    channel.send(b"k")
"""


class NetworkFixture(contextlib.ExitStack):
    def __init__(self, node_count: int, relay_count: int) -> None:
        super().__init__()
        self.servers = [self._create_server() for _ in range(node_count)]
        self.routes = [
            Route(self._create_server(), node, server.getsockname()[1])
            for node, server in enumerate(self.servers)
        ]
        self.network = Network(node_count, self.routes, relay_cores=[None] * relay_count)
        self.callback(self.network.close)
        self._channels = [self._start_owner(node) for node in range(node_count)]

    def open_client(self, source: int, destination: int) -> socket.socket:
        client = self.enter_context(socket.socket())
        socket.send_fds(self._channels[source], [b"s"], [client.fileno()])
        self._channels[source].recv(1)
        _configure_socket(client)
        client.connect(self.routes[destination].listener.getsockname())
        return client

    def accept_client(self, destination: int) -> socket.socket:
        server = self.enter_context(self.servers[destination].accept()[0])
        _configure_socket(server)
        return server

    def connect_nodes(self, source: int, destination: int) -> tuple[socket.socket, socket.socket]:
        return self.open_client(source, destination), self.accept_client(destination)

    def _create_server(self) -> socket.socket:
        server = self.enter_context(socket.create_server((HOST, 0)))
        server.settimeout(SOCKET_TIMEOUT_S)
        return server

    def _start_owner(self, node: int) -> socket.socket:
        channel, child_channel = socket.socketpair()
        with child_channel:
            command = [sys.executable, "-S", "-c", _OWNER_CODE]
            owner = subprocess.Popen(command, stdin=child_channel, start_new_session=True)
        self.callback(owner.wait)
        self.callback(owner.kill)
        self.network.set_process_group(node, owner.pid)
        return self.enter_context(channel)


def _configure_socket(connection: socket.socket) -> None:
    connection.settimeout(SOCKET_TIMEOUT_S)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


def receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    received = bytearray()
    while len(received) < byte_count:
        data = connection.recv(min(byte_count - len(received), 2**16))
        assert data, f"connection closed after {len(received)} of {byte_count} bytes"
        received += data
    return bytes(received)


def measure_transfers(pairs, byte_count):
    """Send `byte_count` bytes over each (sender, receiver) pair at once. Return the seconds."""
    data = random.Random(0).randbytes(byte_count)
    started_at = time.monotonic()
    with ThreadPoolExecutor(2 * len(pairs)) as executor:
        for sender, _ in pairs:
            executor.submit(sender.sendall, data)
        results = [executor.submit(receive_bytes, receiver, byte_count) for _, receiver in pairs]
        assert all(result.result() == data for result in results)
    return time.monotonic() - started_at
