"""An invalid graph or batch must raise `DeviceError` and leave the device unchanged."""

import contextlib
import dataclasses
import random

import msgspec
import numpy as np
import pytest

from splitserve.tensor import graph as ops
from splitserve.tensor.device import DeviceError, KvLayout
from splitserve.tensor.graph import Graph, Weight, encode_graph
from splitserve.tensor.layout import WeightType
from splitserve.tensor.sampling import SamplingParams
from splitserve.tensor.validation import MAX_GRAPH_BYTES, MAX_GRAPHS, MAX_OPS, MAX_ROWS, MAX_WIDTH
from tests.tensor.helpers import (
    Transformer,
    create_batch,
    create_device,
    list_whole_blocks,
    register_ops,
    upload_weight,
)

LAYOUT = KvLayout(block_count=3, block_size=16, layer_count=1, head_count=1, head_size=4)
EDGE_INTEGERS = [-(2**31), -64, -1, 0, 1, 2, 3, 4, 8, 16, 24, 31, 32, 49, 50, 64, 2**20, 2**31 - 1]


@pytest.fixture
def device():
    return create_device(thread_count=2)


@pytest.fixture
def encoded_graph(device):
    op_list = Transformer().load_layers(device, [0], LAYOUT.block_count, LAYOUT.block_size)
    table, _ = upload_weight(device, np.random.default_rng(0).standard_normal((50, 24)))
    graph = Graph([ops.Embedding(table), *op_list[1:]])
    selected = graph.add_op(ops.SelectRows(len(graph.ops) - 1))
    graph.add_op(ops.Sample(graph.add_op(ops.Matmul(selected, table))))
    return encode_graph(graph)


def create_valid_batch(**overrides):
    fields = {
        "inputs": [5, 49, 0],
        "block_tables": [[2, 1]],
        "output_rows": [2],
        "sampling": [SamplingParams(top_p=0.9, top_k=5).encode()],
    }
    return create_batch(**fields | overrides)


def create_weight(*shape, offset=0, buffer="small"):
    return Weight(buffer, offset, WeightType.F32, *shape)


@pytest.mark.parametrize(
    ("op_list", "message"),
    [
        ([ops.Input(4)], "must be Input or Embedding"),
        ([ops.Add(0, 1)], r"op 1 \(Add\): operand is 1"),
        ([ops.Add(-1, 0)], "operand is -1"),
        ([ops.Add(0, 0)] * MAX_OPS, "op count"),
        ([ops.Matmul(0, create_weight(4, 4, buffer="missing"))], "'missing' is not allocated"),
        ([ops.Matmul(0, create_weight(4, 3))], "column_count is 3, expected 4"),
        ([ops.Matmul(0, create_weight(0, 4))], "row_count is 0"),
        ([ops.Matmul(0, create_weight(33, 4))], "weight size is 768"),
        ([ops.Matmul(0, create_weight(4, 4, offset=320))], "offset is 320"),
        ([ops.Matmul(0, create_weight(4, 4, offset=-64))], "offset is -64"),
        ([ops.Matmul(0, create_weight(4, 4, offset=4))], "multiple of 64"),
        ([ops.Matmul(0, create_weight(4, 4), create_weight(3))], "bias shape"),
        ([ops.Matmul(0, create_weight(5, 4)), ops.SwiGlu(1, 0)], "second operand"),
        ([ops.RmsNorm(0, create_weight(3), 1e-5)], "weight shape"),
        ([ops.RmsNorm(0, create_weight(4), np.nan)], "epsilon is nan"),
        ([ops.Rope(0, ())], "frequency count"),
        ([ops.Rope(0, (1.0,) * 3)], "multiple of 6"),
        ([ops.Rope(0, (np.inf,))], "frequency is inf"),
        ([ops.Attention(0, 0, 0, 1)], "layer is 1"),
        ([ops.Attention(0, 0, 0, 0)] * 2, "used by an earlier op"),
        ([ops.Matmul(0, create_weight(6, 4)), ops.Attention(1, 0, 0, 0)], "query width"),
        ([ops.Matmul(0, create_weight(8, 4)), ops.Attention(0, 1, 0, 0)], "key width"),
        ([ops.Matmul(0, create_weight(2, 4)), ops.Attention(0, 0, 1, 0)], "value width"),
        ([ops.SelectRows(0), ops.Add(0, 1)], "only some of its operands"),
        ([ops.SelectRows(0), ops.Rope(1, (1.0,))], "cannot follow SelectRows"),
        ([ops.SelectRows(0), ops.Sample(1), ops.Add(2, 2)], "must be the last op"),
        ([ops.Sample(0)], "must follow SelectRows"),
    ],
)
def test_invalid_op_is_named(device, op_list, message):
    device.allocate_buffer("small", 512)
    device.set_kv_pool(LAYOUT)
    with pytest.raises(DeviceError, match=message):
        register_ops(device, [ops.Input(4), *op_list])
    assert device.list_graphs() == []


