"""The CPU implementation of `Device`."""

import threading

import numpy as np
from numpy.typing import NDArray

from splitserve.tensor import self_test, validation
from splitserve.tensor.device import Batch, DeviceError, KvLayout
from splitserve.tensor.executor import Executor
from splitserve.tensor.grammar import Matcher
from splitserve.tensor.graph import hash_graph
from splitserve.tensor.kv_pool import KvPool
from splitserve.tensor.lowering import Program, lower_graph
from splitserve.tensor.memory import Region
from splitserve.tensor.validation import check_range


class CpuDevice:
    """See `Device` for the contract of each method."""

    def __init__(self, memory_limit: int, thread_count: int) -> None:
        self._memory_limit = memory_limit
        self._thread_count = thread_count
        self._executor = Executor(thread_count)
        self._buffers: dict[str, Region] = {}
        self._kv_pool: KvPool | None = None
        self._programs: dict[str, Program] = {}
        self._memory_used = 0
        self._lock = threading.Lock()  # Serializes changes to the four fields above.

    @property
    def memory_limit(self) -> int:
        return self._memory_limit

    @property
    def memory_used(self) -> int:
        return self._memory_used

    def list_buffers(self) -> dict[str, int]:
        return {handle: region.size for handle, region in self._buffers.copy().items()}

    def allocate_buffer(self, handle: str, size: int) -> None:
        check_range("handle length", len(handle), 1, validation.MAX_HANDLE_LENGTH)
        if size < 1:
            raise DeviceError(f"size of buffer {handle!r} is {size}, expected at least 1")
        with self._lock:
            previous = self._buffers.get(handle)
            if previous is None:
                check_range("buffer count", len(self._buffers) + 1, 1, validation.MAX_BUFFERS)
            elif previous.size == size:
                return
            self._check_memory(f"buffer {handle!r}", size, previous.size if previous else 0)
            region = Region(size)
            self._remove_buffer(handle)
            self._buffers[handle] = region
            self._memory_used += size

    def free_buffer(self, handle: str) -> None:
        with self._lock:
            self._remove_buffer(handle)

    def write_buffer(self, handle: str, offset: int, data: bytes | memoryview) -> None:
        source = np.frombuffer(data, np.uint8)
        self._get_slice(handle, offset, len(source))[:] = source

    def read_buffer(self, handle: str, offset: int, size: int) -> bytes:
        return self._get_slice(handle, offset, size).tobytes()

    def set_kv_pool(self, layout: KvLayout | None) -> None:
        if layout is not None:
            validation.check_kv_layout(layout)
        size = layout.total_bytes if layout else 0
        with self._lock:
            previous_size = self._kv_pool.layout.total_bytes if self._kv_pool else 0
            self._check_memory("the KV pool", size, previous_size)
            self._kv_pool = KvPool(layout) if layout else None
            self._programs.clear()
            self._memory_used += size - previous_size

    def read_kv(self, ranges: NDArray[np.int32]) -> bytes:
        return self._get_kv_pool().read_tokens(ranges)

    def write_kv(self, ranges: NDArray[np.int32], data: bytes | memoryview) -> None:
        self._get_kv_pool().write_tokens(ranges, data)

    def list_graphs(self) -> list[str]:
        return list(self._programs)

    def register_graph(self, encoded_graph: bytes) -> str:
        graph = validation.decode_graph(encoded_graph)
        digest = hash_graph(encoded_graph)
        with self._lock:
            if digest not in self._programs:
                check_range("graph count", len(self._programs) + 1, 1, validation.MAX_GRAPHS)
                layout = self._kv_pool.layout if self._kv_pool else None
                shapes = validation.validate_graph(graph, self.list_buffers(), layout)
                self._programs[digest] = lower_graph(graph, shapes, self._buffers, self._kv_pool)
        return digest

    def run_graph(self, digest: str, batch: Batch) -> bytes:
        program = self._programs.get(digest)
        if program is None:
            raise DeviceError(f"graph {digest!r} is not registered")
        return self._executor.run_program(program, batch)

    def create_matcher(self, digest: str, grammar: str) -> Matcher:
        program = self._programs.get(digest)
        if program is None or program.grammar_vocabulary is None:
            raise DeviceError(f"graph {digest!r} is not registered, or has no vocabulary")
        return Matcher(program.grammar_vocabulary, grammar)

    def run_self_test(self) -> str:
        return self_test.compute_digest(CpuDevice(self_test.MEMORY_BYTES, self._thread_count))

    def _check_memory(self, name: str, size: int, replaced_size: int) -> None:
        available = self._memory_limit - self._memory_used + replaced_size
        if size > available:
            raise DeviceError(
                f"out of memory: {name} needs {size} bytes, but {available} of the memory limit "
                f"of {self._memory_limit} are available"
            )

    def _remove_buffer(self, handle: str) -> None:
        if region := self._buffers.pop(handle, None):
            self._memory_used -= region.size
            self._programs = {
                digest: program
                for digest, program in self._programs.items()
                if region not in program.allocations
            }

    def _get_slice(self, handle: str, offset: int, size: int) -> NDArray[np.uint8]:
        region = self._buffers.get(handle)
        if region is None:
            raise DeviceError(f"buffer {handle!r} is not allocated")
        check_range(f"offset in buffer {handle!r}", offset, 0, region.size)
        check_range(f"size at offset {offset} of buffer {handle!r}", size, 0, region.size - offset)
        return region.array[offset : offset + size]

    def _get_kv_pool(self) -> KvPool:
        if (pool := self._kv_pool) is None:
            raise DeviceError("the device has no KV pool")
        return pool
