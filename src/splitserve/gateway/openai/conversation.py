"""Stores a conversation as spans of its prompt, for `previous_response_id`.

The token log already has the prompt, in chunks that a conversation's turns share. A second copy
of the messages would grow with the square of the turn count (journal/gateway-responses-api.md).
"""

import zlib

import msgspec

from splitserve.gateway.errors import ApiError
from splitserve.gateway.sessions.metadata import MessageSpan, ResponseMetadata, get_prompt_ids
from splitserve.model.messages import Message
from splitserve.model.tokenizer import Tokenizer
from splitserve.protocol.session import SessionRequest


def locate_messages(messages: list[Message], prompt_text: str) -> list[MessageSpan]:
    spans, offset = [], 0
    for message in messages:
        content = message["content"]
        stripped = content.strip()  # Many chat templates trim the content.
        start = prompt_text.find(stripped, offset)
        other_fields = {key: message[key] for key in message if key not in ("role", "content")}
        if start < 0 or not stripped:  # A template or a normalizer may have rewritten it.
            span = MessageSpan(message["role"], content)
        else:
            prefix, _, suffix = content.partition(stripped)
            offset = start + len(stripped)
            span = MessageSpan(message["role"], prefix, start, offset, suffix)
        spans.append(msgspec.structs.replace(span, other_fields=other_fields or None))
    return spans


def restore_messages(
    session: SessionRequest, metadata: ResponseMetadata, tokenizer: Tokenizer
) -> list[Message]:
    text = tokenizer.decode_tokens(get_prompt_ids(session))
    messages = [
        {"role": span.role, "content": span.prefix + text[span.start : span.end] + span.suffix}
        | (span.other_fields or {})
        for span in metadata.messages
    ]
    if compute_checksum(messages) != metadata.messages_checksum:
        message = f"session {session.session_id} was stored with a different tokenizer"
        raise ApiError(409, "model_mismatch", message)
    return messages


def compute_checksum(messages: list[Message]) -> int:
    return zlib.crc32(msgspec.msgpack.encode(messages))
