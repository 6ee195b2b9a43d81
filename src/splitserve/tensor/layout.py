"""The byte layout of weights. The model loader packs them, so that buffers are plain bytes.

A matrix of shape [row, column] maps `column_count` inputs to `row_count` outputs. It is stored as
panels of `PANEL_ROWS` rows, each in column-major order, and the last panel is padded with zeros.
One vector load then yields the same column of 16 outputs, so a matmul needs no horizontal sum.
A vector, such as a bias, is a matrix with one column.
"""

import enum
from typing import Any

import numpy as np
from numpy.typing import NDArray

PANEL_ROWS = 16
WEIGHT_ALIGNMENT = 64  # A weight starts at a multiple of this many bytes.


class WeightType(enum.IntEnum):
    """A quantized type needs a size and a packing here, and a decoder in `kernels.weights`."""

    F32 = 0
    F16 = 1
    BF16 = 2


# NumPy has no bfloat16, so such arrays hold the raw bits.
STORAGE_DTYPES: dict[WeightType, np.dtype[Any]] = {
    WeightType.F32: np.dtype("<f4"),
    WeightType.F16: np.dtype("<f2"),
    WeightType.BF16: np.dtype("<u2"),
}


def round_up(value: int, multiple: int) -> int:
    return -(-value // multiple) * multiple


def get_packed_size(weight_type: WeightType, row_count: int, column_count: int = 1) -> int:
    """Return the length of the result of `pack_weight`."""
    return round_up(row_count, PANEL_ROWS) * column_count * STORAGE_DTYPES[weight_type].itemsize


def pack_weight(values: NDArray[Any], weight_type: WeightType) -> bytes:
    """Pack a vector or a [row, column] matrix whose dtype is `STORAGE_DTYPES[weight_type]`.

    Panels are independent: a large matrix can be split at any multiple of `PANEL_ROWS` rows, and
    the packed parts concatenated.
    """
    if values.dtype != STORAGE_DTYPES[weight_type] or values.ndim not in (1, 2):
        raise ValueError(
            f"expected a vector or matrix of {STORAGE_DTYPES[weight_type]} for "
            f"{weight_type.name}, got shape {values.shape} of {values.dtype}"
        )
    matrix = values.reshape(len(values), -1)
    if padding := -len(matrix) % PANEL_ROWS:
        matrix = np.pad(matrix, ((0, padding), (0, 0)))
    return matrix.reshape(-1, PANEL_ROWS, matrix.shape[1]).transpose(0, 2, 1).tobytes()
