"""Follows the committed log, so that a coordinator has the running sessions before its election.

A new leader still reads which batch records exist, and replays those that the follower lacks.
A follower that lags therefore costs only reads.
"""

import contextlib
from dataclasses import dataclass

import msgspec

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
    SegmentMap,
    StateRecord,
    decode_record,
)
from splitserve.tokenlog.store import Item, KeyRange, LogStore
from splitserve.tokenlog.tail import LogTail
from splitserve.tokenlog.writer import CHECKPOINT_INTERVAL_S

READ_GROUP_SIZE = 32
MAX_SESSIONS_PER_FETCH = 256  # A longer fetch could miss batch records, which are soon deleted.
IDLE_TIMEOUT_S = 2 * CHECKPOINT_INTERVAL_S  # In log time. It exceeds a batch record's lifetime.


@dataclass(slots=True)
class FollowedSession:
    index: IndexRecord
    header: HeaderRecord
    prompt: bytes
    output: Segment
    written_at: float  # In log time.
    compared_end: int = 0  # The follower's tail agrees with `output` up to this position.

    def copy_state(self) -> StoredSession | None:
        """Return None if the records contradict each other. A leader's load reports that."""
        output = msgspec.structs.replace(self.output, token_ids=self.output.token_ids.copy())
        with contextlib.suppress(DamagedRecordError):
            return assemble_session(self.header, self.prompt, output)
        return None

    def append_segment(self, segment: Segment) -> bool:
        """Return False if tokens are missing before `segment`."""
        if segment.start > self.output.end:
            return False
        self.output.merge_segment(segment)
        return True

    def follow_tail(self, segment: Segment) -> bool:
        """Like `append_segment`, without comparing the tokens of earlier calls again."""
        offset, length = self.compared_end - segment.start, len(segment.token_ids)
        remainder = segment.slice_tokens(offset, length) if 0 < offset <= length else segment
        if is_appended := self.append_segment(remainder):
            self.compared_end = segment.start + length
        return is_appended


