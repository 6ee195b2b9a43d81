"""Intrinsics for native threads: atomic operations, waiting and signalling."""

import time

from llvmlite import ir
from numba.core.types import boolean, int64, void

from splitserve.tensor.kernels.compiler import IS_X86, Builder, Value, emit_call, intrinsic
from splitserve.tensor.kernels.pointers import I32, I64

_SLEEP_US = 20


@intrinsic(int64, int64)
def load_atomic(builder: Builder, address: Value) -> Value:
    return builder.load_atomic(builder.inttoptr(address, I64.as_pointer()), "acquire", 8)


@intrinsic(void, int64, int64)
def add_atomic(builder: Builder, address: Value, amount: Value) -> None:
    builder.atomic_rmw("add", builder.inttoptr(address, I64.as_pointer()), amount, "seq_cst")


@intrinsic(boolean, int64, int64, int64)
def compare_and_swap(builder: Builder, address: Value, expected: Value, value: Value) -> Value:
    pointer = builder.inttoptr(address, I64.as_pointer())
    return builder.extract_value(builder.cmpxchg(pointer, expected, value, "seq_cst"), 1)


@intrinsic(int64, int64, int64, int64)
def call_function(builder: Builder, function: Value, first: Value, second: Value) -> Value:
    pointer = builder.inttoptr(function, ir.FunctionType(I64, [I64, I64]).as_pointer())
    return builder.call(pointer, [first, second])


@intrinsic(void)
def pause_cpu(builder: Builder) -> None:
    if IS_X86:
        emit_call(builder, "llvm.x86.sse2.pause", ir.VoidType())


@intrinsic(void)
def yield_cpu(builder: Builder) -> None:
    emit_call(builder, "sched_yield", I32)


@intrinsic(void)
def sleep_briefly(builder: Builder) -> None:
    emit_call(builder, "usleep", I32, I32(_SLEEP_US))


@intrinsic(void, int64)
def wait_semaphore(builder: Builder, address: Value) -> None:
    emit_call(builder, "sem_wait", I32, address)


@intrinsic(void, int64)
def post_semaphore(builder: Builder, address: Value) -> None:
    emit_call(builder, "sem_post", I32, address)


@intrinsic(void, int64)
def signal_event(builder: Builder, descriptor: Value) -> None:
    emit_call(builder, "eventfd_write", I32, builder.trunc(descriptor, I32), I64(1))


@intrinsic(void, int64)
def store_time(builder: Builder, address: Value) -> None:
    """Store `time.monotonic()` as two int64 values: seconds and nanoseconds."""
    emit_call(builder, "clock_gettime", I32, I32(time.CLOCK_MONOTONIC), address)
