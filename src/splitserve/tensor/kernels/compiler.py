"""Decorators that compile kernels, and the on-disk cache of the machine code."""

import contextlib
import enum
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeAlias, TypeVar, cast

import blake3
import filelock
import numba
from llvmlite import ir
from numba.core import config, types
from numba.core.caching import FunctionCache
from numba.core.registry import cpu_target
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, models, register_model

from splitserve.tensor.program import LANES

Builder: TypeAlias = Any  # llvmlite.ir.IRBuilder
Value: TypeAlias = Any  # llvmlite.ir.Value
_Function = TypeVar("_Function", bound=Callable[..., Any])
_Parameters = ParamSpec("_Parameters")

_TARGET = cpu_target.target_context.codegen().magic_tuple()  # Triple, CPU name and features.
IS_X86 = _TARGET[0].startswith("x86")
CPU_FEATURES = frozenset(name[1:] for name in _TARGET[2].split(",") if name.startswith("+"))
HAS_WIDE_REGISTERS = "avx512f" in CPU_FEATURES  # They hold 32 vectors; AVX2 holds 8.
VECTOR = ir.VectorType(ir.FloatType(), LANES)

_COMPILE_LOCK_TIMEOUT_S = 60


class TileType(types.Type):  # type: ignore[misc]
    """A tile: `count` vectors of `LANES` float32 values, which LLVM keeps in registers."""

    def __init__(self, count: int) -> None:
        self.count = count
        super().__init__(f"Tile{count}")


register_model(TileType)(
    lambda manager, tile: models.PrimitiveModel(manager, tile, ir.ArrayType(VECTOR, tile.count))
)


class Kind(enum.Enum):
    """The parameter and result types of an intrinsic that are not plain Numba types."""

    TILE = TileType  # The emitter sees a list of vectors.
    CONSTANT = types.IntegerLiteral  # The emitter sees a Python int.


def intrinsic(
    result: Any, *parameters: Any, implements: Callable[..., Any] | None = None
) -> Callable[[Callable[Concatenate[Builder, _Parameters], Any]], Callable[_Parameters, Any]]:
    """Turn an emitter of LLVM IR into a function that kernels call without the builder argument.

    A resulting tile has as many vectors as a trailing constant says, or else as the first argument.
    """

    def register(emit: Any) -> Any:
        class Template(AbstractTemplate):  # type: ignore[misc]
            key = implements or emit
            prefer_literal = True

            def generic(self, arguments: Any, keywords: Any) -> Any:
                return _resolve_signature(result, parameters, arguments)

        def lower_call(context: Any, builder: Builder, signature: Any, values: Any) -> Value:
            arguments = zip(signature.args, values, strict=True)
            output = emit(builder, *(_unpack_argument(builder, *pair) for pair in arguments))
            if result is not Kind.TILE:
                return context.get_dummy_value() if output is None else output
            tile = context.get_value_type(signature.return_type)(ir.Undefined)
            for index, vector in enumerate(output):
                tile = builder.insert_value(tile, vector, index)
            return tile

        patterns = [kind.value if isinstance(kind, Kind) else kind for kind in parameters]
        infer_global(implements or emit, types.Function(Template))
        lower_builtin(implements or emit, *patterns)(lower_call)
        return emit

    return register


def _resolve_signature(result: Any, parameters: Any, arguments: Any) -> Any:
    resolved = []
    for parameter, argument in zip(parameters, arguments, strict=True):
        if isinstance(parameter, Kind) and not isinstance(argument, parameter.value):
            return None
        resolved.append(argument if isinstance(parameter, Kind) else parameter)
    if result is Kind.TILE:
        has_count = parameters[-1] is Kind.CONSTANT
        result = TileType(arguments[-1].literal_value) if has_count else arguments[0]
    return result(*resolved)


def _unpack_argument(builder: Builder, numba_type: Any, value: Value) -> Any:
    if isinstance(numba_type, TileType):
        return [builder.extract_value(value, index) for index in range(numba_type.count)]
    return numba_type.literal_value if isinstance(numba_type, types.IntegerLiteral) else value


