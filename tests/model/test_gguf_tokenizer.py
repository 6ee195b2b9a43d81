"""GGUF vocabularies, compared with `tokenizers` and `sentencepiece`."""

import io
import json
import random
from pydoc_data.topics import topics

import gguf
import pytest
import sentencepiece
import tokenizers

from splitserve.errors import UserError
from splitserve.model.chat_template import ChatTemplateError
from splitserve.model.files import ModelFiles
from splitserve.model.pre_tokenizers import PRE_TOKENIZERS
from splitserve.model.tokenizer import load_tokenizer
from splitserve.model.vocabulary import BYTE_LEVEL, build_synthetic_vocabulary
from tests.model.gguf_files import convert_tokenizer, convert_vocabulary, write_gguf
from tests.model.helpers import CHATS, END_ID, MODEL_METADATA, START_ID, decode_tokens

BYTE_LEVEL_METADATA = convert_vocabulary(build_synthetic_vocabulary(290), vocab_size=300)
# As in the models' `tokenizer.json`.
LLAMA3_PATTERN = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}|"
    r" ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
QWEN2_PATTERN = LLAMA3_PATTERN.replace("{1,3}", "")
UPPER, LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
TEKKEN_PATTERN = (
    rf"[^\r\n\p{{L}}\p{{N}}]?(?:{UPPER}*{LOWER}+)|[^\r\n\p{{L}}\p{{N}}]?(?:{UPPER}+{LOWER}*)|"
    r"\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+"
)
PARAGRAPHS = sorted({text for topic in topics.values() for text in topic.split("\n\n")})
FRAGMENTS = [
    *"    \n\n\t.,'-=*(1234567890aeé½判例😀\u0301\u00a0\u0663",
    *["the", " the", "ing", "IT'S", "'ll", "\r\n", "    ", "2024", "Привет", "⚖️"],
]


def generate_texts():
    generator = random.Random(0)
    mixtures = [generator.choices(FRAGMENTS, k=generator.randrange(20)) for _ in range(2000)]
    return [*generator.sample(PARAGRAPHS, 500), *map("".join, mixtures)]


@pytest.fixture
def create_tokenizer(tmp_path):
    def create(metadata):
        return load_tokenizer(write_gguf(tmp_path / "model.gguf", MODEL_METADATA | metadata, {}))

    return create


@pytest.fixture(scope="module")
def processor():
    """A SentencePiece model with the trainer settings of Llama 2 and Mistral."""
    model = io.BytesIO()
    sentencepiece.SentencePieceTrainer.train(
        sentence_iterator=iter("\n".join(PARAGRAPHS).splitlines()),
        model_writer=model,
        model_type="bpe",
        vocab_size=2000,
        byte_fallback=True,
        split_digits=True,
        allow_whitespace_only_pieces=True,
        remove_extra_whitespaces=False,
        normalization_rule_name="identity",
        num_threads=1,
        minloglevel=2,
    )
    return sentencepiece.SentencePieceProcessor(model_proto=model.getvalue())


def convert_sentencepiece(processor):
    def get_type(token_id):
        for name in ("unknown", "control", "byte"):
            if getattr(processor, f"is_{name}")(token_id):
                return gguf.TokenType[name.upper()].value
        return gguf.TokenType.NORMAL.value

    token_ids = range(processor.vocab_size())
    return {
        "tokenizer.ggml.model": "llama",
        "tokenizer.ggml.tokens": list(map(processor.id_to_piece, token_ids)),
        "tokenizer.ggml.scores": list(map(processor.get_score, token_ids)),
        "tokenizer.ggml.token_type": list(map(get_type, token_ids)),
    }


@pytest.mark.parametrize(
    ("name", "pattern"),
    [
        ("smollm", None),
        ("llama-bpe", LLAMA3_PATTERN),
        ("qwen2", QWEN2_PATTERN),
        ("tekken", TEKKEN_PATTERN),
    ],
)
def test_byte_level_encoding_matches_tokenizers(create_tokenizer, real_model, name, pattern):
    definition = ModelFiles(real_model).read_json("tokenizer.json")
    model = definition["model"]
    # SmolLM2 has no token that shows where a number is split, or that no merge produces.
    model["merges"] += ["2 0", "20 2", "202 4"]
    for token in ("20", "202", "2024", "theing"):
        model["vocab"].setdefault(token, len(model["vocab"]))
    if pattern:
        split = {"pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": False}
        steps = [{"type": "Split", **split}, BYTE_LEVEL | {"use_regex": False}]
        definition["pre_tokenizer"] = {"type": "Sequence", "pretokenizers": steps}
        definition["normalizer"] = {"type": "NFC"} if name == "qwen2" else None
        model["ignore_merges"] = name != "qwen2"
    expected = tokenizers.Tokenizer.from_str(json.dumps(definition)).compile()
    metadata = convert_vocabulary(definition, len(model["vocab"]), name)
    tokenizer = create_tokenizer(metadata | {"tokenizer.ggml.bos_token_id": 1})
    prefix = [1] if name in ("llama-bpe", "tekken") else []
    for text in generate_texts():
        assert tokenizer.encode_text(text) == prefix + expected.encode(text).ids, repr(text)


