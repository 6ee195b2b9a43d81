"""Elects a coordinator through the store's terms. Timing affects only liveness, never safety."""

import asyncio
import contextlib
import secrets
from collections.abc import Callable
from typing import NamedTuple

from splitserve.timeouts import DEFAULT_TIMEOUTS
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.leadership import Candidate, Leadership, decide_leadership
from splitserve.tokenlog.reader import read_leader_record
from splitserve.tokenlog.store import (
    Item,
    KeyRange,
    LeadershipLostError,
    LogStore,
    StoreError,
    StoreWriter,
)
from splitserve.tokenlog.waiting import retry_operation, wait_for_first

TAKEOVER_TIMEOUT_S = DEFAULT_TIMEOUTS.leader_s
TRANSFER_POLL_INTERVAL_S = 0.025
RECORD_POLL_INTERVAL_S = 1.0


class Election(NamedTuple):
    """A won election. Its term lasts until `writer` resigns or is deposed."""

    leadership: Leadership
    writer: StoreWriter


async def win_election(
    store: LogStore,
    node_name: str,
    should_take_over: Callable[[], bool] = lambda: False,
    *,
    min_epoch: int = 1,
) -> Election:
    """Become the leader, once there is no live coordinator or `should_take_over()`."""
    await read_leader_record(store)  # A log of another format version must stay unchanged.
    while True:
        vacant_term = await wait_for_first(
            store.wait_for_vacancy(),
            _wait_for_transfer(should_take_over),
            _wait_for_collector(store),
        )
        candidate = Candidate(node_name, secrets.randbits(63), min_epoch)
        with contextlib.suppress(LeadershipLostError):
            return await replace_leader(store, candidate, vacant_term)


async def replace_leader(
    store: LogStore, candidate: Candidate, vacant_term: int | None
) -> Election:
    """Start a term as `LogStore.start_term` does, and commit its epoch."""

    async def read_records() -> list[list[Item]]:
        try:
            ranges = [KeyRange.from_key(keys.leader), KeyRange.from_key(keys.state)]
            return await store.read_ranges(ranges, writer.revision)
        except StoreError:
            await writer.confirm_term()  # The revision of a deposed writer can expire.
            raise

    keys = KeySpace(store.cluster_name)
    writer = await store.start_term(candidate.node_name, vacant_term)
    try:
        leader, state = (next(iter(items), None) for items in await retry_operation(read_records))
        leadership = decide_leadership(keys, candidate, leader, state)
        await writer.commit_transaction(leadership.build_first_transaction())
    except BaseException:
        writer.resign_leadership()
        raise
    return Election(leadership, writer)


async def _wait_for_transfer(should_take_over: Callable[[], bool]) -> None:
    while not should_take_over():
        await asyncio.sleep(TRANSFER_POLL_INTERVAL_S)


async def _wait_for_collector(store: LogStore) -> None:
    """Return once another cluster's orphan collector leads the log.

    These reads also make a standby of another format version fail before it is needed.
    """
    while not ((leader := await read_leader_record(store)) and leader.is_collector):
        await asyncio.sleep(RECORD_POLL_INTERVAL_S)
