"""What a worker needs in order to run a range of layers."""

from collections.abc import Callable
from dataclasses import dataclass

from splitserve.tensor.device import KvLayout

MAX_BLOB_BYTES = 32 * 2**20


@dataclass(frozen=True)
class Blob:
    """At most `MAX_BLOB_BYTES` of a buffer. Both callables block and are thread-safe."""

    offset: int
    size: int
    read_data: Callable[[], bytes]
    get_digest: Callable[[], str]  # BLAKE3 of the data, hexadecimal; cached on disk.


@dataclass(frozen=True)
class WeightBuffer:
    handle: str  # Covers the model and its packing, so equal handles mean equal contents.
    size: int
    blobs: tuple[Blob, ...]


@dataclass(frozen=True)
class Shard:
    buffers: tuple[WeightBuffer, ...]
    kv_layout: KvLayout
    encoded_graph: bytes

    @property
    def weight_bytes(self) -> int:
        return sum(buffer.size for buffer in self.buffers)
