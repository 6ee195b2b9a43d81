"""Finds a damaged member by comparing hashes of the members' databases.

etcd verifies its write-ahead log, but its database has no checksums. See journal/log-repair.md.
"""

import asyncio
import contextlib
import logging
import statistics
import time
from collections import Counter
from collections.abc import Callable, Mapping
from typing import NamedTuple

import aiohttp
import msgspec

from splitserve.tokenlog.etcd.client import REQUEST_TIMEOUT_S, EtcdClient, EtcdError
from splitserve.tokenlog.etcd.damage_reports import delete_damage_report, write_damage_report
from splitserve.tokenlog.etcd.member.administration import POLL_INTERVAL_S, MemberAdministrator
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.messages import Response, select_key

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 5.0
RECHECK_INTERVAL_S = 0.2
# For a large log, the interval is this multiple of the time that one hash takes.
CHECK_INTERVAL_FACTOR = 100
MAX_CHECK_INTERVAL_S = 300.0
# A compaction between two members' hashes makes them differ once.
MISMATCH_LIMIT = 3
HASH_TIMEOUT_S = 60.0
# A damaged page can make a hash loop forever, so it may take only this multiple of another's time.
HASH_TIMEOUT_FACTOR = 10
LOCAL_READ_TIMEOUT_S = 30.0


class DatabaseHash(msgspec.Struct, frozen=True):
    """Covers every key and value from `compact_revision` up to the requested revision."""

    hash: int = 0
    compact_revision: int = 0


class Comparison(NamedTuple):
    hashes: dict[str, DatabaseHash]  # By member name. A member that fails is missing.
    hash_duration_s: float = 0.0


def find_majority_hash(
    hashes: Mapping[str, DatabaseHash], member_count: int
) -> DatabaseHash | None:
    counts = Counter(hashes.values())
    return next((item for item, count in counts.items() if count > member_count // 2), None)


class IntegrityChecker:
    def __init__(
        self,
        config: MemberConfig,
        administrator: MemberAdministrator,
        cluster: EtcdClient,
        clients: Mapping[str, EtcdClient],
        session: aiohttp.ClientSession,
    ) -> None:
        """`cluster` has every member as an endpoint, and each of `clients` only the named one."""
        self._config = config
        self._administrator = administrator
        self._cluster = cluster
        self._clients = clients
        self._session = session

    async def verify_peers(self) -> bool:
        """Return whether a majority, without this stopped member, has identical databases."""
        for _ in range(MISMATCH_LIMIT):
            hashes, _ = await self._compare_members()
            if len(set(hashes.values())) == 1 and find_majority_hash(hashes, len(self._clients)):
                return True
            await self._prepare_recheck()
        return False

    async def wait_for_damage(self, handle_verified: Callable[[], None]) -> None:
        """Return once a majority has identical databases, and this member's differs or fails.

        `handle_verified` is called whenever this member is in a majority that nobody contradicts.
        """
        name, mismatch_count = self._config.name, 0
        while mismatch_count < MISMATCH_LIMIT:
            async with self._administrator.database_lock:
                if mismatch_count == 0:
                    await self._wait_for_local_member()
                hashes, hash_duration_s = await self._compare_members()
            majority_hash = find_majority_hash(hashes, len(self._clients))
            if majority_hash and hashes.get(name) == majority_hash:
                mismatch_count = 0
                if len(set(hashes.values())) == 1:
                    handle_verified()
                    await delete_damage_report(self._cluster, name)
                interval_s = max(CHECK_INTERVAL_S, CHECK_INTERVAL_FACTOR * hash_duration_s)
                await asyncio.sleep(min(interval_s, MAX_CHECK_INTERVAL_S))
            else:
                mismatch_count = mismatch_count + 1 if majority_hash else 0
                await asyncio.sleep(hash_duration_s)
                await self._prepare_recheck()

    async def report_damage(self, text: str) -> None:
        logger.error("%s", text)
        await write_damage_report(self._cluster, self._config.name, text)

    async def _prepare_recheck(self) -> None:
        await asyncio.sleep(RECHECK_INTERVAL_S)
        await self._administrator.commit_probe()  # etcd cannot hash a compacted revision.

    async def _wait_for_local_member(self) -> None:
        """Give a member that is starting or catching up the time to serve reads."""
        deadline = time.monotonic() + LOCAL_READ_TIMEOUT_S
        while await self._read_revision(self._config.name) is None and time.monotonic() < deadline:
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _compare_members(self) -> Comparison:
        results = await asyncio.gather(*map(self._read_revision, self._clients))
        revisions = {name: item for name, item in zip(self._clients, results, strict=True) if item}
        if len(revisions) <= len(self._clients) // 2:
            return Comparison({})
        # A damaged member can report any revision, but the intact ones reach the median.
        revision = statistics.median_high(revisions.values())
        hashes, durations = {}, []

        async def record_hash(name: str) -> None:
            if revisions[name] < revision:
                await self._read_revision(name)
            start_time = time.monotonic()
            with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                hashes[name] = await self._read_hash(name, revision)
                durations.append(duration_s := time.monotonic() - start_time)
                remaining_s = REQUEST_TIMEOUT_S + HASH_TIMEOUT_FACTOR * duration_s
                timeout.reschedule(asyncio.get_running_loop().time() + remaining_s)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HASH_TIMEOUT_S) as timeout:
                await asyncio.gather(*map(record_hash, revisions))
        return Comparison(hashes, min(durations, default=0.0))

    async def _read_revision(self, name: str) -> int | None:
        """Return a member's current revision.

        The read is linearizable, so the member first applies every committed write.
        """
        try:
            response = await self._clients[name].send_request(
                "kv/range", select_key(b"/"), Response, hedge_delay_s=REQUEST_TIMEOUT_S
            )
        except EtcdError:
            return None
        return response.header.revision

    async def _read_hash(self, name: str, revision: int) -> DatabaseHash:
        # On the client port, etcd 3.4 offers this request only through gRPC.
        url = self._config.members[name].peer_url + "/members/hashkv"
        async with self._session.get(url, json={"revision": revision}) as response:
            response.raise_for_status()
            return msgspec.json.decode(await response.read(), type=DatabaseHash)
