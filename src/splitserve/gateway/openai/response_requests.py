"""Validates and tokenizes a request of the Responses API."""

from typing import Annotated

import msgspec

from splitserve.gateway.errors import Json
from splitserve.gateway.openai.conversation import compute_checksum, locate_messages
from splitserve.gateway.sessions.metadata import ResponseMetadata
from splitserve.model import request as fields
from splitserve.model.request import Generation, Message, MessageSyntax
from splitserve.model.request_fields import create_error, get_flag, require_text
from splitserve.model.tokenizer import Tokenizer

MAX_METADATA_SIZE = 128 * 1024  # Well below the size of the token log's largest record.

_INPUT_SYNTAX = MessageSyntax("input", ("input_text", "output_text"), ("type", "id", "status"))
_FIELDS = {"background", "instructions", "max_output_tokens", "previous_response_id"}
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "include": ([], ["reasoning.encrypted_content"]),  # The output has no reasoning item.
    "reasoning": ({},),
    "text": ({}, {"format": {"type": "text"}}),
    "truncation": ("disabled",),
}
_UserMetadata = Annotated[  # OpenAI's limits.
    dict[Annotated[str, msgspec.Meta(max_length=64)], Annotated[str, msgspec.Meta(max_length=512)]],
    msgspec.Meta(max_length=16),
]


def parse_response_request(
    body: Json, history: list[Message], tokenizer: Tokenizer, context_length: int
) -> tuple[Generation, ResponseMetadata]:
    """`history` is the conversation of `previous_response_id`. Raises `RequestError`."""
    fields.check_fields(body, "input", _FIELDS, _NEUTRAL_VALUES)
    messages = [*history, *_parse_input(body["input"])]
    if instructions := require_text("instructions", body.get("instructions", "")):
        messages.insert(0, {"role": "system", "content": instructions})
    prompt = fields.encode_messages("input", messages, tokenizer)
    generation = fields.build_generation(body, "input", prompt, tokenizer, context_length)

    metadata = ResponseMetadata(
        messages=locate_messages(messages, tokenizer.decode_tokens(prompt)),
        messages_checksum=compute_checksum(messages),
        has_instructions=bool(instructions),
        previous_response_id=body.get("previous_response_id"),
        background=get_flag(body, "background"),
        store=get_flag(body, "store", default=True),
        max_output_tokens=body.get("max_output_tokens"),
        user_metadata=_parse_user_metadata(body.get("metadata", {})),
    )
    if metadata.background and not metadata.store:
        raise create_error("store", "must be true if background is true")
    if (size := len(msgspec.msgpack.encode(metadata))) > MAX_METADATA_SIZE:
        problem = f"needs {size} bytes of storage beside its tokens, above {MAX_METADATA_SIZE}"
        raise create_error("input", problem)
    return generation, metadata


def _parse_input(value: object) -> list[Message]:
    if isinstance(value, str):
        return [{"role": "user", "content": value}]
    messages = fields.parse_messages(value, _INPUT_SYNTAX)
    for index, message in enumerate(messages):
        if "name" in message:
            field = f"input[{index}].name"
            raise create_error(field, "is not supported", "unsupported_parameter")
    return messages


def _parse_user_metadata(value: object) -> dict[str, str]:
    try:
        user_metadata: dict[str, str] = msgspec.convert(value, _UserMetadata)
    except msgspec.ValidationError as error:
        raise create_error("metadata", f"is invalid: {error}") from None
    return user_metadata
