import os
import shutil
import subprocess
import sys
import tracemalloc

import blake3
import pytest

from splitserve.errors import UserError
from splitserve.model import weights
from splitserve.model.digest_cache import get_cached_digest
from splitserve.model.loader import load_model
from splitserve.model.source_file import SourceFile
from splitserve.tensor import layout
from splitserve.tensor.self_test import EXPECTED_DIGEST
from tests.model.checkpoints import (
    BASE_SETTINGS,
    LLAMA3_SCALING,
    generate_tensors,
    update_json,
    write_checkpoint,
    write_safetensors,
)
from tests.model.helpers import compute_logits, list_blobs


def flip_last_bit(path):
    """Replace the file with one of the same size and modification time."""
    data, replacement = path.read_bytes(), path.with_suffix(".new")
    replacement.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    shutil.copystat(path, replacement)
    replacement.replace(path)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"model_type": "gemma"}, "model_type 'gemma'"),
        ({"architectures": ["LlamaForSequenceClassification"]}, "SequenceClassification"),
        ({"hidden_act": "gelu"}, "hidden_act 'gelu'"),
        ({"quantization_config": {"bits": 4}}, "quantization_config"),
        ({"rope_scaling": {"type": "yarn", "factor": 4}}, "rope_type 'yarn'"),
        ({"rope_scaling": {"rope_type": "llama3", "factor": 4}}, "low_freq_factor"),
        ({"rope_parameters": {"partial_rotary_factor": 0.5}}, "partial_rotary_factor"),
        ({"hidden_size": "72"}, "hidden_size"),
        ({"num_attention_heads": 0}, "num_attention_heads"),
        ({"num_key_value_heads": 4}, "num_key_value_heads"),
        ({"head_dim": 7}, "head_dim"),
        ({"num_hidden_layers": 4}, "model.layers.3.input_layernorm.weight is missing"),
        ({"num_hidden_layers": 2}, "has no tensor model.layers.2"),
        ({"model_type": "qwen2"}, "q_proj.bias is missing"),
        ({"intermediate_size": 96}, r"gate_proj.weight has shape \(100, 72\)"),
    ],
)
def test_unsupported_or_inconsistent_setting_is_named(tmp_path, settings, message):
    spec = write_checkpoint(tmp_path)
    update_json(tmp_path / "config.json", **settings)
    with pytest.raises(UserError, match=message):
        load_model(spec)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"model_type": "mistral", "sliding_window": 128}, 128),
        ({"model_type": "mistral", "sliding_window": None}, 512),
        ({"model_type": "qwen2", "sliding_window": 128}, 512),
        ({"model_type": "qwen2", "sliding_window": 128, "use_sliding_window": True}, 128),
    ],
)
def test_sliding_window_limits_the_context(tmp_path, settings, expected):
    assert load_model(write_checkpoint(tmp_path, **settings)).config.context_length == expected


def test_trained_head_overrides_a_config_that_says_tied(tmp_path):
    spec = write_checkpoint(tmp_path)
    expected = compute_logits(load_model(spec))
    update_json(tmp_path / "config.json", tie_word_embeddings=True)
    model = load_model(spec)
    assert compute_logits(model) == expected
    assert model.fingerprint == "11978e348921de6092d56a2c65c30005"  # As in the logs of 0.1.0.


@pytest.mark.parametrize("has_embedding", [True, False])
def test_stored_copy_of_a_tied_head_stays_tied(tmp_path, has_embedding):
    spec = write_checkpoint(tmp_path, tie_word_embeddings=True)
    expected = compute_logits(load_model(spec))
    tensors = generate_tensors(BASE_SETTINGS)
    tensors["lm_head.weight"] = tensors["model.embed_tokens.weight"]
    if not has_embedding:
        del tensors["model.embed_tokens.weight"]
    write_safetensors(tmp_path / "model.safetensors", tensors, "F32")
    model = load_model(spec)
    assert model.config.has_tied_head
    assert compute_logits(model) == expected


@pytest.mark.parametrize("size", [0, 5, 100, 100_000])
def test_truncated_file_is_named(tmp_path, size):
    spec = write_checkpoint(tmp_path)
    os.truncate(tmp_path / "model.safetensors", size)
    with pytest.raises(UserError, match=r"model\.safetensors is truncated"):
        load_model(spec)


@pytest.mark.parametrize(
    ("filename", "contents", "message"),
    [
        ("config.json", None, "no file config.json"),
        ("config.json", b"{", "config.json .* is not JSON"),
        ("config.json", b"[]", "not a JSON object"),
        ("model.safetensors.index.json", None, "has no model.safetensors"),
        ("model.safetensors.index.json", b"{}", "weight_map"),
        ("model.safetensors.index.json", b'{"weight_map": {"a": "../b"}}', "not in the model's"),
        ("model-00002-of-00002.safetensors", None, "no file model-00002"),
        ("model-00002-of-00002.safetensors", b"version https://git-lfs", "Git LFS pointer"),
        ("model-00002-of-00002.safetensors", b'\7\0\0\0\0\0\0\0{"a":1}', "invalid .* header"),
    ],
)
def test_missing_or_malformed_file_is_named(tmp_path, filename, contents, message):
    spec = write_checkpoint(tmp_path, part_count=2)
    (tmp_path / filename).unlink()
    if contents is not None:
        (tmp_path / filename).write_bytes(contents)
    with pytest.raises(UserError, match=message):
        load_model(spec)


