"""The quantized kernels against the `gguf` package's dequantization."""

import gguf
import msgspec
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitserve.tensor import graph as ops
from splitserve.tensor.device import DeviceError
from splitserve.tensor.layout import BLOCK_FORMATS, get_packed_size
from tests.tensor.helpers import create_device, register_ops, run_ops, upload_stored, upload_weight

each_type = pytest.mark.parametrize("weight_type", BLOCK_FORMATS, ids=lambda value: value.name)


def upload_blocks(device, weight_type, row_count, column_count, fill_byte=None):
    """Upload random blocks. Return the weight and its float64 values."""
    generator, block = np.random.default_rng(weight_type), BLOCK_FORMATS[weight_type]
    shape = row_count, column_count // block.column_count * block.source.itemsize
    stored = generator.integers(256, size=shape, dtype=np.uint8)
    if fill_byte is not None:
        stored[:] = fill_byte
    blocks = stored.view(block.source)
    for field in sorted({"scale", "minimum", "offset"} & set(block.source.names)):
        blocks[field] = generator.normal(0, 0.01, blocks.shape).astype("f2").view("u2")
    values = gguf.dequantize(stored, gguf.GGMLQuantizationType[weight_type.name])
    return upload_stored(device, stored, weight_type, values.shape), values.astype(np.float64)


def round_activations(rows):
    groups = rows.astype(np.float32).reshape(-1, 32)
    magnitudes = np.abs(groups).max(axis=1, keepdims=True)
    return (np.rint(groups * (127 / magnitudes)) * magnitudes / 127).reshape(rows.shape)


@each_type
def test_packing_adds_at_most_three_percent(weight_type):
    column_count, size = gguf.GGML_QUANT_SIZES[gguf.GGMLQuantizationType[weight_type.name]]
    assert 16 * size <= get_packed_size(weight_type, 16, column_count) <= 1.03 * 16 * size


@each_type
def test_embedding_dequantizes_exactly(weight_type):
    device = create_device()
    weight, table = upload_blocks(device, weight_type, 37, 768)
    assert_array_equal(run_ops(device, [ops.Embedding(weight)], range(37)), table)


@each_type
@pytest.mark.parametrize("shape", [(1, 256), (37, 768), (333, 512)])
def test_matmul_is_accurate_and_independent_of_the_batch(weight_type, shape):
    device, generator = create_device(thread_count=3), np.random.default_rng(0)
    weight, matrix = upload_blocks(device, weight_type, *shape)
    bias, vector = upload_weight(device, generator.standard_normal(shape[0]))
    op_list = [ops.Input(shape[1]), ops.Matmul(0, weight, bias)]
    rows = generator.standard_normal((110, shape[1]))
    expected = round_activations(rows) @ matrix.T + vector
    actual = run_ops(device, op_list, rows)
    assert_allclose(actual, expected, rtol=0, atol=1e-6 * np.abs(expected).max())
    for row_count in (1, 2, 11):
        assert_array_equal(run_ops(device, op_list, rows[-row_count:]), actual[-row_count:])


@each_type
def test_largest_quants_do_not_overflow(weight_type):
    device, rows = create_device(), np.ones((2, 256)) * [[1], [-1]]
    for fill_byte in (0x00, 0x7F, 0x80, 0xFF):
        weight, matrix = upload_blocks(device, weight_type, 16, 256, fill_byte)
        actual = run_ops(device, [ops.Input(256), ops.Matmul(0, weight)], rows)
        assert_allclose(actual, rows @ matrix.T, rtol=0, atol=1e-4 * np.abs(matrix).max())


@each_type
def test_zero_tiny_and_non_finite_activations(weight_type):
    device, rows = create_device(), np.zeros((4, 256))
    rows[1:, 40] = 1e-44, np.inf, np.nan
    weight, _ = upload_blocks(device, weight_type, 16, 256)
    actual = run_ops(device, [ops.Input(256), ops.Matmul(0, weight)], rows)
    assert not actual[:2].any()
    assert not np.isfinite(actual[2:]).any()


def test_value_at_a_reused_frame_offset_is_quantized_again():
    device, rows = create_device(thread_count=2), np.random.default_rng(0).standard_normal((5, 256))
    weights = [upload_blocks(device, weight_type, 256, 256)[0] for weight_type in BLOCK_FORMATS]
    expected = rows
    for weight in weights:
        expected = run_ops(device, [ops.Input(256), ops.Matmul(0, weight)], expected)
    op_list = [ops.Input(256), *(ops.Matmul(*pair) for pair in enumerate(weights))]
    assert_array_equal(run_ops(device, op_list, rows), expected)


@each_type
def test_partial_blocks_and_quantized_vectors_are_refused(weight_type):
    device = create_device()
    weight, _ = upload_blocks(device, weight_type, 16, 256)
    matrix, vector = (msgspec.structs.replace(weight, column_count=count) for count in (16, 1))
    for op in ops.Matmul(0, matrix), ops.RmsNorm(0, vector, 0):
        with pytest.raises(DeviceError, match=r"column_count is \d+, expected a multiple"):
            register_ops(device, [ops.Input(16), op])
