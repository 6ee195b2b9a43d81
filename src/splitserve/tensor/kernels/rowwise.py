"""Ops on one row. Values are padded to whole vectors, and the padding lanes hold arbitrary bits."""

import math

import numpy as np

from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.pointers import allocate_stack, view_float32, view_float64
from splitserve.tensor.kernels.tiles import (
    EXP2_LIMIT,
    LOG2_E,
    add_inner_product,
    compute_exp2,
    fill_tile,
    get_first_lane,
    load_tile,
    mask_lanes,
    reduce_sum,
    select_maximum,
    store_tile,
)
from splitserve.tensor.kernels.weights import load_weights
from splitserve.tensor.program import LANES, VECTOR_BYTES, Instruction

_TAYLOR_DEGREE = 24  # The truncation error on [-pi, pi] is below 1e-13.


@kernel
def copy_row(target: int, source: int, width: int) -> None:
    for index in range(width):
        view_float32(target)[index] = view_float32(source)[index]


@kernel
def embed_token(op: Instruction, frame: int, token_id: int) -> None:
    decoded = allocate_stack(VECTOR_BYTES)
    first_column = token_id // LANES * op.width
    for column in range(op.width):
        store_tile(decoded, load_weights(op.weight, op.weight_type, first_column + column, 0, 1))
        view_float32(frame + op.target)[column] = view_float32(decoded)[token_id % LANES]


@kernel
def normalize_row(op: Instruction, frame: int) -> None:
    source, target = frame + op.source, frame + op.target
    squares = fill_tile(0, 1)
    for index in range(0, op.width, LANES):
        values = mask_lanes(load_tile(source + 4 * index, 1), op.width - index, 0)
        squares = add_inner_product(squares, values, values)
    mean = np.float64(get_first_lane(reduce_sum(squares))) / op.width
    scale = fill_tile(1 / math.sqrt(mean + view_float64(op.constants)[0]), 1)
    for index in range(0, op.width, LANES):
        gains = load_weights(op.weight, op.weight_type, index // LANES, 0, 1)
        store_tile(target + 4 * index, load_tile(source + 4 * index, 1) * scale * gains)


@kernel
def add_rows(op: Instruction, frame: int) -> None:
    for base in range(frame, frame + 4 * op.width, VECTOR_BYTES):
        left, right = load_tile(base + op.source, 1), load_tile(base + op.operand, 1)
        store_tile(base + op.target, left + right)


@kernel
def apply_swiglu(op: Instruction, frame: int) -> None:
    for base in range(frame, frame + 4 * op.width, VECTOR_BYTES):
        gate, up = load_tile(base + op.source, 1), load_tile(base + op.operand, 1)
        clamped = select_maximum(gate, fill_tile(-EXP2_LIMIT / LOG2_E, 1))
        denominator = fill_tile(1, 1) + compute_exp2(clamped * fill_tile(-LOG2_E, 1))
        store_tile(base + op.target, gate / denominator * up)


@kernel
def compute_rotations(op: Instruction, frame: int, position: int) -> None:
    """Store the cosine of `position` times each frequency, then the sines."""
    rotations, pair_count = view_float32(frame + op.target), op.width // 2
    for pair in range(pair_count):
        turns = position * view_float64(op.constants)[pair] / math.tau
        angle = (turns - int(turns + 0.5)) * math.tau
        cosine = sine = 1.0
        for degree in range(_TAYLOR_DEGREE, 0, -2):
            cosine = 1 - cosine * (angle * angle / (degree * (degree - 1)))
            sine = 1 - sine * (angle * angle / (degree * (degree + 1)))
        rotations[pair] = cosine
        rotations[pair_count + pair] = sine * angle


@kernel
def apply_rope(op: Instruction, frame: int) -> None:
    source, target = view_float32(frame + op.source), view_float32(frame + op.target)
    rotations, pair_count = view_float32(frame + op.operand), op.inner_size // 2
    for head in range(op.width // op.inner_size):
        for pair in range(pair_count):
            index = head * op.inner_size + pair
            cosine, sine = rotations[pair], rotations[pair_count + pair]
            first, second = source[index], source[index + pair_count]
            target[index] = first * cosine - second * sine
            target[index + pair_count] = second * cosine + first * sine
