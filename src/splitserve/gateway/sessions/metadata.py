"""What a gateway logs with a session, so that every gateway answers for it identically."""

from typing import Any, Literal

import msgspec

from splitserve.model.tools.parser import ToolSettings
from splitserve.protocol.session import SessionRequest, SessionSummary


class MessageSpan(msgspec.Struct, frozen=True, array_like=True):
    """A message whose content is `prefix + prompt_text[start:end] + suffix`."""

    role: str
    prefix: str
    start: int = 0
    end: int = 0
    suffix: str = ""
    other_fields: dict[str, Any] | None = None  # `tool_calls` or `tool_call_id`.


class ResponseMetadata(msgspec.Struct, frozen=True):
    """The part that only the Responses API needs."""

    messages: list[MessageSpan]  # The whole conversation, so earlier responses may expire.
    messages_checksum: int
    has_instructions: bool  # If so, they are the first message.
    previous_response_id: str | None
    background: bool
    store: bool
    max_output_tokens: int | None
    user_metadata: dict[str, str]
    echoed_fields: bytes = b"{}"  # JSON: `tools` and the like, which a response repeats.


class SessionMetadata(msgspec.Struct, frozen=True):
    model: str
    created: int
    chat: bool
    stop: tuple[str, ...]
    return_token_ids: bool
    include_usage: bool
    body_digest: bytes  # Detects an idempotency key that is reused for another request.
    choice_count: int = 1
    response: ResponseMetadata | None = None
    version: Literal[1] = 1
    store: bool = True  # Of a completion. It affects no token, so version 1 readers may skip it.
    prompt_count: int = 1  # Each prompt has an equal number of consecutive choices.
    tools: ToolSettings | None = None

    @property
    def is_stored(self) -> bool:
        """Whether the session is kept once its answer has been delivered."""
        return self.response.store if self.response else self.store


def get_metadata(request: SessionRequest | SessionSummary) -> SessionMetadata:
    return msgspec.msgpack.decode(request.metadata, type=SessionMetadata)


def get_prompt_ids(request: SessionRequest) -> memoryview:
    return memoryview(request.prompt).cast("i")
