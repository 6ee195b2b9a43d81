"""Packing of a model's tensors into device buffers, one blob at a time."""

import math
from collections.abc import Callable, Mapping, Set
from dataclasses import dataclass
from functools import partial
from typing import Any

import blake3
import numpy as np
from numpy.typing import NDArray

from splitserve.model.digest_cache import get_cached_digest, hash_value
from splitserve.model.shard import MAX_BLOB_BYTES, Blob, WeightBuffer
from splitserve.tensor import layout
from splitserve.tensor.graph import Weight


@dataclass(frozen=True)
class SourceTensor:
    """A vector or matrix that is read on demand. A quantized type yields its blocks' bytes."""

    type: layout.WeightType
    shape: tuple[int, ...]
    read_elements: Callable[[int, int], NDArray[Any]]  # (start, count) in row-major order.


def get_source_size(weight_type: layout.WeightType, *shape: int) -> int:
    """Return the number of bytes of a tensor in a model's file."""
    if block := layout.BLOCK_FORMATS.get(weight_type):
        return math.prod(shape) // block.column_count * block.source.itemsize
    return math.prod(shape) * layout.STORAGE_DTYPES[weight_type].itemsize


class PackedTensors:
    """The contents of a buffer: tensors in the device's layout, each at an aligned offset."""

    def __init__(self, handle: str, tensors: Mapping[str, SourceTensor]) -> None:
        self._tensors = tensors
        self.weights: dict[str, Weight] = {}
        self.size = 0
        for name, tensor in tensors.items():
            self.weights[name] = Weight(handle, self.size, tensor.type, *tensor.shape)
            packed_size = layout.get_packed_size(tensor.type, *tensor.shape)
            self.size += layout.round_up(packed_size, layout.WEIGHT_ALIGNMENT)

    def read_range(self, offset: int, size: int) -> bytes:
        """Return a byte range of the buffer, reading only the panels that overlap it."""
        data = bytearray(size)
        for name, weight in self.weights.items():
            packed_size = layout.get_packed_size(weight.type, weight.row_count, weight.column_count)
            start = max(offset, weight.offset)
            stop = min(offset + size, weight.offset + packed_size)
            if start < stop:
                part = self._pack_range(name, start - weight.offset, stop - start)
                data[start - offset : stop - offset] = part
        return bytes(data)

    def _pack_range(self, name: str, offset: int, size: int) -> memoryview:
        weight = self.weights[name]
        width = weight.column_count
        panel_bytes = layout.get_packed_size(weight.type, layout.PANEL_ROWS, width)
        first_panel, skipped_bytes = divmod(offset, panel_bytes)
        panel_count = layout.round_up(skipped_bytes + size, panel_bytes) // panel_bytes
        first_row = first_panel * layout.PANEL_ROWS
        row_count = min(panel_count * layout.PANEL_ROWS, weight.row_count - first_row)
        values = self._tensors[name].read_elements(first_row * width, row_count * width)
        packed = layout.pack_weight(values.reshape(row_count, -1), weight.type)
        return memoryview(packed)[skipped_bytes : skipped_bytes + size]


def create_buffer(handle: str, size: int, read_range: Callable[[int, int], bytes]) -> WeightBuffer:
    """Split a buffer into blobs. `handle` must determine the contents: it keys their digests."""
    blobs = []
    for offset in range(0, size, MAX_BLOB_BYTES):
        blob_size = min(MAX_BLOB_BYTES, size - offset)
        read_data = partial(read_range, offset, blob_size)
        key = ("blob", handle, offset, blob_size)
        get_digest = partial(get_cached_digest, key, partial(_hash_blob, read_data))
        blobs.append(Blob(offset, blob_size, read_data, get_digest))
    return WeightBuffer(handle, size, tuple(blobs))


def _hash_blob(read_data: Callable[[], bytes]) -> str:
    return blake3.blake3(read_data()).hexdigest()


def compute_packing_version(used_types: Set[layout.WeightType]) -> str:
    """Hash a packed sample, so that a change of the layout cannot leave stale digests in use."""
    sample = np.arange(67 * 35).reshape(67, 35)
    packed = [
        layout.pack_weight(sample.astype(dtype), weight_type)
        for weight_type, dtype in layout.STORAGE_DTYPES.items()
    ]
    block_types = layout.BLOCK_FORMATS.keys() & {*layout.BASE_BLOCK_TYPES, *used_types}
    for weight_type in sorted(block_types):
        data = blake3.blake3().digest(get_source_size(weight_type, 67, 512))
        blocks = np.frombuffer(data, np.uint8).reshape(67, -1)
        packed.append(layout.pack_weight(blocks, weight_type))
    return hash_value((layout.WEIGHT_ALIGNMENT, packed))
