"""Keeps the prompts of the running sessions in a standby's memory.

Prompts are nearly all that a new leader reads. A chunk's key is a digest of its content, so a
prefetched chunk cannot be stale.
"""

import asyncio
import contextlib
import time
from typing import NoReturn

from splitserve.tokenlog.etcd import EtcdClient, EtcdError
from splitserve.tokenlog.etcd_messages import RangeResponse, select_key, select_prefix
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.reader import SnapshotReader
from splitserve.tokenlog.records import (
    BatchRecord,
    DamagedRecordError,
    LeaderRecord,
    decode_record,
)
from splitserve.tokenlog.tail import unpack_tokens

PREFETCH_INTERVAL_S = 0.5
RECENT_BATCH_COUNT = 16  # A generating session has a token in one of these.
IDLE_TIMEOUT_S = 10.0


class PromptPrefetcher:
    def __init__(self, client: EtcdClient, cluster_name: str) -> None:
        self.chunks: dict[bytes, bytes] = {}  # Content by key.
        self._client = client
        self._keys = KeySpace(cluster_name)
        self._seen_times: dict[int, float] = {}  # These two are by tag.
        self._chunk_keys: dict[int, list[bytes]] = {}

    async def run(self) -> NoReturn:
        while True:
            # A leader reads whatever is missing, and reports these errors.
            with contextlib.suppress(EtcdError, DamagedRecordError):
                await self.fetch_prompts()
            self.evict_prompts(time.monotonic() - IDLE_TIMEOUT_S)
            await asyncio.sleep(PREFETCH_INTERVAL_S)

    async def fetch_prompts(self) -> None:
        keys = self._keys
        response = await self._client.send_request(
            "kv/range", select_key(keys.leader), RangeResponse
        )
        if not response.kvs:
            return
        leader = decode_record(keys.leader, response.kvs[0].value, LeaderRecord)
        reader = SnapshotReader(self._client, keys, response.header.revision, self.chunks)
        first_key = keys.get_batch_key(max(leader.sequence - RECENT_BATCH_COUNT, 0))
        (items,) = await reader.read_ranges([select_prefix(keys.batch_prefix) | {"key": first_key}])
        records = (decode_record(item.key, item.value, BatchRecord) for item in items)
        columns = (unpack_tokens(record.token_planes)["tag"].tolist() for record in records)
        tags: set[int] = set().union(*columns)
        self._seen_times |= dict.fromkeys(tags, time.monotonic())
        indexes = await reader.read_indexes(list(tags - self._chunk_keys.keys()))
        chunk_keys = reader.list_chunk_keys(indexes)
        await reader.read_chunks(set().union(*chunk_keys.values()))
        self._chunk_keys |= chunk_keys

    def evict_prompts(self, seen_before: float) -> None:
        for tag in [tag for tag, seen_at in self._seen_times.items() if seen_at < seen_before]:
            del self._seen_times[tag]
            self._chunk_keys.pop(tag, None)
        for key in self.chunks.keys() - set().union(*self._chunk_keys.values()):
            del self.chunks[key]