def emit_call(builder: Builder, name: str, result_type: Any, *arguments: Value) -> Value:
    """Call an LLVM intrinsic or a function of the C library."""
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    function = builder.module.globals.get(name) or ir.Function(builder.module, function_type, name)
    return builder.call(function, arguments)


def kernel(function: _Function) -> _Function:
    """Mark a function that only compiled code calls. Without fastmath, LLVM keeps its rounding."""
    options = {"error_model": "numpy", "no_cpython_wrapper": True, "no_cfunc_wrapper": True}
    return cast(_Function, numba.njit(**options)(function))


def inline_kernel(function: _Function) -> _Function:
    """Like `kernel`, for a wrapper of large kernels: Numba compiles them once per call level."""
    return cast(_Function, numba.njit(inline="always")(function))


def hash_sources(directory: Path) -> str:
    """Return a digest of the Python files under `directory` and of the compiler's target."""
    hasher = blake3.blake3(repr((_TARGET, numba.__version__)).encode())
    for path in sorted(directory.rglob("*.py")):
        hasher.update(path.read_bytes())
    return hasher.hexdigest(8)


_SOURCE_DIGEST = hash_sources(Path(__file__).parents[1])


def compile_entry_point(function: Callable[..., int]) -> Any:
    """Return `function` as a C function of int64 values, from the cache if possible."""
    # Numba invalidates an entry only if the function's own file changes, not a callee's file.
    # It names the entry after the function, so a digest in that name covers every file.
    function.__qualname__ = f"{function.__name__}_{_SOURCE_DIGEST}"
    signature = types.int64(*[types.int64] * function.__code__.co_argcount)
    with lock_compilation(function) as is_cached:
        return numba.cfunc(signature, cache=is_cached, error_model="numpy")(function)


def set_fallback_cache_directory(directory: Path) -> None:
    """Cache machine code in `directory` if the installation and the home are both read-only."""
    if _find_cache_directory(hash_sources) is None:
        with contextlib.suppress(OSError):  # Numba would make a new parent readable by all users.
            directory.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        config.CACHE_DIR = str(directory)


def _find_cache_directory(function: Callable[..., Any]) -> Path | None:
    try:
        return Path(FunctionCache(function).cache_path)
    except RuntimeError:  # None of Numba's locations is writable.
        return None


@contextlib.contextmanager
def lock_compilation(function: Callable[..., Any]) -> Iterator[bool]:
    """Let workers that start together compile `function` once, and the others load the result.

    Yield whether the result can be cached. Numba runs cached code unchecked, so an entry that does
    not match its checksum is deleted first.
    """
    name, cache_directory = function.__qualname__, _find_cache_directory(function)
    if cache_directory is None:
        yield False
        return
    entry = _CacheEntry(cache_directory, name)
    with contextlib.ExitStack() as stack:
        if not entry.is_intact():
            lock = filelock.FileLock(cache_directory / f"{name}.lock", _COMPILE_LOCK_TIMEOUT_S)
            with contextlib.suppress(filelock.Timeout):  # The lock's holder may be paused.
                stack.enter_context(lock)
            if not entry.is_intact():
                entry.delete_files()
        yield True
        if not entry.is_intact():  # Numba has written to it.
            entry.commit_files()


class _CacheEntry:
    """Numba's index and data files of one function."""

    def __init__(self, directory: Path, name: str) -> None:
        self._directory = directory
        self._pattern = f"*.{name}-*.nb[ic]"
        self._checksum_path = directory / f"{name}.blake3"

    def is_intact(self) -> bool:
        try:
            return self._checksum_path.read_bytes() == self._compute_checksum()
        except OSError:
            return False

    def delete_files(self) -> None:
        for path in self._directory.glob(self._pattern):
            path.unlink(missing_ok=True)

    def commit_files(self) -> None:
        """Write the checksum and flush the entry, so that a power loss costs no compilation."""
        with contextlib.suppress(OSError):  # The next process then compiles again.
            self._checksum_path.write_bytes(self._compute_checksum())
            paths = *self._directory.glob(self._pattern), self._checksum_path, self._directory
            for path in paths:
                descriptor = os.open(path, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)

    def _compute_checksum(self) -> bytes:
        paths = sorted(self._directory.glob(self._pattern))
        return blake3.blake3(b"".join(path.read_bytes() for path in paths)).digest()
