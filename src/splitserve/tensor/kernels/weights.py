"""Decoding of packed floating-point weights."""

from collections.abc import Callable, Iterable
from typing import Any

from numba.core.types import int64

from splitserve.tensor.kernels.compiler import VECTOR, Builder, Value, intrinsic
from splitserve.tensor.kernels.pointers import I64, emit_prefetch
from splitserve.tensor.kernels.tiles import (
    CONSTANT,
    INT16_VECTOR,
    INT32_VECTOR,
    TILE,
    Tile,
    emit_float16_decode,
)
from splitserve.tensor.layout import WeightType

_PREFETCH_COLUMNS = 32


def _emit_column_load(builder: Builder, address: Value, index: Value, vector_type: Any) -> Value:
    pointer = builder.gep(builder.inttoptr(address, vector_type.as_pointer()), [index])
    emit_prefetch(builder, builder.gep(pointer, [I64(_PREFETCH_COLUMNS)]))
    return builder.load(pointer, align=2)


def _decode_f32(builder: Builder, address: Value, index: Value) -> Value:
    return _emit_column_load(builder, address, index, VECTOR)


def _decode_f16(builder: Builder, address: Value, index: Value) -> Value:
    return emit_float16_decode(builder, _emit_column_load(builder, address, index, INT16_VECTOR))


def _decode_bf16(builder: Builder, address: Value, index: Value) -> Value:
    bits = builder.zext(_emit_column_load(builder, address, index, INT16_VECTOR), INT32_VECTOR)
    return builder.bitcast(builder.shl(bits, INT32_VECTOR(16)), VECTOR)


_DECODERS: dict[WeightType, Callable[[Builder, Value, Value], Value]] = {
    WeightType.F32: _decode_f32,
    WeightType.F16: _decode_f16,
    WeightType.BF16: _decode_bf16,
}


def emit_type_switch(
    builder: Builder,
    weight_type: Value,
    cases: Iterable[WeightType],
    emit_case: Callable[[WeightType], Tile],
) -> Tile:
    """The type is a run-time value, so that each kernel is compiled once for all types."""
    invalid, end = builder.append_basic_block(), builder.append_basic_block()
    switch = builder.switch(weight_type, invalid)
    builder.position_at_end(invalid)
    builder.unreachable()
    tiles, blocks = [], []
    for case in cases:
        builder.position_at_end(builder.append_basic_block())
        switch.add_case(I64(case.value), builder.block)
        tiles.append(emit_case(case))
        blocks.append(builder.block)
        builder.branch(end)
    builder.position_at_end(end)
    result = [builder.phi(VECTOR) for _ in tiles[0]]
    for tile, block in zip(tiles, blocks, strict=True):
        for phi, vector in zip(result, tile, strict=True):
            phi.add_incoming(vector, block)
    return result


@intrinsic(TILE, int64, int64, int64, int64, CONSTANT)
def load_weights(
    builder: Builder, address: Value, weight_type: Value, index: Value, stride: Value, count: int
) -> Tile:
    """Decode the panel columns `index + i * stride`, counted through all panels."""
    columns = [builder.add(index, builder.mul(stride, I64(step))) for step in range(count)]

    def emit_case(case: WeightType) -> Tile:
        return [_DECODERS[case](builder, address, column) for column in columns]

    return emit_type_switch(builder, weight_type, _DECODERS, emit_case)
