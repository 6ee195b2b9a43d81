import subprocess
import sys

import pytest
from numpy.testing import assert_allclose

from splitserve.errors import UserError
from splitserve.model.gguf.converter import convert_model
from splitserve.model.loader import load_model
from splitserve.model.tokenizer import load_tokenizer
from tests.model.chat_formats import CONVERSATIONS, FORMATS, VOCAB_SIZE, write_format
from tests.model.checkpoints import write_checkpoint
from tests.model.helpers import EXPECTED_PROMPTS, compute_logits


def write_model(directory, name):
    write_checkpoint(directory, model_type=FORMATS[name].model_type, vocab_size=VOCAB_SIZE)
    return write_format(directory, FORMATS[name])


@pytest.mark.parametrize("name", ["llama3", "mistral-tekken", "qwen2.5"])
def test_command_preserves_prompts_stop_tokens_and_logits(tmp_path, name):
    spec, output = write_model(tmp_path, name), str(tmp_path / "model.gguf")
    command = [sys.executable, "-m", "splitserve", "convert", spec, output, "--type=F32"]
    subprocess.run(command, cwd=tmp_path, check=True)
    tokenizer = load_tokenizer(output)
    assert list(map(tokenizer.encode_chat, CONVERSATIONS)) == EXPECTED_PROMPTS[name]
    assert set(tokenizer.eos_token_ids) >= set(load_tokenizer(spec).eos_token_ids)
    assert_allclose(compute_logits(load_model(output)), compute_logits(load_model(spec)), atol=1e-6)


@pytest.mark.parametrize(
    ("name", "filename", "message"),
    [
        ("llama2", "model.gguf", "not a byte-level BPE"),
        ("llama3", "model.gguf", "Q8_0 needs a multiple of 32 columns"),
        ("llama3", "config.json", "already exists"),
        ("llama3", "absent/model.gguf", "cannot write"),
    ],
)
def test_failed_conversion_leaves_no_file(tmp_path, name, filename, message):
    spec = write_model(tmp_path, name)
    expected_paths = set(tmp_path.iterdir())
    with pytest.raises(UserError, match=message):
        convert_model(spec, tmp_path / filename, "Q8_0")
    assert set(tmp_path.iterdir()) == expected_paths
