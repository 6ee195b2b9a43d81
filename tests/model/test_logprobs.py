"""The reference's penalties, and the two formats of log probabilities."""

import struct

from splitserve.model.logprobs import LogprobFormatter
from splitserve.model.reference import Reference


def create_formatter(tokenizer, *, chat):
    """The answer is "éA" and a stop token. The only alternative of each token is "A"."""
    token_ids = [0xC3, 0xA9, 65, *tokenizer.eos_token_ids]
    data = b"".join(struct.pack("<fif", value, 65, -0.5) for value in (-1, -2, -0.5, -4))
    return LogprobFormatter(tokenizer, token_ids, bytearray(data), chat=chat)


def test_completion_format_is_the_same_from_any_position(tokenizer):
    expected = {
        "tokens": ["\\xc3", "\\xa9", "A", "<|im_end|>"],
        "token_logprobs": [-1, -2, -0.5, -4],
        "top_logprobs": [
            {"A": -0.5, "\\xc3": -1},
            {"A": -0.5, "\\xa9": -2},
            {"A": -0.5},
            {"A": -0.5, "<|im_end|>": -4},
        ],
        "text_offset": [0, 0, 1, 2],
    }
    for start in range(5):
        logprobs = create_formatter(tokenizer, chat=False).format_range(start, 4)
        assert logprobs == {name: items[start:] for name, items in expected.items()}


def test_chat_format_has_the_bytes_of_the_text(tokenizer):
    content = create_formatter(tokenizer, chat=True).format_range(0, 4)["content"]
    assert [item["bytes"] for item in content] == [[0xC3], [0xA9], [65], None]
    alternatives = [{"token": "A", "logprob": -0.5, "bytes": [65]}]
    assert content[2] == alternatives[0] | {"top_logprobs": alternatives}


def test_frequency_penalty_counts_only_generated_tokens():
    reference = Reference("synthetic:demo")
    body = {"prompt": [70] * 200, "temperature": 0, "max_tokens": 60, "frequency_penalty": 2}
    body["logit_bias"] = {"70": 100, "71": 100, "72": 100}
    token_ids = reference.complete_request(body)["token_ids"]
    assert all(12 <= token_ids.count(token_id) <= 28 for token_id in (70, 71, 72))


def test_penalties_do_not_depend_on_chunking():
    reference = Reference("synthetic:demo")
    body = {"prompt": list(range(300, 900)), "seed": 1, "max_tokens": 300, "ignore_eos": True}
    penalized = body | {"presence_penalty": -1, "repetition_penalty": 1.5, "logprobs": 1}
    token_ids = reference.complete_request(penalized)["token_ids"]
    assert list(reference.predict_tokens(penalized, token_ids)) == token_ids
    assert list(reference.predict_tokens(body, token_ids)) != token_ids
