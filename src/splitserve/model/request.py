"""Validation of completion and chat requests, shared by the gateway and the reference.

A null field is the same as an absent one. Messages never quote a prompt.
"""

import json
import reprlib
from collections.abc import Mapping, Set
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec

from splitserve.model.chat_template import ChatTemplateError
from splitserve.model.request_fields import create_error, get_flag, get_integer, require_text
from splitserve.model.sampling_fields import SAMPLING_FIELDS, parse_sampling
from splitserve.model.tokenizer import Tokenizer
from splitserve.tensor.sampling import SamplingParams

DEFAULT_COMPLETION_TOKENS = 16  # OpenAI's default. A chat may fill the context.
MAX_STOP_COUNT = 16
MAX_STOP_LENGTH = 256
MAX_LOGPROB_BYTES = 2**20  # Per session: a takeover loads them, and a resume sends them at once.

_ROLES = {"system": "system", "developer": "system", "user": "user", "assistant": "assistant"}
_GENERATION_FIELDS = SAMPLING_FIELDS | {"ignore_eos"}
_MAX_TOKENS_FIELDS = ("max_output_tokens", "max_completion_tokens")
# These fields do not affect the tokens. The gateway validates those that it uses.
_TRANSPORT_FIELDS = {
    "cache_prompt",
    "metadata",
    "model",
    "parallel_tool_calls",
    "prompt_cache_key",
    "prompt_cache_retention",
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
    "function_call": ("none", "auto"),
    "functions": ([],),
    "include_stop_str_in_output": (False,),
    "logprobs": (False,),
    "min_tokens": (0,),
    "mirostat": (0,),
    "modalities": (["text"],),
    "n": (1,),
    "repeat_penalty": (1,),
    "response_format": ({"type": "text"},),
    "skip_special_tokens": (True,),
    "stop_token_ids": ([],),
    "suffix": ("",),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "top_logprobs": (0,),
    "typical_p": (1,),
}

Message = dict[str, str]


@dataclass(frozen=True)
class MessageSyntax:
    """How a route spells a list of messages."""

    field: str
    part_types: tuple[str, ...]  # The accepted `type` values in list-valued content.
    ignored_keys: tuple[str, ...] = ()


_CHAT_SYNTAX = MessageSyntax("messages", ("text",))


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
    route_fields = {"max_tokens", "max_completion_tokens", "stop", "logprobs"}
    check_fields(body, prompt_field, route_fields | {"top_logprobs"} if chat else route_fields)
    if chat:
        prompt = encode_messages("messages", parse_messages(body["messages"]), tokenizer)
    else:
        prompt = _encode_prompt(body["prompt"], tokenizer)
    return build_generation(body, prompt_field, prompt, tokenizer, context_length)


def check_fields(
    body: dict[str, Any],
    prompt_field: str,
    route_fields: Set[str],
    route_neutral_values: Mapping[str, tuple[object, ...]] = {},
) -> None:
    """Require `prompt_field`, and refuse each unsupported field unless its value has no effect."""
    if prompt_field not in body:
        raise create_error(prompt_field, "is required", "missing_parameter")
    unknown_fields = body.keys() - _GENERATION_FIELDS - _TRANSPORT_FIELDS - route_fields
    for field in sorted(unknown_fields - {prompt_field}):
        neutral_values = route_neutral_values.get(field) or _NEUTRAL_VALUES.get(field, ())
        _require_neutral_value(field, body[field], neutral_values)


def build_generation(
    body: dict[str, Any],
    prompt_field: str,
    prompt: list[Any],
    tokenizer: Tokenizer,
    context_length: int,
) -> Generation:
    """Validate the tokenized `prompt` and the parameters of a body that passed `check_fields`."""
    chat = prompt_field != "prompt"
    sampling = parse_sampling(body, tokenizer.vocab_size, chat=chat)
    stop = _parse_stop(body.get("stop", []))
    stop_token_ids = () if get_flag(body, "ignore_eos") else tokenizer.eos_token_ids
    # A special token has no text, so a stop string that spells one must match its id.
    stop_token_ids += tuple(tokenizer.special_ids[s] for s in stop if s in tokenizer.special_ids)
    _check_prompt_length(prompt_field, len(prompt), context_length)
    check_token_ids(prompt_field, prompt, tokenizer.vocab_size)
    default = context_length if chat else DEFAULT_COMPLETION_TOKENS
    max_tokens = _parse_max_tokens(body, default, sampling, len(prompt), context_length)
    return Generation(prompt, sampling, max_tokens, stop_token_ids, stop)


def _require_neutral_value(field: str, value: object, neutral_values: tuple[object, ...]) -> None:
    if not neutral_values:
        raise create_error(field, "is not a supported parameter", "unsupported_parameter")
    for neutral in neutral_values:
        # In Python 0 == False, but in a request they differ.
        if value == neutral and isinstance(value, bool) == isinstance(neutral, bool):
            return
    expected = " or ".join(map(json.dumps, neutral_values))
    raise create_error(field, f"supports only the value {expected}", "unsupported_parameter")


