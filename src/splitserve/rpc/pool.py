"""An endpoint that keeps a spare connection to each peer, so that `connect` needs no handshake.

A TLS handshake takes 1 to 5 ms of the event loop, depending on the host's OpenSSL configuration.
"""

import asyncio
import contextlib
from collections.abc import Collection
from typing import Any, NoReturn

from splitserve.rpc.connection import Connection, Handler, RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.tls import Credentials

REFILL_INTERVAL_S = 0.5
DIAL_INTERVAL_S = 0.005  # A burst of handshakes would stall the event loop.
SPARE_DIAL_INTERVAL_S = 0.025  # Hundreds of refills would otherwise take half of a new term's CPU.


class PooledEndpoint(Endpoint):
    def __init__(self, incoming_type: Any, credentials: Credentials | None) -> None:
        super().__init__(incoming_type, credentials)
        self._spares: dict[str, Connection] = {}
        self._connectors: dict[str, asyncio.Task[NoReturn]] = {}
        self._dial_lock, self._spare_dial_lock = asyncio.Lock(), asyncio.Lock()

    def set_addresses(self, addresses: Collection[str]) -> None:
        """Keep spare connections to exactly these peers."""
        for address in self._connectors.keys() - addresses:
            self._connectors.pop(address).cancel()
            if connection := self._spares.pop(address, None):
                connection.close()
        for address in addresses:
            if address not in self._connectors:
                self._connectors[address] = asyncio.create_task(self._maintain_spare(address))

    def stop_refilling(self) -> None:
        """Open no more spare connections. `connect` still uses those that exist."""
        while self._connectors:
            self._connectors.popitem()[1].cancel()

    async def send_request(self, address: str, request: Any) -> Any:
        """Like `Connection.send_request`, on the spare connection to `address`."""
        if address not in self._spares:
            raise ConnectionError(f"there is no spare connection to {address}")
        return await self._spares[address].send_request(request)

    async def connect(self, address: str, handler: Handler) -> Connection:
        connection = self._spares.pop(address, None)
        if connection is None or not connection.is_open:
            return await self._dial_peer(address, handler)
        connection.set_handler(handler)
        return connection

    async def _dial_peer(self, address: str, handler: Handler) -> Connection:
        async with self._dial_lock:
            await asyncio.sleep(DIAL_INTERVAL_S)
        return await super().connect(address, handler)

    async def _maintain_spare(self, address: str) -> NoReturn:
        while True:
            async with self._spare_dial_lock:
                await asyncio.sleep(SPARE_DIAL_INTERVAL_S)
            with contextlib.suppress(OSError):  # Whoever calls `connect` reports the peer.
                connection = self._spares[address] = await self._dial_peer(address, RepliesOnly())
                while connection.is_open and address in self._spares:
                    await asyncio.sleep(REFILL_INTERVAL_S)
            await asyncio.sleep(REFILL_INTERVAL_S)  # The user of the last spare has urgent work.