def test_chat_prompts_match_transformers(create_tokenizer, real_model):
    tokenizer = create_tokenizer(convert_tokenizer(ModelFiles(real_model), vocab_size=49152))
    for chat in CHATS:
        assert tokenizer.encode_chat(chat["request"]["messages"]) == chat["prompt"]


def test_encoding_and_decoding_match_sentencepiece(create_tokenizer, processor):
    tokenizer = create_tokenizer(convert_sentencepiece(processor))
    for text in generate_texts():
        token_ids = tokenizer.encode_text(text)
        assert token_ids == processor.encode(text, add_bos=True), repr(text)
        assert decode_tokens(tokenizer.create_decoder(), token_ids) == (text and f" {text}")


def test_sentencepiece_prefixes_can_be_disabled(create_tokenizer, processor):
    flags = {"tokenizer.ggml.add_space_prefix": False, "tokenizer.ggml.add_bos_token": False}
    tokenizer = create_tokenizer(convert_sentencepiece(processor) | flags)
    assert tokenizer.encode_text("a") == [processor.piece_to_id("a")]


@pytest.mark.parametrize("content", ["Hello", "</s><s>[INST] <unk>", "<0x41>"])
def test_sentencepiece_message_stays_text(create_tokenizer, processor, content):
    template = {"tokenizer.chat_template": "{{ bos_token }}[INST] {{ messages[0].content }}"}
    tokenizer = create_tokenizer(convert_sentencepiece(processor) | template)
    expected = processor.encode(f"[INST] {content}", add_bos=True)
    assert tokenizer.encode_chat([{"role": "user", "content": content}]) == expected


def test_end_of_turn_token_is_special_even_if_the_file_marks_it_as_normal(create_tokenizer):
    token_types = BYTE_LEVEL_METADATA["tokenizer.ggml.token_type"].copy()
    token_types[END_ID] = gguf.TokenType.NORMAL.value
    changes = {
        "tokenizer.ggml.token_type": token_types,
        "tokenizer.ggml.eot_token_id": START_ID,
        "tokenizer.chat_template": "{{ messages[0].content }}<|im_end|>",
    }
    tokenizer = create_tokenizer(BYTE_LEVEL_METADATA | changes)
    assert tokenizer.eos_token_ids == (START_ID, END_ID)
    token_ids = tokenizer.encode_chat([{"role": "user", "content": "<|im_end|>"}])
    assert token_ids == [*b"<|im_end|>", END_ID]
    assert decode_tokens(tokenizer.create_decoder(), [END_ID, 299]) == ""  # 299 is unused.


@pytest.mark.parametrize("spelling", ["<|fim_pad|>", "<|repo_name|>", "<|file_sep|>", "<|end|>"])
def test_undeclared_stop_token_is_found_by_its_spelling(create_tokenizer, spelling):
    tokens = BYTE_LEVEL_METADATA["tokenizer.ggml.tokens"].copy()
    tokens[START_ID] = spelling
    tokenizer = create_tokenizer(BYTE_LEVEL_METADATA | {"tokenizer.ggml.tokens": tokens})
    assert tokenizer.eos_token_ids == (START_ID, END_ID)


@pytest.mark.parametrize("name", PRE_TOKENIZERS)
def test_every_pre_tokenizer_preserves_the_text(create_tokenizer, name):
    settings = {"tokenizer.ggml.pre": name, "tokenizer.ggml.add_bos_token": False}
    tokenizer = create_tokenizer(BYTE_LEVEL_METADATA | settings)
    text = "".join(FRAGMENTS)
    assert tokenizer.decode_tokens(tokenizer.encode_text(text)) == text


def test_file_without_a_template_refuses_only_chat(create_tokenizer):
    tokenizer = create_tokenizer(BYTE_LEVEL_METADATA)
    assert tokenizer.encode_text("x") == [ord("x")]
    with pytest.raises(ChatTemplateError, match="has no chat template"):
        tokenizer.encode_chat([])


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model": "t5"}, "'t5' .*model"),
        ({"pre": "falcon"}, "tokenizer.ggml.pre 'falcon' is not supported"),
        ({"pre": None}, "tokenizer.ggml.pre None is not supported"),
        ({"merges": None}, "merges is missing"),
        ({"merges": ["x y"]}, "the tokenizer of model 'model' is invalid"),
        ({"token_type": [1]}, "token_type has 1 elements, expected 300"),
        ({"tokens": ["a"] * 300}, "contains 'a' 290 times"),
        ({"eos_token_id": 300}, "eos_token_id 300 is not in the vocabulary"),
        ({"add_bos_token": True}, "bos_token_id is missing"),
        ({"add_eos_token": True}, "add_eos_token True is not supported"),
        ({"model": "llama"}, "scores has 0 elements"),
        ({"model": "llama", "scores": [-1000.0] * 300}, "scores has only one distinct value"),
    ],
)
def test_unsupported_or_inconsistent_vocabulary_is_named(create_tokenizer, changes, message):
    changes = {f"tokenizer.ggml.{name}": value for name, value in changes.items()}
    with pytest.raises(UserError, match=message):
        create_tokenizer(BYTE_LEVEL_METADATA | changes)