@pytest.mark.parametrize("layout", [None, KvLayout(3, 8, 1, 1, 4)])
def test_attention_needs_a_pool_of_whole_groups(device, layout):
    device.set_kv_pool(layout)
    with pytest.raises(DeviceError, match="KV pool"):
        register_ops(device, [ops.Input(4), ops.Attention(0, 0, 0, 0)])


def test_invalid_encodings_are_refused(device):
    for encoded in (
        b"",
        bytes(MAX_GRAPH_BYTES + 1),
        b"\x81\xa3ops\x91\x93\xa5Input\x04" + b"\x91" * 100000,
        encode_graph(Graph()),
        encode_graph(Graph([ops.Input(4)], version=2)),
        encode_graph(Graph([ops.Input(MAX_WIDTH + 1)])),
    ):
        with pytest.raises(DeviceError):
            device.register_graph(encoded)


def test_graph_count_is_limited(device):
    for width in range(1, MAX_GRAPHS + 1):
        register_ops(device, [ops.Input(width)])
    register_ops(device, [ops.Input(1)])
    with pytest.raises(DeviceError, match="graph count"):
        register_ops(device, [ops.Input(MAX_GRAPHS + 1)])


def test_scratch_memory_is_limited(device):
    table, _ = upload_weight(device, np.zeros((1, 2**16)))
    with pytest.raises(DeviceError, match="scratch size"):
        device.run_graph(register_ops(device, [ops.Embedding(table)]), create_batch([0] * 4096))


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"inputs": [0, 50, 0]}, r"inputs\[1\]"),
        ({"inputs": [0, 0, -1]}, r"inputs\[2\]"),
        ({"inputs": np.zeros((3, 2))}, "size of inputs is 24"),
        ({"inputs": []}, "row count is 0"),
        ({"inputs": [0] * (MAX_ROWS + 1)}, "row count"),
        ({"positions": [0, 1, 32]}, r"positions\[2\] is 32"),
        ({"positions": [-1, 1, 2]}, r"positions\[0\] is -1"),
        ({"table_indices": [0, 1, 0]}, r"table_indices\[1\]"),
        ({"block_tables": [[0, 3]]}, r"block_tables\[1\] is 3"),
        ({"block_tables": [[]]}, "positions"),
        ({"block_tables": [0, 1]}, "2-dimensional"),
        ({"write_mask": [True]}, "write_mask has shape"),
        ({"output_rows": [3]}, r"output_rows\[0\] is 3"),
        ({"sampling": []}, "sampling record count"),
        ({"sampling": [b"\1"]}, r"sampling\[0\] has 1 bytes"),
        ({"sampling": [SamplingParams(temperature=-1).encode()]}, "temperature -1"),
        ({"sampling": [SamplingParams(top_p=np.nan).encode()]}, "top_p nan"),
    ],
)
def test_invalid_batch_is_named_and_writes_no_kv(device, encoded_graph, overrides, message):
    digest = device.register_graph(encoded_graph)
    with pytest.raises(DeviceError, match=message):
        device.run_graph(digest, create_valid_batch(**overrides))
    assert set(device.read_kv(list_whole_blocks(LAYOUT))) == {0xFF}


