"""Safetensors checkpoints, single or sharded, read by byte range.

The header is parsed here because the `safetensors` package returns no bfloat16 data without a
framework that has the type, and because mapping a file makes its truncation a SIGBUS.
"""

import logging
import math
import os
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import blake3
import msgspec
import numpy as np
from numpy.typing import NDArray

from splitserve.errors import UserError
from splitserve.model import llama
from splitserve.model.config import ModelConfig
from splitserve.model.digest_cache import get_cached_digest
from splitserve.model.files import ModelFiles
from splitserve.model.weights import SourceTensor
from splitserve.tensor.layout import STORAGE_DTYPES, WeightType

logger = logging.getLogger(__name__)

_SINGLE_FILENAME = "model.safetensors"
_INDEX_FILENAME = "model.safetensors.index.json"
_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 100_000_000  # The format's own limit.
_HASH_CHUNK_BYTES = 4 * 2**20

_Size = Annotated[int, msgspec.Meta(ge=0)]


class _HeaderEntry(msgspec.Struct):
    dtype: str
    shape: tuple[_Size, ...]
    data_offsets: tuple[_Size, _Size]


class SafetensorsFile:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._status = path.stat()
        header_size = int.from_bytes(self._read_range(0, _LENGTH_BYTES), "little")
        if header_size > _MAX_HEADER_BYTES:
            raise UserError(f"{path} is not a safetensors file; it may be a Git LFS pointer")
        self._data_offset = _LENGTH_BYTES + header_size
        try:
            header = self._read_range(_LENGTH_BYTES, header_size)
            self.tensors = {
                name: self._create_tensor(name, msgspec.convert(entry, _HeaderEntry))
                for name, entry in msgspec.json.decode(header, type=dict[str, Any]).items()
                if name != "__metadata__"
            }
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise UserError(f"{path} has an invalid safetensors header: {error}") from None

    def get_digest(self) -> str:
        """Return the file's BLAKE3 digest. The ctime exposes a write that restored the mtime."""
        version = (*_get_file_version(self._status), self._status.st_ctime_ns)
        return get_cached_digest(("file", bytes(self.path.resolve()), version), self._hash_file)

    def _hash_file(self) -> str:
        size = self._status.st_size
        logger.info("Hashing %s (%d MB); later starts use the cached digest", self.path, size / 1e6)
        hasher = blake3.blake3()
        for offset in range(0, size, _HASH_CHUNK_BYTES):
            hasher.update(self._read_range(offset, min(_HASH_CHUNK_BYTES, size - offset)))
        return hasher.hexdigest()

    def _create_tensor(self, name: str, entry: _HeaderEntry) -> SourceTensor:
        if entry.dtype not in WeightType.__members__:
            raise UserError(
                f"{self.path}: tensor {name} has unsupported type {entry.dtype}; "
                f"expected one of {', '.join(WeightType.__members__)}"
            )
        weight_type = WeightType[entry.dtype]
        dtype = STORAGE_DTYPES[weight_type]
        start, stop = (self._data_offset + offset for offset in entry.data_offsets)
        if stop - start != math.prod(entry.shape) * dtype.itemsize:
            raise UserError(
                f"{self.path}: tensor {name} has {stop - start} bytes, "
                f"which does not match shape {entry.shape} of {entry.dtype}"
            )
        self._require_size(stop)
        return SourceTensor(weight_type, entry.shape, partial(self._read_elements, start, dtype))

    def _read_elements(
        self, tensor_offset: int, dtype: np.dtype[Any], start: int, count: int
    ) -> NDArray[Any]:
        data = self._read_range(tensor_offset + start * dtype.itemsize, count * dtype.itemsize)
        return np.frombuffer(data, dtype)

    def _read_range(self, offset: int, size: int) -> bytes:
        self._require_size(offset + size)
        try:
            with self.path.open("rb") as file:
                file.seek(offset)
                data = file.read(size)
                status = os.fstat(file.fileno())
        except OSError as error:
            raise UserError(f"cannot read {self.path}: {error.strerror}") from None
        # Otherwise new weights would be served and hashed under the old fingerprint.
        if _get_file_version(status) != _get_file_version(self._status):
            raise UserError(f"{self.path} changed after the model was loaded; restart to load it")
        return data

    def _require_size(self, size: int) -> None:
        if self._status.st_size < size:
            raise UserError(
                f"{self.path} is truncated: expected at least {size} bytes, "
                f"found {self._status.st_size}"
            )


def _get_file_version(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns


def open_checkpoint(files: ModelFiles) -> list[SafetensorsFile]:
    if path := files.find_file(_SINGLE_FILENAME):
        return [SafetensorsFile(path)]
    if not files.find_file(_INDEX_FILENAME):
        raise UserError(f"model {files.name!r} has no {_SINGLE_FILENAME} or {_INDEX_FILENAME}")
    weight_map = files.read_json(_INDEX_FILENAME).get("weight_map")
    if not isinstance(weight_map, dict):
        raise UserError(f"{_INDEX_FILENAME}: weight_map must be an object")
    filenames = sorted(set(map(str, weight_map.values())))
    for filename in filenames:
        if Path(filename).name != filename:
            raise UserError(f"{_INDEX_FILENAME}: {filename!r} is not in the model's directory")
    return [SafetensorsFile(files.require_file(filename)) for filename in filenames]


def collect_tensors(
    parts: Sequence[SafetensorsFile], config: ModelConfig
) -> dict[str, SourceTensor]:
    """Return the tensors that `config` implies. Any other tensor means another architecture."""
    expected_shapes = llama.list_tensors(config)
    tensors: dict[str, SourceTensor] = {}
    for part in parts:
        for name, tensor in part.tensors.items():
            is_tied_copy = config.has_tied_head and name == f"{llama.HEAD}.weight"
            if is_tied_copy or name.endswith("rotary_emb.inv_freq"):
                continue  # Some exporters store these derived tensors.
            if name not in expected_shapes:
                raise UserError(f"{part.path}: the configured architecture has no tensor {name}")
            if name in tensors:
                raise UserError(f"{part.path}: tensor {name} is also in another file")
            if tensor.shape != expected_shapes[name]:
                raise UserError(
                    f"{part.path}: tensor {name} has shape {tensor.shape}, "
                    f"but config.json implies {expected_shapes[name]}"
                )
            tensors[name] = tensor
    for name in expected_shapes:
        if name not in tensors:
            raise UserError(f"tensor {name} is missing from the checkpoint")
    return tensors
