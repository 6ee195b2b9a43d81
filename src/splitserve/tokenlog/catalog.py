"""The leader's in-memory index of stored sessions: expiry times, chunk references and sizes."""

import heapq
from collections import Counter
from collections.abc import Callable

import msgspec
import xxhash

from splitserve.protocol.session import SessionRequest
from splitserve.tokenlog.chunks import TOKEN_SIZE
from splitserve.tokenlog.keys import BUCKET_COUNT, hash_session_id
from splitserve.tokenlog.records import IndexRecord, Segment
from splitserve.tokenlog.space import SpaceLedger

EXPIRY_RECHECK_INTERVAL_S = 2.0
MAX_EXPIRY_CHECK_COUNT = 256  # Per call, to bound the time on the event loop.


def hash_user(user: str) -> int:
    return xxhash.xxh32_intdigest(user.encode()) if user else 0


def build_index(
    request: SessionRequest, tag: int = 0, chunk_digests: bytes = b"", log_time: float = 0.0
) -> IndexRecord:
    """Return the index record of a new session. `request` alone determines its sizes."""
    return IndexRecord(
        tag,
        hash_session_id(request.session_id),
        chunk_digests,
        log_time,
        request.tenant,
        header_size=len(msgspec.msgpack.encode(msgspec.structs.replace(request, prompt=b""))),
        prompt_length=len(request.prompt) // TOKEN_SIZE,
        logprob_size=request.sampling.logprob_bytes,
        remaining_token_count=request.max_tokens,
        user_hash=hash_user(request.user),
    )


class Catalog:
    """Starts empty after an election. A background scan completes it while the log serves."""

    def __init__(self, retention_s: float) -> None:
        self.is_complete = False
        self.sessions: dict[int, IndexRecord] = {}
        self.space = SpaceLedger()
        self.retention_s = retention_s
        self._expiry_heap: list[tuple[float, int]] = []
        # One counter per first digest byte, because resizing a single one would block the loop.
        # Unlike a `Counter`, a plain dictionary of bytes is not scanned by the garbage collector.
        self._reference_counts: list[dict[bytes, int]] = [{} for _ in range(BUCKET_COUNT)]
        # The references of version 1 records, which have neither a tenant nor sizes.
        self._unaccounted_counts = Counter[bytes]()
        self._unreferenced_digests: set[bytes] = set()
        # A read that started before a session was removed must not add it again.
        self._absent_tags: set[int] = set()

    def is_known(self, tag: int) -> bool:
        """Return whether `sessions` is authoritative for `tag`."""
        return self.is_complete or tag in self.sessions or tag in self._absent_tags

    def mark_complete(self) -> None:
        self.is_complete = True
        self._absent_tags.clear()

    def record_lookup(self, tag: int, record: IndexRecord | None) -> None:
        """Record what the store holds for `tag`, unless this catalog has newer information."""
        if self.is_known(tag):
            return
        if record:
            self.add_session(record)
        else:
            self._absent_tags.add(tag)

    def add_session(self, record: IndexRecord) -> None:
        self.sessions[record.tag] = record
        heapq.heappush(self._expiry_heap, (record.write_time + self.retention_s, record.tag))
        self.space.add_session(record)
        for chunk_index, digest in enumerate(record.split_digests()):
            counts = self._reference_counts[digest[0]]
            if record.tenant is None:
                self._unaccounted_counts[digest] += 1
            elif counts.get(digest, 0) == self._unaccounted_counts[digest]:
                self.space.add_chunk(record, chunk_index)
            counts[digest] = counts.get(digest, 0) + 1
            self._unreferenced_digests.discard(digest)

    def remove_session(self, tag: int) -> IndexRecord:
        record = self.sessions.pop(tag)
        self.record_lookup(tag, None)
        self.space.remove_session(record)
        for chunk_index, digest in enumerate(record.split_digests()):
            counts = self._reference_counts[digest[0]]
            counts[digest] -= 1
            if record.tenant is None:
                self._unaccounted_counts[digest] -= 1
            elif counts[digest] == self._unaccounted_counts[digest]:
                self.space.remove_chunk(record, chunk_index)
            if counts[digest] == 0:
                del counts[digest], self._unaccounted_counts[digest]
                self._unreferenced_digests.add(digest)
        return record

    def record_checkpoint(self, segment: Segment, log_time: float) -> None:
        record = self.sessions[segment.tag]
        self.space.remove_session(record)
        record.record_checkpoint(segment, log_time)
        self.space.add_session(record)

    def is_referenced(self, digest: bytes) -> bool:
        return digest in self._reference_counts[digest[0]]

    def record_stored_chunk(self, digest: bytes) -> None:
        if not self.is_referenced(digest):
            self._unreferenced_digests.add(digest)

    def pop_unreferenced_digests(self, limit: int) -> list[bytes]:
        if not self.is_complete:  # A session that the scan has not reached may use any chunk.
            return []
        digests = self._unreferenced_digests
        return [digests.pop() for _ in range(min(limit, len(digests)))]

    def pop_expired_tags(
        self, now: float, limit: int, is_in_use: Callable[[int], bool]
    ) -> list[int]:
        """Return up to `limit` expired sessions that are unused. The caller must remove them."""
        heap = self._expiry_heap
        tags: list[int] = []
        for _ in range(MAX_EXPIRY_CHECK_COUNT):
            if not heap or heap[0][0] > now or len(tags) == limit:
                break
            _, tag = heapq.heappop(heap)
            if tag not in self.sessions:
                continue
            expiry_time = self.sessions[tag].write_time + self.retention_s
            if expiry_time > now:
                heapq.heappush(heap, (expiry_time, tag))
            elif is_in_use(tag):
                heapq.heappush(heap, (now + EXPIRY_RECHECK_INTERVAL_S, tag))
            else:
                tags.append(tag)
        return tags
