"""Small tokenizers with the stages, settings and prompt format of each supported family.

The templates and vocabularies are written for these tests. To record the token ids that
transformers gives them, run in an environment that has transformers and Jinja:

    PYTHONPATH=src python -m tests.model.chat_formats
"""

import json
import string
import tempfile
from pathlib import Path
from typing import NamedTuple

from splitserve.model.pre_tokenizers import LLAMA3_PATTERN, TEKKEN_PATTERN
from splitserve.model.vocabulary import BYTE_LEVEL, build_synthetic_vocabulary, define_added_token
from tests.model.checkpoints import BASE_SETTINGS, FIXTURE_DIRECTORY, update_json

PROMPTS_PATH = FIXTURE_DIRECTORY / "chat_prompts.jsonl"
VOCAB_SIZE = 512
CONVERSATIONS = [
    [{"role": role, "content": content} for role, content in turns]
    for turns in [
        [("user", "hello")],
        [("system", "be brief"), ("user", "a <b> & c"), ("assistant", "yes"), ("user", "2024")],
        [("user", "  two  spaces "), ("assistant", " It's e\u0301\n"), ("user", "\n判例")],
    ]
]


class ChatFormat(NamedTuple):
    model_type: str
    definition: dict
    settings: dict
    gguf_pre_tokenizer: str | None  # None if a GGUF file cannot express the settings.
    other_files: tuple = ()  # Pairs of filename and contents.


def add_special_tokens(definition, spellings, **flags):
    vocabulary = definition["model"]["vocab"]
    for spelling in spellings:
        token_id = vocabulary.setdefault(spelling, len(vocabulary))
        token = define_added_token(token_id, spelling, is_special=True)
        definition["added_tokens"].append(token | flags)
    return definition