def _parse_stop(value: object) -> tuple[str, ...]:
    strings = [value] if isinstance(value, str) else value
    if not isinstance(strings, list) or len(strings) > MAX_STOP_COUNT:
        raise create_error("stop", f"must be a string or a list of up to {MAX_STOP_COUNT} strings")
    for string in strings:
        if not 0 < len(require_text("stop", string)) <= MAX_STOP_LENGTH:
            raise create_error(
                "stop", f"strings must have 1 to {MAX_STOP_LENGTH} characters, got {len(string)}"
            )
    return tuple(strings)


def _parse_max_tokens(
    body: dict[str, Any],
    default: int,
    sampling: SamplingParams,
    prompt_length: int,
    context_length: int,
) -> int:
    field = next((field for field in _MAX_TOKENS_FIELDS if field in body), "max_tokens")
    available = context_length - prompt_length
    logprob_limit = (
        MAX_LOGPROB_BYTES // sampling.logprob_bytes if sampling.logprob_bytes else available
    )
    max_tokens = get_integer(body, field, min(default, available, logprob_limit), 1, 2**31 - 1)
    if body.get("max_tokens", max_tokens) != max_tokens:
        raise create_error("max_tokens", "differs from max_completion_tokens; set only one")
    if max_tokens > available:
        raise create_error(
            field,
            f"is {max_tokens}, but a prompt of {prompt_length} tokens leaves {available} "
            f"within the context length of {context_length}",
            "context_length_exceeded",
        )
    if max_tokens > logprob_limit:
        raise create_error(
            field,
            f"is {max_tokens}, but an answer with the log probabilities of {sampling.top_logprobs} "
            f"alternatives is limited to {logprob_limit} tokens",
        )
    return max_tokens


def _check_prompt_length(field: str, prompt_length: int, context_length: int) -> None:
    if prompt_length == 0:
        raise create_error(field, "must have at least one token")
    if prompt_length >= context_length:
        raise create_error(
            field,
            f"has {prompt_length} tokens, but the context length of {context_length} "
            "must also hold the answer",
            "context_length_exceeded",
        )


def check_token_ids(field: str, token_ids: object, vocab_size: int) -> None:
    try:
        # One pass in C over thousands of ids.
        msgspec.convert(token_ids, list[Annotated[int, msgspec.Meta(ge=0, lt=vocab_size)]])
    except msgspec.ValidationError as error:
        problem = f"must be one list of token ids from 0 to {vocab_size - 1}: {error}"
        raise create_error(field, problem) from None


def _encode_prompt(value: object, tokenizer: Tokenizer) -> list[Any]:
    match value:
        case str(text) | [str(text)]:  # Some clients send every prompt as a batch of one.
            return tokenizer.encode_text(require_text("prompt", text))
        case [list(token_ids)] | list(token_ids):
            return token_ids
    raise create_error("prompt", "must be a string or a list of token ids")


def encode_messages(field: str, messages: list[Message], tokenizer: Tokenizer) -> list[int]:
    try:
        return tokenizer.encode_chat(messages)
    except ChatTemplateError as error:
        raise create_error(field, f"cannot be formatted: {error}") from None


def parse_messages(value: object, syntax: MessageSyntax = _CHAT_SYNTAX) -> list[Message]:
    if not isinstance(value, list) or not value:
        raise create_error(syntax.field, "must be a non-empty list")
    return [
        _parse_message(f"{syntax.field}[{index}]", item, syntax) for index, item in enumerate(value)
    ]


def _parse_message(field: str, value: object, syntax: MessageSyntax) -> Message:
    if not isinstance(value, dict) or value.get("type") not in (None, "message"):
        raise create_error(field, "must be a message: an object with role and content")
    for key in value:
        # Clients send back a previous response's message with its empty optional fields.
        if key not in ("role", "content", "name", *syntax.ignored_keys) and value[key]:
            raise create_error(f"{field}.{key}", "is not supported", "unsupported_parameter")
    role = value.get("role")
    if not isinstance(role, str) or role not in _ROLES:
        raise create_error(
            f"{field}.role", f"must be one of {', '.join(_ROLES)}, got {reprlib.repr(role)}"
        )
    content = _parse_content(f"{field}.content", value.get("content"), syntax.part_types)
    message = {"role": _ROLES[role], "content": content}
    if value.get("name") is not None:
        message["name"] = require_text(f"{field}.name", value["name"])
    return message


def _parse_content(field: str, value: object, part_types: tuple[str, ...]) -> str:
    if not isinstance(value, list):
        return require_text(field, value)
    texts = []
    for index, part in enumerate(value):
        if not isinstance(part, dict) or part.get("type") not in part_types:
            expected = " or ".join(map(json.dumps, part_types))
            raise create_error(f"{field}[{index}]", f"must be an object with type {expected}")
        texts.append(require_text(f"{field}[{index}].text", part.get("text")))
    return "\n".join(texts)
