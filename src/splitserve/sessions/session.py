"""One session's tokens and its lifecycle.

    OPENING -> SUBMITTED -> FINISHING -> FINISHED
                 ^   |         ^
                 |   v         |
                STOPPED -------+

A new session starts in OPENING, and one from the log in STOPPED or FINISHED. Every state except
OPENING can also change to DELETED.
"""

from array import array
from enum import Enum, auto
from functools import cached_property
from typing import Self

from splitserve.protocol.session import FinishReason, SessionRequest, hash_request
from splitserve.tokenlog.entries import (
    SessionDeleted,
    SessionFinished,
    SessionOpened,
    StoredSession,
)


class SessionState(Enum):
    OPENING = auto()  # Submitted. Its log entry waits for its group to report the cached prefix.
    SUBMITTED = auto()  # Queued for admission, or running.
    STOPPED = auto()  # Unfinished, and without a client.
    FINISHING = auto()  # Its finish entry is not committed yet.
    FINISHED = auto()
    DELETED = auto()


_TRANSITIONS = {
    SessionState.OPENING: {SessionState.SUBMITTED},
    SessionState.SUBMITTED: {SessionState.STOPPED, SessionState.FINISHING, SessionState.DELETED},
    SessionState.STOPPED: {SessionState.SUBMITTED, SessionState.FINISHING, SessionState.DELETED},
    SessionState.FINISHING: {SessionState.FINISHED, SessionState.DELETED},
    SessionState.FINISHED: {SessionState.DELETED},
    SessionState.DELETED: set[SessionState](),
}


class InvalidTransitionError(Exception):
    pass


class Session:
    """A request and its tokens, including those that the log has yet to commit.

    A transition that must be durable returns its log entry.
    """

    def __init__(self, tag: int, request: SessionRequest) -> None:
        self.tag = tag
        self.request = request
        self.tenant = request.tenant
        self.tokens = array("i", request.prompt)  # The prompt, and then the answer.
        self.prompt_length = len(self.tokens)
        self.max_length = self.prompt_length + request.max_tokens
        self.logprob_bytes = request.sampling.logprob_bytes  # For each token of the answer.
        self.logprobs = bytearray()
        self.cached_token_count = 0
        self.finish_reason: FinishReason | None = None  # Set once it is committed.
        self._state = SessionState.OPENING

    @classmethod
    def from_stored(cls, stored: StoredSession) -> Self:
        session = cls(stored.tag, stored.request)
        session.tokens.extend(stored.token_ids)
        session.logprobs += stored.logprobs
        session.cached_token_count = stored.cached_token_count
        session.finish_reason = stored.finish_reason
        session._state = SessionState.FINISHED if stored.finish_reason else SessionState.STOPPED
        return session

    @property
    def state(self) -> SessionState:
        return self._state

    @property
    def position(self) -> int:
        """The number of generated tokens."""
        return len(self.tokens) - self.prompt_length

    @cached_property
    def request_digest(self) -> bytes:
        return hash_request(self.request)

    def find_token_finish_reason(self) -> FinishReason | None:
        """Return the finish reason that follows from the tokens alone."""
        if self.position and self.tokens[-1] in self.request.stop_token_ids:
            return "stop"
        return "length" if self.position >= self.request.max_tokens else None

    def copy_token_ids(self, end_position: int) -> list[int]:
        return self.tokens[self.prompt_length : self.prompt_length + end_position].tolist()

    def copy_logprobs(self, start_position: int, end_position: int) -> bytearray:
        size = self.logprob_bytes
        return self.logprobs[start_position * size : end_position * size]

    # Transitions

    def complete_opening(self, cached_token_count: int) -> SessionOpened:
        self._change_state(SessionState.SUBMITTED, source=SessionState.OPENING)
        self.cached_token_count = cached_token_count
        return SessionOpened(self.tag, self.request, cached_token_count)

    def stop_generation(self) -> None:
        self._change_state(SessionState.STOPPED)

    def resume_generation(self) -> None:
        self._change_state(SessionState.SUBMITTED, source=SessionState.STOPPED)

    def begin_finish(self, reason: FinishReason) -> SessionFinished:
        self._change_state(SessionState.FINISHING)
        return SessionFinished(self.tag, reason)

    def commit_finish(self, entry: SessionFinished) -> None:
        if self._state is not SessionState.DELETED:  # A deletion may follow it in the log.
            self._change_state(SessionState.FINISHED)
        self.finish_reason = entry.reason

    def begin_deletion(self) -> SessionDeleted:
        self._change_state(SessionState.DELETED)
        return SessionDeleted(self.tag)

    def _change_state(self, target: SessionState, source: SessionState | None = None) -> None:
        if target not in _TRANSITIONS[self._state] or source not in (None, self._state):
            raise InvalidTransitionError(
                f"session {self.request.session_id} cannot change "
                f"from {self._state.name} to {target.name}"
            )
        self._state = target
