"""Loading GGUF files that the `gguf` package wrote."""

import os
import random
import struct
import sys
import tracemalloc
from pathlib import Path

import gguf
import numpy as np
import pytest

from splitserve.errors import UserError
from splitserve.model import weights
from splitserve.model.gguf.header import TENSOR_TYPE_NAMES, GgufFile
from splitserve.model.loader import load_model
from splitserve.model.source_file import SourceFile
from splitserve.model.tokenizer import load_tokenizer
from tests.model import checkpoints
from tests.model.gguf_files import (
    QUANTIZABLE_SETTINGS,
    QUANTIZED_TYPES,
    convert_checkpoint,
    write_gguf,
)
from tests.model.helpers import list_blobs
from tests.model.pipeline import Pipeline


@pytest.fixture(scope="module")
def contents(tmp_path_factory):
    directory = tmp_path_factory.mktemp("checkpoint")
    spec = checkpoints.write_checkpoint(directory, **QUANTIZABLE_SETTINGS)
    metadata, tensors = convert_checkpoint(spec)
    # Smaller gains give the attention scores unit variance. Sharper attention amplifies rounding.
    gains = {name: values * np.float32(0.4) for name, values in tensors.items() if "norm" in name}
    return metadata, tensors | gains


@pytest.fixture
def write_model(contents, tmp_path):
    """Write the small model with changes. A value of None removes a key or a tensor."""

    def write(metadata=(), tensors=(), filename="model.gguf", **options):
        tensors = contents[1] | dict(tensors)
        tensors = {name: values for name, values in tensors.items() if values is not None}
        return write_gguf(tmp_path / filename, contents[0] | dict(metadata), tensors, **options)

    return write


def read_weights(spec):
    return b"".join(blob.read_data() for blob in list_blobs(load_model(spec)))


def replace_bytes(spec, old, new):
    data = Path(spec).read_bytes()
    assert old in data
    Path(spec).write_bytes(data.replace(old, new, 1))


def test_header_matches_the_gguf_package(write_model):
    spec = write_model({"general.alignment": 128, "flags": [True, False]}, types=QUANTIZED_TYPES)
    reader, file = gguf.GGUFReader(spec), GgufFile(Path(spec))
    fields = {key: field for key, field in reader.fields.items() if not key.startswith("GGUF.")}
    assert file.metadata == {key: field.contents() for key, field in fields.items()}
    for expected, (name, tensor) in zip(reader.tensors, file.open_tensors().items(), strict=True):
        assert (name, tensor.type.name) == (expected.name, expected.tensor_type.name)
        assert tensor.read_elements(0, expected.n_elements).tobytes() == expected.data.tobytes()
    for type_id, name in TENSOR_TYPE_NAMES.items():
        assert gguf.GGMLQuantizationType(type_id).name == name


@pytest.mark.parametrize("types", [*QUANTIZED_TYPES, " ".join(["F16", "BF16", *QUANTIZED_TYPES])])
def test_logits_match_weights_that_the_gguf_package_dequantized(write_model, types):
    spec = write_model(types=types.split())
    dequantized = {
        tensor.name: gguf.dequantize(tensor.data, tensor.tensor_type)
        for tensor in gguf.GGUFReader(spec).tensors
    }
    logits, expected = (
        Pipeline(load_model(path), [1]).compute_logits(checkpoints.PROMPT[:40], range(40))
        for path in (spec, write_model(tensors=dequantized, filename="float.gguf"))
    )
    # The activations of a quantized matmul are rounded to 8 bits.
    error = np.linalg.norm(logits - expected) / np.linalg.norm(expected)
    print(f"{types}: relative error {error:.2%}")
    assert error < 0.025


@pytest.mark.parametrize("tensor_type", QUANTIZED_TYPES)
def test_weights_stay_quantized(write_model, tensor_type):
    spec = write_model(types=[tensor_type])
    tensor_bytes = sum(tensor.n_bytes for tensor in gguf.GGUFReader(spec).tensors)
    assert len(read_weights(spec)) <= 1.05 * tensor_bytes


@pytest.mark.parametrize("blob_bytes", [1001, 50_000])
def test_blob_boundaries_do_not_change_the_buffers(write_model, monkeypatch, blob_bytes):
    spec = write_model(types=QUANTIZED_TYPES)
    expected = read_weights(spec)
    monkeypatch.setattr(weights, "MAX_BLOB_BYTES", blob_bytes)
    assert read_weights(spec) == expected


