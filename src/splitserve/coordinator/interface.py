"""The boundary of the I/O-free core: the events that go in and the effects that come out."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from splitserve.membership.effects import WorkerEffect
from splitserve.membership.events import WorkerEvent
from splitserve.protocol.scheduler import CommandBatch, GroupEvent, StartGroup
from splitserve.protocol.session import ChannelMessage
from splitserve.sessions.effects import CheckTags, LoadSession, LoadTags, SendToGateway
from splitserve.tokenlog.entries import LogEntry, StoredSession


@dataclass(slots=True)
class Tick:
    """Due every `TICK_INTERVAL_S`."""

    is_idle: bool = False  # The next one may be `IDLE_TICK_INTERVAL_S` away.


@dataclass(slots=True)
class GroupMessage:
    index: int
    message: GroupEvent


@dataclass(slots=True)
class GroupExited:
    index: int
    cause: str = "has exited"


@dataclass(slots=True)
class GatewayMessage:
    gateway_id: int
    message: ChannelMessage


@dataclass(slots=True)
class GatewayDisconnected:
    gateway_id: int


@dataclass(slots=True)
class EntriesCommitted:
    """The log has committed entries or an idle heartbeat. Without a quorum, it does neither."""

    entry_count: int
    deferred_tags: Set[int] = frozenset()  # Sessions with uncommitted entries among those.


@dataclass(slots=True)
class SessionsOrphaned:
    """A gateway was lost with the previous coordinator, so these sessions may have a client."""

    session_ids: Sequence[str]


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
    | WorkerEvent
    | GroupMessage
    | GroupExited
    | GatewayMessage
    | GatewayDisconnected
    | EntriesCommitted
    | SessionsLoaded
    | SessionsOrphaned
    | TagsLoaded
    | SessionsExpired
)


@dataclass(slots=True)
class StartScheduler:
    """Run a `SchedulerCore` in the process of the group's shadow, or else in a new one."""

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
    | CheckTags
    | WorkerEffect
)
