"""Paged grouped-query attention: the grouping of queries into passes, and the passes' results."""

import math

import numpy as np

from splitserve.tensor.kernels import attention_passes as passes
from splitserve.tensor.kernels.attention_passes import MAX_QUERIES, SMALL_HEAD_SIZE
from splitserve.tensor.kernels.compiler import inline_kernel, kernel
from splitserve.tensor.kernels.kv import get_group_table
from splitserve.tensor.kernels.pointers import allocate_stack, view_float32, view_int32, view_int64
from splitserve.tensor.kernels.tiles import LOG2_E, fill_tile, load_tile, store_tile, sum_vectors
from splitserve.tensor.program import (
    HEADS_PER_PART,
    LANES,
    MAX_HEAD_SIZE,
    VECTOR_BYTES,
    Context,
    Instruction,
    Run,
    Task,
)

_QUERY_BYTES = 4 * MAX_QUERIES * MAX_HEAD_SIZE
_SUM_BYTES = (MAX_QUERIES * MAX_HEAD_SIZE + LANES) * VECTOR_BYTES


@kernel
def _has_small_heads(op: Instruction) -> bool:
    return op.inner_size == SMALL_HEAD_SIZE and not op.is_key_quantized | op.is_value_quantized


@inline_kernel
def _run_pass(
    op: Instruction, context: Context, heads: int, token_counts: int, query_count: int
) -> None:
    """`heads` holds, for each query, its frame's address plus its head's offset."""
    queries = allocate_stack(_QUERY_BYTES)  # [element, query]
    sums = allocate_stack(_SUM_BYTES)  # [element, query, lane]
    head_size = context.head_size
    scale = np.float32(LOG2_E / math.sqrt(head_size))
    for query in range(query_count):
        source = view_float32(view_int64(heads)[query] + op.source)
        for element in range(head_size):
            view_float32(queries)[element * query_count + query] = source[element] * scale
    square_count = ((head_size + 1) * query_count + LANES - 1) // LANES
    for square in range(square_count):
        store_tile(sums + square * LANES * VECTOR_BYTES, fill_tile(0, LANES))

    if _has_small_heads(op):
        passes.attend_small_heads(context, queries, token_counts, sums)
    elif query_count == 1:
        passes.attend_one_query(context, queries, token_counts, sums)
    elif query_count == 2:
        passes.attend_two_queries(context, queries, token_counts, sums)
    else:
        passes.attend_most_queries(context, queries, token_counts, sums)

    for square in range(square_count):
        lanes = load_tile(sums + square * LANES * VECTOR_BYTES, LANES)
        store_tile(sums + square * VECTOR_BYTES, sum_vectors(lanes, 1))
    for query in range(query_count):
        target = view_float32(view_int64(heads)[query] + op.target)
        inverse = np.float32(1) / view_float32(sums)[head_size * query_count + query]
        for element in range(head_size):
            target[element] = view_float32(sums)[element * query_count + query] * inverse


@inline_kernel
def attend_rows(op: Instruction, run: Run, task: Task) -> None:
    """The queries of adjacent rows of one sequence share passes, like those of one KV head."""
    heads, token_counts = allocate_stack(VECTOR_BYTES), allocate_stack(VECTOR_BYTES)
    head_size, parts_per_kv = op.inner_size, op.part_count // op.kv_head_count
    heads_per_kv = op.width // head_size // op.kv_head_count
    kv_head, first_head = task.part // parts_per_kv, task.part % parts_per_kv * HEADS_PER_PART
    head_count = min(HEADS_PER_PART, heads_per_kv - first_head)
    frames = task.frames + 4 * head_size * (kv_head * heads_per_kv + first_head)
    kv = op.kv + kv_head * op.kv_head_bytes

    row, head, end_row = task.first_row, 0, task.first_row
    while row < task.end_row:
        table = get_group_table(run, row)
        while end_row < task.end_row and get_group_table(run, end_row) == table:
            end_row += 1
        available = (end_row - row) * head_count - head
        query_count = MAX_QUERIES if available > 2 else available
        if _has_small_heads(op):
            query_count = passes.SMALL_HEAD_QUERIES
        min_count, max_count, count, address = 2**31, 0, 0, 0
        for query in range(query_count):
            if query < available:  # Otherwise, the last query is repeated.
                count = view_int32(run.positions)[row] + 1
                address = frames + row * task.frame_bytes + 4 * head_size * head
                row, head = (row, head + 1) if head + 1 < head_count else (row + 1, 0)
            min_count, max_count = min(min_count, count), max(max_count, count)
            view_float32(token_counts)[query] = count
            view_int64(heads)[query] = address
        next_table = get_group_table(run, min(row, task.end_row - 1))
        context = Context(
            kv,
            head_size,
            table,
            next_table,
            min_count,
            max_count,
            op.key_words,
            op.is_key_quantized,
            op.is_value_quantized,
        )
        _run_pass(op, context, heads, token_counts, query_count)
