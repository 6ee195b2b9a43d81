"""Turns an HTTP request into a `SessionRequest`."""

import asyncio
import hashlib
import re
import reprlib
import secrets
import time
from array import array
from functools import partial
from typing import Any

import msgspec

from splitserve.gateway.errors import ApiError
from splitserve.model.request import RequestError, parse_generation
from splitserve.model.tokenizer import Tokenizer
from splitserve.rpc.session_messages import SessionRequest

MAX_IDEMPOTENCY_KEY_LENGTH = 255
# Decoding holds the GIL, and each array or object adds work for the garbage collector. Without
# this limit, one body of empty arrays stalls every stream (journal/gateway-event-loop.md).
MAX_BRACKET_COUNT = 65536

_SESSION_ID = re.compile("sess-[0-9a-f]{32}")
_POSITION = re.compile("[0-9]{1,10}")


class SessionMetadata(msgspec.Struct, frozen=True):
    """Stored with the session, so that every gateway formats its stream identically."""

    model: str
    created: int
    chat: bool
    stop: tuple[str, ...]
    return_token_ids: bool
    include_usage: bool
    body_digest: bytes  # Detects an idempotency key that is reused for another request.
    version: int = 1


def get_metadata(request: SessionRequest) -> SessionMetadata:
    return msgspec.msgpack.decode(request.metadata, type=SessionMetadata)


def get_prompt_ids(request: SessionRequest) -> memoryview:
    return memoryview(request.prompt).cast("i")


def parse_body(content: bytes) -> dict[str, Any]:
    """Decode a JSON object. A null field is the same as an absent one."""
    if content.count(b"[") + content.count(b"{") > MAX_BRACKET_COUNT:
        message = f"body has more than {MAX_BRACKET_COUNT} opening brackets and braces"
        raise ApiError(413, "body_too_large", message, "body")
    try:
        body = msgspec.json.decode(content, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        message = f"body must be a JSON object: {error}"
        raise ApiError(400, "invalid_json", message, "body") from None
    return {field: value for field, value in body.items() if value is not None}


def parse_position(field: str, text: str) -> int:
    if not _POSITION.fullmatch(text):
        raise create_value_error(field, "a non-negative integer", text)
    return int(text)


def get_flag(values: dict[str, Any], field: str) -> bool:
    """Return an optional boolean. `field` is a dotted path that ends with its key in `values`."""
    value = values.get(field.rpartition(".")[2])
    if not isinstance(value, bool | None):
        raise create_value_error(field, "a boolean", value)
    return bool(value)


def create_value_error(field: str, expected: str, value: object) -> ApiError:
    message = f"{field} must be {expected}, got {reprlib.repr(value)}"
    return ApiError(400, "invalid_value", message, field)


def check_session_id(session_id: str) -> None:
    if not _SESSION_ID.fullmatch(session_id):
        message = f"session {reprlib.repr(session_id)} does not exist"
        raise ApiError(404, "session_not_found", message)


def check_model(name: object, tokenizer: Tokenizer) -> None:
    if not isinstance(name, str):
        raise create_value_error("model", "a string", name)
    if name != tokenizer.name:
        message = f"model {name[:200]!r} does not exist; this server has {tokenizer.name!r}"
        raise ApiError(404, "model_not_found", message, "model")


async def build_session_request(
    body: dict[str, Any],
    tokenizer: Tokenizer,
    *,
    chat: bool,
    context_length: int,
    tenant: str,
    idempotency_key: str | None,
) -> SessionRequest:
    session_id = _create_session_id(tenant, idempotency_key)
    check_model(body.get("model", tokenizer.name), tokenizer)
    stream_options = body.get("stream_options", {})
    if not isinstance(stream_options, dict):
        raise create_value_error("stream_options", "an object", stream_options)

    parse = partial(parse_generation, body, tokenizer, chat=chat, context_length=context_length)
    try:
        match body.get("prompt"):
            case [int(), *_]:  # Checking token ids holds the GIL, so a thread would gain nothing.
                generation = parse()
            case _:
                generation = await asyncio.to_thread(parse)
    except RequestError as error:
        raise ApiError(400, error.code, error.message, error.field) from None

    metadata = SessionMetadata(
        model=tokenizer.name,
        created=int(time.time()),
        chat=chat,
        stop=generation.stop,
        return_token_ids=get_flag(body, "return_token_ids"),
        include_usage=get_flag(stream_options, "stream_options.include_usage"),
        body_digest=_hash_body(body) if idempotency_key else b"",
    )
    return SessionRequest(
        session_id=session_id,
        tenant=tenant,
        prompt=array("i", generation.prompt).tobytes(),
        sampling=generation.sampling,
        max_tokens=generation.max_tokens,
        stop_token_ids=generation.stop_token_ids,
        metadata=msgspec.msgpack.encode(metadata),
    )


def check_repeated_request(request: SessionRequest, stored_request: SessionRequest) -> None:
    if get_metadata(request).body_digest != get_metadata(stored_request).body_digest:
        message = "Idempotency-Key was already used with a different body; send a new key"
        raise ApiError(400, "idempotency_key_reused", message, "Idempotency-Key")


def _create_session_id(tenant: str, idempotency_key: str | None) -> str:
    if idempotency_key is None:
        return f"sess-{secrets.token_hex(16)}"
    if not 0 < len(idempotency_key) <= MAX_IDEMPOTENCY_KEY_LENGTH:
        expected = f"1 to {MAX_IDEMPOTENCY_KEY_LENGTH} characters long"
        raise create_value_error("Idempotency-Key", expected, len(idempotency_key))
    return "sess-" + hashlib.sha256(f"{tenant}\0{idempotency_key}".encode()).hexdigest()[:32]


def _hash_body(body: dict[str, Any]) -> bytes:
    """Ignore the order of fields, and whether the answer is streamed."""
    canonical_body = body | {"stream": None, "stream_options": None}
    return hashlib.sha256(msgspec.json.encode(canonical_body, order="sorted")).digest()[:16]
