"""Intrinsics for tiles of 16-lane vectors.

LLVM splits a vector over narrower registers where it must, so the lanes, and with them the order
of every sum, are the same on every CPU.
"""

import operator
from collections.abc import Iterator
from functools import reduce
from typing import Any, TypeAlias

from llvmlite import ir
from numba.core.types import boolean, float32, int64, void

from splitserve.tensor.kernels.compiler import (
    CPU_FEATURES,
    HAS_WIDE_REGISTERS,
    IS_X86,
    VECTOR,
    Builder,
    Kind,
    Value,
    emit_call,
    intrinsic,
)
from splitserve.tensor.kernels.pointers import I16, I32, I64
from splitserve.tensor.program import HALF_VECTOR_BYTES, LANES, VECTOR_BYTES

Tile: TypeAlias = list[Value]
TILE, CONSTANT = Kind.TILE, Kind.CONSTANT
INT16_VECTOR = ir.VectorType(I16, LANES)
INT32_VECTOR = ir.VectorType(I32, LANES)

LOG2_E = 1.4426950408889634
EXP2_LIMIT = 80.0  # 2 ** -80 times any float16 is still a normal, and so a fast, float32.
# Minimax polynomials for 2 ** x on [-0.5, 0.5], highest degree first.
_EXP2_CUBIC = (5.51716691e-2, 0.242611122, 0.693260985, 0.999928074)
_EXP2_QUINTIC = (1.32647272e-3, 9.67151299e-3, 5.55073358e-2, 0.240222424, 0.693147004, 1.0)
ROUNDING_BIAS = 1.5 * 2**23  # Adding it leaves the nearest integer in the low mantissa bits.


def emit_pointer(builder: Builder, address: Value, offset: Value, pointee: Any) -> Value:
    return builder.inttoptr(builder.add(address, offset), pointee.as_pointer())


def emit_float16_decode(builder: Builder, bits: Value) -> Value:
    if "f16c" in CPU_FEATURES or not IS_X86:
        return builder.fpext(builder.bitcast(bits, ir.VectorType(ir.HalfType(), LANES)), VECTOR)
    # Without F16C, LLVM calls a runtime function that Numba does not link.
    wide = builder.shl(builder.sext(bits, INT32_VECTOR), INT32_VECTOR(13))
    unscaled = builder.bitcast(builder.and_(wide, INT32_VECTOR(0x8FFFE000)), VECTOR)
    exponent = builder.and_(wide, INT32_VECTOR(0x0F800000))
    return builder.select(
        builder.icmp_unsigned("==", exponent, INT32_VECTOR(0x0F800000)),
        builder.bitcast(builder.or_(wide, INT32_VECTOR(0x7F800000)), VECTOR),
        builder.fmul(unscaled, VECTOR(2.0**112)),
    )


def emit_float16_load(builder: Builder, address: Value, offset: Value) -> Value:
    pointer = emit_pointer(builder, address, offset, INT16_VECTOR)
    return emit_float16_decode(builder, builder.load(pointer, align=2))


def emit_broadcast(builder: Builder, scalar: Value) -> Value:
    undefined = ir.VectorType(scalar.type, LANES)(ir.Undefined)
    vector = builder.insert_element(undefined, scalar, I32(0))
    return builder.shuffle_vector(vector, undefined, INT32_VECTOR(0))


def emit_fma(builder: Builder, left: Value, right: Value, addend: Value) -> Value:
    return emit_call(builder, f"llvm.fma.v{LANES}f32", VECTOR, left, right, addend)


def emit_maximum(builder: Builder, left: Value, right: Value) -> Value:
    return builder.select(builder.fcmp_ordered(">", left, right), left, right)


def _emit_reduction(builder: Builder, vector: Value, emit_operation: Any) -> Value:
    for distance in (8, 4, 2, 1):
        partners = INT32_VECTOR([lane ^ distance for lane in range(LANES)])
        vector = emit_operation(builder, vector, builder.shuffle_vector(vector, vector, partners))
    return vector


@intrinsic(TILE, float32, CONSTANT)
def fill_tile(builder: Builder, scalar: Value, count: int) -> Tile:
    return [emit_broadcast(builder, scalar)] * count


@intrinsic(TILE, int64, CONSTANT)
def load_tile(builder: Builder, address: Value, count: int) -> Tile:
    pointers = (emit_pointer(builder, address, I64(i * VECTOR_BYTES), VECTOR) for i in range(count))
    return [builder.load(pointer, align=4) for pointer in pointers]


