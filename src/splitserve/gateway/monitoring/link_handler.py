"""Takes what monitoring needs from a connection to a coordinator, and passes the rest on."""

import logging
import time

from splitserve.gateway.monitoring.nodes import NodeTable
from splitserve.protocol.nodes import EventHistory, NodeReport
from splitserve.protocol.session import Announcement
from splitserve.rpc.connection import Connection, Handler
from splitserve.rpc.frame import Envelope

logger = logging.getLogger(__name__)


class LinkHandler:
    def __init__(self, address: str, nodes: NodeTable, inner: Handler) -> None:
        self._link = nodes.add_link(address)
        self._nodes = nodes
        self._inner = inner

    def handle_open(self, connection: Connection) -> None:
        self._link.attach_connection(connection)
        self._inner.handle_open(connection)

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        message = envelope.message
        if isinstance(message, (NodeReport, EventHistory)):
            self._nodes.handle_message(self._link, message)
            return
        if isinstance(message, Announcement):
            self._link.record_announcement(message, time.time())
        self._inner.handle_message(connection, envelope)

    def handle_close(self, connection: Connection) -> None:
        self._inner.handle_close(connection)
        self._link.detach_connection(connection)

    def record_failure(self, reason: str) -> None:
        if reason != self._link.failure:
            logger.warning("no connection to the coordinator at %s: %s", self._link.address, reason)
        self._link.record_failure(reason)