def test_memory_use_does_not_grow_with_the_weights(write_model, contents, monkeypatch):
    monkeypatch.setattr(weights, "MAX_BLOB_BYTES", 200_000)
    # pathlib interns each name, and a resize of the interpreter's table would count as megabytes.
    monkeypatch.setattr(sys, "intern", str)

    def measure_peak_bytes(ffn_size):
        tensors = {
            name: np.ones((256, ffn_size) if "down" in name else (ffn_size, 256), np.float32)
            for name, values in contents[1].items()
            if "ffn" in name and values.ndim == 2
        }
        spec = write_model({"llama.feed_forward_length": ffn_size}, tensors, types=["Q4_K"])
        tracemalloc.start()
        try:
            for blob in list_blobs(load_model(spec)):
                blob.get_digest()
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    assert measure_peak_bytes(ffn_size=2**15) < 1.1 * measure_peak_bytes(ffn_size=2**12)


def test_warm_start_hashes_nothing(write_model, monkeypatch):
    spec = write_model(types=QUANTIZED_TYPES, split_max_tensors=12)
    expected = [blob.get_digest() for blob in list_blobs(load_model(spec))]
    monkeypatch.setattr(SourceFile, "_hash_file", lambda _: pytest.fail("hashed a file"))
    monkeypatch.setattr(SourceFile, "_read_elements", lambda *_: pytest.fail("read a tensor"))
    assert [blob.get_digest() for blob in list_blobs(load_model(spec))] == expected


@pytest.mark.parametrize("small_first_shard", [False, True])
def test_any_part_names_the_whole_model(write_model, tmp_path, small_first_shard):
    single_spec = write_model(types=QUANTIZED_TYPES)
    write_model(types=QUANTIZED_TYPES, split_max_tensors=12, small_first_shard=small_first_shard)
    specs = list(map(str, tmp_path.glob("model-*-of-*.gguf")))
    assert len(specs) == 3 + small_first_shard
    for spec in specs:
        assert read_weights(spec) == read_weights(single_spec)
        assert load_model(spec).name == load_tokenizer(spec).name == "model"
        assert load_tokenizer(spec).fingerprint == load_tokenizer(single_spec).fingerprint


def test_missing_or_misplaced_part_is_named(write_model, tmp_path):
    spec = write_model(split_max_tensors=12)
    first, second, third = sorted(tmp_path.glob("*.gguf"))
    second.unlink()
    with pytest.raises(UserError, match=r"has no file model-00002-of-00003\.gguf"):
        load_model(spec)
    second.symlink_to(third)
    with pytest.raises(UserError, match="contains part 3 of 3, but its name implies part 2 of 3"):
        load_model(spec)
    with pytest.raises(UserError, match="contains part 1 of 3, but its name implies part 1 of 1"):
        load_model(str(first.rename(tmp_path / "renamed.gguf")))


def test_part_of_another_split_is_refused(write_model, tmp_path):
    spec = write_model(split_max_tensors=15)
    write_model(filename="other.gguf", split_max_tensors=16)
    (tmp_path / "other-00002-of-00002.gguf").replace(tmp_path / "model-00002-of-00002.gguf")
    with pytest.raises(UserError, match=r"split\.tensors\.count is 30, but the parts have 29"):
        load_model(spec)


def test_directory_of_gguf_files_is_listed(write_model, tmp_path):
    write_model()
    with pytest.raises(UserError, match=r"one of its GGUF files: model\.gguf"):
        load_model(str(tmp_path))


def test_tokenizer_needs_only_the_header(write_model):
    spec = write_model()
    expected = load_tokenizer(spec).fingerprint
    os.truncate(spec, gguf.GGUFReader(spec).data_offset)
    assert load_tokenizer(spec).fingerprint == expected


def test_sliding_window_limits_the_context(write_model):
    model = load_model(write_model({"llama.attention.sliding_window": 128}))
    assert model.config.context_length == 128


@pytest.mark.parametrize(
    ("key", "value", "message"),
    [
        ("general.architecture", "gemma3", "general.architecture 'gemma3' is not supported"),
        ("general.type", "adapter", "general.type is 'adapter'"),
        ("llama.expert_count", 8, "llama.expert_count 8 is not supported"),
        ("llama.attention.causal", False, "llama.attention.causal False"),
        ("llama.attention.clamp_kqv", 8.0, "attention_clamp_kqv"),
        ("llama.attention.value_length", 32, "value_length 32 is not supported; expected 64"),
        ("llama.attention.head_count_kv", 3, r"not a multiple of attention.head_count_kv \(3\)"),
        ("llama.attention.head_count_kv", [2, 2, 1], "attention_head_count_kv"),
        ("llama.rope.dimension_count", 32, "llama.rope.dimension_count 32"),
        ("llama.rope.scaling.type", "yarn", "'yarn' .*rope_scaling_type"),
        ("llama.rope.freq_base", float("nan"), "rope_freq_base"),
        ("llama.context_length", None, "missing .*context_length"),
        ("llama.block_count", 4, "blk.3.attn_norm.weight is missing"),
        ("llama.block_count", 2, "has no tensor blk.2"),
        ("llama.feed_forward_length", 256, r"ffn_gate.weight has shape \(512, 256\)"),
    ],
)
def test_unsupported_or_inconsistent_setting_is_named(write_model, key, value, message):
    with pytest.raises(UserError, match=message):
        load_model(write_model({key: value}))


