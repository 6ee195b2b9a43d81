"""q8_0 KV against a NumPy implementation."""

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from splitserve.tensor import graph as ops
from splitserve.tensor.cache_types import CacheType, CacheTypes
from splitserve.tensor.device import DeviceError, KvLayout
from tests.tensor.helpers import create_device, run_ops, set_nan_pool

TOKEN_COUNT = 150
RANGES = np.array([[0, 0, TOKEN_COUNT]], np.int32)
F16, Q8_0 = CacheType.F16, CacheType.Q8_0


def encode_rows(rows, cache_type):
    """Return the stored bytes of each row, and the values that they decode to."""
    if cache_type is F16:
        return rows.astype(np.float16).view(np.uint8), rows.astype(np.float16).astype(float)
    stored, decoded = [], []
    for block in np.split(rows, range(32, rows.shape[1], 32), axis=1):
        scales = np.abs(block).max(axis=1, keepdims=True) / np.float32(127)
        quants = np.rint(block / np.where(scales, scales, np.float32(1))).astype(np.int8)
        stored += [scales.astype(np.float16).view(np.uint8), quants.view(np.uint8)]
        decoded.append(quants * scales.astype(np.float16).astype(float))
    return np.hstack(stored), np.hstack(decoded)


@pytest.mark.parametrize("head_size", [2, 4, 40, 64, 256])
@pytest.mark.parametrize("types", [(Q8_0, Q8_0), (Q8_0, F16), (F16, Q8_0)], ids="-".join)
def test_stored_bytes_attention_and_replica(head_size, types):
    rows = np.random.default_rng(0).standard_normal((TOKEN_COUNT, head_size), np.float32) / 2
    rows[3] = 0
    layout = KvLayout(1, 160, 1, 1, head_size, cache_types=CacheTypes(*types))
    device, replica = create_device(), create_device()
    set_nan_pool(device, layout)
    op_list = [ops.Input(head_size), ops.Add(0, 0), ops.Attention(0, 0, 1, layer=0)]
    actual = run_ops(device, op_list, rows)

    (key_bytes, keys), (value_bytes, values) = map(encode_rows, (rows, 2 * rows), types)
    assert device.read_kv(RANGES) == np.hstack([key_bytes, value_bytes]).tobytes()
    weights = np.tril(np.exp(rows @ keys.T / np.sqrt(head_size)))
    expected = weights @ values / weights.sum(axis=1, keepdims=True)
    assert_allclose(actual, expected, atol=8e-5 * np.abs(values).max())

    set_nan_pool(replica, layout)
    replica.write_kv(RANGES, device.read_kv(RANGES))
    assert_array_equal(run_ops(replica, op_list, rows, write_mask=[False] * TOKEN_COUNT), actual)


def test_odd_head_size_is_refused():
    with pytest.raises(DeviceError, match="head_size of quantized KV"):
        create_device().set_kv_pool(KvLayout(1, 16, 1, 1, 5, cache_types=CacheTypes(key=Q8_0)))
