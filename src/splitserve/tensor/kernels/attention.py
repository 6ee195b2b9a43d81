"""Paged grouped-query attention with an online softmax.

A lane is a token: lane `i` runs its own softmax over the positions `i` modulo 16, and the lanes
are merged once at the end. The context is processed in chunks aligned to position 0, so the result
depends neither on the batch nor on the size and placement of the blocks.
"""

import math
from collections.abc import Callable

import numpy as np

from splitserve.tensor.kernels.compiler import kernel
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

_CHUNK_GROUPS = 16  # The softmax is rescaled once per chunk, so this value affects the bits.

# A head is processed in slices of this many elements. A last, partial slice reads past the keys
# into the same tokens' values, which meet zeros in the query, and past the values into sums that
# are discarded.
_SLICE = 4
_SLICE_BYTES = _SLICE * HALF_VECTOR_BYTES


def _build_head_kernel(head_count: int) -> Callable[[int, int, int, int, int, int], None]:
    """Return a kernel for `head_count` adjacent query heads that share a KV head."""
    tile_size = head_count * _SLICE
    score_stride, sum_stride = head_count * VECTOR_BYTES, tile_size * VECTOR_BYTES
    query_bytes = 4 * head_count * MAX_HEAD_SIZE
    score_bytes, sum_bytes = _CHUNK_GROUPS * score_stride, LANES * query_bytes

    @kernel
    def attend_heads(
        target: int, source: int, head_size: int, kv: int, group_table: int, token_count: int
    ) -> None:
        queries = allocate_stack(query_bytes)  # [slice, head, element]
        sums = allocate_stack(sum_bytes)  # [slice, head, element, lane]
        scores = allocate_stack(score_bytes)  # [group, head, lane]
        slice_count = (head_size + _SLICE - 1) // _SLICE
        scale = np.float32(LOG2_E / math.sqrt(head_size))
        for head in range(head_count):
            for element in range(slice_count * _SLICE):
                index = element // _SLICE * tile_size + head * _SLICE + element % _SLICE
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
            last_lanes, last_scores = chunk_tokens - last * LANES, scores + last * score_stride

            # Pass 1: scores = queries @ keys.
            for index in range(slice_count):
                query = broadcast_scalars(queries + 4 * index * tile_size, 4, tile_size)
                keys = kv + index * _SLICE_BYTES
                for group in range(last + 1):
                    _prefetch_slice(keys + offsets[group + PREFETCH_GROUPS])
                    address = scores + group * score_stride
                    score = load_tile(address, head_count) if index else fill_tile(0, head_count)
                    key = load_float16_tile(keys + offsets[group], _SLICE)
                    store_tile(address, add_inner_product(score, query, key))
            score = load_tile(last_scores, head_count)
            store_tile(last_scores, mask_lanes(score, last_lanes, -np.inf))

            # Pass 2: replace the scores with weights relative to the new maximum.
            previous_maximum = maximum
            for address in range(scores, last_scores + 1, score_stride):
                maximum = select_maximum(load_tile(address, head_count), maximum)
            correction = compute_exp2(previous_maximum - maximum)
            total = total * correction
            for address in range(scores, last_scores + 1, score_stride):
                weight = compute_exp2(load_tile(address, head_count) - maximum)
                store_tile(address, weight)
                total = total + weight

            # Pass 3: sums += weights @ values. Lanes past the last token may hold NaN.
            for index in range(slice_count):
                values = kv + head_size * HALF_VECTOR_BYTES + index * _SLICE_BYTES
                tile = load_tile(sums + index * sum_stride, tile_size) * correction
                for group in range(last + 1):
                    _prefetch_slice(values + offsets[group + PREFETCH_GROUPS])
                    value = load_float16_tile(values + offsets[group], _SLICE)
                    weight = load_tile(scores + group * score_stride, head_count)
                    if group == last:
                        tile = add_outer_product(tile, weight, mask_lanes(value, last_lanes, 0))
                        break
                    tile = add_outer_product(tile, weight, value)
                store_tile(sums + index * sum_stride, tile)

        correction = compute_exp2(maximum - reduce_maximum(maximum))
        correction = correction / reduce_sum(total * correction)
        for address in range(sums, sums + slice_count * sum_stride, sum_stride):
            store_tile(address, reduce_sum(load_tile(address, tile_size) * correction))
        for head in range(head_count):
            for element in range(head_size):
                index = element // _SLICE * tile_size + head * _SLICE + element % _SLICE
                view_float32(target)[head * head_size + element] = view_float32(sums)[index * LANES]

    return attend_heads


@kernel
def _prefetch_slice(address: int) -> None:
    prefetch_line(address)
    prefetch_line(address + _SLICE_BYTES // 2)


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
