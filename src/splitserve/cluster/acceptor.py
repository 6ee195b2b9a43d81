"""The proxy process that accepts connections at the nodes' advertised addresses.

It finds the node that opened each connection, and passes each direction to the sender's relay.
That lookup takes milliseconds, which is why this process carries no traffic.
"""

import json
import select
import socket
import sys
from dataclasses import dataclass
from functools import partial

from splitserve.cluster.event_loop import EventLoop
from splitserve.cluster.link_state import LinkState
from splitserve.cluster.ports import HOST
from splitserve.cluster.relay import send_stream
from splitserve.cluster.socket_owner import OwnerResolver, is_listening
from splitserve.cluster.stream import Peer

# Autotuning would let each socket absorb megabytes, which hides backpressure from the sender.
_SOCKET_BUFFER_BYTES = 128 * 1024


@dataclass(frozen=True)
class Route:
    """Connections to `listener` are relayed to `target_port`, where `node` listens."""

    listener: socket.socket
    node: int
    target_port: int


class Acceptor:
    def __init__(
        self, loop: EventLoop, links: LinkState, channel: socket.socket, relays: list[socket.socket]
    ) -> None:
        self._loop = loop
        self._links = links
        self._channel = channel
        self._relays = relays
        self._resolver = OwnerResolver(links)
        self._deferred_clients: dict[Peer, Route] = {}
        loop.watch_socket(channel, select.EPOLLIN, self._handle_state_change)

    def add_route(self, route: Route) -> None:
        route.listener.setblocking(False)
        self._loop.watch_socket(route.listener, select.EPOLLIN, partial(self._accept_client, route))

    def _accept_client(self, route: Route) -> None:
        try:
            connection, address = route.listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        is_down = not is_listening((HOST, route.target_port))
        if is_down and not self._links.has_silenced_link(route.node):
            connection.close()  # Every client is refused, so the frequent retries need no lookup.
            return
        node = self._resolver.find_node(address, route.listener.getsockname())
        if node is None:
            connection.close()
            return
        client = Peer(connection, node)
        if self._links.is_silenced(node, route.node):
            # The SYN would have been dropped, so the server must not see the connection yet.
            self._deferred_clients[client] = route
            self._loop.watch_socket(
                connection, select.EPOLLRDHUP, partial(self._drop_client, client)
            )
        else:
            self._connect_client(client, route)

    def _connect_client(self, client: Peer, route: Route) -> None:
        server = Peer(socket.socket(), route.node)
        with client.connection, server.connection:
            for connection in (client.connection, server.connection):
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _SOCKET_BUFFER_BYTES)
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_BYTES)
            server.connection.connect_ex((HOST, route.target_port))  # A refusal fails the read.
            for sender, receiver in ((client, server), (server, client)):
                send_stream(self._relays[sender.node % len(self._relays)], sender, receiver)

    def _drop_client(self, client: Peer) -> None:
        self._remove_deferred_client(client)
        client.connection.close()

    def _remove_deferred_client(self, client: Peer) -> None:
        del self._deferred_clients[client]
        self._loop.unwatch_socket(client.connection)

    def _handle_state_change(self) -> None:
        if not self._channel.recv(1):
            sys.exit()
        for client, route in list(self._deferred_clients.items()):
            if not self._links.is_silenced(client.node, route.node):
                self._remove_deferred_client(client)
                self._connect_client(client, route)


def main() -> None:
    state_descriptor, node_count, relay_descriptors, route_rows = json.loads(sys.argv[1])
    loop, links = EventLoop(), LinkState(state_descriptor, node_count)
    relays = [socket.socket(fileno=descriptor) for descriptor in relay_descriptors]
    acceptor = Acceptor(loop, links, socket.socket(fileno=sys.stdin.fileno()), relays)
    for descriptor, node, target_port in route_rows:
        acceptor.add_route(Route(socket.socket(fileno=descriptor), node, target_port))
    loop.run_forever()


if __name__ == "__main__":
    main()
