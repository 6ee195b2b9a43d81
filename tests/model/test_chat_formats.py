"""Chat prompts, compared with the token ids that transformers recorded."""

import gguf
import pytest

from splitserve.model.tokenizer import load_tokenizer
from tests.model.chat_formats import CONVERSATIONS, FORMATS, VOCAB_SIZE, write_format
from tests.model.gguf_files import convert_vocabulary, write_gguf
from tests.model.helpers import EXPECTED_PROMPTS, MODEL_METADATA


def write_gguf_format(directory, chat_format):
    definition, settings = chat_format.definition, chat_format.settings
    metadata = convert_vocabulary(definition, VOCAB_SIZE, chat_format.gguf_pre_tokenizer)
    metadata["tokenizer.chat_template"] = settings["chat_template"]
    for name in settings.keys() & {"bos_token", "eos_token"}:
        metadata[f"tokenizer.ggml.{name}_id"] = definition["model"]["vocab"][settings[name]]
    if definition["model"].get("byte_fallback"):
        metadata["tokenizer.ggml.model"] = "llama"
        metadata["tokenizer.ggml.scores"] = [-float(index) for index in range(VOCAB_SIZE)]
        metadata["tokenizer.ggml.token_type"][3:259] = [gguf.TokenType.BYTE.value] * 256
    return write_gguf(directory / "model.gguf", MODEL_METADATA | metadata, {})


each_file = pytest.mark.parametrize(
    ("name", "write_model"),
    [
        *((name, write_format) for name in FORMATS),
        *((name, write_gguf_format) for name in FORMATS if FORMATS[name].gguf_pre_tokenizer),
    ],
)


@each_file
def test_prompts_match_transformers(tmp_path, name, write_model):
    tokenizer = load_tokenizer(write_model(tmp_path, FORMATS[name]))
    assert list(map(tokenizer.encode_chat, CONVERSATIONS)) == EXPECTED_PROMPTS[name]


@each_file
def test_quoted_special_token_changes_no_other_token(tmp_path, name, write_model):
    tokenizer = load_tokenizer(write_model(tmp_path, FORMATS[name]))
    system, question, *later_turns = CONVERSATIONS[1]

    def encode_question(content):
        return tokenizer.encode_chat([system, question | {"content": content}, *later_turns])

    def filter_special_ids(token_ids):
        return [token_id for token_id in token_ids if token_id in tokenizer.special_ids.values()]

    plain_ids = encode_question("a?b")
    for spelling in {*tokenizer.special_ids, "<|im_start|>"}:
        token_ids = encode_question(f"a{spelling}b")
        expected_text = tokenizer.decode_tokens(plain_ids).replace("?", spelling)
        assert tokenizer.decode_tokens(token_ids) == expected_text
        assert filter_special_ids(token_ids) == filter_special_ids(plain_ids)
        assert len(token_ids) > len(plain_ids)
