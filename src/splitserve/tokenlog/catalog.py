"""The leader's in-memory index of stored sessions: their expiry times and chunk references."""

import heapq
from collections import Counter
from collections.abc import Callable

from splitserve.tokenlog.keys import BUCKET_COUNT
from splitserve.tokenlog.records import IndexRecord

EXPIRY_RECHECK_INTERVAL_S = 2.0
MAX_EXPIRY_CHECK_COUNT = 256  # Per call, to bound the time on the event loop.


class Catalog:
    """Starts empty after an election. A background scan completes it while the log serves."""

    def __init__(self, retention_s: float) -> None:
        self.is_complete = False
        self.sessions: dict[int, IndexRecord] = {}
        self._retention_s = retention_s
        self._expiry_heap: list[tuple[float, int]] = []
        # One counter per first digest byte, because resizing a single one would block the loop.
        self._reference_counts = [Counter[bytes]() for _ in range(BUCKET_COUNT)]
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
        """Record what etcd holds for `tag`, unless this catalog has newer information."""
        if self.is_known(tag):
            return
        if record:
            self.add_session(record)
        else:
            self._absent_tags.add(tag)

    def add_session(self, record: IndexRecord) -> None:
        self.sessions[record.tag] = record
        heapq.heappush(self._expiry_heap, (record.write_time + self._retention_s, record.tag))
        for digest in record.split_digests():
            self._reference_counts[digest[0]][digest] += 1
            self._unreferenced_digests.discard(digest)

    def remove_session(self, tag: int) -> IndexRecord:
        record = self.sessions.pop(tag)
        self.record_lookup(tag, None)
        for digest in record.split_digests():
            counts = self._reference_counts[digest[0]]
            counts[digest] -= 1
            if counts[digest] == 0:
                del counts[digest]
                self._unreferenced_digests.add(digest)
        return record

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
        """The caller must remove the returned sessions."""
        heap = self._expiry_heap
        tags: list[int] = []
        for _ in range(MAX_EXPIRY_CHECK_COUNT):
            if not heap or heap[0][0] > now or len(tags) == limit:
                break
            _, tag = heapq.heappop(heap)
            if tag not in self.sessions:
                continue
            expiry_time = self.sessions[tag].write_time + self._retention_s
            if expiry_time > now:
                heapq.heappush(heap, (expiry_time, tag))
            elif is_in_use(tag):
                heapq.heappush(heap, (now + EXPIRY_RECHECK_INTERVAL_S, tag))
            else:
                tags.append(tag)
        return tags
