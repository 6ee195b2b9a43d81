"""The objects and stream chunks of OpenAI's completions and chat completions."""

from collections.abc import AsyncIterator, Collection, Sequence
from functools import partial

import msgspec

from splitserve.gateway.errors import ApiError, Json
from splitserve.gateway.sessions.ids import format_call_id, format_completion_id
from splitserve.gateway.sessions.metadata import get_prompt_ids
from splitserve.gateway.sessions.operations import Choice
from splitserve.gateway.sessions.reader import BATCH_SIZE, SessionReader, count_usage

END_POSITION = "end"  # In the event id of several choices: this choice's final chunk was sent.
LOGPROB_BATCH_SIZE = 16  # Tokens formatted in one turn of the event loop.

_encode_json = msgspec.json.Encoder().encode
_PLACEHOLDER = msgspec.Raw(b"\0")  # JSON has no other null byte.


class CompletionEncoder:
    """Encodes only data events: stock OpenAI clients fail on comments and named events here."""

    def __init__(
        self, readers: Sequence[SessionReader], ended_indices: Collection[int] = ()
    ) -> None:
        """`readers` has one reader per choice."""
        self._readers = readers
        self._ended_indices = set(ended_indices)
        self._metadata = metadata = readers[0].metadata
        request = readers[0].snapshot.request
        self._header = {
            "id": format_completion_id(request.session_id, len(readers)),
            "object": "chat.completion.chunk" if metadata.chat else "text_completion",
            "created": metadata.created,
            "model": metadata.model,
            "seed": request.sampling.seed,
        }
        for reader in readers:  # A resumed stream omits the calls before its position.
            reader.pop_call_deltas()
        self._templates = [self._build_template(index) for index in range(len(readers))]

    async def encode_completion(self, texts: Sequence[str]) -> AsyncIterator[bytes]:
        """Yield `build_completion` with its log probabilities, which can exceed 100 MB."""
        first_part, *parts = _encode_json(self.build_completion(texts)).split(b"\0")
        yield first_part
        for reader, part in zip(self._readers, parts, strict=True):
            async for logprobs in _encode_logprobs(reader):
                yield logprobs
            yield part

    def build_completion(self, texts: Sequence[str]) -> Json:
        """Return the response to a request without `stream`. Any `logprobs` is a placeholder."""
        choices = []
        for index, reader in enumerate(self._readers):
            token_ids = reader.snapshot.token_ids[: reader.position]
            chunk = self._build_final_chunk(index, texts[index], token_ids)
            self._add_opening_fields(chunk)
            if reader.logprob_formatter:
                chunk["choices"][0]["logprobs"] = _PLACEHOLDER
            choices += chunk["choices"]
        if self._metadata.chat:
            chunk["object"] = "chat.completion"
            for choice in choices:
                message = choice["message"] = choice.pop("delta")
                for call in message.get("tool_calls", ()):
                    del call["index"]
                    message["content"] = message["content"] or None
        usage = self._build_usage()
        return chunk | {"position": usage["completion_tokens"], "choices": choices, "usage": usage}

    def build_summary(self) -> Json:
        """Summarize the session's choices.

        The status is that of the first choice that has not completed, if there is one.
        """
        choices = [_summarize_choice(reader) for reader in self._readers]
        status = min(choices, key=lambda c: (bool(c["finish_reason"]), c["status"] == "completed"))
        usage = self._build_usage()
        totals = {"position": usage["completion_tokens"], "usage": usage, "choices": choices}
        return self._header | {"object": "session"} | status | totals

    # EventEncoder

    def encode_start(self, choice: Choice) -> bytes:
        chunk = self._build_status_chunk(choice)
        if choice.reader.position == 0:
            self._add_opening_fields(chunk)
        return self._encode_event(chunk)

    def encode_tokens(self, choice: Choice) -> bytes:
        if choice.reader.logprob_formatter or self._metadata.tools:
            return self._encode_tokens_without_template(choice)
        text, token_ids = choice.reader.read_batch()
        position = b"%d" % choice.reader.position
        event_id = position if len(self._templates) == 1 else self._format_event_id()
        template = self._templates[choice.index]
        if self._metadata.return_token_ids:
            return template % (event_id, position, _encode_json(text), _encode_json(token_ids))
        return template % (event_id, position, _encode_json(text))

    def encode_status(self, choice: Choice) -> bytes:
        return self._encode_event(self._build_status_chunk(choice))

    def encode_finish(self, choice: Choice) -> bytes:
        is_last = len(self._ended_indices) == len(self._readers) - 1
        if not is_last:  # So a resumed stream always has a choice, and ends as every stream does.
            self._ended_indices.add(choice.index)
        # The final chunk never has tokens, so it is the same wherever the stream was resumed.
        events = self._encode_event(self._build_final_chunk(choice.index, "", []))
        if is_last and self._metadata.include_usage:
            usage = self._build_usage()
            totals = {"position": usage["completion_tokens"], "choices": [], "usage": usage}
            events += self._encode_event(self._header | totals)
        return events

    def encode_end(self) -> bytes:
        return b"data: [DONE]\n\n"

    def encode_error(self, error: ApiError) -> bytes:
        return b"data: %b\n\n" % _encode_json(error.build_body())

    def _encode_tokens_without_template(self, choice: Choice) -> bytes:
        reader, start = choice.reader, choice.reader.position
        formatter = reader.logprob_formatter
        text, token_ids = reader.read_batch(LOGPROB_BATCH_SIZE if formatter else BATCH_SIZE)
        chunk = self._build_chunk(choice.index, reader.position, text, token_ids)
        self._add_call_deltas(chunk, reader)
        if formatter:
            chunk["choices"][0]["logprobs"] = formatter.format_range(start, reader.position)
        return self._encode_event(chunk)

    def _add_call_deltas(self, chunk: Json, reader: SessionReader) -> None:
        for index, name, arguments in reader.pop_call_deltas():
            call: Json = {"index": index, "function": {"arguments": arguments}}
            if name is not None:
                call_id = format_call_id(reader.snapshot.request.session_id, index)
                call |= {"id": call_id, "type": "function"}
                call["function"]["name"] = name
            chunk["choices"][0]["delta"].setdefault("tool_calls", []).append(call)

    def _encode_event(self, chunk: Json) -> bytes:
        return b"id: %b\ndata: %b\n\n" % (self._format_event_id(), _encode_json(chunk))

    def _format_event_id(self) -> bytes:
        return ",".join(
            END_POSITION if index in self._ended_indices else str(reader.position)
            for index, reader in enumerate(self._readers)
        ).encode()

    def _build_template(self, index: int) -> bytes:
        """Return a token chunk's event with `%b` for its id, position, text and token ids."""
        data = _encode_json(self._build_chunk(index, _PLACEHOLDER, _PLACEHOLDER, _PLACEHOLDER))
        return b"id: %%b\ndata: %b\n\n" % data.replace(b"%", b"%%").replace(b"\0", b"%b")

    def _build_chunk(self, index: int, position: object, text: object, token_ids: object) -> Json:
        choice: Json = {"index": index, "logprobs": None, "finish_reason": None}
        if self._metadata.chat:
            choice["delta"] = {"content": text}
        else:
            choice["text"] = text
        if self._metadata.return_token_ids:
            choice["token_ids"] = token_ids
        return {**self._header, "position": position, "choices": [choice]}

    def _build_status_chunk(self, choice: Choice) -> Json:
        reader = choice.reader
        return self._build_chunk(choice.index, reader.position, "", []) | reader.get_pause_fields()

    def _build_final_chunk(self, index: int, text: str, token_ids: list[int]) -> Json:
        reader = self._readers[index]
        chunk = self._build_chunk(index, reader.position, text + reader.flush_text(), token_ids)
        self._add_call_deltas(chunk, reader)
        chunk["choices"][0] |= _describe_finish(reader)
        return chunk

    def _add_opening_fields(self, chunk: Json) -> None:
        choice = chunk["choices"][0]
        if self._metadata.chat:
            choice["delta"]["role"] = "assistant"
        if self._metadata.return_token_ids:
            parent = chunk if self._metadata.chat else choice  # As in vLLM.
            request = self._readers[choice["index"]].snapshot.request
            parent["prompt_token_ids"] = get_prompt_ids(request).tolist()

    def _build_usage(self) -> Json:
        prompt_length, cached_count, token_count = count_usage(self._readers)
        return {
            "prompt_tokens": prompt_length,
            "completion_tokens": token_count,
            "total_tokens": prompt_length + token_count,
            "prompt_tokens_details": {"cached_tokens": cached_count},
        }


