"""The object and the stream events of OpenAI's Responses API.

A stream is the opening events, the events of each token, and the closing events. An event's
`sequence_number` is therefore a function of the log, and the same on every gateway.
"""

from functools import partial

import msgspec

from splitserve.gateway.errors import ApiError, Json
from splitserve.gateway.openai.requests import create_value_error
from splitserve.gateway.openai.response_output import Event, ResponseOutput
from splitserve.gateway.sessions.ids import format_response_id
from splitserve.gateway.sessions.metadata import ResponseMetadata
from splitserve.gateway.sessions.operations import FAILURE_MESSAGE, Choice
from splitserve.gateway.sessions.reader import BATCH_SIZE, SessionReader

_STATUSES = {
    None: "in_progress",
    "stop": "completed",
    "length": "incomplete",
    "cancelled": "cancelled",
    "error": "failed",
}

_encode_json = msgspec.json.Encoder().encode


class ResponseEncoder:
    def __init__(
        self, reader: SessionReader, metadata: ResponseMetadata, instructions: str | None
    ) -> None:
        self._reader = reader
        self._metadata = metadata
        self._instructions = instructions
        self._output = ResponseOutput(reader)
        self._is_closed = False
        self._next_number = 0  # Of the first of `_unsent_events`.
        response = self._build_initial_response()
        self._unsent_events: list[Event] = [
            ("response.created", {"response": response}),
            ("response.in_progress", {"response": response}),
            *self._output.open_output(),
        ]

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
        return response | {"output": self._output.build_items(text, self._get_item_status())}

    async def skip_events(self, starting_after: int) -> None:
        """Make the stream start after the event with this sequence number."""
        reader = self._reader
        while True:
            self._take_events(starting_after + 1 - self._next_number)
            if self._next_number > starting_after:
                return
            if reader.has_unread_tokens:
                token_count = min(starting_after + 1 - self._next_number, BATCH_SIZE)
                await reader.work_queue.run_call(partial(self._read_tokens, token_count))
            elif reader.finish_reason not in (None, "error") and not self._is_closed:
                self._add_closing_events()
            else:
                expected = f"at most the last sequence_number, {self._next_number - 1}"
                raise create_value_error("starting_after", expected, starting_after)

    # EventEncoder

    def encode_start(self, choice: Choice) -> bytes:
        return b"" if self._is_closed else self._encode_events()

    def encode_tokens(self, choice: Choice) -> bytes:
        self._read_tokens(BATCH_SIZE)
        return self._encode_events()

    def encode_status(self, choice: Choice) -> bytes:
        if not (pause_fields := self._reader.get_pause_fields()):
            return b": keepalive\n\n"  # The SDKs accept a comment in a stream without `id:` lines.
        # A pause is not in the log, so it repeats the last sequence number.
        fields = {"position": self._reader.position, **pause_fields}
        return _encode_event("keepalive", fields, self._next_number - 1)

    def encode_finish(self, choice: Choice) -> bytes:
        if not self._is_closed:
            self._add_closing_events()
        return self._encode_events(end_index=-1)

    def encode_end(self) -> bytes:
        return self._encode_events()

    def encode_error(self, error: ApiError) -> bytes:
        # The documented event is flat, but the SDKs raise only if it has an `error` object.
        fields = {"code": error.code, "message": error.message, "param": error.field}
        return _encode_event("error", fields | error.build_body(), self._next_number - 1)

    def _read_tokens(self, max_count: int) -> None:
        end_position = self._reader.position + max_count
        while self._reader.has_unread_tokens and self._reader.position < end_position:
            self._unsent_events += self._output.read_token()

    def _add_closing_events(self) -> None:
        self._is_closed = True
        self._unsent_events += self._output.close_output(self._get_item_status())
        response = self.build_response(self._output.text)
        self._unsent_events.append((f"response.{self._get_item_status()}", {"response": response}))

    def _take_events(self, end_index: int | None) -> list[Event]:
        events = self._unsent_events[:end_index]
        del self._unsent_events[:end_index]
        self._next_number += len(events)
        return events

    def _encode_events(self, end_index: int | None = None) -> bytes:
        first_number = self._next_number
        events = enumerate(self._take_events(end_index), first_number)
        return b"".join([_encode_event(*event, number) for number, event in events])

    def _get_item_status(self) -> str:
        status = _STATUSES[self._reader.finish_reason]
        return "incomplete" if status in ("cancelled", "failed") else status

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
            **msgspec.json.decode(metadata.echoed_fields, type=dict[str, msgspec.Raw]),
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


def _encode_event(event_type: str, fields: Json, sequence_number: int) -> bytes:
    data = _encode_json({"type": event_type, "sequence_number": sequence_number, **fields})
    return b"event: %b\ndata: %b\n\n" % (event_type.encode(), data)
