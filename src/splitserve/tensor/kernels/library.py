"""The compiled entry points. Importing this module compiles them, or loads them from the cache."""

import ctypes

from splitserve.tensor.kernels import interpreter, kv, parallel
from splitserve.tensor.kernels.compiler import compile_entry_point

RUN_TASK = compile_entry_point(interpreter.run_task)
RUN_PROGRAM = compile_entry_point(interpreter.run_program)
RUN_THREAD = compile_entry_point(parallel.run_thread)
_COPY_KV = compile_entry_point(kv.copy_kv)

# PYFUNCTYPE keeps the GIL: a typical copy takes less time than acquiring the GIL again.
copy_kv = ctypes.PYFUNCTYPE(ctypes.c_int64, ctypes.c_int64)(_COPY_KV.address)
