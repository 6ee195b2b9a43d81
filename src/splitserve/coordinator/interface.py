"""The boundary of the I/O-free core: the events that go in and the effects that come out."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from splitserve.placement.topology import Slot
from splitserve.protocol.scheduler import CommandBatch, GroupEvent, StartGroup
from splitserve.protocol.session import ChannelMessage
from splitserve.sessions.effects import LoadSession, LoadTags, SendToGateway
from splitserve.tokenlog.entries import LogEntry, StoredSession


@dataclass(slots=True)
class Tick:
    """Due every `TICK_INTERVAL_S`."""


@dataclass(slots=True)
class WorkerConnected:
    worker_id: int
    incarnation: int
    memory_limit: int


@dataclass(slots=True)
class WorkerDisconnected:
    worker_id: int
    reason: str
    is_refused: bool = False  # The worker is reachable but unfit to serve.


@dataclass(slots=True)
class KvPoolReady:
    worker_id: int
    handle: str
    graph: str  # The digest that the shard's graph will have.


@dataclass(slots=True)
class WeightsProgress:
    worker_id: int
    missing_bytes: int


@dataclass(slots=True)
class WeightsReady:
    worker_id: int


@dataclass(slots=True)
class GroupMessage:
    index: int
    message: GroupEvent


@dataclass(slots=True)
class GroupExited:
    index: int


@dataclass(slots=True)
class GatewayMessage:
    gateway_id: int
    message: ChannelMessage


@dataclass(slots=True)
class GatewayDisconnected:
    gateway_id: int


@dataclass(slots=True)
class EntriesCommitted:
    """Also raised by the log's idle heartbeats, so its absence means that there is no quorum."""

    entry_count: int


@dataclass(slots=True)
class SessionsLoaded:
    session_ids: Sequence[str]
    sessions: Mapping[str, StoredSession]  # Those that exist.


@dataclass(slots=True)
class TagsLoaded:
    tags: Sequence[int]
    sessions: Sequence[StoredSession]


@dataclass(slots=True)
class SessionsExpired:
    tags: Sequence[int]


Event = (
    Tick
    | WorkerConnected
    | WorkerDisconnected
    | KvPoolReady
    | WeightsProgress
    | WeightsReady
    | GroupMessage
    | GroupExited
    | GatewayMessage
    | GatewayDisconnected
    | EntriesCommitted
    | SessionsLoaded
    | TagsLoaded
    | SessionsExpired
)


@dataclass(slots=True)
class StartScheduler:
    """Run a `GroupCore` in its own process."""

    start: StartGroup


@dataclass(slots=True)
class StopScheduler:
    """End a group's process, without any further event."""

    index: int


@dataclass(slots=True)
class SendCommandBatch:
    index: int
    batch: CommandBatch


@dataclass(slots=True)
class AppendEntries:
    entries: list[LogEntry]


# The caller executes them in order, without blocking. Outcomes arrive later, as events.
Effect = (
    StartScheduler
    | StopScheduler
    | SendCommandBatch
    | SendToGateway
    | AppendEntries
    | LoadSession
    | LoadTags
)


class Effects(Protocol):
    """No method blocks, fails or calls back into the core. Outcomes arrive later, as events."""

    def set_epoch(self, epoch: int) -> None:
        """Stamp later frames with `epoch`."""

    def connect_worker(self, worker_id: int, address: str) -> None:
        """Keep a connection to the worker, closing the present one without an event."""

    def release_worker(self, worker_id: int, *, erase: bool) -> None:
        """Stop connecting to the worker. With `erase`, first free its memory if it is reachable."""

    def provision_worker(
        self, worker_id: int, slot: Slot | None, sources: list[tuple[str, ...]]
    ) -> None:
        """Load a slot's shard, raising `KvPoolReady` and then `WeightsReady`.

        For None, stage every shard on the worker's disk. A disconnection or another call ends it.
        """

    def free_worker_memory(self, worker_id: int) -> None:
        """Erase the KV and the loaded weights of a worker that stays connected."""
