"""Reads a session's tokens as text, and formats them as OpenAI responses."""

import asyncio
from typing import Any

from splitserve.gateway.requests import get_metadata, get_prompt_ids
from splitserve.model.tokenizer import Tokenizer
from splitserve.rpc.session_messages import FinishReason, SessionSnapshot

Json = dict[str, Any]

BATCH_SIZE = 256  # Tokens decoded in one turn of the event loop.


class SessionReader:
    """A cursor over `snapshot.token_ids`, which may grow between calls.

    Decoding always starts at position 0. The text and the position of a stop string are then
    functions of the log alone, and the same on every gateway and after every resume.
    """

    def __init__(self, snapshot: SessionSnapshot, tokenizer: Tokenizer) -> None:
        self.snapshot = snapshot
        self.metadata = get_metadata(snapshot.request)
        self.position = 0
        self._decoder = tokenizer.create_decoder(self.metadata.stop)
        self._header = {
            "id": snapshot.request.session_id,
            "object": "chat.completion.chunk" if self.metadata.chat else "text_completion",
            "created": self.metadata.created,
            "model": self.metadata.model,
            "seed": snapshot.request.sampling.seed,
        }

    @property
    def has_unread_tokens(self) -> bool:
        # The coordinator knows no text, so the log may have tokens after a stop string.
        return self.position < len(self.snapshot.token_ids) and not self._decoder.stopped

    @property
    def finish_reason(self) -> FinishReason | None:
        """Valid once there are no unread tokens."""
        return "stop" if self._decoder.stopped else self.snapshot.finish_reason

    def read_batch(self, max_count: int = BATCH_SIZE) -> tuple[str, list[int]]:
        token_ids = self.snapshot.token_ids[self.position : self.position + max_count]
        text = ""
        for count, token_id in enumerate(token_ids, 1):
            text += self._decoder.push_token(token_id)
            if self._decoder.stopped:
                del token_ids[count:]
                break
        self.position += len(token_ids)
        return text, token_ids

    async def read_text(self, end_position: int | None = None) -> str:
        """Advance to `end_position`, or as far as the session goes."""
        end_position = self.snapshot.request.max_tokens if end_position is None else end_position
        text = ""
        while self.has_unread_tokens and self.position < end_position:
            text += self.read_batch(min(BATCH_SIZE, end_position - self.position))[0]
            if self.has_unread_tokens:
                await asyncio.sleep(0)
        return text

    def build_chunk(self, text: str, token_ids: list[int]) -> Json:
        choice: Json = {"index": 0, "logprobs": None, "finish_reason": None}
        if self.metadata.chat:
            choice["delta"] = {"content": text}
        else:
            choice["text"] = text
        if self.metadata.return_token_ids:
            choice["token_ids"] = token_ids
        return {**self._header, "position": self.position, "choices": [choice]}

    def build_waiting_chunk(self) -> Json:
        chunk = self.build_chunk("", [])
        # A paused chunk reports the last delivered position, so it follows the replayed tokens.
        if self.snapshot.pause_reason is not None and not self.has_unread_tokens:
            chunk |= {"status": "paused", "reason": self.snapshot.pause_reason}
        return chunk

    def build_first_chunk(self) -> Json:
        chunk = self.build_waiting_chunk()
        if self.position == 0:
            self._add_opening_fields(chunk)
        return chunk

    def build_final_chunk(self, text: str, token_ids: list[int]) -> Json:
        """Append the text that the decoder held back, and set `finish_reason`."""
        chunk = self.build_chunk(text + self._decoder.flush_text(), token_ids)
        chunk["choices"][0]["finish_reason"] = self.finish_reason
        return chunk

    def build_usage_chunk(self) -> Json:
        return self.build_chunk("", []) | {"choices": [], "usage": self._build_usage()}

    def build_completion(self, text: str) -> Json:
        """Return the response to a request without `stream`."""
        completion = self.build_final_chunk(text, self.snapshot.token_ids[: self.position])
        self._add_opening_fields(completion)
        if self.metadata.chat:
            completion["object"] = "chat.completion"
            choice = completion["choices"][0]
            choice["message"] = choice.pop("delta")
        return completion | {"usage": self._build_usage()}

    def build_summary(self) -> Json:
        if self.finish_reason is not None:
            status = "cancelled" if self.finish_reason == "cancelled" else "completed"
        else:
            status = "running" if self.snapshot.pause_reason is None else "paused"
        return self._header | {
            "object": "session",
            "status": status,
            "reason": self.snapshot.pause_reason if status == "paused" else None,
            "position": self.position,
            "finish_reason": self.finish_reason,
            "usage": self._build_usage(),
        }

    def _add_opening_fields(self, chunk: Json) -> None:
        choice = chunk["choices"][0]
        if self.metadata.chat:
            choice["delta"]["role"] = "assistant"
        if self.metadata.return_token_ids:
            parent = chunk if self.metadata.chat else choice  # As in vLLM.
            parent["prompt_token_ids"] = get_prompt_ids(self.snapshot.request).tolist()

    def _build_usage(self) -> Json:
        prompt_length = len(get_prompt_ids(self.snapshot.request))
        return {
            "prompt_tokens": prompt_length,
            "completion_tokens": self.position,
            "total_tokens": prompt_length + self.position,
            "prompt_tokens_details": {"cached_tokens": self.snapshot.cached_token_count},
        }
