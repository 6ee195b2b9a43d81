"""Reads a session's tokens as text."""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from splitserve.gateway.limits.work_queue import WorkQueue
from splitserve.gateway.sessions.metadata import get_metadata, get_prompt_ids
from splitserve.model.logprobs import LogprobFormatter
from splitserve.model.tokenizer import Tokenizer
from splitserve.protocol.session import FinishReason, SessionSnapshot

BATCH_SIZE = 256  # Tokens decoded in one turn of the event loop.


class CallDelta(NamedTuple):
    call_index: int
    name: str | None  # Only in a call's first delta.
    arguments: str


class TokenUsage(NamedTuple):
    prompt_tokens: int
    cached_tokens: int
    completion_tokens: int


class SessionReader:
    """A cursor over `snapshot.token_ids`, which may grow between calls.

    The result is always that of decoding from position 0. The text and the position of a stop
    string are then functions of the log alone, and the same on every gateway and after a resume.
    """

    def __init__(
        self, snapshot: SessionSnapshot, tokenizer: Tokenizer, work_queue: WorkQueue
    ) -> None:
        self.work_queue = work_queue
        self.snapshot = snapshot
        self.metadata = get_metadata(snapshot.request)
        self.position = 0
        self._decoder = tokenizer.create_decoder(self.metadata.stop, self.metadata.tools)
        self.tool_calls = self._decoder.tool_calls  # It grows as tokens are read.
        self._popped_lengths: dict[int, int] = {}  # Of each call's arguments.
        self.logprob_formatter: LogprobFormatter | None = None
        if snapshot.request.sampling.logprob_bytes:
            self.logprob_formatter = LogprobFormatter(
                tokenizer, snapshot.token_ids, snapshot.logprobs, chat=self.metadata.chat
            )

    @property
    def has_unread_tokens(self) -> bool:
        # The coordinator knows no text, so the log may have tokens after a stop string.
        return self.position < len(self.snapshot.token_ids) and not self._decoder.stopped

    @property
    def is_waiting_for_token(self) -> bool:
        """Every token has been read, and the session is neither paused nor finished."""
        snapshot = self.snapshot
        return self.position == len(snapshot.token_ids) and not (
            snapshot.pause_reason or snapshot.finish_reason or self._decoder.stopped
        )

    @property
    def finish_reason(self) -> FinishReason | None:
        """Valid once there are no unread tokens."""
        return "stop" if self._decoder.stopped else self.snapshot.finish_reason

    @property
    def prompt_length(self) -> int:
        return len(get_prompt_ids(self.snapshot.request))

    def read_batch(self, max_count: int = BATCH_SIZE) -> tuple[str, list[int]]:
        token_ids = self.snapshot.token_ids[self.position : self.position + max_count]
        text, token_count = self._decoder.push_tokens(token_ids)
        self.position += token_count
        return text, token_ids[:token_count]

    async def read_text(self, end_position: int | None = None) -> str:
        """Advance to `end_position`, or as far as the session goes."""
        end_position = self.snapshot.request.max_tokens if end_position is None else end_position
        text = ""
        while self.has_unread_tokens and self.position < end_position:
            read = partial(self.read_batch, min(BATCH_SIZE, end_position - self.position))
            new_text, _ = await self.work_queue.run_call(read)
            text += new_text
        return text

    async def skip_tokens(self, end_position: int | None = None) -> None:
        """Like `read_text`, without the text. A failed gateway's streams all need it at once."""
        if self._decoder.can_stop:
            await self.read_text(end_position)
        else:
            token_ids = self.snapshot.token_ids[self.position : end_position]
            self._decoder.skip_tokens(token_ids)
            self.position += len(token_ids)

    def flush_text(self) -> str:
        """Return the text that the decoder held back. Call it after the last token."""
        return self._decoder.flush_text()

    def pop_call_deltas(self) -> list[CallDelta]:
        """Return what `tool_calls` has gained since the previous call of this method."""
        deltas, lengths = [], self._popped_lengths
        for index in range(max(len(lengths) - 1, 0), len(self.tool_calls)):
            call = self.tool_calls[index]
            if arguments := call.arguments[lengths.get(index, 0) :]:
                deltas.append(CallDelta(index, None if index in lengths else call.name, arguments))
                lengths[index] = len(call.arguments)
        return deltas

    def get_pause_fields(self) -> dict[str, str]:
        # A pause is reported with the last delivered position, so it follows the replayed tokens.
        if self.snapshot.pause_reason is None or self.has_unread_tokens:
            return {}
        return {"status": "paused", "reason": self.snapshot.pause_reason}


def count_usage(readers: Sequence[SessionReader]) -> TokenUsage:
    """Sum the tokens of a completion's choices. As at OpenAI, each prompt counts once."""
    metadata = readers[0].metadata
    prompt_readers = readers[:: metadata.choice_count // metadata.prompt_count]
    return TokenUsage(
        prompt_tokens=sum(reader.prompt_length for reader in prompt_readers),
        cached_tokens=sum(reader.snapshot.cached_token_count for reader in prompt_readers),
        completion_tokens=sum(reader.position for reader in readers),
    )
