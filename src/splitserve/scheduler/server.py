"""Connects a group's core to its coordinator, its workers and the clock, in a child process."""

import asyncio
import contextlib
import gc
import secrets
import socket
import time
from collections import defaultdict
from functools import partial
from typing import NoReturn

from splitserve.clock import IDLE_TICK_INTERVAL_S, TICK_INTERVAL_S
from splitserve.protocol.inventory import BlockList
from splitserve.protocol.scheduler import (
    CommandBatch,
    FollowGroup,
    ProcessReady,
    StartGroup,
    ToGroup,
)
from splitserve.protocol.validation import InvalidMessageError
from splitserve.protocol.worker.connection import AttachScheduler
from splitserve.protocol.worker.device import Done
from splitserve.protocol.worker.unions import ControlMessage, WorkerEvent
from splitserve.rpc.connection import Connection, RemoteError
from splitserve.rpc.frame import Envelope
from splitserve.rpc.pool import PooledEndpoint
from splitserve.rpc.tls import Credentials
from splitserve.scheduler import interface as events
from splitserve.scheduler.core import SchedulerCore
from splitserve.scheduler.kv.identity import GENERATION_OFFSET_BITS
from splitserve.scheduler.shadow import SHADOW_INTERVAL_S, ShadowCore
from splitserve.ticker import Ticker

IDLE_LISTING_INTERVAL_S = 1.0
LISTING_TIMEOUT_S = 2 * IDLE_LISTING_INTERVAL_S  # Between two replies of a reachable worker.
PAGE_INTERVAL_S = 0.025  # A first listing takes about an eighth of a 40 Mbit/s link.


class GroupServer:
    """Runs a `ShadowCore` until `StartGroup`, and then executes a `SchedulerCore`'s effects."""

    core: SchedulerCore
    _coordinator: Connection
    tasks: asyncio.TaskGroup
    _result: asyncio.Future[None]

    def __init__(self, credentials: Credentials | None) -> None:
        self.endpoint = PooledEndpoint(WorkerEvent | Done | BlockList, credentials)
        self._links: dict[int, SchedulerLink] = {}
        self._ticker = Ticker(TICK_INTERVAL_S, IDLE_TICK_INTERVAL_S)
        self._shadow: ShadowRunner | None = None

    async def run(self, coordinator_socket: socket.socket) -> None:
        """Serve until the coordinator closes the socket, which its death does too."""
        loop = asyncio.get_running_loop()
        self._result = loop.create_future()
        try:
            async with asyncio.TaskGroup() as self.tasks:
                create_connection = partial(Connection, self.endpoint, ToGroup, self)
                await loop.create_unix_connection(create_connection, sock=coordinator_socket)
                await self._result
        except* EOFError:
            pass

    def dispatch_event(self, event: events.Event) -> None:
        """Pass an event to the core. An internal error ends the process."""
        if self._result.done():
            return
        try:
            self._execute_effects(self.core.handle_event(event, time.monotonic()))
            if self.core.has_work:
                self._ticker.record_activity()
        except InvalidMessageError:
            raise
        except Exception as error:
            self._result.set_exception(error)

    # Handler

    def handle_open(self, connection: Connection) -> None:
        self._coordinator = connection
        connection.send_message(ProcessReady())

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        match envelope.message:
            case FollowGroup() as group:
                self._shadow = self._shadow or ShadowRunner(self, connection, ShadowCore(group))
                self._shadow.follow_group(group)
            case StartGroup() as start:
                self._start_group(start)
            case CommandBatch() as batch if self._shadow:
                self._shadow.core.apply_commands(batch)
            case batch:
                self.dispatch_event(batch)
                self.endpoint.set_epoch(self.core.workers.epoch)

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
        gc.freeze()  # A collection of the shadow's objects would delay the takeover.
        shadow, self._shadow = self._shadow, None
        recovery = None
        if shadow:
            shadow.cancel_tasks()
            recovery = shadow.core.take_recovery(start)
        offset = secrets.randbits(GENERATION_OFFSET_BITS)
        self.core = SchedulerCore(start, offset, time.monotonic(), recovery)
        self.tasks.create_task(self._send_ticks())

    async def _send_ticks(self) -> None:
        await self._ticker.run(lambda is_idle: self.dispatch_event(events.Tick(is_idle)))


class ShadowRunner:
    """Lists the workers' blocks, on the connections that the scheduler will take over."""

    def __init__(self, server: GroupServer, coordinator: Connection, core: ShadowCore) -> None:
        self.core = core
        self._server = server
        self._reporter = server.tasks.create_task(self._send_statuses(coordinator))
        self._listers: dict[int, asyncio.Task[NoReturn]] = {}  # These two are by worker id.
        self._listed_at: dict[int, float] = {}

    def follow_group(self, group: FollowGroup) -> None:
        self.core.update_group(group)
        self._server.endpoint.set_addresses(group.addresses.values())
        for worker_id in self._listers.keys() - group.addresses.keys():
            self._listers.pop(worker_id).cancel()
        for worker_id in group.addresses.keys() - self._listers.keys():
            self._listed_at[worker_id] = time.monotonic()
            self._listers[worker_id] = self._server.tasks.create_task(self._list_blocks(worker_id))

    def cancel_tasks(self) -> None:
        self._server.endpoint.stop_refilling()
        for task in (self._reporter, *self._listers.values()):
            task.cancel()

    async def _send_statuses(self, coordinator: Connection) -> NoReturn:
        while True:
            await asyncio.sleep(SHADOW_INTERVAL_S)
            status = self.core.build_status(now := time.monotonic())
            status.unreachable_worker_ids = [
                i for i in self._listers if now > self._listed_at[i] + LISTING_TIMEOUT_S
            ]
            coordinator.send_message(status)

    async def _list_blocks(self, worker_id: int) -> NoReturn:
        core = self.core
        while True:
            interval_s = SHADOW_INTERVAL_S
            # The active scheduler reports the worker's faults.
            with contextlib.suppress(ConnectionError, RemoteError, InvalidMessageError):
                address = core.group.addresses[worker_id]
                query = core.recovery.build_query(worker_id)
                listing = await self._server.endpoint.send_request(address, query)
                if isinstance(listing, BlockList):
                    self._listed_at[worker_id] = time.monotonic()
                    core.apply_listing(worker_id, query, listing)
                    interval_s = _choose_listing_interval(listing)
            await asyncio.sleep(interval_s)


def _choose_listing_interval(listing: BlockList) -> float:
    if listing.next_block:
        return PAGE_INTERVAL_S
    is_idle = listing.kv_pool and not listing.block_states
    return IDLE_LISTING_INTERVAL_S if is_idle else SHADOW_INTERVAL_S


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
        if connection is self.connection and isinstance(envelope.message, WorkerEvent):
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
