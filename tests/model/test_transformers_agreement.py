"""Comparison with outputs of Hugging Face transformers, recorded by `generate_fixtures.py`."""

import socket

import huggingface_hub
import numpy as np
import pytest

from splitserve.model.loader import load_model
from splitserve.model.reference import Reference
from splitserve.model.tokenizer import load_tokenizer
from tests.model import checkpoints
from tests.model.gguf_files import convert_checkpoint, write_gguf
from tests.model.helpers import CHATS
from tests.model.pipeline import Pipeline

# The largest difference, relative to the logits' standard deviation. The KV cache is float16.
TOLERANCE = 0.01


def assert_logits_match(name, logits):
    with np.load(checkpoints.FIXTURE_DIRECTORY / "logits.npz") as fixtures:
        expected = fixtures[name]
    stride = logits.shape[1] // expected.shape[1]
    error = np.abs(logits[:, ::stride] - expected).max()
    print(f"{name}: error {error:.2g}, {error / expected.std():.2%} of the standard deviation")
    assert error < TOLERANCE * expected.std()


@pytest.mark.parametrize("file_format", ["safetensors", "gguf"])
@pytest.mark.parametrize("name", checkpoints.VARIANTS)
def test_logits_of_each_architecture(name, file_format, tmp_path):
    arguments = checkpoints.VARIANTS[name]
    spec = checkpoints.write_checkpoint(tmp_path, **arguments)
    if file_format == "gguf":
        types = [arguments.get("dtype", "F32")]
        spec = write_gguf(tmp_path / "model.gguf", *convert_checkpoint(spec), types)
    model = load_model(spec)
    logits = Pipeline(model, [1]).compute_logits(checkpoints.PROMPT, checkpoints.LOGIT_POSITIONS)
    assert_logits_match(name, logits)


def test_logits_of_real_model(real_model):
    pipeline = Pipeline(load_model(real_model), [5, 10, 15, 20, 25])
    logits = pipeline.compute_logits(CHATS[-1]["prompt"], checkpoints.LOGIT_POSITIONS)
    assert_logits_match("real", logits)


def test_chat_prompts_of_real_model(real_model):
    tokenizer = load_tokenizer(real_model)
    for chat in CHATS:
        assert tokenizer.encode_chat(chat["request"]["messages"]) == chat["prompt"]


def test_greedy_completions_of_real_model(real_model):
    reference = Reference(real_model, thread_count=2)
    for chat in CHATS:
        assert reference.complete_request(chat["request"]) == chat["completion"]


def test_warm_start_of_hub_model_uses_no_network(real_model, monkeypatch):
    load_tokenizer(real_model)
    huggingface_hub.close_session()  # A pooled connection would bypass the check.
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: pytest.fail("opened a connection"))
    assert load_model(real_model).name == load_tokenizer(real_model).name == real_model