class LogFollower:
    """Keeps a standby's copy of the log's active sessions.

    Only one of its coroutines may run at a time.

    They raise `StoreError` or `DamagedRecordError`, after which they can be called again.
    """

    def __init__(self, store: LogStore) -> None:
        self.cluster_state: bytes | None = None
        self.sessions: dict[int, FollowedSession] = {}  # By tag: those with recent entries.
        self._store = store
        self._keys = KeySpace(store.cluster_name)
        self._revision = 0
        self._leader: LeaderRecord | None = None
        self._state_epoch = 0  # At which `cluster_state` was read.
        self._batch_keys: list[bytes] = []
        self._tail = LogTail()  # The content of those batch records.

    @property
    def is_log_idle(self) -> bool:
        return not self._batch_keys

    def is_running(self, tag: int) -> bool:
        return tag in self.sessions and not self.sessions[tag].output.finish_reason

    async def fetch_commits(self) -> None:
        """Catch up with a recent revision."""
        keys, self._revision = self._keys, await self._store.get_revision()
        reader = self._create_reader()
        leader_items, first_items = await reader.read_ranges(
            [KeyRange.from_key(keys.leader), KeyRange.from_prefix(keys.batch_prefix, 1, True)]
        )
        if not leader_items:
            return
        leader = decode_record(keys.leader, leader_items[0].value, LeaderRecord)
        if self._leader and not leader.is_descendant_of(self._leader):
            self.sessions, self._batch_keys, self._state_epoch = {}, [], 0
        self._leader = leader
        if not first_items or [first_items[0].key] != self._batch_keys[:1]:
            self._batch_keys, self._tail = [], LogTail()
        if leader.epoch != self._state_epoch:
            await self._fetch_cluster_state(reader, leader.epoch)
        if first_items:
            await self._fetch_batch_records(reader, leader.log_time)
        deadline = leader.log_time - IDLE_TIMEOUT_S
        self.sessions = {t: s for t, s in self.sessions.items() if s.written_at >= deadline}

    async def load_sessions(self, tags: list[int]) -> list[StoredSession]:
        """Return those of `tags` that existed at the last fetch, and follow the unfinished ones."""
        loaded = await self._read_sessions([tag for tag in tags if tag not in self.sessions])
        self.sessions |= {t: item for t, item in loaded.items() if not item.output.finish_reason}
        sessions = (self.sessions.get(tag) or loaded.get(tag) for tag in tags)
        return [stored for item in sessions if item and (stored := item.copy_state())]

    # For a new leader

    def is_same_history(self, leader: LeaderRecord) -> bool:
        """Return whether its state is valid for the term that `leader` has started."""
        known = self._leader
        return known is not None and (known.nonce == leader.nonce or leader.is_descendant_of(known))

    def merge_batch_records(self, keys: list[bytes]) -> tuple[BatchRecord, int]:
        """Return one record that is equivalent to the first of `keys`, and their number."""
        if keys[: len(self._batch_keys)] != self._batch_keys:
            return BatchRecord([], []), 0
        copies = self._tail.copy_segments(segment.tag for segment in self._tail.list_segments())
        return BatchRecord(list(copies.values()), []), len(self._batch_keys)

    def complete_sessions(self, tail: SegmentMap) -> list[FollowedSession]:
        """Return the sessions that the leader's replayed `tail` proves to be current."""
        sessions = []
        for tag, segment in tail.items():
            with contextlib.suppress(DamagedRecordError):  # The session's load reports it.
                session = self.sessions.get(tag)
                if session and segment.token_ids and session.append_segment(segment):
                    sessions.append(session)
        return sessions

    def _create_reader(self) -> SnapshotReader:
        return SnapshotReader(self._store, self._keys, self._revision)

    async def _fetch_cluster_state(self, reader: SnapshotReader, epoch: int) -> None:
        (items,) = await reader.read_ranges([KeyRange.from_key(self._keys.state)])
        for item in items:
            self.cluster_state = decode_record(item.key, item.value, StateRecord).cluster_state
        self._state_epoch = epoch

    async def _fetch_batch_records(self, reader: SnapshotReader, log_time: float) -> None:
        prefix = self._keys.batch_prefix
        start_key = self._batch_keys[-1] + b"\0" if self._batch_keys else prefix
        (items,) = await reader.read_ranges([KeyRange(start_key, KeyRange.from_prefix(prefix).end)])
        self._apply_batch_records(items)
        missing_tags = self._extend_sessions(log_time)
        for tags in split_sequence(missing_tags[:MAX_SESSIONS_PER_FETCH], READ_GROUP_SIZE):
            self.sessions |= await self._read_sessions(list(tags))
        if missing_tags:
            self._extend_sessions(log_time)

    def _apply_batch_records(self, items: list[Item]) -> None:
        for item in items:
            record = decode_record(item.key, item.value, BatchRecord)
            self._tail.apply_records(record)
            self._batch_keys.append(item.key)
            for tag in record.removed_tags:
                self.sessions.pop(tag, None)

    def _extend_sessions(self, log_time: float) -> list[int]:
        """Append the tail to the sessions. Return the tags that need a read first."""
        try:
            segments = self._tail.list_segments()
        except DamagedRecordError:  # The tail is incomplete now, so a leader must not use it.
            self._batch_keys, self._tail = [], LogTail()
            raise
        missing_tags = []
        for segment in segments:
            session = self.sessions.get(segment.tag)
            if session and session.follow_tail(segment):
                session.written_at = log_time
            else:
                missing_tags.append(segment.tag)
        return missing_tags

    async def _read_sessions(self, tags: list[int]) -> dict[int, FollowedSession]:
        if self._leader is None:
            return {}
        reader, sessions = self._create_reader(), {}
        indexes = await reader.read_indexes(tags)
        prompts = await reader.read_prompts(
            {tag: index for tag, index in indexes.items() if tag not in self.sessions}
        )
        for tag, (header, output) in (await reader.read_session_records(list(indexes))).items():
            if session := self.sessions.get(tag):
                session.append_segment(output)
            elif tag in prompts:
                fields = indexes[tag], header, prompts[tag], output, self._leader.log_time
                sessions[tag] = FollowedSession(*fields)
        return sessions
