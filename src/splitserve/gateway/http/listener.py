"""Accepts connections, and closes the oldest idle one when there are too many.

A connection is idle unless it serves an authenticated request. Evicting the oldest, instead of
refusing the newest, keeps the gateway reachable whatever clients without a key hold open. It also
needs no limit per address, which would refuse the clients behind a load balancer.
"""

import asyncio
import gc
import logging
import resource
import socket
import time
from collections import OrderedDict

import uvicorn

from splitserve.gateway.http.certificate import ServerCertificate
from splitserve.gateway.http.connection import HttpConnection
from splitserve.rpc.address import create_listen_error

logger = logging.getLogger(__name__)

MAX_CONNECTION_COUNT = 16384
MAX_LARGE_HEADER_COUNT = 256  # Idle connections that have buffered a large header.
RESERVED_FILE_COUNT = 128  # For coordinators, and for evicted connections that are still closing.
ACCEPT_BATCH_SIZE = 32
BACKLOG = 4096
SEND_BUFFER_SIZE = 256 * 1024  # The kernel would otherwise buffer 4 MiB for a slow reader.
TIMEOUT_CHECK_INTERVAL_S = 0.5
BURST_CONNECTION_COUNT = 8  # Accepted in one iteration of the event loop.
BURST_DURATION_S = 0.5


class Listener:
    """Binds its port on creation. It accepts by itself, so that TLS handshakes count too."""

    def __init__(
        self,
        host: str,
        port: int,
        server: uvicorn.Server,
        certificate: ServerCertificate | None,
        max_count: int,
    ) -> None:
        self._server = server
        self._certificate = certificate
        self._max_count = max_count
        self._socket = _create_socket(host, port)
        self.port: int = self._socket.getsockname()[1]
        self._connections: set[HttpConnection] = set()
        self._idle_connections: OrderedDict[HttpConnection, None] = OrderedDict()
        self._large_headers: OrderedDict[HttpConnection, None] = OrderedDict()
        self._gc_timer: asyncio.TimerHandle | None = None

    async def run(self) -> None:
        """Serve until cancelled, and then abort every connection."""
        loop = asyncio.get_running_loop()
        async with asyncio.TaskGroup() as tasks:
            try:
                while True:
                    loop.add_reader(self._socket.fileno(), self._accept_connections, tasks)
                    # Read before the sleep: after a pause of this process, input is read first.
                    check_time = time.monotonic()
                    await asyncio.sleep(TIMEOUT_CHECK_INTERVAL_S)
                    for connection in list(self._connections):
                        connection.check_timeouts(check_time)
            finally:
                loop.remove_reader(self._socket.fileno())
                for connection in list(self._connections):
                    connection.abort()

    def has_undelivered_responses(self) -> bool:
        """Return whether a request is open, or a client has yet to receive a finished response."""
        return any(
            connection not in self._idle_connections or connection.has_unacknowledged_bytes
            for connection in self._connections
        )

    def close(self) -> None:
        self._socket.close()
        if self._gc_timer:
            self._gc_timer.cancel()
            gc.enable()

    # ConnectionOwner

    def remove_connection(self, connection: HttpConnection) -> None:
        self._connections.discard(connection)
        self.set_evictable(connection, is_evictable=False)

    def set_evictable(self, connection: HttpConnection, *, is_evictable: bool) -> None:
        if is_evictable and connection in self._connections:
            self._idle_connections[connection] = None
        else:
            self._idle_connections.pop(connection, None)
            self._large_headers.pop(connection, None)

    def record_large_header(self, connection: HttpConnection) -> None:
        if connection in self._idle_connections:
            self._large_headers[connection] = None
            if len(self._large_headers) > MAX_LARGE_HEADER_COUNT:
                next(iter(self._large_headers)).abort()

    def _accept_connections(self, tasks: asyncio.TaskGroup) -> None:
        for accepted_count in range(ACCEPT_BATCH_SIZE):
            if accepted_count == BURST_CONNECTION_COUNT:
                self._postpone_garbage_collection()
            try:
                tcp_socket, _ = self._socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Out of files or memory. `run` adds the reader again.
                logger.warning("cannot accept a connection: %s", error)
                asyncio.get_running_loop().remove_reader(self._socket.fileno())
                return
            connection = HttpConnection(self._server, tcp_socket, self)
            self._connections.add(connection)
            self._idle_connections[connection] = None
            tasks.create_task(self._open_connection(connection, tcp_socket))
            if len(self._connections) > self._max_count:
                next(iter(self._idle_connections)).abort()

    def _postpone_garbage_collection(self) -> None:
        """A failed gateway's clients arrive together, and collections would prolong their stall."""
        if gc.isenabled():
            gc.disable()
            self._gc_timer = asyncio.get_running_loop().call_later(BURST_DURATION_S, gc.enable)

    async def _open_connection(self, connection: HttpConnection, tcp_socket: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        context = self._certificate.context if self._certificate else None
        try:
            await loop.connect_accepted_socket(lambda: connection, tcp_socket, ssl=context)
        except OSError:  # The TLS handshake failed, or the client has gone.
            self.remove_connection(connection)


def get_connection_limit() -> int:
    file_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    if file_limit == resource.RLIM_INFINITY:
        return MAX_CONNECTION_COUNT
    return min(MAX_CONNECTION_COUNT, max(file_limit - RESERVED_FILE_COUNT, file_limit // 2))


def _create_socket(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, port), family=family, backlog=BACKLOG)
    except OSError as error:
        raise create_listen_error(host, port, error) from None
    listener.setblocking(False)
    # Connections inherit both options. Nagle's algorithm would hold a token back for up to 40 ms.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_SIZE)
    return listener
