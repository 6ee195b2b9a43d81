"""One client's connection, with the size limits and timeouts that uvicorn lacks."""

import asyncio
import contextlib
import fcntl
import io
import math
import socket
import sys
import termios
import time
from collections.abc import Iterator
from typing import Protocol, cast

import uvicorn
from starlette.requests import Request
from uvicorn.protocols.http.httptools_impl import STATUS_LINE, HttpToolsProtocol

from splitserve.gateway.errors import ApiError

MAX_HEADER_SIZE = 64 * 1024  # All of a request except its body: also trailers and chunk framing.
MAX_HEADER_COUNT = 128
LARGE_HEADER_SIZE = 2048
HEADER_TIMEOUT_S = 10.0
# Longer than the idle timeout of common clients, so that they never reuse a closing connection.
IDLE_TIMEOUT_S = 120
SEND_TIMEOUT_S = 60.0
# The rest of a refused body is discarded for this long: most clients read only after sending.
LINGER_TIMEOUT_S = 5.0
DISCARD_INTERVAL_S = 0.005
ACKNOWLEDGEMENT_POLL_INTERVALS_S = (0.002, 0.5)  # The first and the longest.

_MAX_ROUTE_LENGTH = 256
_PARSE_BLOCK_SIZE = 16 * 1024
_HEADER_OVERHEAD_SIZE = 128  # The memory of a parsed header's objects.


class ConnectionOwner(Protocol):
    def remove_connection(self, connection: "HttpConnection") -> None: ...

    def set_evictable(self, connection: "HttpConnection", *, is_evictable: bool) -> None: ...

    def record_large_header(self, connection: "HttpConnection") -> None: ...


