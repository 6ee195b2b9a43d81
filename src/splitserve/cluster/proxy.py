"""A proxy process: accepts connections at nodes' advertised addresses and relays them."""

import json
import os
import resource
import select
import socket
import sys
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from splitserve.cluster.event_loop import EventLoop
from splitserve.cluster.link_state import LinkState
from splitserve.cluster.ports import HOST
from splitserve.cluster.socket_owner import OwnerResolver
from splitserve.cluster.stream import Peer, Stream

# Autotuning would let each socket absorb megabytes, which hides backpressure from the sender.
_SOCKET_BUFFER_BYTES = 128 * 1024


@dataclass(frozen=True)
class Route:
    """Connections to `listener` are relayed to `target_port`, where `node` listens."""

    listener: socket.socket
    node: int
    target_port: int


class Proxy:
    def __init__(self, loop: EventLoop, links: LinkState, routes: list[Route]) -> None:
        self._loop = loop
        self._links = links
        self._streams: set[Stream] = set()
        self._silenced_clients: dict[Peer, Route] = {}
        # A lookup reads /proc for milliseconds, so it runs outside the event loop.
        self._resolver = OwnerResolver(links)
        self._lookup_executor = ThreadPoolExecutor(1)
        self._lookups: deque[tuple[Future[int | None], socket.socket, Route]] = deque()
        self._lookup_event = os.eventfd(0)
        loop.watch_descriptor(self._lookup_event, select.EPOLLIN, self._finish_lookups)
        loop.watch_descriptor(sys.stdin.fileno(), select.EPOLLIN, self._handle_state_change)
        for route in routes:
            route.listener.setblocking(False)
            accept_client = partial(self._accept_client, route)
            loop.watch_descriptor(route.listener.fileno(), select.EPOLLIN, accept_client)

    def _accept_client(self, route: Route) -> None:
        try:
            connection, address = route.listener.accept()
        except (BlockingIOError, ConnectionAbortedError):
            return
        server_address = route.listener.getsockname()
        lookup = self._lookup_executor.submit(self._resolver.find_node, address, server_address)
        self._lookups.append((lookup, connection, route))
        lookup.add_done_callback(lambda _: os.eventfd_write(self._lookup_event, 1))

    def _finish_lookups(self) -> None:
        os.eventfd_read(self._lookup_event)
        while self._lookups and self._lookups[0][0].done():
            lookup, connection, route = self._lookups.popleft()
            node = lookup.result()
            if node is None:
                connection.close()
            elif self._links.is_silenced(node, route.node):
                self._defer_client(Peer(connection, node), route)
            else:
                self._connect_client(Peer(connection, node), route)

    def _connect_client(self, client: Peer, route: Route) -> None:
        server = Peer(socket.socket(), route.node)
        for peer in (client, server):
            peer.connection.setblocking(False)
            peer.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            peer.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _SOCKET_BUFFER_BYTES)
            peer.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _SOCKET_BUFFER_BYTES)
        server.connection.connect_ex((HOST, route.target_port))  # A refusal fails the first read.
        Stream.connect_peers(self._loop, self._links, self._streams, client, server)

    def _defer_client(self, client: Peer, route: Route) -> None:
        """Hide a new connection from the server while its SYN would be dropped."""
        self._silenced_clients[client] = route
        handler = partial(self._drop_closed_client, client)
        self._loop.watch_descriptor(client.connection.fileno(), select.EPOLLRDHUP, handler)

    def _drop_closed_client(self, client: Peer) -> None:
        self._remove_deferred_client(client)
        client.connection.close()

    def _remove_deferred_client(self, client: Peer) -> None:
        del self._silenced_clients[client]
        self._loop.unwatch_descriptor(client.connection.fileno())

    def _handle_state_change(self) -> None:
        """The launcher writes a byte to standard input after each change of the link state."""
        if not os.read(sys.stdin.fileno(), 4096):
            sys.exit()
        for stream in list(self._streams):
            stream.handle_state_change()
        for client, route in list(self._silenced_clients.items()):
            if not self._links.is_silenced(client.node, route.node):
                self._remove_deferred_client(client)
                self._connect_client(client, route)


def main() -> None:
    state_descriptor, node_count, route_rows = json.loads(sys.argv[1])
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    routes = [Route(socket.socket(fileno=fileno), node, port) for fileno, node, port in route_rows]
    loop = EventLoop()
    Proxy(loop, LinkState(state_descriptor, node_count), routes)
    loop.run_forever()


if __name__ == "__main__":
    main()
