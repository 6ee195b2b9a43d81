"""The paged KV pool of the CPU device.

A token's slot is `block * block_size + offset`, and `LANES` consecutive slots form a group. The
pool is float16 [layer, head, group, key or value, element, lane], so one vector load yields an
element of 16 tokens. Outside the pool, KV is float16 [token, layer, head, key or value, element].
"""

from array import array

import numpy as np
from numpy.typing import NDArray

from splitserve.tensor.device import DeviceError, KvLayout
from splitserve.tensor.kernels.library import copy_kv
from splitserve.tensor.layout import round_up
from splitserve.tensor.memory import Region, get_address
from splitserve.tensor.program import HALF_VECTOR_BYTES, LANES, KvCopy
from splitserve.tensor.validation import check_array, check_range

_PADDING_BYTES = 4 * HALF_VECTOR_BYTES  # Attention reads whole slices of four elements.

# Page faults would dominate the millisecond steps of a small model. A larger pool is mapped on
# demand, because prefaulting it would block for seconds.
_MAX_PREFAULT_BYTES = 512 * 2**20


class KvPool:
    def __init__(self, layout: KvLayout) -> None:
        group_count = round_up(layout.block_count * layout.block_size, LANES) // LANES
        self.layout = layout
        self.group_bytes = 2 * layout.head_size * HALF_VECTOR_BYTES
        self.head_bytes = group_count * self.group_bytes
        self._head_count = layout.layer_count * layout.head_count
        self._region = Region(self._head_count * self.head_bytes + _PADDING_BYTES)
        if self._region.size <= _MAX_PREFAULT_BYTES:
            self._region.prefault_pages()

    def get_layer_address(self, layer: int) -> int:
        return self._region.address + layer * self.layout.head_count * self.head_bytes

    def read_tokens(self, ranges: NDArray[np.int32]) -> bytes:
        slots, size = self._resolve_ranges(ranges)
        data = np.empty(size, np.uint8)
        self._copy_tokens(slots, data, is_write=False)
        return data.tobytes()

    def write_tokens(self, ranges: NDArray[np.int32], data: bytes | memoryview) -> None:
        slots, size = self._resolve_ranges(ranges)
        source = np.frombuffer(data, np.uint8)
        if len(source) != size:
            raise DeviceError(f"data has {len(source)} bytes, but ranges cover {size}")
        self._copy_tokens(slots, source, is_write=True)

    def _resolve_ranges(self, ranges: NDArray[np.int32]) -> tuple["array[int]", int]:
        """Return the first and end slot of each range, and the total size in bytes."""
        check_array("ranges", ranges, np.int32, (None, 3))
        block_size = self.layout.block_size
        slots, total_count = array("q"), 0
        for block, offset, token_count in ranges.tolist():
            check_range("block", block, 0, self.layout.block_count - 1)
            check_range("offset", offset, 0, block_size)
            check_range("token count", token_count, 0, block_size - offset)
            first_slot = block * block_size + offset
            slots.extend((first_slot, first_slot + token_count))
            total_count += token_count
        size = total_count * self.layout.token_bytes
        check_range("total size of ranges", size, 0, self.layout.total_bytes)
        return slots, size

    def _copy_tokens(self, slots: "array[int]", data: NDArray[np.uint8], *, is_write: bool) -> None:
        copy = KvCopy(
            pool=self._region.address,
            head_count=self._head_count,
            head_bytes=self.head_bytes,
            head_size=self.layout.head_size,
            ranges=get_address(slots),
            range_count=len(slots) // 2,
            data=data.ctypes.data,
            is_write=is_write,
        )
        record = array("q", copy)
        copy_kv(get_address(record))
