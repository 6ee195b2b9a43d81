"""Connects a group's core to its coordinator, its workers and the clock, in a child process."""

import asyncio
import secrets
import socket
import time
from collections import defaultdict
from functools import partial

from splitserve.clock import TICK_INTERVAL_S
from splitserve.heap_reserve import HeapReserve
from splitserve.protocol.scheduler import ProcessReady, StartGroup, ToGroup
from splitserve.protocol.validation import InvalidMessageError
from splitserve.protocol.worker import AttachScheduler, ControlMessage, Done, WorkerEvent
from splitserve.rpc.connection import Connection, RemoteError
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.frame import Envelope
from splitserve.rpc.tls import Credentials
from splitserve.scheduler import interface as events
from splitserve.scheduler.core import SchedulerCore
from splitserve.scheduler.kv.identity import GENERATION_OFFSET_BITS

GROUP_RESERVED_BYTES = 24 * 2**20  # The inventories and prompts of 200 long sessions.


class GroupServer:
    """Executes the effects of a `SchedulerCore`, and handles the connection to the coordinator."""

    core: SchedulerCore
    _coordinator: Connection
    tasks: asyncio.TaskGroup
    _result: asyncio.Future[None]

    def __init__(self, credentials: Credentials | None) -> None:
        self.endpoint = Endpoint(WorkerEvent | Done, credentials)
        self._links: dict[int, SchedulerLink] = {}
        self._reserve = HeapReserve(GROUP_RESERVED_BYTES)

    async def run(self, coordinator_socket: socket.socket) -> None:
        """Serve until the coordinator closes the socket, which its death does too."""
        loop = asyncio.get_running_loop()
        self._result = loop.create_future()
        await self._reserve.fill_reserve()
        try:
            async with asyncio.TaskGroup() as self.tasks:
                create_connection = partial(Connection, self.endpoint, ToGroup, self)
                await loop.create_unix_connection(create_connection, sock=coordinator_socket)
                await self._result
        except* EOFError:
            pass

    def dispatch_event(self, event: events.Event) -> None:
        """Pass an event to the core. An internal error ends the process, and with it the term."""
        if self._result.done():
            return
        try:
            self._execute_effects(self.core.handle_event(event, time.monotonic()))
        except InvalidMessageError:
            raise
        except Exception as error:
            self._result.set_exception(error)

    # Handler

    def handle_open(self, connection: Connection) -> None:
        self._coordinator = connection
        connection.send_message(ProcessReady())

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        if isinstance(envelope.message, StartGroup):
            self._start_group(envelope.message)
        else:
            self.dispatch_event(envelope.message)
            self.endpoint.epoch = self.core.workers.epoch

    def handle_close(self, connection: Connection) -> None:
        if not self._result.done():
            self._result.set_exception(EOFError())

    def _execute_effects(self, effects: list[events.Effect]) -> None:
        outgoing: defaultdict[Connection, list[ControlMessage]] = defaultdict(list)
        for effect in effects:
            match effect:
                case events.SendToWorker():
                    if connection := self._links[effect.worker_id].connection:
                        outgoing[connection].append(effect.message)
                case events.SendToCoordinator(message):
                    self._coordinator.send_message(message)
                case events.ConnectWorker(worker_id, address, attachment):
                    self._links[worker_id] = SchedulerLink(self, worker_id, address, attachment)
                case events.ReleaseWorker(worker_id):
                    self._links.pop(worker_id).close()
        for connection, messages in outgoing.items():
            connection.send_messages(messages)

    def _start_group(self, start: StartGroup) -> None:
        self._reserve.release_reserve()
        self.core = SchedulerCore(start, secrets.randbits(GENERATION_OFFSET_BITS), time.monotonic())
        self.tasks.create_task(self._send_ticks())

    async def _send_ticks(self) -> None:
        while True:
            self.dispatch_event(events.Tick())
            await asyncio.sleep(TICK_INTERVAL_S)


class SchedulerLink:
    """Keeps the connection that carries one worker's steps and polls."""

    def __init__(
        self, server: GroupServer, worker_id: int, address: str, attachment: AttachScheduler
    ) -> None:
        self.connection: Connection | None = None  # Set once the worker has accepted it.
        self._server = server
        self._worker_id = worker_id
        self._attachment = attachment
        self._is_closed = False
        self._connector = server.tasks.create_task(
            server.endpoint.maintain_connection(address, self, self._report_failure)
        )

    def close(self) -> None:
        self._is_closed, self.connection = True, None
        self._connector.cancel()

    def handle_open(self, connection: Connection) -> None:
        self._server.tasks.create_task(self._attach_scheduler(connection))

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        if connection is self.connection and not isinstance(envelope.message, Done):
            try:
                self._server.dispatch_event(events.WorkerMessage(self._worker_id, envelope))
            except InvalidMessageError as error:
                connection.close(f"it sent an invalid {type(envelope.message).__name__}: {error}")

    def handle_close(self, connection: Connection) -> None:
        self.connection = None

    async def _attach_scheduler(self, connection: Connection) -> None:
        try:
            if not self._is_closed:
                await connection.send_request(self._attachment)
        except (ConnectionError, RemoteError) as error:
            connection.close(str(error))  # `_report_failure` follows.
        if connection.is_open and not self._is_closed:
            self.connection = connection
            self._server.dispatch_event(events.WorkerConnected(self._worker_id))

    def _report_failure(self, reason: str) -> None:
        if not self._is_closed:
            self._server.dispatch_event(events.WorkerDisconnected(self._worker_id, reason))