class HttpConnection(HttpToolsProtocol):
    """Serves one request at a time. It exists from the accept, so also during a TLS handshake."""

    def __init__(
        self, server: uvicorn.Server, tcp_socket: socket.socket, owner: ConnectionOwner
    ) -> None:
        super().__init__(server.config, server.server_state, {"connection": self})
        self._socket = tcp_socket
        self._owner = owner
        self._header_size = 0
        self._is_in_body = False
        self._is_body_discarded = False
        self._is_pipelined = False
        self._is_closed = False
        self._was_acknowledged_at_eof = False
        self._scope_count = 0  # A request's cleanup can overlap the start of the next.
        self._request_timeouts: set[asyncio.Timeout] = set()
        self._read_deadline = time.monotonic() + HEADER_TIMEOUT_S
        self._send_deadline = math.inf
        self._unsent_size = 0

    @contextlib.contextmanager
    def prevent_eviction(self) -> Iterator[None]:
        self._scope_count += 1
        self._owner.set_evictable(self, is_evictable=False)
        try:
            yield
        finally:
            self._scope_count -= 1
            self._owner.set_evictable(self, is_evictable=not self._scope_count)

    @contextlib.contextmanager
    def expire_on_disconnect(self, timeout: asyncio.Timeout) -> Iterator[None]:
        """Cancel a request whose body has been read. Unlike ASGI's `receive`, it needs no task."""
        if self._is_closed:
            timeout.reschedule(0)
        self._resume_reading()  # The body's last part may have paused it.
        self._request_timeouts.add(timeout)
        try:
            yield
        finally:
            self._request_timeouts.remove(timeout)

    @contextlib.contextmanager
    def capture_response(self) -> Iterator[io.BytesIO]:
        """Collect what ASGI's `send` would write, so that the caller can join it with more."""
        cycle, buffer = self.cycle, io.BytesIO()
        cycle.transport = cast(asyncio.Transport, buffer)
        try:
            yield buffer
        finally:
            cycle.transport = self.transport

    def discard_request(self) -> None:
        """Free the current request's headers and body, and ignore the rest of its body."""
        self._is_body_discarded = self._is_in_body
        self.cycle.body = bytearray()
        self._release_headers()

    def abort(self) -> None:
        self._owner.remove_connection(self)
        if self.transport:
            self.transport.abort()
        else:  # This makes the TLS handshake fail.
            with contextlib.suppress(OSError):
                self._socket.shutdown(socket.SHUT_RDWR)

    def check_timeouts(self, now: float) -> None:
        previous_size, self._unsent_size = self._unsent_size, 0
        if self.transport and self.transport.get_write_buffer_size():
            self._unsent_size = self._count_unacknowledged_bytes()
        if not self._unsent_size or self._unsent_size != previous_size:
            self._send_deadline = now + SEND_TIMEOUT_S
        if now > (self._send_deadline if self._unsent_size else self._read_deadline):
            self.abort()

    @property
    def is_acknowledged(self) -> bool:
        """Whether the peer's TCP has received every byte that was written."""
        if self._is_closed or self.transport.is_closing():
            return self._was_acknowledged_at_eof
        return self._count_unacknowledged_bytes() == 0

    @property
    def has_unacknowledged_bytes(self) -> bool:
        return bool(self.transport and self._count_unacknowledged_bytes())

    async def wait_for_acknowledgement(self) -> None:
        interval_s, max_interval_s = ACKNOWLEDGEMENT_POLL_INTERVALS_S
        while not self.is_acknowledged:
            await asyncio.sleep(interval_s)
            interval_s = min(1.5 * interval_s, max_interval_s)

    # asyncio.Protocol

    def data_received(self, data: bytes | memoryview) -> None:
        if self._is_pipelined or self._is_body_discarded:
            self.flow.pause_reading()  # Discarded bytes have no other backpressure.
            self.loop.call_later(DISCARD_INTERVAL_S, self._resume_reading)
        for start in range(0, len(data), _PARSE_BLOCK_SIZE):
            if self._is_pipelined or self.transport.is_closing():
                return
            block = memoryview(data)[start : start + _PARSE_BLOCK_SIZE]
            self._header_size += len(block)  # `on_body` subtracts its part.
            super().data_received(block)
            if self._header_size > MAX_HEADER_SIZE:
                message = f"headers and chunk framing exceed the limit of {MAX_HEADER_SIZE} bytes"
                self._close_with_error(ApiError(431, "headers_too_large", message))
        if self._header_size > LARGE_HEADER_SIZE and (
            self._is_body_discarded or not self._is_in_body
        ):
            self._owner.record_large_header(self)

    def eof_received(self) -> None:
        self._was_acknowledged_at_eof = self.is_acknowledged

    def resume_writing(self) -> None:
        super().resume_writing()
        self._unsent_size = 0  # Progress, even if the buffer refills to the same size.

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closed = True
        self._owner.remove_connection(self)
        super().connection_lost(exc)
        for timeout in self._request_timeouts:
            timeout.reschedule(0)
        if not self.cycle or self.cycle.response_complete:
            self._release_headers()

    # Parser callbacks

    def on_message_begin(self) -> None:
        if self.cycle and not self.cycle.response_complete:
            # uvicorn would queue any number of requests. RFC 9112, 9.3.2 makes the client retry.
            self._is_pipelined, self.cycle.keep_alive = True, False
            raise ValueError("pipelined request")  # Only an exception stops the parser.
        super().on_message_begin()
        self._read_deadline = time.monotonic() + HEADER_TIMEOUT_S

    def on_header(self, name: bytes, value: bytes) -> None:
        if len(self.headers) == MAX_HEADER_COUNT:
            message = f"the request has more than {MAX_HEADER_COUNT} headers"
            self._close_with_error(ApiError(431, "headers_too_large", message))
            raise ValueError(message)
        self._header_size += _HEADER_OVERHEAD_SIZE
        super().on_header(name, value)

    def on_headers_complete(self) -> None:
        super().on_headers_complete()
        self._is_in_body = True
        self._read_deadline = math.inf  # `RequestScope.read_body` has the body's timeout.

    def on_body(self, body: bytes) -> None:
        self._header_size -= len(body)
        if not self._is_body_discarded:
            super().on_body(body)

    def on_message_complete(self) -> None:
        super().on_message_complete()
        self._header_size = 0
        self._is_in_body = self._is_body_discarded = False
        if self.cycle.response_complete:
            self._read_deadline = time.monotonic() + IDLE_TIMEOUT_S
            self._release_headers()

    # uvicorn's callbacks

    def on_response_complete(self) -> None:
        super().on_response_complete()
        self._unset_keepalive_if_required()  # Any byte cancels that timer, even a blank line.
        timeout_s = LINGER_TIMEOUT_S if self._is_in_body else IDLE_TIMEOUT_S
        self._read_deadline = time.monotonic() + timeout_s
        self.discard_request()

    def send_400_response(self, msg: str) -> None:
        if not self._is_pipelined:
            self._close_with_error(
                ApiError(400, "invalid_request", "the request is not valid HTTP")
            )

    def _release_headers(self) -> None:
        """uvicorn keeps the last request until the connection is garbage-collected."""
        if self.scope:
            self.headers.clear()
            cast(list[object], self.scope["headers"]).clear()  # Starlette puts a copy there.
            self.url = self.scope["raw_path"] = self.scope["query_string"] = b""
            self.scope["path"] = self.scope.get("path", "")[:_MAX_ROUTE_LENGTH]

    def _resume_reading(self) -> None:
        if not self._is_closed and not self.transport.is_closing():
            self.flow.resume_reading()

    def _close_with_error(self, error: ApiError) -> None:
        if self.transport.is_closing():
            return
        is_request_open = self._is_in_body or (self.cycle and not self.cycle.response_complete)
        if not (is_request_open and self.cycle.response_started):
            response = error.build_response()
            headers = b"".join(b"%b: %b\r\n" % header for header in response.raw_headers)
            fields = STATUS_LINE[error.status], headers, bytes(response.body)
            self.transport.write(b"%b%bconnection: close\r\n\r\n%b" % fields)
        if self.cycle:
            self.cycle.disconnected = True
        self.transport.close()

    def _count_unacknowledged_bytes(self) -> int:
        """Count the bytes in the buffers of the transport and of the kernel."""
        if self._socket.fileno() < 0:  # TLS reports a closed socket one iteration later.
            return sys.maxsize
        if sys.platform == "darwin":
            kernel_size = self._socket.getsockopt(socket.SOL_SOCKET, 0x1024)  # SO_NWRITE
        else:
            result = fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4))
            kernel_size = int.from_bytes(result, sys.byteorder)
        return self.transport.get_write_buffer_size() + kernel_size


def get_connection(request: Request) -> HttpConnection:
    connection: HttpConnection = request.state.connection
    return connection
