"""The fields of a request that become its `SamplingParams`."""

import re
import reprlib
import secrets
from typing import Any

from splitserve.model.request_fields import create_error, get_flag, get_integer, get_number
from splitserve.tensor.sampling import MAX_LOGIT_BIASES, MAX_TOP_LOGPROBS, SamplingParams

# The routes differ in how they request log probabilities.
SAMPLING_FIELDS = frozenset(SamplingParams.__struct_fields__) - {"top_logprobs"}

# A smaller temperature or top_p selects the largest logit, and could round to 0 in float32.
_GREEDY_THRESHOLD = 1e-6
_TOKEN_ID = re.compile("0|[1-9][0-9]{0,9}")


def parse_sampling(body: dict[str, Any], vocab_size: int, *, chat: bool) -> SamplingParams:
    temperature = get_number(body, "temperature", 1, minimum=0, maximum=2)
    top_p = get_number(body, "top_p", 1, minimum=0, maximum=1)
    min_p = get_number(body, "min_p", 0, minimum=0, maximum=1)
    top_k = get_integer(body, "top_k", 0, -1, 2**31 - 1)
    if min(temperature, top_p) < _GREEDY_THRESHOLD:
        temperature, top_p, min_p, top_k = 0.0, 1.0, 0.0, 0
    return SamplingParams(
        temperature=temperature,
        top_p=top_p,
        top_k=top_k if 0 < top_k < vocab_size else 0,
        # A chosen seed is reported to the client; 53 bits are exact in every JSON parser.
        seed=get_integer(body, "seed", secrets.randbits(53), -(2**63), 2**64 - 1),
        min_p=min_p,
        presence_penalty=get_number(body, "presence_penalty", 0, minimum=-2, maximum=2),
        frequency_penalty=get_number(body, "frequency_penalty", 0, minimum=-2, maximum=2),
        repetition_penalty=get_number(body, "repetition_penalty", 1, minimum=0.1, maximum=10),
        logit_bias=_parse_logit_bias(body.get("logit_bias", {}), vocab_size),
        top_logprobs=_parse_chat_logprobs(body) if chat else _parse_completion_logprobs(body),
    )


def _parse_logit_bias(value: object, vocab_size: int) -> tuple[tuple[int, float], ...]:
    if not isinstance(value, dict) or len(value) > MAX_LOGIT_BIASES:
        raise create_error("logit_bias", f"must be an object with up to {MAX_LOGIT_BIASES} entries")
    for key, bias in value.items():
        if not _TOKEN_ID.fullmatch(key) or int(key) >= vocab_size:
            problem = f"keys must be token ids from 0 to {vocab_size - 1}, got {reprlib.repr(key)}"
            raise create_error("logit_bias", problem)
        if type(bias) not in (int, float) or not -100 <= bias <= 100:
            problem = f"of token {key} must be a number from -100 to 100, got {reprlib.repr(bias)}"
            raise create_error("logit_bias", problem)
    return tuple(sorted((int(key), float(bias)) for key, bias in value.items() if bias))


def _parse_chat_logprobs(body: dict[str, Any]) -> int | None:
    top_logprobs = get_integer(body, "top_logprobs", 0, 0, MAX_TOP_LOGPROBS)
    if get_flag(body, "logprobs"):
        return top_logprobs
    if top_logprobs:
        raise create_error("top_logprobs", "requires logprobs to be true")
    return None


def _parse_completion_logprobs(body: dict[str, Any]) -> int | None:
    if body.get("logprobs", False) is False:
        return None
    return get_integer(body, "logprobs", 0, 0, MAX_TOP_LOGPROBS)
