"""The child processes that schedule replica groups.

A child stays in the coordinator's process group, and exits when its socket closes. It serves one
term, so no state of a deposed coordinator survives in it.
"""

import asyncio
import socket
import subprocess
from collections.abc import Callable, Sequence
from functools import partial

from splitserve.protocol.scheduler import FromGroup, GroupEvent, ProcessReady, ToGroup
from splitserve.rpc.connection import Connection
from splitserve.rpc.frame import Envelope

READY_TIMEOUT_S = 20.0


class GroupProcess:
    epoch = incarnation = 0  # Frames on a private socket need no fencing.

    def __init__(self, command: Sequence[str]) -> None:
        self.ready: asyncio.Future[None] = asyncio.Future()  # Also done once it has exited.
        self.has_exited = False
        self._command = command
        self._connection: Connection | None = None
        self._unsent_messages: list[ToGroup] = []
        self._handle_event: Callable[[GroupEvent | None], None] | None = None
        self.task = asyncio.create_task(self._run())

    def set_handler(self, handle_event: Callable[[GroupEvent | None], None]) -> None:
        """`handle_event` gets each message, and None if the process exits before `close`."""
        self._handle_event = handle_event

    def send_message(self, message: ToGroup) -> None:
        if self._connection:
            self._connection.send_message(message)
        else:
            self._unsent_messages.append(message)

    def close(self) -> None:
        self._handle_event = None
        self.task.cancel()

    def handle_open(self, connection: Connection) -> None:
        self._connection = connection
        for message in self._unsent_messages:
            connection.send_message(message)
        self._unsent_messages.clear()

    def handle_message(self, connection: Connection, envelope: Envelope) -> None:
        if isinstance(envelope.message, ProcessReady):
            self.ready.set_result(None)
        elif self._handle_event:
            self._handle_event(envelope.message)

    def handle_close(self, connection: Connection) -> None:
        self.has_exited = True
        self.ready.cancel()
        if self._handle_event:
            self._handle_event(None)

    async def _run(self) -> None:
        own_socket, child_socket = socket.socketpair()
        with child_socket:
            process = subprocess.Popen(self._command, stdin=child_socket.fileno())
        try:
            _, connection = await asyncio.get_running_loop().create_unix_connection(
                partial(Connection, self, FromGroup, self), sock=own_socket
            )
            await connection.wait_closed()
        finally:
            process.kill()  # A stopped process would never see its socket close.
            await asyncio.to_thread(process.wait)


class GroupProcessPool:
    """Starts the processes before the election, so that a takeover does not wait for imports."""

    def __init__(self, command: Sequence[str], size: int) -> None:
        self._command = command
        self._size = size
        self._idle: list[GroupProcess] = []
        self._tasks: set[asyncio.Task[None]] = set()

    async def fill(self) -> None:
        self.grow_to(self._size)
        await asyncio.wait([process.ready for process in self._idle], timeout=READY_TIMEOUT_S)

    def grow_to(self, idle_count: int) -> None:
        while len(self._idle) < idle_count:
            self._idle.append(self._start_process())

    def take_process(self) -> GroupProcess:
        self._idle = [process for process in self._idle if not process.has_exited]
        return self._idle.pop() if self._idle else self._start_process()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_process(self) -> GroupProcess:
        process = GroupProcess(self._command)
        self._tasks.add(process.task)
        process.task.add_done_callback(self._tasks.discard)
        return process
