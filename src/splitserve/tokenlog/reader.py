"""Reads the log as of one committed revision.

Any member that has applied the revision can answer, and none can answer with stale data. Two must
agree, because a checksum cannot reveal that a damaged member omits a key or returns an old value.
"""

import contextlib
import itertools
import logging
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec

from splitserve.tokenlog.chunks import unpack_chunk
from splitserve.tokenlog.entries import StoredSession
from splitserve.tokenlog.etcd import EtcdClient, ResponseTooLargeError
from splitserve.tokenlog.etcd_messages import (
    MAX_OPERATION_COUNT,
    KeyValue,
    Request,
    TransactionResponse,
    select_key,
    select_prefix,
)
from splitserve.tokenlog.keys import KeySpace, hash_session_id, parse_key_suffix
from splitserve.tokenlog.records import (
    ChunkRecord,
    DamagedRecordError,
    HeaderRecord,
    IndexRecord,
    Segment,
    decode_record,
    verify_record,
)

logger = logging.getLogger(__name__)

READ_HEDGE_DELAY_S = 0.3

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


async def read_current_key(
    client: EtcdClient, key: bytes, min_revision: int = 0
) -> KeyValue | None:
    """Retry until two members that have applied `min_revision` agree on the value of `key`."""

    def is_confirmed(response: TransactionResponse, other: TransactionResponse) -> bool:
        # A member that was paused can answer even a linearizable read from an older revision.
        return response.header.revision >= min_revision and _is_confirmed(response, other)

    request = {"success": [{"request_range": select_key(key)}]}
    response = await client.retry_operation(
        lambda: client.send_confirmed_read("kv/txn", request, TransactionResponse, is_confirmed)
    )
    return next(iter(response.get_ranges()[0]), None)


class SnapshotReader:
    def __init__(
        self, client: EtcdClient, keys: KeySpace, revision: int, chunks: dict[bytes, bytes]
    ) -> None:
        """`chunks` caches the content of prompt chunks by key. The reader adds to it."""
        self._chunks = chunks
        self._client = client
        self._keys = keys
        self._revision = revision

    async def read_ranges(self, selections: Iterable[Request]) -> list[list[KeyValue]]:
        results = []
        for group in split_sequence(list(selections), MAX_OPERATION_COUNT):
            results += await self._read_group(group)
        return results

    async def find_tags(self, session_ids: Sequence[str]) -> list[int]:
        results = await self.read_ranges(
            select_prefix(self._keys.get_id_prefix(hash_session_id(session_id)))
            for session_id in session_ids
        )
        newest = (max(items, key=lambda item: item.mod_revision) for items in results if items)
        return [int.from_bytes(parse_key_suffix(item.key)) for item in newest]

    async def read_indexes(self, tags: Sequence[int]) -> dict[int, IndexRecord]:
        results = await self.read_ranges(select_key(self._keys.get_index_key(tag)) for tag in tags)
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
        results = await self.read_ranges(select_prefix(keys.get_session_prefix(t)) for t in tags)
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
        """`tail` has the tokens that were only in batch records at this reader's revision."""
        records = await self.read_session_records(list(indexes))
        chunk_keys, chunks = self.list_chunk_keys(indexes), self._chunks
        await self.read_chunks(set().union(*chunk_keys.values()))
        sessions = []
        for tag, (header, output) in records.items():
            if all(key in chunks for key in chunk_keys[tag]):
                with skip_damaged_session():
                    if tag in tail:
                        output.merge_segment(tail[tag])
                    prompt = b"".join(chunks[key] for key in chunk_keys[tag])
                    sessions.append(assemble_session(header, prompt, output))
        return sessions

    def list_chunk_keys(self, indexes: Mapping[int, IndexRecord]) -> dict[int, list[bytes]]:
        return {
            tag: [self._keys.get_chunk_key(digest) for digest in index.split_digests()]
            for tag, index in indexes.items()
        }

    async def read_chunks(self, keys: set[bytes]) -> None:
        """Add each intact chunk to the cache."""
        missing_keys = [key for key in keys if key not in self._chunks]
        for group in split_sequence(missing_keys, MAX_OPERATION_COUNT):
            # Chunks are most of the bytes, and immutable, so one member's intact copy suffices.
            results = await self._read_group(list(map(select_key, group)), confirm=False)
            damaged_keys = []
            for key, items in zip(group, results, strict=True):
                try:
                    self._cache_chunk(key, items)
                except DamagedRecordError:
                    damaged_keys.append(key)
            results = await self.read_ranges(map(select_key, damaged_keys))
            for key, items in zip(damaged_keys, results, strict=True):
                with skip_damaged_session():
                    self._cache_chunk(key, items)

    def _cache_chunk(self, key: bytes, items: list[KeyValue]) -> None:
        record = decode_record(key, _get_first_value(key, items), ChunkRecord)
        self._chunks[key] = unpack_chunk(record)

    async def _send_read(self, selections: Sequence[Request], confirm: bool) -> TransactionResponse:
        # A linearizable read makes a follower wait for the revision, instead of refusing it.
        options = {"revision": self._revision, "serializable": not confirm}
        request = {"success": [{"request_range": item | options} for item in selections]}
        if confirm:
            return await self._client.send_confirmed_read(
                "kv/txn", request, TransactionResponse, _is_confirmed, READ_HEDGE_DELAY_S
            )
        return await self._client.send_request(
            "kv/txn", request, TransactionResponse, hedge_delay_s=READ_HEDGE_DELAY_S
        )

    async def _read_group(
        self, selections: Sequence[Request], confirm: bool = True
    ) -> list[list[KeyValue]]:
        """Use one request, and bisect it if its response is too large."""
        try:
            response = await self._send_read(selections, confirm)
        except ResponseTooLargeError:
            if middle := len(selections) // 2:
                first_half = await self._read_group(selections[:middle], confirm)
                return first_half + await self._read_group(selections[middle:], confirm)
            (selection,) = selections
            if "range_end" not in selection or selection.get("keys_only"):
                raise
            (items,) = await self._read_group([selection | {"keys_only": True}])
            results = await self.read_ranges(select_key(item.key) for item in items)
            return [list(itertools.chain(*results))]
        return response.get_ranges()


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


def _is_confirmed(response: TransactionResponse, other: TransactionResponse) -> bool:
    """At most one member is damaged, so proof of damage in `other` also confirms `response`."""
    return response.get_ranges() == other.get_ranges() or (
        _has_damaged_record(other) and not _has_damaged_record(response)
    )


def _has_damaged_record(response: TransactionResponse) -> bool:
    items = itertools.chain(*response.get_ranges())
    return not all(is_intact(item) for item in items if item.value)  # Empty with `keys_only`.


def is_intact(item: KeyValue) -> bool:
    try:
        verify_record(item.key, item.value)
    except DamagedRecordError:
        return False
    return True


def _get_first_value(expected_key: bytes, items: list[KeyValue]) -> bytes:
    if not items or items[0].key != expected_key:
        raise DamagedRecordError(f"token log record {expected_key.decode()} is missing")
    return items[0].value
