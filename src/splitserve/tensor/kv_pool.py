"""The paged KV pool of the CPU device.

A token's slot is `block * block_size + offset`, and `LANES` consecutive slots form a group. The
pool is float16 [page, layer, head, group, key or value, element, lane], so one vector load yields
an element of 16 tokens. A page is a block; if blocks are not whole groups, which attention
requires, it is one group. Outside the pool, KV is float16 [token, layer, head, key or value,
element].
"""

from array import array

import numpy as np
from numpy.typing import NDArray

from splitserve.tensor.device import DeviceError, KvLayout
from splitserve.tensor.kernels.library import copy_kv, count_tokens
from splitserve.tensor.layout import round_up
from splitserve.tensor.memory import Region, get_address
from splitserve.tensor.program import LANES, PoolShape
from splitserve.tensor.validation import check_array, check_range

# Page faults would dominate the millisecond steps of a small model. A larger pool is mapped on
# demand, because prefaulting it would block for seconds.
_MAX_PREFAULT_BYTES = 512 * 2**20


class KvPool:
    def __init__(self, layout: KvLayout) -> None:
        page_slots = LANES if layout.block_size % LANES else layout.block_size
        self.layout = layout
        self.group_bytes = 4 * layout.head_size * LANES
        self.head_bytes = 4 * layout.head_size * page_slots
        self.page_bytes = layout.token_bytes * page_slots
        self._region = Region(round_up(layout.total_bytes, self.page_bytes))
        if self._region.size <= _MAX_PREFAULT_BYTES:
            self._region.prefault_pages()
        shape = PoolShape(
            address=self._region.address,
            block_count=layout.block_count,
            block_size=layout.block_size,
            page_slots=page_slots,
            head_count=layout.layer_count * layout.head_count,
            head_size=layout.head_size,
        )
        self._shape = array("q", shape)

    def get_layer_address(self, layer: int) -> int:
        return self._region.address + layer * self.layout.head_count * self.head_bytes

    def read_tokens(self, ranges: NDArray[np.int32]) -> bytes:
        records, size = self._check_ranges(ranges)
        data = bytes(size)  # No other reference exists yet, so the kernel may fill it.
        copy_kv(get_address(self._shape), records, len(records), data, False)
        return data

    def write_tokens(self, ranges: NDArray[np.int32], data: bytes | memoryview) -> None:
        records, size = self._check_ranges(ranges)
        source = np.frombuffer(data, np.uint8)
        if len(source) != size:
            raise DeviceError(f"data has {len(source)} bytes, but ranges cover {size}")
        copy_kv(get_address(self._shape), records, len(records), source.ctypes.data, True)

    def _check_ranges(self, ranges: NDArray[np.int32]) -> tuple[bytes, int]:
        """Return an immutable copy of `ranges`, and the size of their KV in bytes."""
        check_array("ranges", ranges, np.int32, (None, 3))
        layout, records = self.layout, ranges.tobytes()
        total_count = count_tokens(get_address(self._shape), records, len(records))
        if total_count < 0:
            block, offset, token_count = ranges[~total_count].tolist()
            check_range("block", block, 0, layout.block_count - 1)
            check_range("offset", offset, 0, layout.block_size)
            check_range("token count", token_count, 0, layout.block_size - offset)
        size = total_count * layout.token_bytes
        check_range("total size of ranges", size, 0, layout.total_bytes)
        return records, size
