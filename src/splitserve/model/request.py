"""Validation of completion and chat requests, shared by the gateway and the reference.

A null field is the same as an absent one. Messages never quote a prompt.
"""

import json
import reprlib
import secrets
from dataclasses import dataclass
from typing import Any

from splitserve.model.chat_template import ChatTemplateError
from splitserve.model.tokenizer import Tokenizer
from splitserve.tensor.sampling import SamplingParams

DEFAULT_COMPLETION_TOKENS = 16  # OpenAI's default. A chat may fill the context.
MAX_STOP_COUNT = 16
MAX_STOP_LENGTH = 256
# A smaller temperature or top_p selects the largest logit, and could round to 0 in float32.
_GREEDY_THRESHOLD = 1e-6

_ROLES = {"system": "system", "developer": "system", "user": "user", "assistant": "assistant"}
_GENERATION_FIELDS = frozenset(
    ("max_tokens", "max_completion_tokens", "stop", "ignore_eos", *SamplingParams.__struct_fields__)
)
# These fields do not affect the tokens. The gateway validates those that it uses.
_TRANSPORT_FIELDS = {
    "cache_prompt",
    "metadata",
    "model",
    "parallel_tool_calls",
    "prompt_cache_key",
    "return_token_ids",
    "safety_identifier",
    "service_tier",
    "store",
    "stream",
    "stream_options",
    "user",
}
# Clients send these unsupported parameters by default, with values that have no effect.
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "add_generation_prompt": (True,),
    "best_of": (1,),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "include_stop_str_in_output": (False,),
    "logit_bias": ({},),
    "logprobs": (False,),
    "min_p": (0,),
    "min_tokens": (0,),
    "mirostat": (0,),
    "modalities": (["text"],),
    "n": (1,),
    "presence_penalty": (0,),
    "repeat_penalty": (1,),
    "repetition_penalty": (1,),
    "response_format": ({"type": "text"},),
    "skip_special_tokens": (True,),
    "stop_token_ids": ([],),
    "suffix": ("",),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "top_logprobs": (0,),
    "typical_p": (1,),
}


class RequestError(Exception):
    """An invalid request. `message` names `field`, and `code` names the cause."""

    def __init__(self, field: str, code: str, message: str) -> None:
        super().__init__(message)
        self.field = field
        self.code = code
        self.message = message


@dataclass(frozen=True)
class Generation:
    """Everything in a request that determines the answer."""

    prompt: list[int]
    sampling: SamplingParams
    max_tokens: int
    stop_token_ids: tuple[int, ...]
    stop: tuple[str, ...]


def parse_generation(
    body: dict[str, Any], tokenizer: Tokenizer, *, chat: bool, context_length: int
) -> Generation:
    """Validate and tokenize a request body, or raise `RequestError`."""
    body = {field: value for field, value in body.items() if value is not None}
    prompt_field = "messages" if chat else "prompt"
    if prompt_field not in body:
        raise RequestError(prompt_field, "missing_parameter", f"{prompt_field} is required")
    for field in sorted(body.keys() - _GENERATION_FIELDS - _TRANSPORT_FIELDS - {prompt_field}):
        _require_neutral_value(field, body[field])

    sampling = _parse_sampling(body, tokenizer.vocab_size)
    stop = _parse_stop(body.get("stop", []))
    ignore_eos = body.get("ignore_eos", False)
    if not isinstance(ignore_eos, bool):
        raise _create_error("ignore_eos", f"must be a boolean, got {reprlib.repr(ignore_eos)}")

    encode_prompt = _encode_messages if chat else _encode_prompt
    prompt = encode_prompt(body[prompt_field], tokenizer)
    _check_token_ids(prompt_field, prompt, tokenizer.vocab_size, context_length)
    default_max_tokens = context_length if chat else DEFAULT_COMPLETION_TOKENS
    max_tokens = _parse_max_tokens(body, default_max_tokens, len(prompt), context_length)
    stop_token_ids = () if ignore_eos else tokenizer.eos_token_ids
    return Generation(prompt, sampling, max_tokens, stop_token_ids, stop)


def _create_error(field: str, problem: str, code: str = "invalid_value") -> RequestError:
    # The name of an unknown field is client input, of any length and possibly not encodable.
    field = field[:100].encode(errors="replace").decode()
    return RequestError(field, code, f"{field} {problem}")


def _require_neutral_value(field: str, value: object) -> None:
    if field not in _NEUTRAL_VALUES:
        raise _create_error(field, "is not a supported parameter", "unsupported_parameter")
    for neutral in _NEUTRAL_VALUES[field]:
        # In Python 0 == False, but `logprobs: 0` requests the sampled token's log probability.
        if value == neutral and isinstance(value, bool) == isinstance(neutral, bool):
            return
    expected = " or ".join(map(json.dumps, _NEUTRAL_VALUES[field]))
    raise _create_error(field, f"supports only the value {expected}", "unsupported_parameter")


def _get_integer(body: dict[str, Any], field: str, default: int, minimum: int, maximum: int) -> int:
    value = body.get(field, default)
    if type(value) is not int or not minimum <= value <= maximum:
        raise _create_error(
            field, f"must be an integer from {minimum} to {maximum}, got {reprlib.repr(value)}"
        )
    return value


