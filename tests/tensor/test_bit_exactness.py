"""A row's output must not depend on how, where or with what else it is computed."""

import os
import subprocess
import sys
from pathlib import Path

import llvmlite.binding
import numpy as np
import pytest

from splitserve.tensor import graph as ops
from splitserve.tensor.cache_types import FLOAT16_CACHE, CacheType, CacheTypes
from splitserve.tensor.device import KvLayout
from splitserve.tensor.kernels.compiler import hash_sources
from splitserve.tensor.self_test import EXPECTED_DIGEST
from tests.tensor.helpers import Transformer, create_device, run_ops, set_nan_pool

TOKEN_COUNT = 290
LAYERS = range(3)
Q8_CACHE = CacheTypes(CacheType.Q8_0, CacheType.Q8_0)
MODELS = [
    Transformer(width=160, query_head_count=2, kv_head_count=1, head_size=4, ffn_width=64),
    Transformer(width=37, query_head_count=6, kv_head_count=2, head_size=40, ffn_width=19),
    Transformer(width=530, query_head_count=2, kv_head_count=2, head_size=64, ffn_width=200),
    Transformer(width=48, query_head_count=4, kv_head_count=1, head_size=128, ffn_width=1),
    Transformer(query_head_count=2, kv_head_count=2, head_size=64, cache_types=Q8_CACHE),
    Transformer(query_head_count=3, head_size=40, cache_types=CacheTypes(key=CacheType.Q8_0)),
    Transformer(head_size=4, cache_types=CacheTypes(value=CacheType.Q8_0)),
]


def format_model_id(model):
    return "-".join([f"head{model.head_size}", *model.cache_types.get_identity()])


@pytest.fixture(scope="module", params=MODELS, ids=format_model_id)
def model(request):
    return request.param


@pytest.fixture(scope="module")
def inputs(model):
    return np.random.default_rng(0).standard_normal((3, TOKEN_COUNT, model.width), np.float32)


@pytest.fixture(scope="module")
def expected(model, inputs):
    outputs = np.stack([run_sequence(model, sequence) for sequence in inputs])
    assert np.isfinite(outputs).all()
    return outputs


