"""The interface between a worker and the hardware that runs its graphs."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from splitserve.tensor.grammar import Matcher

BLOCK_SIZE = 256  # Tokens per KV block.


class DeviceError(Exception):
    """The device refused a call and its state is unchanged."""


class KvLayout(msgspec.Struct, frozen=True):
    """The shape of a paged float16 KV pool. A block holds `block_size` tokens of every layer."""

    block_count: int
    block_size: int
    layer_count: int
    head_count: int
    head_size: int

    @property
    def token_bytes(self) -> int:
        return self.layer_count * self.head_count * self.head_size * 4

    @property
    def total_bytes(self) -> int:
        return self.block_count * self.block_size * self.token_bytes


@dataclass(slots=True)
class Batch:
    """The rows of one graph run. A row is one token of one sequence.

    A row attends to positions 0 to its own, which may be written by rows of the same batch.
    """

    inputs: bytes  # Per row: an int32 token id, or the float32 hidden state.
    positions: NDArray[np.int32]  # [row]
    table_indices: NDArray[np.int32]  # [row], into `block_tables`
    block_tables: NDArray[np.int32]  # [table, position // block_size]; unused entries are 0
    write_mask: NDArray[np.bool_]  # [row]; False where the pool already holds the row's KV
    output_rows: NDArray[np.int32]  # The rows to sample, if the graph samples.
    sampling: Sequence[bytes]  # Per output row: `SamplingParams.encode()`.
    # By index in `output_rows`: one bit per token, which is 0 if the token must not be sampled.
    masks: Mapping[int, bytes] = field(default_factory=dict)


class Device(Protocol):
    """Buffers, one KV pool and graphs, within a memory limit. Refusals raise `DeviceError`.

    One `run_graph` call at a time may run on another thread, concurrently with any other method.
    """

    @property
    def memory_limit(self) -> int: ...

    @property
    def memory_used(self) -> int:
        """The sum of the buffer sizes and `KvLayout.total_bytes`."""

    def list_buffers(self) -> dict[str, int]:
        """Return the size of each buffer by handle."""

    def allocate_buffer(self, handle: str, size: int) -> None:
        """Allocate a zeroed buffer, unless `handle` already has this size."""

    def free_buffer(self, handle: str) -> None:
        """Free the buffer and unregister the graphs that use it."""

    def write_buffer(self, handle: str, offset: int, data: bytes | memoryview) -> None: ...

    def read_buffer(self, handle: str, offset: int, size: int) -> bytes: ...

    def set_kv_pool(self, layout: KvLayout | None) -> None:
        """Replace the KV pool with an empty one, or free it, and unregister all graphs."""

    def read_kv(self, ranges: NDArray[np.int32]) -> bytes:
        """Return `token_bytes` per token for `ranges`: rows of (block, offset, token count).

        The result is token-major, so it can be split at any token boundary.
        """

    def write_kv(self, ranges: NDArray[np.int32], data: bytes | memoryview) -> None:
        """Store data in the format of `read_kv`."""

    def list_graphs(self) -> list[str]: ...

    def register_graph(self, encoded_graph: bytes) -> str:
        """Validate a graph against the buffers and the KV pool. Return its BLAKE3 hex digest."""

    def run_graph(self, digest: str, batch: Batch) -> bytes:
        """Validate and run `batch`, without holding the GIL while it computes.

        Return the float32 hidden state per row, or the int32 token id per output row followed by
        the log probabilities of the rows that request them.
        """

    def create_matcher(self, digest: str, grammar: str) -> Matcher:
        """Compile `grammar` for a graph's vocabulary, on any thread, or raise `GrammarError`."""

    def run_self_test(self) -> str:
        """Return a digest of every op's output on fixed inputs. It also compiles the kernels."""
