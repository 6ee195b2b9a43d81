"""What the I/O-free core needs from a server or a simulator."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from splitserve.protocol.peer import PeerMessage
from splitserve.protocol.worker import WorkerEvent
from splitserve.tensor.device import Batch, DeviceError
from splitserve.tensor.grammar import Matcher

MASK_TIMEOUT_S = 0.002  # From the start of a `MaskJob`. No step waits for it any longer.
CHUNK_BYTES = 256 * 2**10  # What background work copies or hashes before it yields the event loop.


class DefectError(Exception):
    """The worker cannot compute correctly until it restarts."""


class CommandError(Exception):
    """The worker refused a request and its state is unchanged."""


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

    def erase_kv_page(self, layer: int, block: int, offset: int) -> None: ...


class Effects(Protocol):
    """No method blocks or calls back into the core."""

    def send_to_coordinator(self, message: WorkerEvent) -> None: ...

    def send_to_peer(self, worker_id: int, message: PeerMessage) -> bool:
        """Return False if the message was dropped because there is no connection."""

    def submit_run(self, graphs: tuple[str, ...], batch: Batch) -> None:
        """Queue a run of one graph per layer. Each ends, in order, with `handle_run_result`."""

    def load_layers(self) -> None:
        """Start to bring the memory into line with `WorkerCore.layers`, and set the residencies."""

    def submit_mask_job(self, job: MaskJob) -> None:
        """Start `job`, which ends with `WorkerCore.handle_mask_result`.

        If it is still running after `MASK_TIMEOUT_S`, `handle_mask_timeout` comes first.
        """
