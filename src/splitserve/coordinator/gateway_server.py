"""The connections from gateways. They outlive a term, so that a takeover needs no reconnection."""

import itertools
from collections.abc import Callable

from splitserve.coordinator.interface import Event, GatewayDisconnected, GatewayMessage
from splitserve.protocol.announcements import compress_announcement
from splitserve.protocol.session import (
    Announcement,
    LeaderReport,
    RequestBatch,
    StaleTermReport,
    ToGateway,
)
from splitserve.rpc.connection import Connection
from splitserve.rpc.frame import Envelope


class GatewayServer:
    def __init__(
        self,
        dispatch_event: Callable[[Event], None],
        build_announcement: Callable[[], Announcement],
        handle_leader_report: Callable[[int, LeaderReport], None],
        handle_stale_term: Callable[[int], None],
    ) -> None:
        self._dispatch_event = dispatch_event
        self._build_announcement = build_announcement
        self._handle_leader_report = handle_leader_report
        self._handle_stale_term = handle_stale_term
        self._previous: Announcement | None = None  # The last one that every connection got.
        self._next_ids = itertools.count()
        self._ids: dict[Connection, int] = {}
        self._connections: dict[int, Connection] = {}

    def send_message(self, gateway_id: int, message: ToGateway) -> None:
        if connection := self._connections.get(gateway_id):
            connection.send_message(message)

    def send_announcement(self) -> None:
        announcement = self._build_announcement()
        previous, self._previous = self._previous, announcement
        announcement = compress_announcement(announcement, previous)
        for connection in self._ids:
            connection.send_message(announcement)

    def handle_open(self, connection: Connection) -> None:
        gateway_id = self._ids[connection] = next(self._next_ids)
        self._connections[gateway_id] = connection
        connection.send_message(self._build_announcement())
        self._previous = None

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        gateway_id = self._ids[connection]
        match envelope.message:
            case LeaderReport() as report:
                self._handle_leader_report(gateway_id, report)
            case StaleTermReport(term):
                self._handle_stale_term(term)
            case RequestBatch(requests):
                for request in requests:
                    self._dispatch_event(GatewayMessage(gateway_id, request))
            case request:
                self._dispatch_event(GatewayMessage(gateway_id, request))

    def handle_close(self, connection: Connection) -> None:
        gateway_id = self._ids.pop(connection)
        del self._connections[gateway_id]
        self._dispatch_event(GatewayDisconnected(gateway_id))
