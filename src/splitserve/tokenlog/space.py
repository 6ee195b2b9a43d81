"""Accounts for the log's space by tenant, and decides whether a new session fits. Does no I/O.

A session is admitted with a reservation for its longest answer, so no later write needs a check.
See journal/log-space.md.
"""

from collections import Counter, OrderedDict
from typing import NamedTuple

from splitserve.tokenlog.chunks import CHUNK_SIZE, TOKEN_SIZE
from splitserve.tokenlog.keys import DIGEST_SIZE
from splitserve.tokenlog.records import IndexRecord

# The rest of the quota is for batch records, uncompacted revisions and errors of the estimates.
CAPACITY_FRACTION = 0.8
# A tenant may use this multiple of the space that remains free: 75% of the capacity if it is alone.
# Unlike a fixed share, this needs no count of the tenants, and always leaves space for another.
MAX_TENANT_TO_FREE_RATIO = 3
PENDING_TIMEOUT_S = 30.0  # For the reservation of a session that never reaches the log.

# Upper estimates, which include keys and partly filled database pages.
RECORD_OVERHEAD_BYTES = 192
RECORDS_PER_SESSION = 4  # Index, id, header and the last segment.
GENERATED_TOKEN_BYTES = 8


class StoreUsage(NamedTuple):
    """What the store measures. It includes the data of other clusters and applications."""

    used_bytes: int
    quota_bytes: int

    @property
    def capacity_bytes(self) -> float:
        return CAPACITY_FRACTION * self.quota_bytes


class _PendingSession(NamedTuple):
    tenant: str | None
    byte_count: int
    expiry_time: float


class SpaceLedger:
    def __init__(self) -> None:
        self._stored_bytes = 0
        self._reserved_bytes = 0  # For pending sessions, and for the rest of unfinished answers.
        self._tenant_bytes = Counter[str | None]()  # Stored and reserved.
        # By id digest, oldest first: the sessions that are admitted but not yet written.
        self._pending_sessions = OrderedDict[bytes, _PendingSession]()

    def get_used_bytes(self, usage: StoreUsage) -> int:
        """Return the log's size, from both a measurement and an estimate.

        The measurement lags behind a burst, and the estimate lacks other clusters' data.
        """
        return max(usage.used_bytes, self._stored_bytes) + self._reserved_bytes

    def reserve_space(self, index: IndexRecord, usage: StoreUsage, now: float) -> str | None:
        """Reserve space for a new session, or return the reason for its refusal."""
        self._expire_pending_sessions(now)
        self._release_pending_session(index.id_digest)
        byte_count = _estimate_session_bytes(index) + _estimate_remaining_bytes(index)
        byte_count += sum(_estimate_chunk_bytes(index, i) for i in range(_count_chunks(index)))
        free_bytes = usage.capacity_bytes - self.get_used_bytes(usage) - byte_count
        tenant_bytes = self._tenant_bytes[index.tenant]
        if tenant_bytes + byte_count > MAX_TENANT_TO_FREE_RATIO * free_bytes:
            is_full = byte_count > MAX_TENANT_TO_FREE_RATIO * free_bytes
            subject = "the token log" if is_full else "this API key's share of the token log"
            return (
                f"{subject} is full: the prompt and max_tokens need {byte_count:,} bytes, and the "
                f"key's sessions use {tenant_bytes:,}. Space returns as sessions expire or are "
                "deleted"
            )
        pending = _PendingSession(index.tenant, byte_count, now + PENDING_TIMEOUT_S)
        self._pending_sessions[index.id_digest] = pending
        self._add_bytes(index.tenant, 0, byte_count)
        return None

    def add_session(self, index: IndexRecord) -> None:
        """Count all but the prompt's chunks, which the sessions of a tenant share."""
        self._release_pending_session(index.id_digest)
        stored_bytes = _estimate_session_bytes(index)
        self._add_bytes(index.tenant, stored_bytes, _estimate_remaining_bytes(index))

    def remove_session(self, index: IndexRecord) -> None:
        stored_bytes = _estimate_session_bytes(index)
        self._add_bytes(index.tenant, -stored_bytes, -_estimate_remaining_bytes(index))

    def add_chunk(self, index: IndexRecord, chunk_index: int) -> None:
        self._add_bytes(index.tenant, _estimate_chunk_bytes(index, chunk_index), 0)

    def remove_chunk(self, index: IndexRecord, chunk_index: int) -> None:
        self._add_bytes(index.tenant, -_estimate_chunk_bytes(index, chunk_index), 0)

    def _add_bytes(self, tenant: str | None, stored_bytes: int, reserved_bytes: int) -> None:
        self._stored_bytes += stored_bytes
        self._reserved_bytes += reserved_bytes
        self._tenant_bytes[tenant] += stored_bytes + reserved_bytes
        if not self._tenant_bytes[tenant]:
            del self._tenant_bytes[tenant]

    def _release_pending_session(self, id_digest: bytes) -> None:
        if pending := self._pending_sessions.pop(id_digest, None):
            self._add_bytes(pending.tenant, 0, -pending.byte_count)

    def _expire_pending_sessions(self, now: float) -> None:
        while self._pending_sessions:
            id_digest, pending = next(iter(self._pending_sessions.items()))
            if pending.expiry_time > now:
                return
            self._release_pending_session(id_digest)


def _count_chunks(index: IndexRecord) -> int:
    return -(-index.prompt_length * TOKEN_SIZE // CHUNK_SIZE)


def _estimate_chunk_bytes(index: IndexRecord, chunk_index: int) -> int:
    content_bytes = min(index.prompt_length * TOKEN_SIZE - chunk_index * CHUNK_SIZE, CHUNK_SIZE)
    return content_bytes + RECORD_OVERHEAD_BYTES


def _estimate_session_bytes(index: IndexRecord) -> int:
    return (
        RECORDS_PER_SESSION * RECORD_OVERHEAD_BYTES
        + index.header_size
        + _count_chunks(index) * DIGEST_SIZE
        + index.token_count * (GENERATED_TOKEN_BYTES + index.logprob_size)
    )


def _estimate_remaining_bytes(index: IndexRecord) -> int:
    return index.remaining_token_count * (GENERATED_TOKEN_BYTES + index.logprob_size)