def run_sequence(model, rows, layers=LAYERS, chunk_size=512, thread_count=1, block_size=512):
    device = create_device(thread_count)
    block_table = np.random.default_rng(block_size).permutation(1024 // block_size)
    op_list = model.load_layers(device, layers, len(block_table), block_size)
    chunks = np.split(np.arange(len(rows)), range(chunk_size, len(rows), chunk_size))
    return np.vstack(
        [
            run_ops(device, op_list, rows[chunk], positions=chunk, block_tables=[block_table])
            for chunk in chunks
        ]
    )


def assert_same_bits(actual, expected):
    np.testing.assert_array_equal(actual.view(np.uint32), expected.view(np.uint32))


@pytest.mark.parametrize(
    "options",
    [
        *({"chunk_size": size} for size in (1, 2, 5, 37, 256)),
        *({"block_size": size} for size in (16, 48, 256)),
        *({"thread_count": count, "chunk_size": size} for count in (2, 7) for size in (1, 25, 290)),
    ],
    ids=str,
)
def test_chunk_size_block_size_and_thread_count(model, inputs, expected, options):
    assert_same_bits(run_sequence(model, inputs[0], **options), expected[0])


@pytest.mark.parametrize("shards", [[[0], [1, 2]], [[0], [1], [2]]])
def test_layer_split(model, inputs, expected, shards):
    hidden = inputs[0]
    for layers in shards:
        hidden = run_sequence(model, hidden, layers)
    assert_same_bits(hidden, expected[0])


def test_shuffled_rows_of_several_sequences(model, inputs, expected):
    generator = np.random.default_rng(1)
    device = create_device(thread_count=3)
    block_tables = generator.permutation(30).reshape(3, 10)
    op_list = model.load_layers(device, LAYERS, block_count=30, block_size=32)
    starts = np.zeros((3, 1), int)
    while starts.min() < TOKEN_COUNT:
        ends = starts + generator.integers(1, 30, (3, 1))
        is_scheduled = (starts <= np.arange(TOKEN_COUNT)) & (np.arange(TOKEN_COUNT) < ends)
        sequences, positions = generator.permutation(np.argwhere(is_scheduled)).T
        fields = {"positions": positions, "table_indices": sequences, "block_tables": block_tables}
        actual = run_ops(device, op_list, inputs[sequences, positions], **fields)
        assert_same_bits(actual, expected[sequences, positions])
        starts = ends


@pytest.mark.parametrize("head_size", [4, 6])
@pytest.mark.parametrize("cache_types", [FLOAT16_CACHE, Q8_CACHE])
def test_extreme_rows_do_not_affect_the_rows_that_share_their_pass(head_size, cache_types):
    rows = np.random.default_rng(0).standard_normal((150, head_size)) * np.arange(150)[:, None]
    rows[70, 0], rows[135] = np.inf, np.nan
    device = create_device()
    set_nan_pool(device, KvLayout(1, 160, 1, 1, head_size, cache_types=cache_types))
    op_list = [ops.Input(head_size), ops.Attention(0, 0, 0, layer=0)]
    single_rows = [run_ops(device, op_list, [row], positions=[i]) for i, row in enumerate(rows)]
    assert np.isfinite(single_rows[:135]).all()
    np.testing.assert_array_equal(run_ops(device, op_list, rows), np.vstack(single_rows))


@pytest.mark.parametrize("thread_count", [1, 4])
def test_self_test_has_the_expected_digest(thread_count):
    assert create_device(thread_count).run_self_test() == EXPECTED_DIGEST


# The self-test, every float16 value, the largest quants, and each model's hidden states.
DIGEST_SCRIPT = """
import zlib
import numpy as np
from tests.tensor import helpers, test_bit_exactness, test_ops, test_quantized

print(helpers.create_device().run_self_test())
test_ops.test_every_float16_weight_decodes_exactly(helpers.create_device())
for weight_type in test_quantized.BLOCK_FORMATS:
    test_quantized.test_largest_quants_do_not_overflow(weight_type)
for model in test_bit_exactness.MODELS:
    rows = np.random.default_rng(0).standard_normal((270, model.width))
    print(zlib.crc32(test_bit_exactness.run_sequence(model, rows, [0], chunk_size=89)))
"""


def compute_digests(**environment):
    return subprocess.check_output(
        [sys.executable, "-c", DIGEST_SCRIPT],
        cwd=Path(__file__).parents[2],
        env=os.environ | environment,
        text=True,
    ).split()


@pytest.fixture(scope="module")
def host_digests():
    return compute_digests()


@pytest.mark.parametrize(
    ("cpu_name", "features"),
    [
        ("generic", ""),
        ("haswell", "avx2 fma f16c bmi2"),
        ("alderlake", "avx2 fma f16c bmi2 avxvnni"),
        ("skylake-avx512", "avx2 fma f16c avx512f avx512bw avx512cd avx512dq avx512vl"),
    ],
)
def test_cpu_target(host_digests, cpu_name, features):
    host_features = llvmlite.binding.get_host_cpu_features()
    if not all(host_features.get(name) for name in features.split()):
        pytest.skip(f"the host cannot run code for {cpu_name}")
    feature_list = ",".join(f"+{name}" for name in features.split())
    digests = compute_digests(NUMBA_CPU_NAME=cpu_name, NUMBA_CPU_FEATURES=feature_list)
    assert digests[0] == EXPECTED_DIGEST
    assert digests == host_digests


def test_cache_key_covers_nested_source_files(tmp_path):
    path = tmp_path / "kernels" / "callee.py"
    path.parent.mkdir()
    path.write_text("LIMIT = 1")
    digest = hash_sources(tmp_path)
    assert hash_sources(tmp_path) == digest
    path.write_text("LIMIT = 2")
    assert hash_sources(tmp_path) != digest


def test_graph_format_and_expected_digest_import_without_numba():
    script = "import sys, splitserve.tensor.self_test; assert 'numba' not in sys.modules"
    subprocess.run([sys.executable, "-c", script], check=True)
