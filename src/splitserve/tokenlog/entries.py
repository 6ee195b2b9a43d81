"""What a coordinator appends to the token log, and what it reads back."""

import msgspec

from splitserve.rpc.session_messages import FinishReason, SessionRequest


class Entry(msgspec.Struct, array_like=True, frozen=True, gc=False, tag_field="kind"):
    pass


class SessionOpened(Entry, frozen=True, tag=0):
    tag: int  # Identifies the session in later entries and in KV blocks. Never reused.
    request: SessionRequest
    cached_token_count: int


class TokenAppended(Entry, frozen=True, tag=1):
    tag: int
    position: int  # Includes this token, so the first is 1.
    token_id: int


class SessionFinished(Entry, frozen=True, tag=2):
    tag: int
    reason: FinishReason


class SessionDeleted(Entry, frozen=True, tag=3):
    tag: int


class EpochAdvanced(Entry, frozen=True, tag=4):
    """Raises the epoch by one and replaces the cluster state, which is opaque to the log."""

    epoch: int
    cluster_state: bytes


LogEntry = SessionOpened | TokenAppended | SessionFinished | SessionDeleted | EpochAdvanced


class StoredSession(msgspec.Struct):
    tag: int
    request: SessionRequest
    cached_token_count: int
    token_ids: list[int]
    finish_reason: FinishReason | None