def define_sentencepiece(*control_tokens, prepend_scheme=None, **flags):
    """Without `prepend_scheme`, the stages are those of files from before 2024."""
    merges = [["▁", character] for character in "[hbyta▁"]
    pieces = ["<unk>", "<s>", "</s>", *(f"<0x{byte:02X}>" for byte in range(256))]
    pieces += ["▁", "[", *string.ascii_letters, *map("".join, merges)]
    replacement = {"type": "Replace", "pattern": {"String": "▁"}, "content": " "}
    definition = {
        "version": "1.0",
        "added_tokens": [],
        "decoder": {
            "type": "Sequence",
            "decoders": [replacement, {"type": "ByteFallback"}, {"type": "Fuse"}],
        },
        "model": {
            "type": "BPE",
            "byte_fallback": True,
            "vocab": {piece: index for index, piece in enumerate(pieces)},
            "merges": merges,
        },
    }
    if prepend_scheme:
        metaspace = {"type": "Metaspace", "replacement": "▁", "split": False}
        definition["pre_tokenizer"] = metaspace | {"prepend_scheme": prepend_scheme}
    else:
        normalizers = [
            {"type": "Prepend", "prepend": "▁"},
            {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
        ]
        definition["normalizer"] = {"type": "Sequence", "normalizers": normalizers}
    add_special_tokens(definition, pieces[:3])
    return add_special_tokens(definition, control_tokens, **flags)


def define_byte_level(pattern, *special_tokens, normalizer=None):
    split = {"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated"}
    steps = [split | {"invert": False}, BYTE_LEVEL | {"use_regex": False}]
    definition = build_synthetic_vocabulary(450) | {
        "normalizer": normalizer,
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": steps},
    }
    definition["model"]["ignore_merges"] = pattern in (LLAMA3_PATTERN, TEKKEN_PATTERN)
    return add_special_tokens(definition, special_tokens)


def define_instruction_settings(start, question, answer, **settings):
    """Return settings whose template puts the system message into the first question."""
    template = (
        "{% set has_system = messages[0].role == 'system' %}"
        f"{start}"
        "{% for turn in messages[has_system|int:] %}"
        "{% set text = turn.content %}"
        "{% if loop.first and has_system %}"
        "{% set text = messages[0].content ~ '\n\n' ~ text %}{% endif %}"
        f"{{% if turn.role == 'user' %}}{question}{{% else %}}{answer}"
        "{{ eos_token }}{% endif %}{% endfor %}"
    )
    defaults = {"tokenizer_class": "LlamaTokenizer", "bos_token": "<s>", "eos_token": "</s>"}
    return defaults | {"chat_template": template, "legacy": True} | settings


def omit_keys(settings, *keys):
    return {key: value for key, value in settings.items() if key not in keys}


GENERIC_CLASS = {"tokenizer_class": "PreTrainedTokenizerFast"}
LLAMA2 = define_instruction_settings(
    "", "{{ bos_token }}[INST] {{ text|trim }} [/INST]", " {{ text|trim }} "
)
MISTRAL_V1 = define_instruction_settings(
    "{{ bos_token }}", " [INST] {{ text }} [/INST]", " {{ text }}", legacy=False
)
MISTRAL_V3 = define_instruction_settings(
    "{{ bos_token }}", "[INST] {{ text }}[/INST]", " {{ text|trim }}", legacy=False
)
MISTRAL_TEKKEN = define_instruction_settings(
    "{{ bos_token }}", "[INST]{{ text }}[/INST]", "{{ text }}", **GENERIC_CLASS
)
MISTRAL_TOKENS = ["<s>", "</s>", "[INST]", "[/INST]"]
LLAMA3_TOKENS = ["<|begin_of_text|>", "<|start_header_id|>", "<|end_header_id|>", "<|eot_id|>"]
LLAMA3 = GENERIC_CLASS | {
    "bos_token": "<|begin_of_text|>",
    "eos_token": "<|eot_id|>",
    "chat_template": "{{ bos_token }}{% for turn in messages %}"
    "<|start_header_id|>{{ turn.role }}<|end_header_id|>\n\n{{ turn.content|trim }}<|eot_id|>"
    "{% endfor %}<|start_header_id|>assistant<|end_header_id|>{{ '\n\n' }}",
}
CHATML = GENERIC_CLASS | {
    "eos_token": "<|im_end|>",
    "chat_template": "{% for turn in messages %}\n  {% generation %}\n"
    "<|im_start|>{{ turn.role }}\n{{ turn.content }}<|im_end|>\n  {% endgeneration %}\n"
    "{% endfor %}{% if add_generation_prompt and tools is none %}"
    "<|im_start|>assistant\n{% endif %}",
}
JSON_TEMPLATE = "{{ messages|tojson }}{{ messages[-1]|tojson(true, indent=1) }}{{ sep_token }}"
CHATML_IDS = {"<|im_start|>": 320, "<|im_end|>": 321}  # They follow the SentencePiece vocabulary.
CHATML_DECODER = {
    token_id: {"content": spelling, "special": True, "normalized": False}
    for spelling, token_id in CHATML_IDS.items()
}

FORMATS = {
    "llama2": ChatFormat("llama", define_sentencepiece(), LLAMA2, "default"),
    "llama3": ChatFormat(
        "llama", define_byte_level(LLAMA3_PATTERN, *LLAMA3_TOKENS), LLAMA3, "llama-bpe"
    ),
    "mistral-v1": ChatFormat(
        "mistral", define_sentencepiece(prepend_scheme="first"), MISTRAL_V1, "default"
    ),
    "mistral-v3": ChatFormat(
        "mistral",
        define_sentencepiece("[INST]", "[/INST]", prepend_scheme="first"),
        MISTRAL_V3,
        "default",
    ),
    "mistral-tekken": ChatFormat(
        "mistral", define_byte_level(TEKKEN_PATTERN, *MISTRAL_TOKENS), MISTRAL_TEKKEN, "tekken"
    ),
    "qwen2.5": ChatFormat(
        "qwen2",
        define_byte_level(LLAMA3_PATTERN.replace("{1,3}", ""), normalizer={"type": "NFC"}),
        CHATML | {"tokenizer_class": "Qwen2Tokenizer"},
        "qwen2",
    ),
    "control-tokens-with-prepend": ChatFormat(
        "llama", define_sentencepiece("[INST]", "[/INST]"), MISTRAL_V3, None
    ),
    "tokens-in-special-tokens-map": ChatFormat(
        "llama",
        define_byte_level(LLAMA3_PATTERN, *LLAMA3_TOKENS),
        omit_keys(LLAMA3, "bos_token"),
        None,
        (("special_tokens_map.json", {"bos_token": {"content": "<|begin_of_text|>"}}),),
    ),
    "tokens-implied-by-class": ChatFormat(
        "llama", define_sentencepiece(), omit_keys(LLAMA2, "bos_token", "eos_token"), None
    ),
    "tokens-only-in-vocabulary": ChatFormat(
        "llama",
        define_byte_level(LLAMA3_PATTERN) | {"added_tokens": []},
        CHATML | {"additional_special_tokens": ["<|im_start|>"]},
        None,
    ),
    "tokens-only-in-settings": ChatFormat(
        "llama",
        define_sentencepiece(prepend_scheme="first"),
        CHATML | {"added_tokens_decoder": CHATML_DECODER},
        None,
    ),
    "tokens-in-added-tokens-file": ChatFormat(
        "llama",
        define_sentencepiece(prepend_scheme="first"),
        CHATML | {"additional_special_tokens": ["<|im_start|>"]},
        None,
        (("added_tokens.json", CHATML_IDS),),
    ),
    "tokens-that-absorb-spaces": ChatFormat(
        "llama",
        define_sentencepiece(*CHATML_IDS, prepend_scheme="first", lstrip=True, rstrip=True),
        CHATML,
        None,
    ),
    "json-filter": ChatFormat(
        "llama",
        define_byte_level(LLAMA3_PATTERN),
        CHATML | {"chat_template": JSON_TEMPLATE, "sep_token": "<|im_start|>"},
        None,
    ),
}


def write_format(directory, chat_format):
    config = BASE_SETTINGS | {"model_type": chat_format.model_type, "vocab_size": VOCAB_SIZE}
    for filename, contents in [
        ("config.json", config),
        ("tokenizer.json", chat_format.definition),
        ("tokenizer_config.json", chat_format.settings),
        *chat_format.other_files,
    ]:
        update_json(directory / filename, **contents)
    return str(directory)


def record_prompts():
    from transformers import AutoTokenizer

    with PROMPTS_PATH.open("w") as file:
        for name, chat_format in FORMATS.items():
            with tempfile.TemporaryDirectory() as directory:
                spec = write_format(Path(directory), chat_format)
                prompts = AutoTokenizer.from_pretrained(spec).apply_chat_template(
                    CONVERSATIONS, add_generation_prompt=True, return_dict=False
                )
            print(json.dumps([name, prompts], separators=(",", ":")), file=file)


if __name__ == "__main__":
    record_prompts()
