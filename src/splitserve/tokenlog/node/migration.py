"""Copies the logs in etcd to this node's journal. See journal/log-migration.md.

The nodes coordinate through keys in etcd. Once all run this release, one seals the logs, which
makes them immutable. Each node then makes its own copy, so a crash at any point only repeats work.
"""

import asyncio
import contextlib
import itertools
import logging
import shutil
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from typing import NoReturn

from splitserve.tokenlog.etcd.client import EtcdClient
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.messages import (
    KeyValue,
    Request,
    Response,
    compare_revision,
    encode_operation,
    get_prefix_end,
    select_key,
    select_prefix,
    select_range,
)
from splitserve.tokenlog.etcd.reads import read_current_keys, read_selections
from splitserve.tokenlog.etcd.store import scan_cluster_names
from splitserve.tokenlog.etcd.terms import HEARTBEAT_PREFIX, SEAL_KEY
from splitserve.tokenlog.keys import BUCKET_COUNT, KeySpace
from splitserve.tokenlog.node.directory import LogDirectory
from splitserve.tokenlog.quorum.directory import import_log
from splitserve.tokenlog.reader import split_sequence
from splitserve.tokenlog.records import (
    DamagedRecordError,
    LeaderRecord,
    decode_record,
    encode_record,
    verify_record,
)
from splitserve.tokenlog.store import Put
from splitserve.tokenlog.waiting import retry_operation, wait_for_first

logger = logging.getLogger(__name__)

READY_PREFIX = b"/splitserve-migration/ready/"
COPIED_PREFIX = b"/splitserve-migration/copied/"
POLL_INTERVAL_S = 0.2
# In this time, every node must renew its ready key, and no coordinator of 0.1.0 may write.
OBSERVATION_S = 1.0
SPACE_CHECK_INTERVAL_S = 10.0
FREE_SPACE_FACTOR = 2  # Times the size of etcd's database.
RANGES_PER_READ = 32
SESSIONS_PER_RANGE = 64
PAGE_SIZE = 512


