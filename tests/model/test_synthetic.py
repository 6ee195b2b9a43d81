import random
import zlib

import numpy as np
import pytest

from splitserve.model.digest_cache import hash_value
from splitserve.model.loader import load_model
from splitserve.model.synthetic import GENERATOR_VERSION
from splitserve.tensor.sampling import SamplingParams
from tests.model.pipeline import GREEDY, Pipeline

ROVERLAKE_BOUNDARIES = [14, 28, 41, 54, 67]
SAMPLED = SamplingParams(temperature=0.8, seed=5)


@pytest.mark.parametrize(("profile", "kv_bytes"), [("roverlake", 16), ("large-kv", 160)])
def test_profile_has_the_specified_byte_counts(profile, kv_bytes):
    model = load_model(f"synthetic:{profile}")
    shard = model.build_shard(range(14, 28), block_count=1)
    assert (model.config.layer_count, model.config.hidden_size) == (80, 160)
    assert shard.kv_layout.token_bytes == 14 * kv_bytes
    assert shard.weight_bytes == 14 * 20_000_000
    assert shard.weight_bytes == sum(blob.size for buffer in shard.buffers for blob in buffer.blobs)


def test_padding_cannot_be_compressed_or_deduplicated():
    shard = load_model("synthetic:demo").build_shard(range(12), block_count=1)
    blobs = [buffer.blobs[0] for buffer in shard.buffers if "padding" in buffer.handle]
    assert len({blob.get_digest() for blob in blobs}) == 12
    assert len(zlib.compress(blobs[0].read_data())) >= blobs[0].size


def test_generated_bytes_are_the_same_on_every_machine():
    """A deliberate change of this digest needs a new GENERATOR_VERSION."""
    shard = load_model("synthetic:tiny").build_shard(range(6), block_count=1)
    digests = [blob.get_digest() for buffer in shard.buffers for blob in buffer.blobs]
    assert (GENERATOR_VERSION, hash_value(digests)[:16]) == (1, "1c5c3e179480078d")


@pytest.mark.parametrize("boundaries", [[1], [5], [2, 4], [1, 2, 3, 4, 5]])
def test_split_changes_no_bit(boundaries):
    model = load_model("synthetic:tiny")
    prompt = random.Random(1).choices(range(4096), k=300)
    whole, split = Pipeline(model), Pipeline(model, boundaries)
    expected = whole.compute_logits(prompt, range(300))
    assert split.compute_logits(prompt, range(300)).tobytes() == expected.tobytes()
    assert split.generate_tokens(prompt, 30, SAMPLED) == whole.generate_tokens(prompt, 30, SAMPLED)


@pytest.mark.parametrize(
    ("profile", "boundaries", "prompt_length"),
    [
        ("tiny", [1, 2, 3, 4, 5], 600),
        ("demo", [2, 4, 6, 8, 10], 2000),
        ("large-kv", ROVERLAKE_BOUNDARIES, 2000),
        ("roverlake", ROVERLAKE_BOUNDARIES, 8000),
    ],
)
def test_one_damaged_kv_block_in_any_shard_changes_the_output(profile, boundaries, prompt_length):
    rng = random.Random(2)
    pipeline = Pipeline(load_model(f"synthetic:{profile}"), boundaries, block_count=32)
    for position in range(0, prompt_length, 200):
        pipeline.compute_logits(rng.choices(range(512), k=200), [0], position)

    def generate_tokens(sampling):
        return pipeline.generate_tokens([7], 50, sampling, prompt_length)

    for sampling in (GREEDY, SAMPLED):
        expected = generate_tokens(sampling)
        assert len(set(expected)) > 35, "the output is a short cycle"
        for device in pipeline.devices:
            ranges = np.array([[rng.randrange(prompt_length // 256), 0, 256]], np.int32)
            original = device.read_kv(ranges)
            device.write_kv(ranges, bytes(len(original)))
            assert generate_tokens(sampling) != expected
            device.write_kv(ranges, original)
        assert generate_tokens(sampling) == expected
