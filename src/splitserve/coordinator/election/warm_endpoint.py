"""Connections that a standby opens in advance, so that a takeover needs no TLS handshakes.

A handshake takes 1 to 5 ms of the event loop, depending on the host's OpenSSL configuration.
A worker grants a connection nothing until it carries a `Hello`.
"""

import asyncio
import contextlib
from typing import NoReturn

from splitserve.protocol.worker import FromWorker
from splitserve.rpc.connection import Connection, Handler, RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import Envelope
from splitserve.rpc.tls import Credentials

RECONNECT_INTERVAL_S = 1.0
DIAL_INTERVAL_S = 0.001  # A burst of handshakes would delay the log's heartbeat past its timeout.


class _ReplaceableHandler:
    def __init__(self) -> None:
        self.target: Handler = RepliesOnly()

    def handle_open(self, connection: Connection) -> None:
        self.target.handle_open(connection)

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        self.target.handle_message(connection, envelope)

    def handle_close(self, connection: Connection) -> None:
        self.target.handle_close(connection)


class WarmEndpoint(Endpoint):
    """One term's endpoint towards the workers."""

    def __init__(self, credentials: Credentials | None) -> None:
        super().__init__(FromWorker, credentials)
        self._idle: dict[str, tuple[Connection, _ReplaceableHandler]] = {}
        self._dial_lock = asyncio.Lock()

    def close_idle_connections(self) -> None:
        for connection, _ in self._idle.values():
            connection.close()

    async def connect(self, address: str, handler: Handler) -> Connection:
        if address in self._idle:
            connection, idle_handler = self._idle.pop(address)
            if connection.is_open:
                idle_handler.target = handler
                handler.handle_open(connection)
                return connection
        async with self._dial_lock:
            await asyncio.sleep(DIAL_INTERVAL_S)
        return await super().connect(address, handler)

    async def maintain_idle_connection(self, address: str) -> NoReturn:
        """Run until cancelled, which leaves the connection open for `connect`."""
        while True:
            with contextlib.suppress(OSError):  # The active coordinator reports the worker.
                handler = _ReplaceableHandler()
                connection = await self.connect(address, handler)
                self._idle[address] = connection, handler
                await connection.wait_closed()
            await asyncio.sleep(RECONNECT_INTERVAL_S)