def _get_number(body: dict[str, Any], field: str, default: float, maximum: float) -> float:
    value = body.get(field, default)
    if type(value) not in (int, float) or not 0 <= value <= maximum:
        raise _create_error(
            field, f"must be a number from 0 to {maximum}, got {reprlib.repr(value)}"
        )
    return float(value)


def _require_text(field: str, value: object) -> str:
    if not isinstance(value, str):
        raise _create_error(field, "must be a string")
    try:
        value.encode()
    except UnicodeEncodeError as error:
        raise _create_error(field, f"has an unpaired surrogate at index {error.start}") from None
    return value


def _parse_sampling(body: dict[str, Any], vocab_size: int) -> SamplingParams:
    temperature = _get_number(body, "temperature", default=1, maximum=2)
    top_p = _get_number(body, "top_p", default=1, maximum=1)
    top_k = _get_integer(body, "top_k", 0, -1, 2**31 - 1)
    # A chosen seed is reported to the client; 53 bits are exact in every JSON parser.
    seed = _get_integer(body, "seed", secrets.randbits(53), -(2**63), 2**64 - 1)
    if min(temperature, top_p) < _GREEDY_THRESHOLD:
        return SamplingParams(temperature=0.0, seed=seed)
    return SamplingParams(temperature, top_p, top_k if 0 < top_k < vocab_size else 0, seed)


def _parse_stop(value: object) -> tuple[str, ...]:
    strings = [value] if isinstance(value, str) else value
    if not isinstance(strings, list) or len(strings) > MAX_STOP_COUNT:
        raise _create_error("stop", f"must be a string or a list of up to {MAX_STOP_COUNT} strings")
    for string in strings:
        if not 0 < len(_require_text("stop", string)) <= MAX_STOP_LENGTH:
            raise _create_error(
                "stop", f"strings must have 1 to {MAX_STOP_LENGTH} characters, got {len(string)}"
            )
    return tuple(strings)


def _parse_max_tokens(
    body: dict[str, Any], default: int, prompt_length: int, context_length: int
) -> int:
    field = "max_completion_tokens" if "max_completion_tokens" in body else "max_tokens"
    available = context_length - prompt_length
    max_tokens = _get_integer(body, field, min(default, available), 1, 2**31 - 1)
    if body.get("max_tokens", max_tokens) != max_tokens:
        raise _create_error("max_tokens", "differs from max_completion_tokens; set only one")
    if max_tokens > available:
        raise _create_error(
            field,
            f"is {max_tokens}, but a prompt of {prompt_length} tokens leaves {available} "
            f"within the context length of {context_length}",
            "context_length_exceeded",
        )
    return max_tokens


def _check_token_ids(field: str, prompt: list[Any], vocab_size: int, context_length: int) -> None:
    if not prompt:
        raise _create_error(field, "must have at least one token")
    if len(prompt) >= context_length:
        raise _create_error(
            field,
            f"has {len(prompt)} tokens, but the context length of {context_length} "
            "must also hold the answer",
            "context_length_exceeded",
        )
    # Built-in functions keep the loops over thousands of ids out of the interpreter.
    if set(map(type, prompt)) != {int}:
        raise _create_error(field, "must be one string or one list of integer token ids")
    if min(prompt) < 0 or max(prompt) >= vocab_size:
        raise _create_error(field, f"has a token id outside the range 0 to {vocab_size - 1}")


def _encode_prompt(value: object, tokenizer: Tokenizer) -> list[Any]:
    match value:
        case str(text) | [str(text)]:  # Some clients send every prompt as a batch of one.
            return tokenizer.encode_text(_require_text("prompt", text))
        case [list(token_ids)] | list(token_ids):
            return token_ids
    raise _create_error("prompt", "must be a string or a list of token ids")


def _encode_messages(value: object, tokenizer: Tokenizer) -> list[Any]:
    if not isinstance(value, list) or not value:
        raise _create_error("messages", "must be a non-empty list")
    messages = [_parse_message(f"messages[{index}]", item) for index, item in enumerate(value)]
    try:
        return tokenizer.encode_chat(messages)
    except ChatTemplateError as error:
        raise _create_error("messages", f"cannot be formatted: {error}") from None


def _parse_message(field: str, value: object) -> dict[str, str]:
    if not isinstance(value, dict):
        raise _create_error(field, "must be an object with role and content")
    for key in value:
        # Clients send back a previous response's message with its empty optional fields.
        if key not in ("role", "content", "name") and value[key]:
            raise _create_error(f"{field}.{key}", "is not supported", "unsupported_parameter")
    role = value.get("role")
    if not isinstance(role, str) or role not in _ROLES:
        raise _create_error(
            f"{field}.role", f"must be one of {', '.join(_ROLES)}, got {reprlib.repr(role)}"
        )
    content = _parse_content(f"{field}.content", value.get("content"))
    message = {"role": _ROLES[role], "content": content}
    if value.get("name") is not None:
        message["name"] = _require_text(f"{field}.name", value["name"])
    return message


def _parse_content(field: str, value: object) -> str:
    if not isinstance(value, list):
        return _require_text(field, value)
    texts = []
    for index, part in enumerate(value):
        if not isinstance(part, dict) or part.get("type") != "text":
            raise _create_error(f"{field}[{index}]", 'must be an object with type "text"')
        texts.append(_require_text(f"{field}[{index}].text", part.get("text")))
    return "\n".join(texts)
