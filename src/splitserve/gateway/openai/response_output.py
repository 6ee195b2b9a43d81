"""The `output` of a response: a message, then one item per tool call, and their stream events."""

from splitserve.gateway.errors import Json
from splitserve.gateway.sessions.ids import format_call_id, format_item_id
from splitserve.gateway.sessions.reader import SessionReader

Event = tuple[str, Json]  # The type and the other fields.


class ResponseOutput:
    """The events are a function of the tokens, because it reads them one at a time."""

    def __init__(self, reader: SessionReader) -> None:
        self.text = ""  # Of the events so far.
        self._reader = reader
        self._session_id = reader.snapshot.request.session_id
        self._message_id = format_item_id(self._session_id)
        self._part_fields = {"item_id": self._message_id, "output_index": 0, "content_index": 0}
        self._item_count = 0  # Of the items that events have added. The last one is open.
        self._unreported_ids: list[int] = []

    def build_items(self, text: str, status: str) -> list[Json]:
        """Return the items of the tokens read so far. `status` is that of the last one."""
        call_count = len(self._reader.tool_calls)
        items = [self._build_call(index) for index in range(call_count)]
        if text or not call_count:
            items.insert(0, self._build_message(text))
        items[-1]["status"] = status
        return items

    def open_output(self) -> list[Event]:
        """With tools, the type of the first item is not yet known."""
        return [] if self._reader.metadata.tools else self._add_message()

    def read_token(self) -> list[Event]:
        text, token_ids = self._reader.read_batch(1)
        self._unreported_ids += token_ids
        return self._append_output(text) if self._reader.metadata.tools else self._append_text(text)

    def close_output(self, status: str) -> list[Event]:
        events = self._append_output(self._reader.flush_text())
        if not self._item_count:
            events += self._add_message()
        events += self._close_item(status)
        if self._unreported_ids:
            self._report_token_ids(events[-1][1])
        return events

    def _append_output(self, text: str) -> list[Event]:
        events = self._append_text(text) if text else []
        for index, name, arguments in self._reader.pop_call_deltas():
            if name is not None:
                events += self._close_item("completed") if self._item_count else ()
                events.append(self._add_item(self._build_call(index) | {"arguments": ""}))
            item_id = format_item_id(self._session_id, index)
            fields = {"item_id": item_id, "output_index": self._item_count - 1, "delta": arguments}
            events.append(
                ("response.function_call_arguments.delta", self._report_token_ids(fields))
            )
        return events

    def _append_text(self, text: str) -> list[Event]:
        events = [] if self._item_count else self._add_message()
        self.text += text
        fields = self._report_token_ids({**self._part_fields, "delta": text, "logprobs": []})
        return [*events, ("response.output_text.delta", fields)]

    def _report_token_ids(self, fields: Json) -> Json:
        if self._reader.metadata.return_token_ids:
            fields["token_ids"] = self._unreported_ids
        self._unreported_ids = []
        return fields

    def _add_message(self) -> list[Event]:
        return [
            self._add_item(self._build_message("") | {"content": []}),
            ("response.content_part.added", {**self._part_fields, "part": _build_part("")}),
        ]

    def _add_item(self, item: Json) -> Event:
        fields = {"output_index": self._item_count, "item": item | {"status": "in_progress"}}
        self._item_count += 1
        return "response.output_item.added", fields

    def _close_item(self, status: str) -> list[Event]:
        output_index, text = self._item_count - 1, self.text
        events: list[Event]
        if output_index == 0 and (text or not self._reader.tool_calls):
            item = self._build_message(text)
            events = [
                ("response.output_text.done", {**self._part_fields, "text": text, "logprobs": []}),
                ("response.content_part.done", {**self._part_fields, "part": _build_part(text)}),
            ]
        else:
            item = self._build_call(output_index - bool(text))
            fields = {"item_id": item["id"], "output_index": output_index}
            fields |= {"name": item["name"], "arguments": item["arguments"]}
            events = [("response.function_call_arguments.done", fields)]
        fields = {"output_index": output_index, "item": item | {"status": status}}
        return [*events, ("response.output_item.done", fields)]

    def _build_message(self, text: str) -> Json:
        return {
            "id": self._message_id,
            "type": "message",
            "role": "assistant",
            "status": "completed",
            "content": [_build_part(text)],
        }

    def _build_call(self, index: int) -> Json:
        call = self._reader.tool_calls[index]
        return {
            "id": format_item_id(self._session_id, index),
            "type": "function_call",
            "status": "completed",
            "call_id": format_call_id(self._session_id, index),
            "name": call.name,
            "arguments": call.arguments,
        }


def _build_part(text: str) -> Json:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": []}
