"""Each op against an independent float64 implementation."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitserve.tensor import graph as ops
from splitserve.tensor.device import KvLayout
from splitserve.tensor.graph import compute_rope_frequencies
from splitserve.tensor.layout import STORAGE_DTYPES, WeightType
from tests.tensor.helpers import (
    create_batch,
    create_device,
    register_ops,
    run_ops,
    set_nan_pool,
    upload_weight,
)


@pytest.fixture
def device():
    return create_device(thread_count=2)


@pytest.fixture
def draw_normal():
    generator = np.random.default_rng(0)
    return lambda *shape: generator.standard_normal(shape, np.float32).astype(np.float64)


@pytest.mark.parametrize("weight_type", STORAGE_DTYPES)
def test_embedding_selects_rows(device, draw_normal, weight_type):
    weight, table = upload_weight(device, draw_normal(37, 21), weight_type)
    token_ids = [0, 36, 15, 16, 15]
    assert_array_equal(run_ops(device, [ops.Embedding(weight)], token_ids), table[token_ids])


def test_every_float16_weight_decodes_exactly(device):
    values = np.arange(2**16, dtype=np.uint16).view(np.float16)
    weight, table = upload_weight(device, values[None, ~np.isnan(values)], WeightType.F16)
    assert run_ops(device, [ops.Embedding(weight)], [0]).tobytes() == table.astype("f4").tobytes()


@pytest.mark.parametrize("weight_type", STORAGE_DTYPES)
@pytest.mark.parametrize("width", [1, 16, 45])
def test_rms_norm(device, draw_normal, weight_type, width):
    weight, gains = upload_weight(device, draw_normal(width), weight_type)
    rows = draw_normal(4, width) * [[0], [2**-10], [1], [2**12]]
    expected = rows / np.sqrt((rows**2).mean(axis=1, keepdims=True) + 1e-5) * gains
    actual = run_ops(device, [ops.Input(width), ops.RmsNorm(0, weight, 1e-5)], rows)
    assert_allclose(actual, expected, rtol=1e-6)


@pytest.mark.parametrize("weight_type", STORAGE_DTYPES)
@pytest.mark.parametrize("shape", [(1, 1), (4, 160), (160, 8), (83, 37), (333, 257)])
@pytest.mark.parametrize("has_bias", [False, True])
def test_matmul(device, draw_normal, weight_type, shape, has_bias):
    weight, matrix = upload_weight(device, draw_normal(*shape), weight_type)
    bias, vector = upload_weight(device, draw_normal(shape[0]), weight_type)
    op_list = [ops.Input(shape[1]), ops.Matmul(0, weight, bias if has_bias else None)]
    for row_count in (1, 3, 11, 110):
        rows = draw_normal(row_count, shape[1])
        expected = rows @ matrix.T + has_bias * vector
        assert_allclose(run_ops(device, op_list, rows), expected, atol=1e-4)


@pytest.mark.parametrize("weight_type", STORAGE_DTYPES)
def test_matmul_gives_the_same_bits_for_every_row_count(device, draw_normal, weight_type):
    weight, _ = upload_weight(device, draw_normal(83, 37), weight_type)
    op_list, rows = [ops.Input(37), ops.Matmul(0, weight, None)], draw_normal(13, 37)
    expected = b""
    for index in range(len(rows)):
        expected += run_ops(device, op_list, rows[index : index + 1]).tobytes()
        assert run_ops(device, op_list, rows[: index + 1]).tobytes() == expected


@pytest.mark.parametrize("head_size", [2, 4, 40, 64, 128])
def test_rope(device, draw_normal, head_size):
    positions = np.array([0, 1, 255, 8191, 1_000_003])
    frequencies = compute_rope_frequencies(head_size, 500000)
    assert_allclose(frequencies, 500000 ** (-np.arange(0, head_size, 2) / head_size), rtol=1e-14)
    heads = draw_normal(5, 3, 2, head_size // 2)
    angles = positions[:, None, None] * np.array(frequencies)
    rotated = (heads[:, :, 0] + 1j * heads[:, :, 1]) * np.exp(1j * angles)
    expected = np.stack([rotated.real, rotated.imag], axis=2).reshape(5, -1)
    op_list = [ops.Input(3 * head_size), ops.Rope(0, frequencies)]
    actual = run_ops(device, op_list, heads.reshape(5, -1), positions=positions)
    assert_allclose(actual, expected, atol=1e-6)


def add_column_slices(device, widths):
    """Return ops whose values 1, 2, ... are consecutive column ranges of the input."""
    selectors = np.split(np.eye(sum(widths)), np.cumsum(widths)[:-1])
    matmuls = [ops.Matmul(0, upload_weight(device, selector)[0]) for selector in selectors]
    return [ops.Input(sum(widths)), *matmuls]


def test_swiglu_and_add(device, draw_normal):
    op_list = add_column_slices(device, [35, 35])
    rows = draw_normal(4, 70) * [[2**-10], [1], [8], [128]]
    gate, up = np.split(rows, 2, axis=1)
    actual = run_ops(device, [*op_list, ops.SwiGlu(1, 2)], rows)
    assert_allclose(actual, gate / (1 + np.exp(-gate)) * up, rtol=1e-5, atol=1e-12)
    assert_allclose(run_ops(device, [*op_list, ops.Add(1, 2)], rows), gate + up, rtol=1e-7)


@pytest.mark.parametrize(
    ("query_head_count", "kv_head_count", "head_size"),
    [(2, 1, 4), (2, 1, 40), (9, 3, 64), (2, 2, 128), (1, 1, 256), (5, 1, 2), (8, 2, 7), (1, 1, 5)],
)
@pytest.mark.parametrize("query_scale", [1, 32])
def test_attention(device, draw_normal, query_head_count, kv_head_count, head_size, query_scale):
    token_count = 530
    set_nan_pool(device, KvLayout(13, 48, 2, kv_head_count, head_size))
    query = draw_normal(token_count, query_head_count, head_size) * query_scale
    key, value = draw_normal(2, token_count, kv_head_count, head_size)
    columns = [part.reshape(token_count, -1) for part in (query, key, value)]
    op_list = add_column_slices(device, [part.shape[1] for part in columns])
    op_list.append(ops.Attention(1, 2, 3, layer=1))
    actual = run_ops(device, op_list, np.hstack(columns), block_tables=[range(12, 0, -1)])

    causal_mask = np.triu(np.full((token_count, token_count), -np.inf), 1)
    for head, output in enumerate(np.split(actual, query_head_count, axis=1)):
        kv_head = head * kv_head_count // query_head_count
        keys, values = (part[:, kv_head].astype(np.float16).astype(float) for part in (key, value))
        scores = query[:, head] @ keys.T / np.sqrt(head_size) + causal_mask
        weights = np.exp(scores - scores.max(axis=1, keepdims=True))
        expected = weights @ values / weights.sum(axis=1, keepdims=True)
        # The cubic exp2 has a relative error of 7.5e-5, which scales the values.
        assert_allclose(output, expected, atol=8e-5 * np.abs(values).max())


def test_stored_kv_rounds_to_nearest_even_and_saturates(device):
    exact = np.arange(0x7C00, dtype=np.uint16).view(np.float16).astype(np.float32)
    ties = (exact + np.append(exact[1:], np.float32(1e30))) / 2
    rows = np.stack([exact, ties, -np.nextafter(ties, 0), -np.nextafter(ties, np.inf)])
    rows = rows.reshape(-1, 256)
    device.set_kv_pool(KvLayout(1, 512, 1, 1, 256))
    run_ops(device, [ops.Input(256), ops.Attention(0, 0, 0, layer=0)], rows)
    expected = np.hstack([rows, rows]).clip(-65504, 65504).astype(np.float16)
    assert device.read_kv(np.array([[0, 0, len(rows)]], np.int32)) == expected.tobytes()


@pytest.mark.parametrize("output_rows", [[], [4], [3, 0, 3, 1, 2, 4, 4]])
def test_select_rows(device, draw_normal, output_rows):
    rows = draw_normal(5, 9).astype(np.float32)
    digest = register_ops(device, [ops.Input(9), ops.SelectRows(0), ops.Add(1, 1)])
    output = device.run_graph(digest, create_batch(rows, output_rows=output_rows))
    assert output == (2 * rows[output_rows]).tobytes()
