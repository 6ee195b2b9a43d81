"""Intrinsics for scalar access to raw addresses."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

from llvmlite import ir
from numba import extending
from numba.core import types
from numba.core.types import CPointer, float32, float64, int32, int64, uint8, uint16, void

from splitserve.tensor.kernels.compiler import Builder, Kind, Value, emit_call, intrinsic
from splitserve.tensor.program import VECTOR_BYTES

I8, I16, I32, I64 = (ir.IntType(bits) for bits in (8, 16, 32, 64))
_Record = TypeVar("_Record")


@intrinsic(CPointer(float32), int64)
def view_float32(builder: Builder, address: Value) -> Value:
    return builder.inttoptr(address, ir.FloatType().as_pointer())


@intrinsic(CPointer(float64), int64)
def view_float64(builder: Builder, address: Value) -> Value:
    return builder.inttoptr(address, ir.DoubleType().as_pointer())


@intrinsic(CPointer(uint8), int64)
def view_uint8(builder: Builder, address: Value) -> Value:
    return builder.inttoptr(address, I8.as_pointer())


@intrinsic(CPointer(uint16), int64)
def view_uint16(builder: Builder, address: Value) -> Value:
    return builder.inttoptr(address, I16.as_pointer())


@intrinsic(CPointer(int32), int64)
def view_int32(builder: Builder, address: Value) -> Value:
    return builder.inttoptr(address, I32.as_pointer())


@intrinsic(CPointer(int64), int64)
def view_int64(builder: Builder, address: Value) -> Value:
    return builder.inttoptr(address, I64.as_pointer())


@intrinsic(int64, float32)
def get_float_bits(builder: Builder, value: Value) -> Value:
    return builder.zext(builder.bitcast(value, I32), I64)


@intrinsic(float32, int64)
def make_float(builder: Builder, bits: Value) -> Value:
    return builder.bitcast(builder.trunc(bits, I32), ir.FloatType())


@intrinsic(int64, Kind.CONSTANT)
def allocate_stack(builder: Builder, size: int) -> Value:
    """Return the address of `size` uninitialized bytes that live until the kernel returns."""
    with builder.goto_entry_block():
        pointer = builder.alloca(ir.ArrayType(I8, size))
    pointer.align = VECTOR_BYTES
    return builder.ptrtoint(pointer, I64)


def emit_prefetch(builder: Builder, pointer: Value) -> None:
    """Start to load a cache line. The CPU ignores an invalid `pointer`."""
    pointer = builder.bitcast(pointer, I8.as_pointer())
    emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, I32(0), I32(3), I32(1))


@intrinsic(void, int64)
def prefetch_line(builder: Builder, address: Value) -> None:
    emit_prefetch(builder, builder.inttoptr(address, I8.as_pointer()))


def _define_load_record(typing_context: Any, record_class: Any, address: Any, index: Any) -> Any:
    python_class = record_class.instance_class
    record = types.NamedUniTuple(int64, len(python_class._fields), python_class)

    def emit_load(context: Any, builder: Builder, signature: Any, values: Any) -> Value:
        records = builder.inttoptr(values[1], context.get_value_type(record).as_pointer())
        return builder.load(builder.gep(records, [values[2]]))

    return record(record_class, int64, int64), emit_load


# load_record(record_class, address, index) reads from an array of a `tensor.program` record.
load_record = cast(
    Callable[[type[_Record], int, int], _Record], extending.intrinsic(_define_load_record)
)
