"""Helpers that several test modules of this directory share."""

import json

from splitserve.model.vocabulary import build_synthetic_vocabulary
from tests.model import checkpoints
from tests.model.chat_formats import (
    PROMPTS_PATH,
)
from tests.model.checkpoints import (
    BASE_SETTINGS,
    update_json,
)
from tests.model.pipeline import Pipeline

CHATS = [
    json.loads(line)
    for line in (checkpoints.FIXTURE_DIRECTORY / "chats.jsonl").read_text().splitlines()
]

START_ID, END_ID = 256, 257


MODEL_METADATA = {
    "general.architecture": "llama",
    "llama.block_count": 1,
    "llama.context_length": 512,
    "llama.embedding_length": 32,
    "llama.feed_forward_length": 32,
    "llama.attention.head_count": 1,
    "llama.attention.layer_norm_rms_epsilon": 1e-5,
}

EXPECTED_PROMPTS = dict(map(json.loads, PROMPTS_PATH.read_text().splitlines()))


def list_blobs(model):
    shard = model.build_shard(range(model.config.layer_count), block_count=1)
    return [blob for buffer in shard.buffers for blob in buffer.blobs]


def compute_logits(model):
    return Pipeline(model).compute_logits([1, 2, 3], [2]).tolist()


def decode_tokens(decoder, token_ids):
    return "".join(map(decoder.push_token, token_ids)) + decoder.flush_text()


def write_tokenizer(directory, definition=None, **tokenizer_settings):
    """Write a model directory without weights."""
    update_json(directory / "config.json", **BASE_SETTINGS)
    update_json(directory / "tokenizer.json", **(definition or build_synthetic_vocabulary(290)))
    update_json(directory / "tokenizer_config.json", **tokenizer_settings)
    return str(directory)
