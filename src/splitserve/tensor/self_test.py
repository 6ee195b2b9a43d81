"""A fixed computation that covers every op, to detect a device that produces different bits."""

import math

import blake3
import numpy as np

from splitserve.tensor import graph as ops
from splitserve.tensor.device import Batch, Device, KvLayout
from splitserve.tensor.graph import Graph, Weight, compute_rope_frequencies, encode_graph
from splitserve.tensor.layout import (
    BASE_BLOCK_TYPES,
    BLOCK_FORMATS,
    STORAGE_DTYPES,
    WeightType,
    pack_weight,
)
from splitserve.tensor.sampling import SamplingParams

# A kernel change that alters this digest also alters tokens, so old and new workers cannot mix.
EXPECTED_DIGEST = "ec44e89235a56834cbba7db14583d7af3a6d7acc5e8638ccd52496b5dccbd209"
MEMORY_BYTES = 2**20

_PREFIX_BYTES = 8  # This part of the digest names KV pools, so it omits the types added later.
_LAYOUT = KvLayout(block_count=9, block_size=64, layer_count=1, head_count=1, head_size=6)
_WIDTH, _VOCABULARY_SIZE, _ROW_COUNT = 21, 83, 563
_SAMPLING = (
    SamplingParams(temperature=0),
    *(SamplingParams(temperature=1.5, seed=2**63 + seed) for seed in range(4)),
    *(SamplingParams(temperature=4, top_k=9, seed=seed) for seed in range(4)),
    *(SamplingParams(temperature=3, top_p=0.8, seed=seed) for seed in range(5)),
    SamplingParams(temperature=5, min_p=0.3, top_logprobs=0),
    SamplingParams(temperature=0, logit_bias=((7, 9.5), (82, -3)), top_logprobs=20),
    SamplingParams(presence_penalty=0.7, frequency_penalty=0.3, repetition_penalty=1.3),
)


def compute_digest(device: Device) -> str:
    """Run the test on an empty `device`, and hash its hidden states, token ids and KV."""
    device.set_kv_pool(_LAYOUT)
    positions = np.arange(_ROW_COUNT, dtype=np.int32)
    token_ids = positions * positions % _VOCABULARY_SIZE
    prompt, generated = token_ids[:20].tolist(), token_ids[20:].tobytes()
    batch = Batch(
        inputs=token_ids.tobytes(),
        positions=positions,
        table_indices=np.zeros(_ROW_COUNT, np.int32),
        block_tables=np.arange(_LAYOUT.block_count, dtype=np.int32)[None, ::-1],
        write_mask=np.ones(_ROW_COUNT, np.bool_),
        output_rows=positions[-len(_SAMPLING) :],
        sampling=[
            parameters.encode(prompt) + (generated if parameters.has_penalties else b"")
            for parameters in _SAMPLING
        ],
    )
    graph = _build_layer(device)
    hasher = blake3.blake3(device.run_graph(device.register_graph(encode_graph(graph)), batch))

    head = _create_weight(device, WeightType.BF16, _VOCABULARY_SIZE, _WIDTH)
    selected = graph.add_op(ops.SelectRows(len(graph.ops) - 1))
    graph.add_op(ops.Sample(graph.add_op(ops.Matmul(selected, head))))
    hasher.update(device.run_graph(device.register_graph(encode_graph(graph)), batch))
    hasher.update(device.read_kv(np.array([[1, 0, _LAYOUT.block_size]], np.int32)))
    hasher.update(_run_quantized_ops(device, BASE_BLOCK_TYPES))
    prefix = hasher.hexdigest(_PREFIX_BYTES)
    hasher.update(_run_quantized_ops(device, sorted(BLOCK_FORMATS.keys() - BASE_BLOCK_TYPES)))
    return prefix + hasher.hexdigest()[len(prefix) :]


def _run_quantized_ops(device: Device, weight_types: list[WeightType]) -> bytes:
    """Return the sum of one matmul of each of `weight_types`, for three embedded tokens."""
    graph = Graph()
    embedded = graph.add_op(ops.Embedding(_create_weight(device, WeightType.Q6_K, _WIDTH, 256)))
    weights = (_create_weight(device, weight_type, _WIDTH, 256) for weight_type in weight_types)
    total, *products = (graph.add_op(ops.Matmul(embedded, weight)) for weight in weights)
    for product in products:
        total = graph.add_op(ops.Add(total, product))
    rows = np.arange(3, dtype=np.int32)
    batch = Batch(rows.tobytes(), rows, rows, rows[None], np.zeros(3, np.bool_), rows, [])
    return device.run_graph(device.register_graph(encode_graph(graph)), batch)


def _build_layer(device: Device) -> Graph:
    graph = Graph()
    table = _create_weight(device, WeightType.F16, _VOCABULARY_SIZE, _WIDTH)
    embedded = graph.add_op(ops.Embedding(table))
    gains = _create_weight(device, WeightType.BF16, _WIDTH)
    normalized = graph.add_op(ops.RmsNorm(embedded, gains, 1e-5))

    def add_matmul(source: int, weight_type: WeightType, *shape: int) -> int:
        weight = _create_weight(device, weight_type, *shape)
        bias = _create_weight(device, weight_type, shape[0])
        return graph.add_op(ops.Matmul(source, weight, bias))

    head_size = _LAYOUT.head_size
    frequencies = compute_rope_frequencies(head_size, 10000)
    query = add_matmul(normalized, WeightType.F32, 3 * head_size, _WIDTH)
    key = add_matmul(normalized, WeightType.F16, head_size, _WIDTH)
    value = add_matmul(normalized, WeightType.BF16, head_size, _WIDTH)
    query, key = (graph.add_op(ops.Rope(source, frequencies)) for source in (query, key))
    attended = graph.add_op(ops.Attention(query, key, value, layer=0))
    gate = add_matmul(attended, WeightType.F32, _WIDTH, 3 * head_size)
    graph.add_op(ops.Add(embedded, graph.add_op(ops.SwiGlu(gate, normalized))))
    return graph


def _create_weight(device: Device, weight_type: WeightType, *shape: int) -> Weight:
    """Upload values from a hash function: NumPy's generators may change between versions."""
    handle = f"weight{len(device.list_buffers())}"
    hasher = blake3.blake3(handle.encode())
    if block := BLOCK_FORMATS.get(weight_type):
        size = math.prod(shape) // block.column_count * block.source.itemsize
        blocks = np.frombuffer(hasher.digest(size), block.source).copy()
        for field in {"scale", "minimum", "offset"}.intersection(block.source.names or ()):
            blocks[field] = blocks[field] & 0x83FF | 0x1000  # Finite, and of similar magnitude.
        stored = blocks.view(np.uint8).reshape(shape[0], -1)
    else:  # Multiples of 1/128 are exact in every type.
        integers = np.frombuffer(hasher.digest(math.prod(shape)), np.int8)
        values = integers.reshape(shape).astype(np.float32) / np.float32(128)
        bits = values.view(np.uint32) >> 16 if weight_type is WeightType.BF16 else values
        stored = bits.astype(STORAGE_DTYPES[weight_type])
    data = pack_weight(stored, weight_type)
    device.allocate_buffer(handle, len(data))
    device.write_buffer(handle, 0, data)
    return Weight(handle, 0, weight_type, *shape)
