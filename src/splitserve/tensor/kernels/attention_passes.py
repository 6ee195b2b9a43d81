"""One pass of a few queries over their shared KV, with an online softmax.

A lane is a token: lane `i` sums the positions `i` modulo 16. Weights are relative to a reference
score, which moves only if a score exceeds it by the headroom, so the sums are rarely rescaled.
The queries of a pass do not affect each other's bits.

A pass takes the addresses of float32 `queries` [element, query], `token_counts` [query] and zeroed
`sums` [element, query, lane]. It stores the total weight as one more element of `sums`.
"""

from collections.abc import Callable
from typing import Any, TypeAlias

import numpy as np
from numba.core.types import UniTuple, boolean, int64

from splitserve.tensor.cache_types import Q8_BLOCK_ELEMENTS
from splitserve.tensor.kernels.compiler import (
    HAS_WIDE_REGISTERS,
    VECTOR,
    Builder,
    Value,
    emit_call,
    inline_kernel,
    intrinsic,
    kernel,
)
from splitserve.tensor.kernels.pointers import prefetch_line, view_int64
from splitserve.tensor.kernels.tiles import (
    CONSTANT,
    INT16_VECTOR,
    INT32_VECTOR,
    TILE,
    Tile,
    add_inner_product,
    add_outer_product,
    broadcast_scalars,
    compute_exp2,
    emit_float16_load,
    emit_fma,
    emit_pointer,
    estimate_exp2,
    fill_tile,
    fold_maximum,
    fold_sum,
    is_any_greater,
    load_float16_tile,
    load_tile,
    reduce_maximum,
    select_greater,
    store_tile,
)
from splitserve.tensor.program import (
    HALF_VECTOR_BYTES,
    LANES,
    PREFETCH_GROUPS,
    VECTOR_BYTES,
    Context,
)

# These three values affect the bits.
SMALL_HEAD_SIZE = 4  # Its sums stay in registers, and its scores are checked group by group.
_CHUNK_GROUPS = 4  # The groups whose scores are checked together, at the other head sizes.
_HEADROOM_LOG2 = 32

MAX_QUERIES = 4 if HAS_WIDE_REGISTERS else 2
SMALL_HEAD_QUERIES = 2
_SMALL_HEAD_VECTORS = SMALL_HEAD_SIZE * SMALL_HEAD_QUERIES
_CHUNK_TOKENS = _CHUNK_GROUPS * LANES
_PREFETCH_BYTES = 8192
_PAGE_BYTES = 4096

_Chunk: TypeAlias = tuple[int, int, int, int]  # The addresses of its groups.


@intrinsic(boolean, boolean)
def _mark_unlikely(builder: Builder, condition: Value) -> Value:
    return emit_call(builder, "llvm.expect.i1", condition.type, condition, condition.type(0))


@intrinsic(TILE, UniTuple(int64, _CHUNK_GROUPS), int64, CONSTANT)
def _load_element(builder: Builder, groups: Value, offset: Value, count: int) -> Tile:
    addresses = (builder.extract_value(groups, index) for index in range(count))
    return [emit_float16_load(builder, address, offset) for address in addresses]


@intrinsic(TILE, TILE, UniTuple(int64, _CHUNK_GROUPS), int64, boolean)
def _load_q8_element(
    builder: Builder, scales: Tile, groups: Value, offset: Value, is_high_byte: Value
) -> Tile:
    """Return one quant of each word times its scale. The product is exact in float32."""
    shift, elements = builder.select(is_high_byte, INT32_VECTOR(16), INT32_VECTOR(24)), []
    for index, scale in enumerate(scales):
        pointer = emit_pointer(builder, builder.extract_value(groups, index), offset, INT16_VECTOR)
        words = builder.sext(builder.load(pointer, align=2), INT32_VECTOR)
        quants = builder.ashr(builder.shl(words, shift), INT32_VECTOR(24))
        elements.append(builder.fmul(builder.sitofp(quants, VECTOR), scale))
    return elements


