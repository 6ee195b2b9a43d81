"""The effects of a group's I/O-free core."""

from typing import Protocol

from splitserve.protocol.scheduler import GroupEvent
from splitserve.protocol.worker import AttachScheduler, ControlMessage


class GroupEffects(Protocol):
    """No method blocks, fails or calls back into the core. Outcomes arrive later, as events."""

    def connect_worker(self, worker_id: int, address: str, attachment: AttachScheduler) -> None:
        """Keep a connection that the worker has accepted, and report each start and end of one."""

    def release_worker(self, worker_id: int) -> None:
        """Stop connecting to the worker, without any further event."""

    def send_to_worker(self, worker_id: int, message: ControlMessage) -> None: ...

    def send_to_coordinator(self, message: GroupEvent) -> None: ...
