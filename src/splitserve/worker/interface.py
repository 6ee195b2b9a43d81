"""What the I/O-free core needs from a server or a simulator."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from splitserve.protocol.peer import PeerMessage
from splitserve.protocol.worker import WorkerEvent
from splitserve.tensor.device import Batch, DeviceError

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


class KvStorage(Protocol):
    """The part of `Device` that the core calls directly."""

    def read_kv(self, ranges: NDArray[np.int32]) -> bytes: ...

    def write_kv(self, ranges: NDArray[np.int32], data: bytes | memoryview) -> None: ...


class Effects(Protocol):
    """No method blocks or calls back into the core."""

    def send_to_coordinator(self, message: WorkerEvent) -> None: ...

    def send_to_peer(self, worker_id: int, message: PeerMessage) -> bool:
        """Return False if the message was dropped because there is no connection."""

    def submit_run(self, graph: str, batch: Batch, layer_count: int) -> None:
        """Queue a graph run. Each run ends, in order, with `WorkerCore.handle_run_result`."""