@intrinsic(TILE, int64, CONSTANT)
def load_float16_tile(builder: Builder, address: Value, count: int) -> Tile:
    return [emit_float16_load(builder, address, I64(i * HALF_VECTOR_BYTES)) for i in range(count)]


@intrinsic(TILE, int64, int64, CONSTANT)
def broadcast_scalars(builder: Builder, address: Value, stride: Value, count: int) -> Tile:
    """Fill vector `i` with the float32 at `address + i * stride`."""
    offsets = (builder.mul(stride, I64(index)) for index in range(count))
    pointers = (emit_pointer(builder, address, offset, ir.FloatType()) for offset in offsets)
    return [emit_broadcast(builder, builder.load(pointer)) for pointer in pointers]


def _emit_store(builder: Builder, address: Value, tile: Tile) -> None:
    for index, vector in enumerate(tile):
        builder.store(vector, emit_pointer(builder, address, I64(index * VECTOR_BYTES), VECTOR), 4)


@intrinsic(void, int64, TILE)
def store_tile(builder: Builder, address: Value, tile: Tile) -> None:
    _emit_store(builder, address, tile)


@intrinsic(void, int64, int64, TILE, CONSTANT)
def store_rows(builder: Builder, address: Value, stride: Value, tile: Tile, row_count: int) -> None:
    """Split `tile` into `row_count` rows, and store row `i` at `address + i * stride`."""
    length = len(tile) // row_count
    for row in range(row_count):
        row_address = builder.add(address, builder.mul(stride, I64(row)))
        _emit_store(builder, row_address, tile[row * length : (row + 1) * length])