class Migration:
    def __init__(self, config: MemberConfig, directory: LogDirectory, client: EtcdClient) -> None:
        self._config = config
        self._directory = directory
        self._client = client

    async def run(self) -> None:
        """Return once every node has a verified copy of every log."""
        await wait_for_first(self._seal_logs(), self._announce_readiness())
        if not self._directory.journal_path.exists():
            await self._copy_logs()
        await self._put_own_key(COPIED_PREFIX)
        logger.info("the copy is verified; waiting for the copies of the other log nodes")
        while not all(await self._read_member_keys(COPIED_PREFIX)):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _announce_readiness(self) -> NoReturn:
        """Write the key that shows this node to be ready for the migration.

        The key is renewed, because a node may stop or return to the previous release.
        """
        while True:
            required_bytes = FREE_SPACE_FACTOR * self._directory.etcd.get_database_size()
            if shutil.disk_usage(self._directory.path).free >= required_bytes:
                await self._put_own_key(READY_PREFIX)
                await asyncio.sleep(POLL_INTERVAL_S)
            else:
                logger.warning("the migration needs %d free bytes in --dir", required_bytes)
                await asyncio.sleep(SPACE_CHECK_INTERVAL_S)

    async def _seal_logs(self) -> None:
        logged_obstacle = None
        while not any(await read_current_keys(self._client, SEAL_KEY)):
            obstacle = await self._attempt_seal()
            if obstacle and obstacle != logged_obstacle:
                logger.info("the log stays on etcd until %s", obstacle)
            logged_obstacle = obstacle

    async def _attempt_seal(self) -> str | None:
        """Return the condition that does not hold, if any."""
        first_marks = await self._read_member_keys(READY_PREFIX)
        leaders = await self._read_version_1_leaders()
        await asyncio.sleep(OBSERVATION_S)
        last_marks = await self._read_member_keys(READY_PREFIX)
        for name, first, last in zip(self._config.members, first_marks, last_marks, strict=True):
            if first == last:
                return f"{name} runs this release and has space for a copy"
        if leaders != await self._read_version_1_leaders():
            return "the coordinators of release 0.1.0 have stopped"
        # Those coordinators ignore the seal, but exit when they read a newer leader record.
        puts = [Put(SEAL_KEY, b"")]
        for item in leaders:
            record = decode_record(item.key, item.value, LeaderRecord)
            puts.append(Put(item.key, encode_record(item.key, record)))
        end_terms = {"request_delete_range": select_prefix(HEARTBEAT_PREFIX)}
        request = {
            "compare": [compare_revision(item.key, item.mod_revision) for item in leaders],
            "success": [*map(encode_operation, puts), end_terms],
        }
        await retry_operation(partial(self._client.send_request, "kv/txn", request, Response))
        return None

    async def _read_version_1_leaders(self) -> list[KeyValue]:
        leaders = []
        for name in await self._list_cluster_names():
            (item,) = await read_current_keys(self._client, KeySpace(name).leader)
            with contextlib.suppress(DamagedRecordError):  # No coordinator can replace it either.
                if item and verify_record(item.key, item.value) == 1:
                    leaders.append(item)
        return leaders

    async def _copy_logs(self) -> None:
        def iterate_items(pages: AsyncIterator[list[KeyValue]]) -> Iterator[tuple[bytes, bytes]]:
            async def read_page() -> list[KeyValue] | None:
                return await anext(pages, None)

            while (
                page := asyncio.run_coroutine_threadsafe(read_page(), loop).result()
            ) is not None:
                yield from ((item.key, item.value) for item in page)

        loop, path = asyncio.get_running_loop(), self._directory.import_path
        self._directory.start_import()
        for name in await self._list_cluster_names():
            logger.info("copying the log of cluster %s from etcd to the journal", name)
            items = iterate_items(self._read_log(KeySpace(name)))
            await asyncio.to_thread(import_log, path, name, items)
        self._directory.install_import()

    async def _read_log(self, keys: KeySpace) -> AsyncIterator[list[KeyValue]]:
        """Yield all items in key order, in small ranges: etcd visits every key of a range."""
        end = get_prefix_end(keys.root)
        index_bounds = [*map(keys.get_index_prefix, range(BUCKET_COUNT)), keys.leader]
        tags = [key[-16:] async for page in self._list_keys(index_bounds) for key in page]
        bounds = [keys.root, *index_bounds, end]
        bounds += [keys.session_prefix + tag for tag in sorted(tags)[::SESSIONS_PER_RANGE]]
        for prefix in (keys.chunk_prefix, keys.id_prefix):
            bounds += [prefix + b"%02x" % bucket for bucket in range(BUCKET_COUNT)]
        async for page in self._list_keys(sorted(bounds)):
            yield await self._read_items(list(map(select_key, page)))

    async def _list_keys(self, bounds: Sequence[bytes]) -> AsyncIterator[Sequence[bytes]]:
        ranges = [select_range(*pair) | {"keys_only": True} for pair in itertools.pairwise(bounds)]
        for group in split_sequence(ranges, RANGES_PER_READ):
            items = await self._read_items(group)
            for page in split_sequence([item.key for item in items], PAGE_SIZE):
                yield page

    async def _read_items(self, selections: Sequence[Request]) -> list[KeyValue]:
        results = await retry_operation(partial(read_selections, self._client, selections))
        return list(itertools.chain(*results))

    async def _list_cluster_names(self) -> list[str]:
        return sorted(await retry_operation(partial(scan_cluster_names, self._client)))

    async def _read_member_keys(self, prefix: bytes) -> list[KeyValue | None]:
        keys = (prefix + name.encode() for name in self._config.members)
        return await read_current_keys(self._client, *keys)

    async def _put_own_key(self, prefix: bytes) -> None:
        request = select_key(prefix + self._config.name.encode())
        await retry_operation(partial(self._client.send_request, "kv/put", request, Response))
