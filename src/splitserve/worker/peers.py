"""A worker's outgoing connections. All that it sends to one peer shares one, so it is ordered."""

import asyncio
from collections.abc import Iterable

from splitserve.protocol.peer import PeerMessage
from splitserve.protocol.worker.connection import Member
from splitserve.protocol.worker.device import GetTensor
from splitserve.rpc.connection import Connection
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import Envelope

REQUEST_TIMEOUT_S = 2.0


class _PeerLink:
    def __init__(self, endpoint: Endpoint, member: Member) -> None:
        self.member = member
        self.connection: Connection | None = None
        self._opened = asyncio.Event()
        self.connector = asyncio.create_task(endpoint.maintain_connection(member.address, self))

    def is_link_to(self, member: Member) -> bool:
        known = self.member
        return member.address == known.address and member.incarnation == known.incarnation

    async def wait_for_connection(self) -> Connection:
        while self.connection is None:
            await self._opened.wait()
        return self.connection

    def handle_open(self, connection: Connection) -> None:
        self.connection = connection
        self._opened.set()

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        connection.close(f"the peer sent {type(envelope.message).__name__}, expected only replies")

    def handle_close(self, connection: Connection) -> None:
        if connection is self.connection:
            self.connection = None
            self._opened.clear()


class PeerLinks:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._members: dict[int, Member] = {}
        self._links: dict[int, _PeerLink] = {}

    def set_members(self, members: dict[int, Member], preconnected_ids: Iterable[int]) -> None:
        """Connect to `preconnected_ids` now, and to other members at their first use."""
        self._members = members
        for worker_id, link in list(self._links.items()):
            if worker_id not in members or not link.is_link_to(members[worker_id]):
                self._links.pop(worker_id).connector.cancel()
        for worker_id in preconnected_ids:
            self._open_link(worker_id)

    def close(self) -> None:
        self.set_members({}, [])

    def send_message(self, worker_id: int, message: PeerMessage) -> bool:
        link = self._open_link(worker_id)
        if link is None or link.connection is None:
            return False
        link.connection.send_message(message)
        return True

    async def send_request(self, worker_id: int, request: GetTensor) -> object:
        """Return the reply, or raise `RemoteError` or `ConnectionError`."""
        link = self._open_link(worker_id)
        if link is None:
            raise ConnectionError(f"peer {worker_id} is not a member of the worker's group")
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                connection = await link.wait_for_connection()
                return await connection.send_request(request)
        except TimeoutError:
            raise ConnectionError(
                f"peer {worker_id} did not answer within {REQUEST_TIMEOUT_S:g} s"
            ) from None

    def _open_link(self, worker_id: int) -> _PeerLink | None:
        if worker_id not in self._members:
            return None
        if worker_id not in self._links:
            self._links[worker_id] = _PeerLink(self._endpoint, self._members[worker_id])
        return self._links[worker_id]