@intrinsic(TILE, TILE, TILE)
def _compute_change(builder: Builder, previous: Tile, current: Tile) -> Tile:
    """Return `previous - current`, or 0 if they are equal, even at infinity: a query whose
    reference stays must not notice that another one's moves.
    """
    return [
        builder.select(builder.fcmp_ordered("==", *pair), VECTOR(0.0), builder.fsub(*pair))
        for pair in zip(previous, current, strict=True)
    ]


def _emit_token_masks(builder: Builder, token_counts: Tile) -> Tile:
    """Return [group, query]: the lanes that hold one of the query's first `token_counts` tokens."""
    return [
        builder.fcmp_ordered("<", VECTOR(list(map(float, range(first, first + LANES)))), count)
        for first in range(0, _CHUNK_TOKENS, LANES)
        for count in token_counts
    ]


@intrinsic(TILE, TILE, TILE, TILE)
def _mask_tokens(builder: Builder, tile: Tile, token_counts: Tile, filler: Tile) -> Tile:
    """Mask a [group, query] tile."""
    masks = _emit_token_masks(builder, token_counts)
    return [builder.select(masks[index], vector, filler[0]) for index, vector in enumerate(tile)]


@intrinsic(TILE, TILE, TILE, TILE)
def _update_tokens(builder: Builder, sums: Tile, token_counts: Tile, updated: Tile) -> Tile:
    """Take the lanes of an [element, query] tile from `updated`, where a group has a token."""
    masks = _emit_token_masks(builder, token_counts)
    pairs = enumerate(zip(updated, sums, strict=True))
    return [builder.select(masks[index % len(token_counts)], *pair) for index, pair in pairs]


@intrinsic(TILE, TILE, TILE, TILE, TILE)
def _add_masked_product(
    builder: Builder, sums: Tile, weights: Tile, values: Tile, token_counts: Tile
) -> Tile:
    """Like `add_inner_product`. Zero weights would not do, because a masked value may be NaN."""
    for index, mask in enumerate(_emit_token_masks(builder, token_counts)):
        group, query = divmod(index, len(sums))
        updated = emit_fma(builder, weights[index], values[group], sums[query])
        sums[query] = builder.select(mask, updated, sums[query])
    return sums


@kernel
def _get_chunk(kv: int, table: int, first: int, last: int) -> _Chunk:
    """Return the addresses of a chunk's groups. Group `last` replaces the groups after it."""
    offsets = view_int64(table)
    return (
        kv + offsets[first],
        kv + offsets[min(first + 1, last)],
        kv + offsets[min(first + 2, last)],
        kv + offsets[min(first + 3, last)],
    )


@kernel
def _advance_word(offset: int, ahead: _Chunk) -> int:
    """Return the next word's offset. Every two words prefetch their line in each group `ahead`."""
    is_odd = offset & HALF_VECTOR_BYTES
    prefetch_line((ahead[0] if is_odd else ahead[2]) + offset)
    prefetch_line((ahead[1] if is_odd else ahead[3]) + offset)
    return offset + HALF_VECTOR_BYTES


