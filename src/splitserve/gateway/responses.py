"""Delivers a session to a client, as server-sent events or as one JSON object."""

import asyncio
import time
from collections.abc import AsyncIterator

import msgspec
from starlette.responses import StreamingResponse

from splitserve.gateway.errors import ApiError, JsonResponse
from splitserve.gateway.reader import Json, SessionReader
from splitserve.gateway.subscription import Subscription

KEEPALIVE_INTERVAL_S = 1.0

_STREAM_HEADERS = {"Cache-Control": "no-store", "X-Accel-Buffering": "no"}
_encode_json = msgspec.json.Encoder().encode


async def wait_for_completion(subscription: Subscription, reader: SessionReader) -> JsonResponse:
    parts = [await reader.read_text()]
    while reader.finish_reason is None:
        await subscription.wait_for_change()
        parts.append(await reader.read_text())
    subscription.finish_session(reader.finish_reason)
    return JsonResponse(reader.build_completion("".join(parts)))


def create_stream(subscription: Subscription, reader: SessionReader) -> StreamingResponse:
    events = _generate_events(subscription, reader)
    return StreamingResponse(events, headers=_STREAM_HEADERS, media_type="text/event-stream")


async def _generate_events(
    subscription: Subscription, reader: SessionReader
) -> AsyncIterator[bytes]:
    """Yield only data events: stock OpenAI clients fail on comments and named events."""
    chunk: Json | None = reader.build_first_chunk()
    try:
        while chunk is not None:
            yield _encode_event(chunk)
            chunk = await _wait_for_chunk(subscription, reader, chunk.get("reason"))
    except ApiError as error:
        yield b"data: %b\n\n" % _encode_json(error.build_body())
        return
    # The final chunk never has tokens, so it is the same wherever the stream was resumed.
    final_chunks = [reader.build_final_chunk("", [])]
    if reader.metadata.include_usage:
        final_chunks.append(reader.build_usage_chunk())
    yield b"".join(map(_encode_event, final_chunks)) + b"data: [DONE]\n\n"


async def _wait_for_chunk(
    subscription: Subscription, reader: SessionReader, reported_pause_reason: str | None
) -> Json | None:
    """Return the next tokens, a change of the pause state or a keepalive; None at the end."""
    if reader.has_unread_tokens:
        await asyncio.sleep(0)  # A long replay must not starve the other streams.
    deadline = time.monotonic() + KEEPALIVE_INTERVAL_S
    while not reader.has_unread_tokens:
        if reader.finish_reason is not None:
            subscription.finish_session(reader.finish_reason)
            return None
        timeout_s = deadline - time.monotonic()
        if timeout_s <= 0 or reader.snapshot.pause_reason != reported_pause_reason:
            return reader.build_waiting_chunk()
        await subscription.wait_for_change(timeout_s)
    return reader.build_chunk(*reader.read_batch())


def _encode_event(chunk: Json) -> bytes:
    return b"id: %d\ndata: %b\n\n" % (chunk["position"], _encode_json(chunk))
