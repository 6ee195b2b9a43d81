"""The events that a `WorkerCore` takes, the effects that it returns, and its KV storage."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from splitserve.protocol.peer import PeerMessage
from splitserve.protocol.worker.unions import ControlMessage, WorkerEvent
from splitserve.tensor.device import Batch, DeviceError
from splitserve.tensor.grammar import Matcher

MASK_TIMEOUT_S = 0.002  # From the start of a `MaskJob`. No step waits for it any longer.
CHUNK_BYTES = 256 * 2**10  # What background work copies or hashes before it yields the event loop.


class DefectError(Exception):
    """The worker cannot compute correctly until it restarts."""


class CommandError(Exception):
    """The worker refused a request and its state is unchanged."""


class Origin(NamedTuple):
    """The sender's stamp on a peer's frame."""

    incarnation: int
    epoch: int


@dataclass(slots=True)
class RunResult:
    outputs: bytes | DeviceError
    duration_s: float
    is_overrun: bool = False


@dataclass(slots=True, eq=False)
class MaskJob:
    """Advances a grammar state by `token_ids`, and computes the mask of the next token."""

    key: int
    graph: str
    grammar: str
    token_ids: Sequence[int] = ()
    matcher: Matcher | None = None  # The job sets these three.
    is_slow: bool = False
    mask: bytes | None = None  # It stays None if the job fails.
    is_late: bool = False

    def create_successor(self, token_ids: Sequence[int]) -> "MaskJob":
        return MaskJob(self.key, self.graph, self.grammar, token_ids, self.matcher, self.is_slow)


class KvStorage(Protocol):
    """The part of `Device` that the core calls directly."""

    @property
    def memory_limit(self) -> int: ...

    def add_kv_layer(self, layer: int) -> None: ...

    def read_kv(self, ranges: NDArray[np.int32], layers: range) -> bytes: ...

    def write_kv(self, ranges: NDArray[np.int32], data: bytes, layers: range) -> None: ...

    def read_kv_page(self, layer: int, block: int, token_count: int) -> bytes: ...

    def write_kv_page(self, layer: int, block: int, page: bytes, token_count: int) -> None: ...

    def erase_kv_page(self, layer: int, block: int, offset: int) -> None: ...


# Events


@dataclass(slots=True)
class Tick:
    """Raised every `TICK_INTERVAL_S`."""


@dataclass(slots=True)
class PeerFrame:
    message: PeerMessage
    origin: Origin


@dataclass(slots=True)
class PeerUnreachable:
    """A `SendToPeer` was dropped, because there is no connection."""

    worker_id: int


@dataclass(slots=True)
class MaskFinished:
    job: MaskJob


@dataclass(slots=True)
class MaskTimedOut:
    """The job is still running after `MASK_TIMEOUT_S`."""

    job: MaskJob


@dataclass(slots=True)
class StreamDue:
    """New KV can be sent to the replicas."""


# A `ControlMessage` must come from the latest accepted `Hello` or `AttachScheduler`.
Event = (
    Tick
    | ControlMessage
    | PeerFrame
    | PeerUnreachable
    | RunResult
    | MaskFinished
    | MaskTimedOut
    | StreamDue
)

# Effects


@dataclass(slots=True)
class SendToCoordinator:
    message: WorkerEvent


@dataclass(slots=True)
class SendToPeer:
    worker_id: int
    message: PeerMessage


@dataclass(slots=True)
class RunGraphs:
    """Queue a run of one graph per layer. Each run ends, in order, with a `RunResult`."""

    graphs: tuple[str, ...]
    batch: Batch


@dataclass(slots=True)
class ComputeMask:
    """Start `job`, which ends with `MaskFinished`."""

    job: MaskJob


@dataclass(slots=True)
class LoadLayers:
    """Start to make the memory match `WorkerCore.layers`, and set the layers' residencies."""


@dataclass(slots=True)
class ScheduleEvent:
    event: Event
    delay_s: float


Effect = SendToCoordinator | SendToPeer | RunGraphs | ComputeMask | LoadLayers | ScheduleEvent
