"""A run's group tables and writes to the KV pool. `tensor.kv_pool` describes the layout.

Each store covers one word, so threads can write different tokens of a group concurrently.
"""

import numpy as np

from splitserve.tensor.cache_types import Q8_BLOCK_ELEMENTS, Q8_BLOCK_WORDS
from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.pointers import (
    get_float_bits,
    make_float,
    view_float32,
    view_int32,
    view_int64,
    view_uint16,
)
from splitserve.tensor.kernels.tiles import ROUNDING_BIAS
from splitserve.tensor.program import HALF_VECTOR_BYTES, LANES, Instruction, Run

_MAX_QUANT = np.float32(127)
_MAX_FLOAT16 = np.float32(65504)


@kernel
def _encode_float16(value: float) -> int:
    """Round to the nearest even float16, and saturate instead of overflowing to infinity."""
    bits: int = get_float_bits(value)
    sign, magnitude = bits >> 16 & 0x8000, bits & 0x7FFFFFFF
    if magnitude > 0x7F800000:
        return 0x7E00
    if magnitude < 0x38800000:  # A subnormal result: adding 0.5 rounds to multiples of 2 ** -24.
        rounded: int = get_float_bits(make_float(magnitude) + np.float32(0.5)) - 0x3F000000
    else:
        rounded = (magnitude - 0x38000000 + 0xFFF + (magnitude >> 13 & 1)) >> 13
    return sign | min(rounded, 0x7BFF)


@kernel
def _encode_int8(value: np.float32) -> int:
    """Round to the nearest even int8, and saturate. NaN, as from a scale of 0, becomes 0."""
    if np.isnan(value):
        return 0
    bits: int = get_float_bits(min(max(value, -_MAX_QUANT), _MAX_QUANT) + np.float32(ROUNDING_BIAS))
    return bits & 0xFF


@kernel
def _store_q8_block(target: int, source: int, count: int) -> None:
    words, elements, max_bits = view_uint16(target), view_float32(source), 0
    for index in range(count):  # As bits, NaN is the largest magnitude, so it reaches the scale.
        max_bits = max(max_bits, get_float_bits(elements[index]) & 0x7FFFFFFF)
    scale = make_float(max_bits) / _MAX_QUANT
    words[0] = _encode_float16(scale)
    divisor = _MAX_FLOAT16 if scale > _MAX_FLOAT16 else scale
    for pair in range(count // 2):
        low = _encode_int8(elements[2 * pair] / divisor)
        high = _encode_int8(elements[2 * pair + 1] / divisor)
        words[(1 + pair) * LANES] = high << 8 | low


@kernel
def _store_head(target: int, source: int, head_size: int, is_quantized: int) -> None:
    if is_quantized:
        for first in range(0, head_size, Q8_BLOCK_ELEMENTS):
            block = target + first // Q8_BLOCK_ELEMENTS * Q8_BLOCK_WORDS * HALF_VECTOR_BYTES
            _store_q8_block(block, source + 4 * first, min(Q8_BLOCK_ELEMENTS, head_size - first))
    else:
        for index in range(head_size):
            view_uint16(target)[index * LANES] = _encode_float16(view_float32(source)[index])


@kernel
def build_group_tables(run: Run) -> None:
    """Expand the block tables to groups, so that no other kernel depends on the block size."""
    for entry in range(run.table_count * run.table_length):
        block = view_int32(run.block_tables)[entry]
        offsets = view_int64(run.group_tables + 8 * entry * run.groups_per_block)
        for group in range(run.groups_per_block):
            offsets[group] = block * run.block_bytes + group * run.group_bytes


@kernel
def get_group_table(run: Run, row: int) -> int:
    table: int = view_int32(run.table_indices)[row]
    return run.group_tables + 8 * table * run.table_length * run.groups_per_block


@kernel
def store_kv(op: Instruction, frame: int, group_table: int, position: int) -> None:
    offset = view_int64(group_table)[position // LANES] + 2 * (position % LANES)
    head_size = op.inner_size
    for head in range(op.kv_head_count):
        key_slot, head_frame = (
            op.kv + head * op.kv_head_bytes + offset,
            frame + 4 * head * head_size,
        )
        value_slot = key_slot + op.key_words * HALF_VECTOR_BYTES
        _store_head(key_slot, head_frame + op.source, head_size, op.is_key_quantized)
        _store_head(value_slot, head_frame + op.operand, head_size, op.is_value_quantized)