@pytest.mark.parametrize(
    ("name", "values", "message"),
    [
        ("blk.1.ffn_up.weight", None, "blk.1.ffn_up.weight is missing"),
        ("blk.0.attn_q_norm.weight", np.ones(64, "f"), "has no tensor blk.0.attn_q_norm.weight"),
        ("blk.1.attn_q.bias", np.ones(256, "f"), "has no tensor blk.1.attn_q.bias"),
        ("rope_freqs.weight", np.zeros(32, "f"), "rope_freqs.weight must have 32 positive"),
        ("rope_freqs.weight", np.ones(16, "f"), "rope_freqs.weight must have 32 positive"),
    ],
)
def test_missing_or_unexpected_tensor_is_named(write_model, name, values, message):
    with pytest.raises(UserError, match=message):
        load_model(write_model(tensors={name: values}))


def test_only_an_embedding_models_pooling_type_is_refused(write_model):
    expected = load_model(write_model()).config
    assert load_model(write_model({"llama.pooling_type": 0})).config == expected
    with pytest.raises(UserError, match="pooling_type 1 is not supported"):
        load_model(write_model({"llama.pooling_type": 1}))


def test_unsupported_tensor_type_is_named(write_model):
    with pytest.raises(UserError, match=r"tensor output\.weight has unsupported type TQ2_0"):
        load_model(write_model(types=["Q8_0", "TQ2_0"]))


@pytest.mark.parametrize("size", [0, 6, 100, 5000, 100_000, -1])
def test_truncated_file_is_named(write_model, size):
    spec = write_model(types=["Q4_K"])
    os.truncate(spec, size % Path(spec).stat().st_size)
    with pytest.raises(UserError, match=r"model\.gguf is truncated: expected at least"):
        load_model(spec)


def encode_entry(name, shape, tensor_type):
    type_id = gguf.GGMLQuantizationType[tensor_type]
    return name.encode() + struct.pack(f"<I{len(shape)}QI", len(shape), *shape[::-1], type_id)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        (b"GGUF", b"version https://git-lfs", "Git LFS pointer"),
        (b"GGUF", b"<!DOCTYPE html>", "not a GGUF file: it starts with b'<!DO'"),
        (b"GGUF\3", b"GGUF\1", "unsupported GGUF version 1"),
        (b"GGUF\3\0\0\0", b"GGUF\0\0\0\3", "big-endian"),
        (b"\0\0llama.block_count", b"\0\1llama.block_count", "invalid GGUF header at byte"),
        (b"ggml.bos_token_id", b"ggml.eos_token_id", "eos_token_id' occurs twice"),
        (b"blk.1.ffn_up", b"blk.0.ffn_up", "blk.0.ffn_up.weight occurs twice"),
        *[
            (encode_entry(name, shape, "F32"), encode_entry(name, shape, "Q8_0"), message)
            for name, shape, message in [
                ("token_embd.weight", (300, 256), "has offset 307200, expected 81600"),
                ("blk.2.ffn_down.weight", (256, 512), "bytes after its last tensor"),
                ("output_norm.weight", (256,), "Q8_0 requires a matrix"),
            ]
        ],
    ],
)
def test_damaged_header_is_named(write_model, old, new, message):
    spec = write_model()
    replace_bytes(spec, old, new)
    with pytest.raises(UserError, match=message):
        load_model(spec)


def test_random_header_damage_raises_only_user_errors(write_model):
    spec = write_model(types=["Q4_0"])
    header, generator = (
        Path(spec).read_bytes()[: gguf.GGUFReader(spec).data_offset],
        random.Random(0),
    )
    refusal_count = 0
    for _ in range(300):
        damaged = bytearray(header)
        damaged[generator.randrange(len(header))] ^= 1 << generator.randrange(8)
        with Path(spec).open("r+b") as file:
            file.write(damaged)
        try:
            load_tokenizer(spec)
            load_model(spec)
        except UserError:
            refusal_count += 1
    assert refusal_count > 250  # The format has no checksum, so some changes leave a valid file.