def _pair_vectors(left: Tile, right: Tile) -> Iterator[tuple[Value, Value]]:
    """If `right` is shorter, it is repeated."""
    return zip(left, right * (len(left) // len(right)), strict=True)


@intrinsic(TILE, TILE, TILE, implements=operator.add)
def _add_tiles(builder: Builder, left: Tile, right: Tile) -> Tile:
    return [builder.fadd(*pair) for pair in _pair_vectors(left, right)]


@intrinsic(TILE, TILE, TILE, implements=operator.sub)
def _subtract_tiles(builder: Builder, left: Tile, right: Tile) -> Tile:
    return [builder.fsub(*pair) for pair in _pair_vectors(left, right)]


@intrinsic(TILE, TILE, TILE, implements=operator.mul)
def _multiply_tiles(builder: Builder, left: Tile, right: Tile) -> Tile:
    return [builder.fmul(*pair) for pair in _pair_vectors(left, right)]


@intrinsic(TILE, TILE, TILE, implements=operator.truediv)
def _divide_tiles(builder: Builder, left: Tile, right: Tile) -> Tile:
    return [builder.fdiv(*pair) for pair in _pair_vectors(left, right)]


@intrinsic(TILE, TILE, TILE)
def select_maximum(builder: Builder, left: Tile, right: Tile) -> Tile:
    """A NaN in either operand selects `right`."""
    return [emit_maximum(builder, *pair) for pair in _pair_vectors(left, right)]


@intrinsic(TILE, TILE, TILE, TILE)
def select_greater(builder: Builder, tile: Tile, limits: Tile, defaults: Tile) -> Tile:
    """Return `tile` where it exceeds `limits`, and `defaults` elsewhere."""
    return [
        builder.select(builder.fcmp_ordered(">", vector, limit), vector, default)
        for vector, limit, default in zip(tile, limits, defaults, strict=True)
    ]


@intrinsic(boolean, TILE, TILE)
def is_any_greater(builder: Builder, left: Tile, right: Tile) -> Value:
    masks = [builder.fcmp_ordered(">", *pair) for pair in _pair_vectors(left, right)]
    return builder.icmp_unsigned("!=", builder.bitcast(reduce(builder.or_, masks), I16), I16(0))


@intrinsic(TILE, TILE, TILE)
def fold_maximum(builder: Builder, maxima: Tile, tile: Tile) -> Tile:
    """Raise `maxima[j]` to each `tile[i, j]` that is not NaN."""
    for index, vector in enumerate(tile):
        maxima[index % len(maxima)] = emit_maximum(builder, vector, maxima[index % len(maxima)])
    return maxima


@intrinsic(TILE, TILE, TILE)
def fold_sum(builder: Builder, sums: Tile, tile: Tile) -> Tile:
    """Add `tile[i, j]` to `sums[j]` for each `i` in order."""
    return [reduce(builder.fadd, tile[j :: len(sums)], total) for j, total in enumerate(sums)]


@intrinsic(TILE, TILE, TILE, TILE)
def add_outer_product(builder: Builder, sums: Tile, left: Tile, right: Tile) -> Tile:
    """Return `sums[i, j] + left[i] * right[j]`, rounded once."""
    pairs = [(first, second) for first in left for second in right]
    return [emit_fma(builder, *pair, addend) for pair, addend in zip(pairs, sums, strict=True)]


@intrinsic(TILE, TILE, TILE, TILE)
def add_inner_product(builder: Builder, sums: Tile, left: Tile, right: Tile) -> Tile:
    """Add `left[i, j] * right[i]` to `sums[j]` for each `i` in order, rounding once per term."""
    for index, vector in enumerate(left):
        row, column = divmod(index, len(sums))
        sums[column] = emit_fma(builder, vector, right[row], sums[column])
    return sums


@intrinsic(TILE, TILE, int64, float32)
def mask_lanes(builder: Builder, tile: Tile, lane_count: Value, filler: Value) -> Tile:
    """Keep the first `lane_count` lanes of each vector and set the others to `filler`."""
    limit = emit_broadcast(builder, builder.trunc(lane_count, I32))
    mask = builder.icmp_signed("<", INT32_VECTOR(list(range(LANES))), limit)
    return [builder.select(mask, vector, emit_broadcast(builder, filler)) for vector in tile]


@intrinsic(TILE, TILE)
def reduce_sum(builder: Builder, tile: Tile) -> Tile:
    """Set every lane to the sum of its vector, computed by a fixed tree."""
    return [_emit_reduction(builder, vector, ir.IRBuilder.fadd) for vector in tile]


@intrinsic(TILE, TILE, CONSTANT)
def sum_vectors(builder: Builder, tile: Tile, count: int) -> Tile:
    """Return `count` vectors whose lanes are the sums of `count * LANES` vectors."""
    halves = [INT32_VECTOR(list(range(first, 2 * LANES, 2))) for first in (0, 1)]
    while len(tile) > count:
        tile = [
            builder.fadd(*(builder.shuffle_vector(*pair, lanes) for lanes in halves))
            for pair in zip(tile[::2], tile[1::2], strict=True)
        ]
    return tile


@intrinsic(TILE, TILE)
def reduce_maximum(builder: Builder, tile: Tile) -> Tile:
    """Set every lane to the maximum of its vector."""
    return [_emit_reduction(builder, vector, emit_maximum) for vector in tile]


@intrinsic(float32, TILE)
def get_first_lane(builder: Builder, tile: Tile) -> Value:
    return builder.extract_element(tile[0], I32(0))


def _emit_exp2(builder: Builder, vector: Value, coefficients: tuple[float, ...]) -> Value:
    clamped = emit_maximum(builder, vector, VECTOR(-EXP2_LIMIT))
    biased = builder.fadd(clamped, VECTOR(ROUNDING_BIAS))
    rounded = builder.fsub(biased, VECTOR(ROUNDING_BIAS))
    if HAS_WIDE_REGISTERS:  # The same bits in fewer instructions, here and below.
        rounded = emit_call(builder, f"llvm.roundeven.v{LANES}f32", VECTOR, clamped)
    fraction = builder.fsub(clamped, rounded)
    power = VECTOR(coefficients[0])
    for coefficient in coefficients[1:]:
        power = emit_fma(builder, power, fraction, VECTOR(coefficient))
    if HAS_WIDE_REGISTERS:
        name, all_lanes, current_rounding = "llvm.x86.avx512.mask.scalef.ps.512", I16(-1), I32(4)
        return emit_call(builder, name, VECTOR, power, rounded, power, all_lanes, current_rounding)
    exponent = builder.shl(builder.bitcast(biased, INT32_VECTOR), INT32_VECTOR(23))
    return builder.bitcast(builder.add(builder.bitcast(power, INT32_VECTOR), exponent), VECTOR)


@intrinsic(TILE, TILE)
def compute_exp2(builder: Builder, tile: Tile) -> Tile:
    """Return `2 ** max(x, -EXP2_LIMIT)` for `x <= EXP2_LIMIT`. NaN counts as the lower limit."""
    return [_emit_exp2(builder, vector, _EXP2_QUINTIC) for vector in tile]


@intrinsic(TILE, TILE)
def estimate_exp2(builder: Builder, tile: Tile) -> Tile:
    """Like `compute_exp2`, but with a relative error of 8e-5, a sixth of float16's."""
    return [_emit_exp2(builder, vector, _EXP2_CUBIC) for vector in tile]