def test_unsupported_tensor_type_is_named(tmp_path):
    with pytest.raises(UserError, match="unsupported type F64"):
        load_model(write_checkpoint(tmp_path, dtype="F64"))


@pytest.mark.parametrize("spec", ["", "synthetic:huge", "./missing/model", "llama"])
def test_unknown_model_is_named(spec):
    with pytest.raises(UserError, match=f"model '{spec}'"):
        load_model(spec)


def test_fingerprint_depends_on_contents_and_not_on_location(tmp_path):
    spec = write_checkpoint(tmp_path / "first")
    fingerprints = [load_model(spec).fingerprint]
    assert [load_model(write_checkpoint(tmp_path / "second")).fingerprint] == fingerprints
    flip_last_bit(tmp_path / "first" / "model.safetensors")
    fingerprints.append(load_model(spec).fingerprint)
    update_json(tmp_path / "first" / "config.json", rope_scaling=LLAMA3_SCALING)
    fingerprints.append(load_model(spec).fingerprint)
    assert len(set(fingerprints)) == 3


def test_fingerprint_in_stored_logs_stays_valid():
    assert load_model("synthetic:tiny").fingerprint == "921a4a1a3022d5d7a08a5e2a718c3b7a"


def test_packing_changes_the_handles_but_not_the_fingerprint(monkeypatch):
    old = load_model("synthetic:tiny")
    monkeypatch.setattr(layout, "PANEL_ROWS", 8)
    new = load_model("synthetic:tiny")
    assert old.fingerprint == new.fingerprint
    old_shard, new_shard = (model.build_shard(range(6), block_count=1) for model in (old, new))
    for old_buffer, new_buffer in zip(old_shard.buffers, new_shard.buffers, strict=True):
        assert old_buffer.handle != new_buffer.handle


def test_file_changed_after_loading_is_refused(tmp_path):
    model = load_model(write_checkpoint(tmp_path))
    flip_last_bit(tmp_path / "model.safetensors")
    with pytest.raises(UserError, match="changed after the model was loaded"):
        list_blobs(model)[0].read_data()


def test_warm_start_hashes_nothing(tmp_path, monkeypatch):
    spec = write_checkpoint(tmp_path)
    blobs = list_blobs(load_model(spec))
    expected = [blake3.blake3(blob.read_data()).hexdigest() for blob in blobs]
    assert [blob.get_digest() for blob in blobs] == expected
    monkeypatch.setattr(weights, "_hash_blob", lambda _: pytest.fail("hashed a blob"))
    monkeypatch.setattr(SourceFile, "_hash_file", lambda _: pytest.fail("hashed a file"))
    assert [blob.get_digest() for blob in list_blobs(load_model(spec))] == expected


def test_damaged_cache_entry_is_recomputed(cache_directory):
    assert get_cached_digest("key", lambda: "aaaa") == "aaaa"
    (path,) = cache_directory.glob("splitserve/digests-*/*")
    assert path.stat().st_mode & 0o077 == 0
    for contents in (b"b" + path.read_bytes()[1:], b"", b"\xff \xff"):
        path.write_bytes(contents)
        assert get_cached_digest("key", lambda: "aaaa") == "aaaa"


def test_unwritable_cache_is_not_an_error(cache_directory):
    (cache_directory / "splitserve").touch()
    assert get_cached_digest("key", lambda: "aaaa") == "aaaa"


@pytest.mark.parametrize("blob_bytes", [1001, 16 * 72 * 2, 50_000])
def test_blob_boundaries_do_not_change_the_buffers(tmp_path, monkeypatch, blob_bytes):
    model = load_model(write_checkpoint(tmp_path, dtype="BF16", model_type="qwen2"))
    expected = b"".join(blob.read_data() for blob in list_blobs(model))
    monkeypatch.setattr(weights, "MAX_BLOB_BYTES", blob_bytes)
    blobs = list_blobs(model)
    assert max(blob.size for blob in blobs) == blob_bytes
    assert b"".join(blob.read_data() for blob in blobs) == expected


def test_memory_use_is_proportional_to_one_blob(tmp_path, monkeypatch):
    model = load_model(write_checkpoint(tmp_path, vocab_size=30_000))
    monkeypatch.setattr(weights, "MAX_BLOB_BYTES", 200_000)
    blobs = list_blobs(model)
    tracemalloc.start()
    try:
        total_bytes = sum(len(blob.read_data()) for blob in blobs)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 5 * 200_000 < total_bytes / 10


def test_loading_imports_no_kernels():
    script = (
        "import sys, splitserve.model.loader, splitserve.model.request;"
        "sys.exit('numba' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script], check=True)


def test_names_in_stored_kv_checkpoints_are_those_of_the_first_release():
    shard = load_model("synthetic:tiny").build_shard(range(1), block_count=1)
    assert shard.buffers[0].handle.startswith("cc060861b9f691d683cc29db4b6ab5cf.")
    assert EXPECTED_DIGEST.startswith("ec44e89235a56834")
