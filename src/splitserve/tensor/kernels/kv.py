"""A run's group tables and writes to the KV pool. `tensor.kv_pool` describes the layout.

Each store covers one element, so threads can write different tokens of a group concurrently.
"""

import numpy as np

from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.pointers import (
    get_float_bits,
    make_float,
    view_float32,
    view_int32,
    view_int64,
    view_uint16,
)
from splitserve.tensor.program import LANES, Instruction, Run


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
    keys, values = view_float32(frame + op.source), view_float32(frame + op.operand)
    offset = view_int64(group_table)[position // LANES] + 2 * (position % LANES)
    head_size = op.inner_size
    for head in range(op.kv_head_count):
        slot = view_uint16(op.kv + head * op.kv_head_bytes + offset)
        for index in range(head_size):
            slot[index * LANES] = _encode_float16(keys[head * head_size + index])
            slot[(head_size + index) * LANES] = _encode_float16(values[head * head_size + index])