def test_batch_arrays_may_be_strided_but_not_of_another_dtype(device, encoded_graph):
    digest, batch = device.register_graph(encoded_graph), create_valid_batch()
    strided = dataclasses.replace(batch, positions=np.array([2, 99, 1, 99, 0], np.int32)[::-2])
    assert device.run_graph(digest, strided) == device.run_graph(digest, batch)
    with pytest.raises(DeviceError, match="int32"):
        device.run_graph(digest, dataclasses.replace(batch, positions=np.zeros(3, np.int8)))


def read_buffers(device):
    return [device.read_buffer(name, 0, size) for name, size in device.list_buffers().items()]


def mutate_bytes(data, generator):
    start = generator.randrange(len(data))
    removed_count = generator.choice([0, 1, 1, 1, 1, 2, len(data)])
    return data[:start] + generator.randbytes(1) + data[start + removed_count :]


def mutate_structure(encoded_graph, generator):
    graph = msgspec.msgpack.decode(encoded_graph)
    node = graph["ops"]
    index = generator.randrange(len(node))
    while isinstance(node[index], list) and generator.random() < 0.85:
        node = node[index]
        index = generator.randrange(len(node))
    other_op = generator.choice(msgspec.msgpack.decode(encoded_graph)["ops"])
    values = [*EDGE_INTEGERS, 2**64 - 1, np.nan, None, "weight0", *other_op]
    node[index] = other_op if node is graph["ops"] else generator.choice(values)
    return msgspec.msgpack.encode(graph)


@pytest.mark.parametrize("mutate_graph", [mutate_bytes, mutate_structure])
def test_mutated_graph_is_refused_or_runs_reproducibly(device, encoded_graph, mutate_graph):
    generator, weights, run_count = random.Random(0), read_buffers(device), 0
    batch = create_valid_batch()
    for _ in range(3000):
        device.set_kv_pool(LAYOUT)
        with contextlib.suppress(DeviceError):
            digest = device.register_graph(mutate_graph(encoded_graph, generator))
            assert device.run_graph(digest, batch) == device.run_graph(digest, batch)
            run_count += 1
        assert not any(device.read_kv(np.array([[0, 0, 16], [1, 0, 16], [2, 3, 13]], np.int32)))
    assert 50 < run_count < 2000
    assert read_buffers(device) == weights


def test_mutated_batch_is_refused_or_yields_valid_tokens(device, encoded_graph):
    generator, weights, run_count = random.Random(0), read_buffers(device), 0
    digest = device.register_graph(encoded_graph)
    for _ in range(5000):
        batch = create_valid_batch()
        for field in generator.sample(dataclasses.fields(batch), generator.randint(1, 2)):
            value = getattr(batch, field.name)
            if field.name == "inputs":
                batch.inputs = mutate_bytes(value, generator)
            elif field.name == "sampling":
                batch.sampling = [mutate_bytes(value[0], generator)]
            elif field.name == "masks":
                batch.masks = {generator.randrange(2): mutate_bytes(bytes(8), generator)}
            elif generator.random() < 0.2:
                shape = [generator.randrange(4) for _ in value.shape]
                setattr(batch, field.name, np.resize(value, shape))
            else:
                value.flat[generator.randrange(value.size)] = generator.choice(EDGE_INTEGERS)
        with contextlib.suppress(DeviceError):
            assert 0 <= int.from_bytes(device.run_graph(digest, batch), "little") < 50
            run_count += 1
    assert 500 < run_count < 4000
    assert read_buffers(device) == weights
