"""The paged KV pool of the CPU device.

Each layer has a region of its own, and `LANES` consecutive tokens of a block form a group. A region
is uint16 [block, head, group, word, lane], so one vector load yields a word of 16 tokens. Outside
the pool, KV is uint16 [token, layer, head, word]. A key's words precede its value's, and
`tensor.cache_types` describes them.
"""

import mmap
from array import array

import numpy as np
from numpy.typing import NDArray

from splitserve.tensor.device import Blocks, DeviceError, KvLayout
from splitserve.tensor.kernels.library import copy_kv, count_tokens
from splitserve.tensor.memory import Region, RegionRecycler, SparseRegion, get_address
from splitserve.tensor.program import LANES, PoolShape
from splitserve.tensor.validation import check_array, check_equal, check_range

# Page faults would dominate the millisecond steps of a small model. A larger layer is mapped on
# demand, because prefaulting it would take seconds.
_MAX_PREFAULT_BYTES = 40 * 2**20


class KvPool:
    def __init__(self, layout: KvLayout) -> None:
        self.layout = layout
        self.page_bytes = layout.page_bytes
        self.group_bytes = 2 * layout.head_words * LANES
        self.head_bytes = self.page_bytes // layout.head_count
        self.regions: dict[int, Region] = {}  # By layer.
        self.recycler = RegionRecycler()
        self._page_slots = self.page_bytes // layout.layer_token_bytes
        self._token_indices = np.arange(self._page_slots).reshape(-1, 1, LANES)
        self._addresses = array("q", bytes(8 * layout.layer_count))
        self._shapes: dict[range, array[int]] = {}

    @property
    def memory_used(self) -> int:
        return sum(map(self.get_charged_bytes, list(self.regions.values())))

    def get_charged_bytes(self, region: Region) -> int:
        is_sparse = isinstance(region, SparseRegion)
        return self.layout.tail_bytes if is_sparse else self.layout.layer_bytes

    # Layers

    def get_region(self, layer: int) -> Region:
        if (region := self.regions.get(layer)) is None:
            raise DeviceError(f"the KV pool does not have layer {layer}")
        return region

    def allocate_region(self, blocks: Blocks, *, is_sparse: bool) -> Region:
        size = self.layout.block_count * self.page_bytes
        if is_sparse:
            region: Region = SparseRegion(size)
            self._view_pages(region)[blocks, :: mmap.PAGESIZE] = 0  # Takes the page faults.
            return region
        region = self.recycler.allocate_region(size)
        if region.is_recycled:
            self._view_pages(region)[np.delete(np.arange(self.layout.block_count), blocks)] = 0
        elif size <= _MAX_PREFAULT_BYTES:
            region.prefault_pages()
        return region

    def replace_region(self, layer: int, region: Region, kept_blocks: Blocks) -> None:
        for block in kept_blocks.tolist():
            start = block * self.page_bytes
            region.view[start : start + self.page_bytes] = self._get_page(layer, block)
        self.remove_layer(layer)
        self.regions[layer], self._addresses[layer] = region, region.address

    def remove_layer(self, layer: int) -> None:
        self._shapes.clear()
        region = self.regions.pop(layer, None)
        if region and not isinstance(region, SparseRegion):
            self.recycler.add_region(region)

    # Pages

    def read_page(self, layer: int, block: int, token_count: int) -> bytes:
        page = self._get_page(layer, block)
        if token_count >= self._page_slots:
            return bytes(page)
        return (self._view_tokens(page) * (self._token_indices < token_count)).tobytes()

    def write_page(self, layer: int, block: int, page: bytes, token_count: int) -> None:
        check_equal("size of page", len(page), self.page_bytes)
        target = self._view_tokens(self._get_page(layer, block))
        np.copyto(target, self._view_tokens(page), where=self._token_indices < token_count)

    def erase_page(self, layer: int, block: int, offset: int) -> None:
        page = self._get_page(layer, block)
        if offset:
            np.copyto(self._view_tokens(page), 0, where=self._token_indices >= offset)
        else:
            self.regions[layer].zero_range(block * self.page_bytes, (block + 1) * self.page_bytes)

    # Tokens

    def read_tokens(self, ranges: NDArray[np.int32], layers: range | None) -> bytes:
        shape, records, size = self._check_ranges(ranges, layers)
        data = bytes(size)  # No other reference exists yet, so the kernel may fill it.
        copy_kv(get_address(shape), records, len(records), data, False)
        return data

    def write_tokens(
        self, ranges: NDArray[np.int32], data: bytes | memoryview, layers: range | None
    ) -> None:
        shape, records, size = self._check_ranges(ranges, layers)
        source = np.frombuffer(data, np.uint8)
        if len(source) != size:
            raise DeviceError(f"data has {len(source)} bytes, but ranges cover {size}")
        copy_kv(get_address(shape), records, len(records), source.ctypes.data, True)

    def _get_page(self, layer: int, block: int) -> memoryview:
        check_range("block", block, 0, self.layout.block_count - 1)
        return self.get_region(layer).view[block * self.page_bytes : (block + 1) * self.page_bytes]

    def _view_pages(self, region: Region) -> NDArray[np.uint8]:
        return region.array.reshape(-1, self.page_bytes)

    def _view_tokens(self, page: bytes | memoryview) -> NDArray[np.uint16]:
        shape = self.layout.head_count, -1, self.layout.head_words, LANES
        return np.frombuffer(page, np.uint16).reshape(shape)

    def _create_shape(self, layers: range) -> "array[int]":
        check_range("layer count", len(layers), 1, self.layout.layer_count)
        check_equal("step of layers", layers.step, 1)
        for layer in layers:
            self.get_region(layer)
        shape = PoolShape(
            layer_addresses=get_address(self._addresses) + 8 * layers.start,
            layer_count=len(layers),
            block_count=self.layout.block_count,
            block_size=self.layout.block_size,
            page_slots=self._page_slots,
            head_count=self.layout.head_count,
            head_words=self.layout.head_words,
        )
        return array("q", shape)

    def _check_ranges(
        self, ranges: NDArray[np.int32], layers: range | None
    ) -> tuple["array[int]", bytes, int]:
        """Return a `PoolShape`, an immutable copy of `ranges`, and their KV's size in bytes."""
        check_array("ranges", ranges, np.int32, (None, 3))
        layout, records = self.layout, ranges.tobytes()
        layers = range(layout.layer_count) if layers is None else layers
        if (shape := self._shapes.get(layers)) is None:
            shape = self._shapes[layers] = self._create_shape(layers)
        total_count = count_tokens(get_address(shape), records, len(records))
        if total_count < 0:
            block, offset, token_count = ranges[~total_count].tolist()
            check_range("block", block, 0, layout.block_count - 1)
            check_range("offset", offset, 0, layout.block_size)
            check_range("token count", token_count, 0, layout.block_size - offset)
        size = total_count * len(layers) * layout.layer_token_bytes
        check_range("total size of ranges", size, 0, len(layers) * layout.layer_bytes)
        return shape, records, size
