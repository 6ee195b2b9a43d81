"""The events that a `SchedulerCore` takes, and the effects that it returns."""

from dataclasses import dataclass

from splitserve.protocol.scheduler import CommandBatch, GroupEvent
from splitserve.protocol.worker.connection import AttachScheduler
from splitserve.protocol.worker.unions import ControlMessage
from splitserve.rpc.frame import Envelope

# Events


@dataclass(slots=True)
class Tick:
    """Raised every `TICK_INTERVAL_S`."""

    is_idle: bool = False  # The next one may be `IDLE_TICK_INTERVAL_S` away.


@dataclass(slots=True)
class WorkerConnected:
    """The worker has accepted the `attachment` of `ConnectWorker` on a new connection."""

    worker_id: int


@dataclass(slots=True)
class WorkerDisconnected:
    """A connection has ended, or an attempt to open one has failed."""

    worker_id: int
    reason: str


@dataclass(slots=True)
class WorkerMessage:
    worker_id: int
    envelope: Envelope


Event = Tick | CommandBatch | WorkerConnected | WorkerDisconnected | WorkerMessage

# Effects


@dataclass(slots=True)
class ConnectWorker:
    """Keep a connection to the worker, and raise an event for each start and end of one."""

    worker_id: int
    address: str
    attachment: AttachScheduler


@dataclass(slots=True)
class ReleaseWorker:
    """Stop connecting to the worker, without any further event."""

    worker_id: int


@dataclass(slots=True)
class SendToWorker:
    """Send `message`, or drop it if the worker has no connection."""

    worker_id: int
    message: ControlMessage


@dataclass(slots=True)
class SendToCoordinator:
    message: GroupEvent


Effect = ConnectWorker | ReleaseWorker | SendToWorker | SendToCoordinator