async def _encode_logprobs(reader: SessionReader) -> AsyncIterator[bytes]:
    """Yield a choice's `logprobs`: the list with the alternatives in batches, then the others."""
    formatter = reader.logprob_formatter
    assert formatter is not None
    streamed_name = "content" if reader.metadata.chat else "top_logprobs"
    lists = {name: bytearray() for name in formatter.format_range(0, 0)}

    def encode_batch(start: int) -> None:
        end = min(start + LOGPROB_BATCH_SIZE, reader.position)
        for name, items in formatter.format_range(start, end).items():
            lists[name] += (b"," if start else b"") + _encode_json(items)[1:-1]

    yield b'{"%b":[' % streamed_name.encode()
    for start in range(0, reader.position, LOGPROB_BATCH_SIZE):
        await reader.work_queue.run_call(partial(encode_batch, start))
        yield bytes(lists[streamed_name])
        lists[streamed_name].clear()
    del lists[streamed_name]
    yield b"]%b}" % b"".join(b',"%b":[%b]' % (name.encode(), bytes(lists[name])) for name in lists)


def _describe_finish(reader: SessionReader) -> Json:
    if reader.finish_reason == "cancelled":  # Clients take an unknown reason for a complete answer.
        return {"finish_reason": "length", "stop_reason": "cancelled"}
    if reader.finish_reason == "stop" and reader.tool_calls and reader.tool_calls[-1].is_complete:
        return {"finish_reason": "tool_calls"}
    return {"finish_reason": reader.finish_reason}


def _summarize_choice(reader: SessionReader) -> Json:
    summary = {"position": reader.position, "finish_reason": reader.finish_reason, "reason": None}
    if reader.finish_reason is None:
        return {"status": "running", **summary, **reader.get_pause_fields()}
    statuses = {"cancelled": "cancelled", "error": "failed"}
    return {"status": statuses.get(reader.finish_reason, "completed"), **summary}