def _build_pass_kernel(query_count: int) -> Callable[[Context, int, int, int], None]:
    tile_size, stride = _CHUNK_GROUPS * query_count, query_count * VECTOR_BYTES

    @inline_kernel
    def add_values(sums: int, weights: Any, values: Any, is_partial: bool, remaining: Any) -> None:
        tile = load_tile(sums, query_count)
        if _mark_unlikely(is_partial):
            store_tile(sums, _add_masked_product(tile, weights, values, remaining))
        else:
            store_tile(sums, add_inner_product(tile, weights, values))

    @kernel
    def score_q8_keys(chunk: _Chunk, ahead: _Chunk, head_size: int, queries: int) -> Any:
        scores, scales, offset = fill_tile(0, tile_size), fill_tile(0, _CHUNK_GROUPS), 0
        for first in range(0, head_size, 2):
            if first % Q8_BLOCK_ELEMENTS == 0:
                scales = _load_element(chunk, offset, _CHUNK_GROUPS)
                offset = _advance_word(offset, ahead)
            for byte in range(2):
                keys = _load_q8_element(scales, chunk, offset, byte == 1)
                query = broadcast_scalars(
                    queries + 4 * (first + byte) * query_count, 4, query_count
                )
                scores = add_outer_product(scores, keys, query)
            offset = _advance_word(offset, ahead)
        return scores

    @kernel
    def add_q8_values(
        context: Context,
        chunk: _Chunk,
        ahead: _Chunk,
        weights: Any,
        is_partial: bool,
        remaining: Any,
        sums: int,
    ) -> None:
        scales, offset = fill_tile(0, _CHUNK_GROUPS), context.key_words * HALF_VECTOR_BYTES
        for first in range(0, context.head_size, 2):
            if first % Q8_BLOCK_ELEMENTS == 0:
                scales = _load_element(chunk, offset, _CHUNK_GROUPS)
                offset = _advance_word(offset, ahead)
            for byte in range(2):
                values = _load_q8_element(scales, chunk, offset, byte == 1)
                add_values(sums + (first + byte) * stride, weights, values, is_partial, remaining)
            offset = _advance_word(offset, ahead)

    @kernel
    def attend_queries(context: Context, queries: int, token_counts: int, sums: int) -> None:
        head_size, last_group = context.head_size, (context.max_token_count - 1) // LANES
        end_group = (last_group // _CHUNK_GROUPS + 1) * _CHUNK_GROUPS
        chunks_ahead = (_PREFETCH_BYTES - 1) // (_CHUNK_GROUPS * head_size * VECTOR_BYTES) + 1
        distance = min(chunks_ahead * _CHUNK_GROUPS, PREFETCH_GROUPS, end_group)
        reference = limit = fill_tile(-np.inf, query_count)
        total = fill_tile(0, query_count)
        for group in range(0, end_group, _CHUNK_GROUPS):
            chunk = _get_chunk(context.kv, context.table, group, last_group)
            if group + distance < end_group:
                ahead = _get_chunk(context.kv, context.table, group + distance, last_group)
            else:
                next_group = group + distance - end_group
                ahead = _get_chunk(context.kv, context.next_table, next_group, PREFETCH_GROUPS)

            # A group has `head_size` cache lines, so the two loops prefetch one chunk evenly.
            scores = fill_tile(0, tile_size)  # [group, query]
            if _mark_unlikely(context.is_key_quantized != 0):
                scores = score_q8_keys(chunk, ahead, head_size, queries)
            else:
                first, second = ahead[0], ahead[1]
                for element in range(head_size):
                    prefetch_line(first + element * VECTOR_BYTES)
                    prefetch_line(second + element * VECTOR_BYTES)
                    keys = _load_element(chunk, element * HALF_VECTOR_BYTES, _CHUNK_GROUPS)
                    query = broadcast_scalars(queries + 4 * element * query_count, 4, query_count)
                    scores = add_outer_product(scores, keys, query)

            is_partial = group * LANES + _CHUNK_TOKENS > context.min_token_count
            remaining = fill_tile(0, query_count)
            if _mark_unlikely(is_partial):
                remaining = broadcast_scalars(token_counts, 4, query_count)
                remaining = remaining - fill_tile(group * LANES, 1)
                scores = _mask_tokens(scores, remaining, fill_tile(-np.inf, 1))

            maximum = fold_maximum(limit, scores)
            if _mark_unlikely(is_any_greater(maximum, limit)):
                previous = reference
                reference = select_greater(reduce_maximum(maximum), limit, reference)
                limit = reference + fill_tile(_HEADROOM_LOG2, 1)
                correction = compute_exp2(_compute_change(previous, reference))
                total = total * correction
                for address in range(sums, sums + head_size * stride if group else 0, stride):
                    store_tile(address, load_tile(address, query_count) * correction)

            weights = estimate_exp2(scores - reference)
            if _mark_unlikely(is_partial):
                weights = _mask_tokens(weights, remaining, fill_tile(0, 1))
            total = fold_sum(total, weights)
            if _mark_unlikely(context.is_value_quantized != 0):
                add_q8_values(context, chunk, ahead, weights, is_partial, remaining, sums)
                continue
            first, second = ahead[2], ahead[3]
            for element in range(head_size):
                prefetch_line(first + element * VECTOR_BYTES)
                prefetch_line(second + element * VECTOR_BYTES)
                offset = (context.key_words + element) * HALF_VECTOR_BYTES
                values = _load_element(chunk, offset, _CHUNK_GROUPS)
                add_values(sums + element * stride, weights, values, is_partial, remaining)
        store_tile(sums + head_size * stride, total)

    return attend_queries


attend_one_query = _build_pass_kernel(1)
attend_two_queries = _build_pass_kernel(2)
attend_most_queries = _build_pass_kernel(4) if HAS_WIDE_REGISTERS else attend_two_queries


@kernel
def attend_small_heads(context: Context, queries: int, token_counts: int, sums: int) -> None:
    kv, offsets = context.kv, view_int64(context.table)
    group_count = (context.max_token_count + LANES - 1) // LANES
    distance = min(PREFETCH_GROUPS, group_count)
    # A prefetch that misses the TLB stalls the core. Issued together, the page walks overlap.
    for group in range(0, group_count, _PAGE_BYTES // (SMALL_HEAD_SIZE * VECTOR_BYTES)):
        prefetch_line(kv + offsets[group])

    query = broadcast_scalars(queries, 4, _SMALL_HEAD_VECTORS)
    tile = fill_tile(0, _SMALL_HEAD_VECTORS)
    reference = limit = fill_tile(-np.inf, SMALL_HEAD_QUERIES)
    total = zeros = fill_tile(0, SMALL_HEAD_QUERIES)
    ahead = context.table + 8 * distance
    for group in range(group_count):
        if group + distance == group_count:
            ahead = context.next_table - 8 * group
        for line in range(SMALL_HEAD_SIZE):
            prefetch_line(kv + view_int64(ahead)[group] + line * VECTOR_BYTES)
        keys = load_float16_tile(kv + offsets[group], SMALL_HEAD_SIZE)
        scores = add_inner_product(zeros, query, keys)
        address = kv + offsets[group] + SMALL_HEAD_SIZE * HALF_VECTOR_BYTES
        values = load_float16_tile(address, SMALL_HEAD_SIZE)
        is_partial = group >= context.min_token_count // LANES
        if not _mark_unlikely(is_partial | is_any_greater(scores, limit)):
            weights = estimate_exp2(scores - reference)
            total, tile = total + weights, add_outer_product(tile, values, weights)
            continue

        remaining = broadcast_scalars(token_counts, 4, SMALL_HEAD_QUERIES)
        remaining = remaining - fill_tile(group * LANES, 1)
        scores = _mask_tokens(scores, remaining, fill_tile(-np.inf, 1))
        previous = reference
        reference = select_greater(reduce_maximum(fold_maximum(limit, scores)), limit, reference)
        limit = reference + fill_tile(_HEADROOM_LOG2, 1)
        correction = compute_exp2(_compute_change(previous, reference))
        weights = estimate_exp2(scores - reference)
        total, tile = total * correction, tile * correction
        total = _update_tokens(total, remaining, total + weights)
        tile = _update_tokens(tile, remaining, add_outer_product(tile, values, weights))
    store_tile(sums, tile)
    store_tile(sums + _SMALL_HEAD_VECTORS * VECTOR_BYTES, total)
