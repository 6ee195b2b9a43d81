"""Validates and tokenizes a request of the Responses API."""

from typing import Annotated

import msgspec

from splitserve.gateway.errors import Json
from splitserve.gateway.openai.conversation import compute_checksum, locate_messages
from splitserve.gateway.sessions.metadata import ResponseMetadata
from splitserve.model.messages import BaseMessage, Message, TextPart
from splitserve.model.request import Generation, GenerationRequest, TokenLimit, encode_messages
from splitserve.model.request_fields import PartialObject, create_error, parse_object
from splitserve.model.tokenizer import Tokenizer

MAX_METADATA_SIZE = 128 * 1024  # Well below the size of the token log's largest record.

_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "include": ([], ["reasoning.encrypted_content"]),  # The output has no reasoning item.
    "reasoning": ({},),
    "text": ({}, {"format": {"type": "text"}}),
    "truncation": ("disabled",),
}
_UserMetadata = Annotated[  # OpenAI's limits.
    dict[Annotated[str, msgspec.Meta(max_length=64)], Annotated[str, msgspec.Meta(max_length=512)]],
    msgspec.Meta(max_length=16, description="an object with up to 16 strings"),
]


class InputPart(TextPart):
    TYPE_VALUES = ("input_text", "output_text")
    DESCRIPTION = 'an object with type "input_text" or "output_text"'


class InputMessage(BaseMessage[InputPart]):
    IGNORED_FIELDS = frozenset({"type", "id", "status"})


class HistoryReference(PartialObject):
    """The field that the gateway must resolve before it can tokenize the request."""

    previous_response_id: str | None = None


class ResponseRequest(GenerationRequest, kw_only=True):
    PROMPT_FIELD = "input"
    NEUTRAL_VALUES = GenerationRequest.NEUTRAL_VALUES | _NEUTRAL_VALUES

    input: str | Annotated[list[InputMessage], msgspec.Meta(min_length=1)]
    instructions: str = ""
    previous_response_id: str | None = None
    max_output_tokens: TokenLimit | None = None
    background: bool = False
    store: bool = True
    metadata: _UserMetadata = msgspec.field(default_factory=dict)

    def get_token_limit(self) -> tuple[str, int | None]:
        return "max_output_tokens", self.max_output_tokens

    def list_messages(self, history: list[Message]) -> list[Message]:
        messages = [{"role": "system", "content": self.instructions}] if self.instructions else []
        messages += history
        if isinstance(self.input, str):
            return [*messages, {"role": "user", "content": self.input}]
        return messages + [message.format_for_template() for message in self.input]


def parse_response_request(
    body: Json, history: list[Message], tokenizer: Tokenizer, context_length: int
) -> tuple[Generation, ResponseMetadata]:
    """`history` is the conversation of `previous_response_id`. Raises `RequestError`."""
    request = parse_object(body, ResponseRequest)
    messages = request.list_messages(history)
    prompt = encode_messages("input", messages, tokenizer)
    generation = request.build_generation(prompt, tokenizer, context_length)

    metadata = ResponseMetadata(
        messages=locate_messages(messages, tokenizer.decode_tokens(prompt)),
        messages_checksum=compute_checksum(messages),
        has_instructions=bool(request.instructions),
        previous_response_id=request.previous_response_id,
        background=request.background,
        store=request.store,
        max_output_tokens=request.max_output_tokens,
        user_metadata=request.metadata,
    )
    if metadata.background and not metadata.store:
        raise create_error("store", "must be true if background is true")
    if (size := len(msgspec.msgpack.encode(metadata))) > MAX_METADATA_SIZE:
        problem = f"needs {size} bytes of storage beside its tokens, above {MAX_METADATA_SIZE}"
        raise create_error("input", problem)
    return generation, metadata
