"""The compiled entry points. Importing this module compiles them, or loads them from the cache."""

import ctypes

from splitserve.tensor.kernels import interpreter, kv_copy, parallel, run_loop
from splitserve.tensor.kernels.compiler import compile_entry_point

RUN_TASK = compile_entry_point(interpreter.run_task)
RUN_PROGRAM = compile_entry_point(interpreter.run_program)
RUN_THREAD = compile_entry_point(parallel.run_thread)
_EXECUTE_RUNS = compile_entry_point(run_loop.execute_runs)
_COUNT_TOKENS = compile_entry_point(kv_copy.count_tokens)
_COPY_KV = compile_entry_point(kv_copy.copy_kv)

_INT, _BYTES = ctypes.c_int64, ctypes.c_void_p
# CFUNCTYPE releases the GIL for the duration of the call.
run_program = ctypes.CFUNCTYPE(_INT, _INT, _INT)(RUN_PROGRAM.address)
execute_runs = ctypes.CFUNCTYPE(_INT, _INT, _INT, _INT, _INT)(_EXECUTE_RUNS.address)
# PYFUNCTYPE keeps the GIL: a typical copy takes less time than acquiring the GIL again.
count_tokens = ctypes.PYFUNCTYPE(_INT, _INT, _BYTES, _INT)(_COUNT_TOKENS.address)
copy_kv = ctypes.PYFUNCTYPE(_INT, _INT, _BYTES, _INT, _BYTES, _INT)(_COPY_KV.address)
