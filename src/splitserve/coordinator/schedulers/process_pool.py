"""The child processes that schedule replica groups.

A child stays in the coordinator's process group, and exits when its socket closes. It starts as a
group's shadow and serves at most one term, so no state of a deposed coordinator survives in it.
"""

import asyncio
import math
import os
import socket
import subprocess
import time
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from splitserve.coordinator.schedulers.shadow_client import ShadowClient
from splitserve.protocol.scheduler import (
    FollowGroup,
    FromGroup,
    GroupEvent,
    ProcessReady,
    ShadowStatus,
    ToGroup,
)
from splitserve.rpc.connection import Connection
from splitserve.rpc.frame import Envelope

READY_TIMEOUT_S = 20.0
REPLACEMENT_DELAY_S = 0.3  # A new process's imports would compete with the takeover.

EventHandler = Callable[[GroupEvent | ShadowStatus | None], None]


class GroupProcess:
    epoch = incarnation = 0  # Frames on a private socket need no fencing.

    def __init__(self, command: Sequence[str]) -> None:
        self.ready: asyncio.Future[None] = asyncio.Future()  # Also done once it has exited.
        self.has_exited = False
        self._command = command
        self._connection: Connection | None = None
        self._unsent_messages: list[ToGroup] = []
        self._handle_event: EventHandler | None = None
        self.task = asyncio.create_task(self._run())

    def set_handler(self, handle_event: EventHandler) -> None:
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
        # A scheduler multiplies no matrices, and NumPy's idle threads spin after the import.
        environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        with child_socket:
            process = subprocess.Popen(self._command, stdin=child_socket.fileno(), env=environment)
        try:
            _, connection = await asyncio.get_running_loop().create_unix_connection(
                partial(Connection, self, FromGroup, self), sock=own_socket
            )
            await connection.wait_closed()
        finally:
            process.kill()  # A stopped process would never see its socket close.
            await asyncio.to_thread(process.wait)


class ShadowPool:
    """Keeps one process per group that is ready to become its scheduler."""

    def __init__(
        self, command: Sequence[str], get_time: Callable[[], float] = time.monotonic
    ) -> None:
        self.shadows: dict[int, ShadowClient] = {}  # These two are by group index.
        self._processes: dict[int, GroupProcess] = {}
        self._command = command
        self._get_time = get_time
        self._unassigned: list[GroupProcess] = []
        self._removed_at = -math.inf
        self._tasks: set[asyncio.Task[None]] = set()

    async def start_processes(self, count: int) -> None:
        """Start processes before the groups are known, and wait for their imports."""
        self._unassigned = [self._start_process() for _ in range(count)]
        await asyncio.wait([item.ready for item in self._unassigned], timeout=READY_TIMEOUT_S)

    def follow_groups(self, groups: Mapping[int, FollowGroup]) -> None:
        """Update the shadows to `groups`, and replace those that were taken or have exited."""
        for index, shadow in list(self.shadows.items()):
            if index not in groups or groups[index].placement != shadow.group.placement:
                self.take_process(index).close()
            elif groups[index] != shadow.group:
                shadow.group = groups[index]
                self.send_message(index, shadow.group)
        if self._get_time() >= self._removed_at + REPLACEMENT_DELAY_S:
            for index in groups.keys() - self.shadows.keys():
                self._add_shadow(index, groups[index])

    def send_message(self, index: int, message: ToGroup) -> None:
        self._processes[index].send_message(message)

    def take_process(self, index: int) -> GroupProcess:
        """Return the process of the group's shadow or, if it has none, an empty one."""
        self._removed_at = self._get_time()
        self.shadows.pop(index, None)
        return self._processes.pop(index, None) or self._take_unassigned_process()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _add_shadow(self, index: int, group: FollowGroup) -> None:
        def handle_event(message: GroupEvent | ShadowStatus | None) -> None:
            if isinstance(message, ShadowStatus):
                shadow.record_status(message)
            else:
                self.take_process(index).close()

        shadow = self.shadows[index] = ShadowClient(group)
        process = self._processes[index] = self._take_unassigned_process()
        process.set_handler(handle_event)
        process.send_message(group)

    def _take_unassigned_process(self) -> GroupProcess:
        self._unassigned = [process for process in self._unassigned if not process.has_exited]
        return self._unassigned.pop() if self._unassigned else self._start_process()

    def _start_process(self) -> GroupProcess:
        process = GroupProcess(self._command)
        self._tasks.add(process.task)
        process.task.add_done_callback(self._tasks.discard)
        return process
