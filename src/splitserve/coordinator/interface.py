"""The boundary of the I/O-free cores: the events that go in and the effects that come out."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from splitserve.placement.topology import Slot
from splitserve.protocol.scheduler import CommandBatch, GroupEvent, StartGroup
from splitserve.protocol.session import ChannelMessage, SessionRequest, ToGateway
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

    def start_group(self, start: StartGroup) -> None:
        """Run a `GroupCore` in its own process."""

    def stop_group(self, index: int) -> None:
        """End the group's process, without any further event."""

    def send_to_group(self, index: int, batch: CommandBatch) -> None: ...

    def send_to_gateway(self, gateway_id: int, message: ToGateway) -> None: ...

    def reserve_log_space(self, request: SessionRequest) -> str | None:
        """Reserve the log's space for a new session, or return at once why there is none."""

    def append_entries(self, entries: Sequence[LogEntry]) -> None: ...

    def load_session(self, session_id: str) -> None: ...

    def load_tags(self, tags: Sequence[int]) -> None: ...
