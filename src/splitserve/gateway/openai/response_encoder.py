"""The object and the stream events of OpenAI's Responses API.

A stream is four opening events, one delta per token, and the closing events. An event's
`sequence_number` is therefore a function of the log, and the same on every gateway.
"""

from functools import cached_property

import msgspec

from splitserve.gateway.errors import ApiError, Json
from splitserve.gateway.openai.requests import create_value_error
from splitserve.gateway.sessions.ids import format_response_id
from splitserve.gateway.sessions.metadata import ResponseMetadata
from splitserve.gateway.sessions.operations import FAILURE_MESSAGE, Choice
from splitserve.gateway.sessions.reader import BATCH_SIZE, SessionReader

_OPENING_EVENT_COUNT = 4
_STATUSES = {
    None: "in_progress",
    "stop": "completed",
    "length": "incomplete",
    "cancelled": "cancelled",
    "error": "failed",
}

_Event = tuple[str, Json]  # The type and the other fields.
_encode_json = msgspec.json.Encoder().encode


class ResponseEncoder:
    def __init__(
        self, reader: SessionReader, metadata: ResponseMetadata, instructions: str | None
    ) -> None:
        self._reader = reader
        self._metadata = metadata
        self._instructions = instructions
        self._text_parts: list[str] = []
        self._next_number = 0
        self._item_id = format_response_id(reader.snapshot.request.session_id, "msg_")
        self._part_fields = {"item_id": self._item_id, "output_index": 0, "content_index": 0}

    def build_response(self, text: str) -> Json:
        """Return the current state, given the `text` of every token."""
        reader = self._reader
        status = _STATUSES[reader.finish_reason]
        response = self._build_initial_response() | {"status": status}
        if reader.finish_reason is not None:
            text += reader.flush_text()
            response["usage"] = self._build_usage()
        if status == "incomplete":
            response["incomplete_details"] = {"reason": "max_output_tokens"}
        elif status == "failed":
            response["error"] = {"code": "server_error", "message": FAILURE_MESSAGE}
        if reader.metadata.return_token_ids:
            response["token_ids"] = reader.snapshot.token_ids[: reader.position]
        item_status = "incomplete" if status in ("cancelled", "failed") else status
        return response | {"output": [self._build_item(item_status, [_build_part(text)])]}

    async def skip_events(self, starting_after: int) -> None:
        """Make the stream start after the event with this sequence number."""
        reader = self._reader
        self._next_number = starting_after + 1
        self._text_parts.append(await reader.read_text(self._next_number - _OPENING_EVENT_COUNT))
        event_count = _OPENING_EVENT_COUNT + reader.position
        if reader.finish_reason is not None and not reader.has_unread_tokens:
            event_count += len(self._closing_events)
        if starting_after >= event_count:
            expected = f"at most the last sequence_number, {event_count - 1}"
            raise create_value_error("starting_after", expected, starting_after)

    # EventEncoder

    def encode_start(self, choice: Choice) -> bytes:
        response, item = self._build_initial_response(), self._build_item("in_progress", [])
        events: list[_Event] = [
            ("response.created", {"response": response}),
            ("response.in_progress", {"response": response}),
            ("response.output_item.added", {"output_index": 0, "item": item}),
            ("response.content_part.added", {**self._part_fields, "part": _build_part("")}),
        ]
        return b"".join(map(self._encode_next_event, events[self._next_number :]))

    def encode_tokens(self, choice: Choice) -> bytes:
        events: list[bytes] = []
        while self._reader.has_unread_tokens and len(events) < BATCH_SIZE:
            events.append(self._encode_next_event(self._append_text(*self._reader.read_batch(1))))
        return b"".join(events)

    def encode_status(self, choice: Choice) -> bytes:
        if not (pause_fields := self._reader.get_pause_fields()):
            return b": keepalive\n\n"  # The SDKs accept a comment in a stream without `id:` lines.
        # A pause is not in the log, so it repeats the last sequence number.
        fields = {"position": self._reader.position, **pause_fields}
        return _encode_event("keepalive", fields, self._next_number - 1)

    def encode_finish(self, choice: Choice) -> bytes:
        return self._encode_closing_events(len(self._closing_events) - 1)

    def encode_end(self) -> bytes:
        return self._encode_closing_events(len(self._closing_events))

    def encode_error(self, error: ApiError) -> bytes:
        # The documented event is flat, but the SDKs raise only if it has an `error` object.
        fields = {"code": error.code, "message": error.message, "param": error.field}
        return _encode_event("error", fields | error.build_body(), self._next_number - 1)

    @cached_property
    def _closing_events(self) -> list[_Event]:
        """Valid once the last token has been read."""
        held_text = self._reader.flush_text()
        events = [self._append_text(held_text, [])] if held_text else []
        text = "".join(self._text_parts)
        response = self.build_response(text)
        outcome = "completed" if response["status"] == "completed" else "incomplete"
        return [
            *events,
            ("response.output_text.done", {**self._part_fields, "text": text, "logprobs": []}),
            ("response.content_part.done", {**self._part_fields, "part": _build_part(text)}),
            ("response.output_item.done", {"output_index": 0, "item": response["output"][0]}),
            (f"response.{outcome}", {"response": response}),
        ]

    def _encode_closing_events(self, end_index: int) -> bytes:
        start_index = self._next_number - _OPENING_EVENT_COUNT - self._reader.position
        return b"".join(map(self._encode_next_event, self._closing_events[start_index:end_index]))

    def _append_text(self, text: str, token_ids: list[int]) -> _Event:
        self._text_parts.append(text)
        fields = {**self._part_fields, "delta": text, "logprobs": []}
        if self._reader.metadata.return_token_ids:
            fields["token_ids"] = token_ids
        return "response.output_text.delta", fields

    def _encode_next_event(self, event: _Event) -> bytes:
        self._next_number += 1
        return _encode_event(*event, self._next_number - 1)

    def _build_initial_response(self) -> Json:
        session, metadata = self._reader.snapshot.request, self._metadata
        return {
            "id": format_response_id(session.session_id),
            "object": "response",
            "created_at": self._reader.metadata.created,
            "model": self._reader.metadata.model,
            "status": "in_progress",
            "output": [],
            "usage": None,
            "error": None,
            "incomplete_details": None,
            "instructions": self._instructions,
            "previous_response_id": metadata.previous_response_id,
            "background": metadata.background,
            "store": metadata.store,
            "metadata": metadata.user_metadata,
            "max_output_tokens": metadata.max_output_tokens,
            "temperature": session.sampling.temperature,
            "top_p": session.sampling.top_p,
            "seed": session.sampling.seed,
            "text": {"format": {"type": "text"}},
            "truncation": "disabled",
            "tools": [],
            "tool_choice": "none",
            "parallel_tool_calls": False,
        }

    def _build_item(self, status: str, content: list[Json]) -> Json:
        return {
            "id": self._item_id,
            "type": "message",
            "role": "assistant",
            "status": status,
            "content": content,
        }

    def _build_usage(self) -> Json:
        reader = self._reader
        cached_count = reader.snapshot.cached_token_count
        return {
            "input_tokens": reader.prompt_length,
            "input_tokens_details": {
                "cached_tokens": cached_count,
                "cache_write_tokens": reader.prompt_length - cached_count,
            },
            "output_tokens": reader.position,
            "output_tokens_details": {"reasoning_tokens": 0},
            "total_tokens": reader.prompt_length + reader.position,
        }


def _build_part(text: str) -> Json:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}


def _encode_event(event_type: str, fields: Json, sequence_number: int) -> bytes:
    data = _encode_json({"type": event_type, "sequence_number": sequence_number, **fields})
    return b"event: %b\ndata: %b\n\n" % (event_type.encode(), data)
