"""Reads sessions from the store as of one committed revision."""

import asyncio
import contextlib
import itertools
import logging
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec

from splitserve.tokenlog.chunks import unpack_chunk
from splitserve.tokenlog.entries import StoredSession
from splitserve.tokenlog.keys import KeySpace, hash_session_id, parse_key_suffix
from splitserve.tokenlog.records import (
    ChunkRecord,
    DamagedRecordError,
    HeaderRecord,
    IndexRecord,
    LeaderRecord,
    Segment,
    decode_record,
)
from splitserve.tokenlog.store import Item, KeyRange, LogStore
from splitserve.tokenlog.waiting import retry_operation

logger = logging.getLogger(__name__)

ItemT = TypeVar("ItemT")


def split_sequence(items: Sequence[ItemT], size: int) -> list[Sequence[ItemT]]:
    return [items[offset : offset + size] for offset in range(0, len(items), size)]


@contextlib.contextmanager
def skip_damaged_session() -> Iterator[None]:
    """Log the error instead of raising it, so that one session cannot stop every coordinator."""
    try:
        yield
    except DamagedRecordError as error:
        logger.error("%s; sessions that need it are reported as not found", error)


async def read_current_range(store: LogStore, key_range: KeyRange) -> list[Item]:
    """Read at a recent revision, through any outage."""

    async def read_ranges() -> list[list[Item]]:
        return await store.read_ranges([key_range], await store.get_revision())

    (items,) = await retry_operation(read_ranges)
    return items


async def read_leader_record(store: LogStore) -> LeaderRecord | None:
    key = KeySpace(store.cluster_name).leader
    items = await read_current_range(store, KeyRange.from_key(key))
    return decode_record(key, items[0].value, LeaderRecord) if items else None


class SnapshotReader:
    def __init__(self, store: LogStore, keys: KeySpace, revision: int) -> None:
        self._store = store
        self._keys = keys
        self._revision = revision

    async def read_ranges(
        self, ranges: Iterable[KeyRange], confirm: bool = True
    ) -> list[list[Item]]:
        ranges = list(ranges)
        return await self._store.read_ranges(ranges, self._revision, confirm) if ranges else []

    async def find_tags(self, session_ids: Sequence[str]) -> list[int]:
        results = await self.read_ranges(
            KeyRange.from_prefix(self._keys.get_id_prefix(hash_session_id(session_id)))
            for session_id in session_ids
        )
        newest = (max(items, key=lambda item: item.revision) for items in results if items)
        return [int.from_bytes(parse_key_suffix(item.key)) for item in newest]

    async def read_indexes(self, tags: Sequence[int]) -> dict[int, IndexRecord]:
        results = await self.read_ranges(
            KeyRange.from_key(self._keys.get_index_key(tag)) for tag in tags
        )
        indexes = {}
        for item in itertools.chain(*results):
            with skip_damaged_session():
                index = decode_record(item.key, item.value, IndexRecord)
                indexes[index.tag] = index
        return indexes

    async def read_session_records(
        self, tags: Sequence[int]
    ) -> dict[int, tuple[HeaderRecord, Segment]]:
        """Return the header and the checkpointed output of each intact session."""
        keys, records = self._keys, {}
        results = await self.read_ranges(
            KeyRange.from_prefix(keys.get_session_prefix(t)) for t in tags
        )
        for tag, items in zip(tags, results, strict=True):
            with skip_damaged_session():
                key, output = keys.get_header_key(tag), Segment(tag)
                header = decode_record(key, _get_first_value(key, items), HeaderRecord)
                for item in items[1:]:
                    output.merge_segment(decode_record(item.key, item.value, Segment))
                records[tag] = header, output
        return records

    async def read_sessions(
        self, indexes: Mapping[int, IndexRecord], tail: Mapping[int, Segment]
    ) -> list[StoredSession]:
        """Read sessions from their stored records.

        `tail` has the tokens that were only in batch records at this reader's revision.
        """
        records, prompts = await asyncio.gather(
            self.read_session_records(list(indexes)), self.read_prompts(indexes)
        )
        sessions = []
        for tag, (header, output) in records.items():
            if tag in prompts:
                with skip_damaged_session():
                    if tag in tail:
                        output.merge_segment(tail[tag])
                    sessions.append(assemble_session(header, prompts[tag], output))
        return sessions

    async def read_prompts(self, indexes: Mapping[int, IndexRecord]) -> dict[int, bytes]:
        """Return each intact prompt, by tag."""
        chunk_keys = {
            tag: [self._keys.get_chunk_key(digest) for digest in index.split_digests()]
            for tag, index in indexes.items()
        }
        chunks = await self._read_chunks(list(set().union(*chunk_keys.values())))
        return {
            tag: b"".join(chunks[key] for key in keys)
            for tag, keys in chunk_keys.items()
            if all(key in chunks for key in keys)
        }

    async def _read_chunks(self, keys: list[bytes]) -> dict[bytes, bytes]:
        # Chunks are most of the bytes, and immutable, so one member's intact copy suffices.
        results = await self.read_ranges(map(KeyRange.from_key, keys), confirm=False)
        chunks, damaged_keys = {}, []
        for key, items in zip(keys, results, strict=True):
            try:
                chunks[key] = _decode_chunk(key, items)
            except DamagedRecordError:
                damaged_keys.append(key)
        results = await self.read_ranges(map(KeyRange.from_key, damaged_keys))
        for key, items in zip(damaged_keys, results, strict=True):
            with skip_damaged_session():
                chunks[key] = _decode_chunk(key, items)
        return chunks


def assemble_session(header: HeaderRecord, prompt: bytes, output: Segment) -> StoredSession:
    tag = output.tag
    if output.start:
        raise DamagedRecordError(f"session tag {tag} lacks its first {output.start} tokens")
    request = msgspec.structs.replace(header.request, prompt=prompt)
    if len(output.logprobs) != len(output.token_ids) * request.sampling.logprob_bytes:
        raise DamagedRecordError(
            f"session tag {tag} has {len(output.logprobs)} bytes of log probabilities for "
            f"{len(output.token_ids)} tokens"
        )
    return StoredSession(
        tag,
        request,
        header.cached_token_count,
        output.token_ids,
        output.finish_reason,
        output.logprobs,
    )


def _decode_chunk(key: bytes, items: list[Item]) -> bytes:
    return unpack_chunk(decode_record(key, _get_first_value(key, items), ChunkRecord))


def _get_first_value(expected_key: bytes, items: list[Item]) -> bytes:
    if not items or items[0].key != expected_key:
        raise DamagedRecordError(f"token log record {expected_key.decode()} is missing")
    return items[0].value
