"""Paged grouped-query attention with an online softmax.

A lane is a token: lane `i` runs its own softmax over the positions `i` modulo 16, and the lanes
are merged once at the end. The context is processed in chunks aligned to position 0, so the result
depends neither on the batch nor on the size and placement of the blocks.
"""

import math
from collections.abc import Callable

import numpy as np

from splitserve.tensor.kernels.compiler import HAS_WIDE_REGISTERS, kernel
from splitserve.tensor.kernels.pointers import (
    allocate_stack,
    prefetch_line,
    view_float32,
    view_int64,
)
from splitserve.tensor.kernels.tiles import (
    LOG2_E,
    add_inner_product,
    add_outer_product,
    broadcast_scalars,
    compute_exp2,
    estimate_exp2,
    fill_tile,
    load_float16_tile,
    load_tile,
    mask_lanes,
    reduce_maximum,
    reduce_sum,
    select_maximum,
    store_tile,
)
from splitserve.tensor.program import (
    HALF_VECTOR_BYTES,
    HEADS_PER_PART,
    LANES,
    MAX_HEAD_SIZE,
    PREFETCH_GROUPS,
    VECTOR_BYTES,
    Instruction,
)

_CHUNK_GROUPS = 32  # The softmax is rescaled once per chunk, so this value affects the bits.

# A head is processed in slices of this many elements. A last, partial slice reads past the keys
# into the same tokens' values, which meet zeros in the query, and past the values into sums that
# are discarded.
_KEY_SLICE = 4
_VALUE_SLICE = 4 if HAS_WIDE_REGISTERS else 2


def _build_head_kernel(head_count: int) -> Callable[[int, int, int, int, int, int], None]:
    """Return a kernel for `head_count` adjacent query heads that share a KV head."""
    query_tile_size, sum_tile_size = _KEY_SLICE * head_count, _VALUE_SLICE * head_count
    stride = head_count * VECTOR_BYTES
    query_bytes = 4 * head_count * MAX_HEAD_SIZE
    score_bytes, sum_bytes = _CHUNK_GROUPS * stride, MAX_HEAD_SIZE * stride

    @kernel
    def attend_heads(
        target: int, source: int, head_size: int, kv: int, group_table: int, token_count: int
    ) -> None:
        queries = allocate_stack(query_bytes)  # [element, head]
        sums = allocate_stack(sum_bytes)  # [element, head, lane]
        scores = allocate_stack(score_bytes)  # [group, head, lane]
        scale = np.float32(LOG2_E / math.sqrt(head_size))
        for head in range(head_count):
            for element in range(head_size + -head_size % _KEY_SLICE):
                index = element * head_count + head
                scaled = np.float32(0)
                if element < head_size:
                    scaled = view_float32(source)[head * head_size + element] * scale
                view_float32(queries)[index] = scaled
                store_tile(sums + index * VECTOR_BYTES, fill_tile(0, 1))

        maximum, total = fill_tile(-np.inf, head_count), fill_tile(0, head_count)
        for first_token in range(0, token_count, _CHUNK_GROUPS * LANES):
            offsets = view_int64(group_table + 8 * (first_token // LANES))
            chunk_tokens = min(_CHUNK_GROUPS * LANES, token_count - first_token)
            last = (chunk_tokens - 1) // LANES
            last_lanes, last_scores = chunk_tokens - last * LANES, scores + last * stride

            # Pass 1: scores = queries @ keys.
            for element in range(0, head_size, _KEY_SLICE):
                query = broadcast_scalars(queries + 4 * element * head_count, 4, query_tile_size)
                keys = kv + element * HALF_VECTOR_BYTES
                for group in range(last + 1):
                    _prefetch_slice(keys + offsets[group + PREFETCH_GROUPS], _KEY_SLICE)
                    address = scores + group * stride
                    score = load_tile(address, head_count) if element else fill_tile(0, head_count)
                    key = load_float16_tile(keys + offsets[group], _KEY_SLICE)
                    store_tile(address, add_inner_product(score, query, key))
            score = load_tile(last_scores, head_count)
            store_tile(last_scores, mask_lanes(score, last_lanes, -np.inf))

            # Pass 2: replace the scores with weights relative to the new maximum.
            previous_maximum = maximum
            for address in range(scores, last_scores + 1, stride):
                maximum = select_maximum(load_tile(address, head_count), maximum)
            correction = compute_exp2(previous_maximum - maximum)
            total = total * correction
            for address in range(scores, last_scores + 1, stride):
                weight = estimate_exp2(load_tile(address, head_count) - maximum)
                store_tile(address, weight)
                total = total + weight

            # Pass 3: sums += weights @ values. Lanes past the last token may hold NaN.
            for element in range(0, head_size, _VALUE_SLICE):
                values = kv + (head_size + element) * HALF_VECTOR_BYTES
                tile = load_tile(sums + element * stride, sum_tile_size) * correction
                for group in range(last + 1):
                    _prefetch_slice(values + offsets[group + PREFETCH_GROUPS], _VALUE_SLICE)
                    value = load_float16_tile(values + offsets[group], _VALUE_SLICE)
                    weight = load_tile(scores + group * stride, head_count)
                    if group == last:
                        tile = add_outer_product(tile, mask_lanes(value, last_lanes, 0), weight)
                        break
                    tile = add_outer_product(tile, value, weight)
                store_tile(sums + element * stride, tile)

        correction = compute_exp2(maximum - reduce_maximum(maximum))
        correction = correction / reduce_sum(total * correction)
        for address in range(sums, sums + head_size * stride, stride):
            store_tile(address, reduce_sum(load_tile(address, head_count) * correction))
        for head in range(head_count):
            for element in range(head_size):
                index = element * head_count + head
                view_float32(target)[head * head_size + element] = view_float32(sums)[index * LANES]

    return attend_heads


@kernel
def _prefetch_slice(address: int, element_count: int) -> None:
    for offset in range(0, element_count * HALF_VECTOR_BYTES, VECTOR_BYTES):
        prefetch_line(address + offset)


_attend_head_pair = _build_head_kernel(HEADS_PER_PART)
_attend_one_head = _build_head_kernel(1)


@kernel
def attend_row(op: Instruction, frame: int, part: int, group_table: int, position: int) -> None:
    head_size = op.inner_size
    queries_per_kv = op.width // head_size // op.kv_head_count
    parts_per_kv = op.part_count // op.kv_head_count
    kv_head, query = part // parts_per_kv, part % parts_per_kv * HEADS_PER_PART
    base = frame + 4 * head_size * (kv_head * queries_per_kv + query)
    target, source, kv = base + op.target, base + op.source, op.kv + kv_head * op.kv_head_bytes
    if query + HEADS_PER_PART <= queries_per_kv:
        _attend_head_pair(target, source, head_size, kv, group_table, position + 1)
    else:
        _attend_one_head(target, source, head_size, kv, group_table, position + 1)
