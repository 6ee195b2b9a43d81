"""Keeps the running sessions and the batch records in a standby's memory.

It holds only what cannot change once it is committed. A new leader still reads which
batch records exist, and from those which sessions do, so a lagging standby costs only reads.
"""

import asyncio
import contextlib
import time
from dataclasses import dataclass, field
from typing import NoReturn

from splitserve.tokenlog.entries import StoredSession
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.reader import SnapshotReader, assemble_session, split_sequence
from splitserve.tokenlog.records import (
    BatchRecord,
    DamagedRecordError,
    HeaderRecord,
    IndexRecord,
    LeaderRecord,
    Segment,
    decode_record,
)
from splitserve.tokenlog.store import KeyRange, LogStore, StoreError
from splitserve.tokenlog.tail import LogTail

PREFETCH_INTERVAL_S = 0.4  # Below the election timeout, so one fetch follows the last commit.
READ_GROUP_SIZE = 64
MAX_SESSIONS_PER_FETCH = 256  # A longer fetch could miss batch records, which are soon deleted.
IDLE_TIMEOUT_S = 10.0


@dataclass(slots=True)
class PrefetchedSession:
    output: Segment  # Its latest tokens. They start at 0 once its stored segments are merged.
    seen_at: float = 0.0
    header: HeaderRecord | None = None
    index: IndexRecord | None = None
    chunk_keys: list[bytes] = field(default_factory=list)


@dataclass(slots=True)
class PrefetchedRecord:
    record: BatchRecord
    seen_at: float


@dataclass
class PrefetchCache:
    # It is valid only after this leader: a log that is restored from a backup reuses tags and keys.
    leader_nonce: int | None = None
    next_sequence: int = 0
    sessions: dict[int, PrefetchedSession] = field(default_factory=dict)  # By tag.
    chunks: dict[bytes, bytes] = field(default_factory=dict)  # These two are by key.
    records: dict[bytes, PrefetchedRecord] = field(default_factory=dict)

    def apply_tail(self, tail: dict[int, Segment]) -> list[IndexRecord]:
        """Keep only the sessions that the replayed `tail` makes current. Return their indexes."""
        previous, self.sessions, indexes = self.sessions, {}, []
        for tag, segment in tail.items():
            item = previous.get(tag)
            if item is None or item.index is None or not segment.token_ids:
                continue
            has_prompt = all(map(self.chunks.__contains__, item.chunk_keys))
            if has_prompt and item.output.start == 0 and item.output.end >= segment.start:
                with contextlib.suppress(DamagedRecordError):  # The session's load reports it.
                    item.output.merge_segment(segment)
                    self.sessions[tag] = item
                    indexes.append(item.index)
        return indexes

    def pop_session(self, tag: int) -> StoredSession | None:
        """Call this only after `apply_tail`."""
        item = self.sessions.pop(tag, None)
        if item is None or item.header is None:
            return None
        prompt = b"".join(map(self.chunks.__getitem__, item.chunk_keys))
        with contextlib.suppress(DamagedRecordError):
            return assemble_session(item.header, prompt, item.output)
        return None

    def add_segment(self, segment: Segment, now: float) -> None:
        item = self.sessions.get(segment.tag)
        if item is None:
            item = self.sessions[segment.tag] = PrefetchedSession(segment)
        elif segment.start > item.output.end:  # Records were deleted before they were fetched.
            item.output = segment
        else:
            item.output.merge_segment(segment)
        item.seen_at = now

    def evict_items(self, seen_before: float) -> None:
        self.sessions = {
            t: item for t, item in self.sessions.items() if item.seen_at >= seen_before
        }
        for key in set(self.chunks).difference(*(s.chunk_keys for s in self.sessions.values())):
            del self.chunks[key]
        self.records = {
            key: item for key, item in self.records.items() if item.seen_at >= seen_before
        }


class SessionPrefetcher:
    def __init__(self, store: LogStore) -> None:
        self.cache = PrefetchCache()
        # A fetch can see this standby's own election before the election returns.
        self._previous_cache: PrefetchCache | None = None
        self._store = store
        self._keys = KeySpace(store.cluster_name)

    async def run(self) -> NoReturn:
        while True:
            # A leader reads whatever is missing, and reports these errors.
            with contextlib.suppress(StoreError, DamagedRecordError):
                await self.fetch_sessions()
            for cache in filter(None, (self.cache, self._previous_cache)):
                cache.evict_items(time.monotonic() - IDLE_TIMEOUT_S)
            await asyncio.sleep(PREFETCH_INTERVAL_S)

    def take_cache(self, leader_nonce: int | None) -> PrefetchCache:
        """Return what was fetched during that leader's term, and drop everything else."""
        caches = filter(None, (self.cache, self._previous_cache))
        self.cache, self._previous_cache = PrefetchCache(), None
        return next((item for item in caches if item.leader_nonce == leader_nonce), PrefetchCache())

    async def fetch_sessions(self) -> None:
        store, keys = self._store, self._keys
        revision = await store.get_revision()
        (items,) = await store.read_ranges([KeyRange.from_key(keys.leader)], revision)
        if not items:
            return
        leader = decode_record(keys.leader, items[0].value, LeaderRecord)
        if leader.nonce != self.cache.leader_nonce:
            self._previous_cache = self.cache
            self.cache = PrefetchCache(leader.nonce, chunks=dict(self.cache.chunks))
        reader = SnapshotReader(store, keys, revision, self.cache.chunks)
        await self._fetch_batch_records(reader)
        self.cache.next_sequence = leader.sequence + 1
        sessions = self.cache.sessions.items()
        incomplete_tags = [tag for tag, item in sessions if not item.header or item.output.start]
        for tags in split_sequence(incomplete_tags[:MAX_SESSIONS_PER_FETCH], READ_GROUP_SIZE):
            await self._complete_sessions(reader, await reader.read_indexes(tags))

    async def _fetch_batch_records(self, reader: SnapshotReader) -> None:
        cache, keys = self.cache, self._keys
        first_key = keys.get_batch_key(cache.next_sequence)
        end_key = KeyRange.from_prefix(keys.batch_prefix).end
        (items,) = await reader.read_ranges([KeyRange(first_key, end_key)])
        tail, now = LogTail(), time.monotonic()
        for item in items:
            record = decode_record(item.key, item.value, BatchRecord)
            cache.records[item.key] = PrefetchedRecord(record, now)
            tail.apply_records(record)
            for tag in record.removed_tags:
                cache.sessions.pop(tag, None)
        for segment in tail.list_segments():
            cache.add_segment(segment, now)

    async def _complete_sessions(
        self, reader: SnapshotReader, indexes: dict[int, IndexRecord]
    ) -> None:
        chunk_keys = reader.list_chunk_keys(indexes)
        await reader.read_chunks(set().union(*chunk_keys.values()))
        for tag, (header, output) in (await reader.read_session_records(list(indexes))).items():
            item = self.cache.sessions[tag]
            item.header, item.index, item.chunk_keys = header, indexes[tag], chunk_keys[tag]
            if output.end >= item.output.start:
                output.merge_segment(item.output)
                item.output = output
