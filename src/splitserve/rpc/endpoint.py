"""A node's identity on the network: it listens, connects and reconnects."""

import asyncio
import os
import secrets
import ssl
import time
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn

from splitserve.rpc.address import create_listen_error, parse_address
from splitserve.rpc.connection import Connection, Handler
from splitserve.rpc.tls import Credentials, require_credentials

CONNECT_TIMEOUT_S = 2.0  # Includes the TLS handshake.
MIN_BACKOFF_S = 0.01
MAX_BACKOFF_S = 0.2
LISTEN_BACKLOG = 1024


class Endpoint:
    """`incoming_type` is the msgspec type of all that peers may send, replies included."""

    def __init__(
        self,
        incoming_type: Any,
        credentials: Credentials | None,
        incarnation: int | None = None,
        server_role: str | None = None,
    ) -> None:
        """`server_role` replaces the role to which the role of `credentials` usually connects."""
        self._epoch = 0
        self.incarnation = secrets.randbits(63) if incarnation is None else incarnation
        self._incoming_type = incoming_type
        self._credentials = credentials
        self._client_context = (
            credentials.create_endpoint_context(server_role) if credentials else None
        )

    @property
    def epoch(self) -> int:
        return self._epoch

    def set_epoch(self, epoch: int) -> None:
        """Put `epoch` in the header of every later frame, on all connections."""
        self._epoch = epoch

    async def listen(self, host: str, port: int, handler: Handler) -> asyncio.Server:
        """Accept connections. Closing the returned server leaves accepted connections open."""
        require_credentials(host, self._credentials)
        context = self._credentials.create_server_context() if self._credentials else None
        try:
            return await asyncio.get_running_loop().create_server(
                partial(Connection, self, self._incoming_type, handler),
                host,
                port,
                backlog=LISTEN_BACKLOG,
                ssl=context,
                ssl_handshake_timeout=CONNECT_TIMEOUT_S if context else None,
            )
        except OSError as error:
            raise create_listen_error(host, port, error) from error

    async def connect(self, address: str, handler: Handler) -> Connection:
        """Connect within `CONNECT_TIMEOUT_S`, or raise `OSError` after `handler`'s last call."""
        connection = Connection(self, self._incoming_type, handler)
        attempt = asyncio.create_task(self._open_connection(connection, *parse_address(address)))
        try:
            # If uvloop is cancelled as the handshake starts, it logs a reset as an unhandled error.
            error = await asyncio.shield(attempt)
        except asyncio.CancelledError:
            connection.close()
            raise
        if error:
            connection.close()
            # It can open as it times out. A late `handle_close` would be taken for the next one's.
            if connection.close_reason:
                await connection.wait_closed()
            raise error
        return connection

    async def _open_connection(
        self, connection: Connection, host: str, port: int
    ) -> OSError | None:
        """Return the error instead of raising it, because the caller may have been cancelled."""
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                await asyncio.get_running_loop().create_connection(
                    lambda: connection, host, port, ssl=self._client_context
                )
        except TimeoutError:
            return TimeoutError(f"connection attempt timed out ({CONNECT_TIMEOUT_S:g} s)")
        except OSError as error:
            return error
        return None

    async def maintain_connection(
        self,
        address: str,
        handler: Handler,
        on_failure: Callable[[str], None] | None = None,
    ) -> NoReturn:
        """Keep one connection to `address` open until cancelled.

        `on_failure` gets the reason for each failed attempt and each lost connection.
        """
        backoff_s, has_connected = MIN_BACKOFF_S, False
        while True:
            start_time = time.monotonic()
            try:
                connection = await self.connect(address, handler)
            except OSError as error:
                # Once a handshake has succeeded, a reset does not suggest wrong credentials.
                is_peer_down = has_connected and isinstance(error, ConnectionResetError)
                reason = "connection reset" if is_peer_down else describe_os_error(error)
            else:
                has_connected = True
                try:
                    await connection.wait_closed()
                finally:
                    connection.close()
                reason = connection.close_reason
            if on_failure is not None:
                on_failure(reason)
            if time.monotonic() - start_time > MAX_BACKOFF_S:
                backoff_s = MIN_BACKOFF_S
            await asyncio.sleep(backoff_s)
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)


def describe_os_error(error: OSError) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return (
            f"the peer's certificate was rejected ({error.verify_message}); "
            "check the address, and that each node has its own role's --credentials "
            "from the same `credentials create`"
        )
    if isinstance(error, ssl.SSLError):
        return f"handshake failed ({error.reason}); check the address and the peer's --credentials"
    if isinstance(error, ConnectionResetError):
        return "handshake failed (connection reset): the peer is down, or has other --credentials"
    if error.errno is not None and error.errno > 0:  # Negative values are resolver errors.
        return os.strerror(error.errno).lower()
    return error.strerror or str(error)
