"""Elects a coordinator by compare-and-swap. Timing affects only liveness, never safety."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from splitserve.tokenlog.etcd import EtcdClient
from splitserve.tokenlog.etcd_messages import RangeResponse, Request, select_key
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.reader import is_intact, read_current_key
from splitserve.tokenlog.records import LeaderRecord, Record, StateRecord, decode_record
from splitserve.tokenlog.transaction import FencedTransaction, LeadershipLostError

TAKEOVER_TIMEOUT_S = 0.7
POLL_INTERVAL_S = 0.025
# A poll that is late by more than this means that etcd or this process stalled. The leader may
# have been unable to write meanwhile, so the excess does not count towards the timeout.
MAX_COUNTED_DELAY_S = 0.125


@dataclass(frozen=True)
class Leadership:
    """The result of an election. It lapses unless `TokenLog.run` starts within the timeout."""

    keys: KeySpace
    record: LeaderRecord
    revision: int
    cluster_state: bytes | None
    previous_nonce: int | None = None

    @property
    def epoch(self) -> int:
        return self.record.epoch

    @property
    def cluster_id(self) -> str:
        return self.record.cluster_id


@dataclass(frozen=True)
class ObservedLeader:
    record: LeaderRecord
    value: bytes  # As stored, which may be in an earlier format version.
    unchanged_s: float  # A lower bound of the time since it was written.


async def win_election(
    client: EtcdClient,
    cluster_name: str,
    node_name: str,
    should_take_over: Callable[[], bool] = lambda: False,
    *,
    min_epoch: int = 1,
) -> Leadership:
    """Become the leader of `cluster_name`, once its leader is silent or `should_take_over()`."""

    def can_replace(leader: ObservedLeader) -> bool:
        is_silent = leader.unchanged_s >= TAKEOVER_TIMEOUT_S
        return is_silent or leader.record.is_collector or should_take_over()

    keys = KeySpace(cluster_name)
    while True:
        previous = await watch_leader(client, keys, can_replace, POLL_INTERVAL_S)
        with contextlib.suppress(LeadershipLostError):
            return await replace_leader(client, keys, previous, node_name, min_epoch=min_epoch)


async def replace_leader(
    client: EtcdClient,
    keys: KeySpace,
    previous: ObservedLeader | None,
    node_name: str,
    *,
    min_epoch: int = 1,
    is_collector: bool = False,
) -> Leadership:
    """Start a term, or raise `LeadershipLostError` if the leader is no longer `previous`."""
    nonce = secrets.randbits(63)
    if previous:
        record = msgspec.structs.replace(
            previous.record,
            node_name=node_name,
            nonce=nonce,
            epoch=max(previous.record.epoch + 1, min_epoch),
            sequence=previous.record.sequence + 1,
            log_time=previous.record.log_time + previous.unchanged_s,
            is_collector=is_collector,
        )
    else:
        record = LeaderRecord(secrets.token_hex(8), node_name, nonce, min_epoch, sequence=0)
    transaction = FencedTransaction(keys.leader, previous.value if previous else None, record)
    transaction.put_record(keys.registration, Record())
    revision = await transaction.commit(client)
    state = await _read_state(client, keys, revision)
    return Leadership(keys, record, revision, state, previous.record.nonce if previous else None)


async def watch_leader(
    client: EtcdClient,
    keys: KeySpace,
    can_replace: Callable[[ObservedLeader], bool],
    poll_interval_s: float,
) -> ObservedLeader | None:
    """Return the leader once `can_replace` holds for it, or None at once for a new log."""
    last_observation = None
    last_poll_time = unchanged_s = 0.0
    while True:
        response = await read_range(client, select_key(keys.leader))
        item = next(iter(response.kvs), None)
        if item is None or not is_intact(item):
            item = await read_current_key(client, keys.leader)
        if item is None:
            return None
        # On every poll, so that a standby of another format version fails before it is needed.
        record = decode_record(keys.leader, item.value, LeaderRecord)
        now = time.monotonic()
        # A new Raft term means that etcd had no leader for a while, so it restarts the timeout.
        observation = (item.mod_revision, response.header.raft_term)
        if observation == last_observation:
            unchanged_s += min(now - last_poll_time, poll_interval_s + MAX_COUNTED_DELAY_S)
        else:
            unchanged_s = 0.0
        leader = ObservedLeader(record, item.value, unchanged_s)
        # A damaged member can return an old record, and would let a candidate replace it.
        if can_replace(leader) and item == await read_current_key(client, keys.leader):
            return leader
        last_observation, last_poll_time = observation, now
        await asyncio.sleep(poll_interval_s)


async def _read_state(client: EtcdClient, keys: KeySpace, revision: int) -> bytes | None:
    """Return the cluster state as of the election at `revision`."""
    item = await read_current_key(client, keys.state, min_revision=revision)
    if item is None:
        return None
    if item.mod_revision > revision:
        raise LeadershipLostError("a later leader has replaced the cluster state")
    return decode_record(keys.state, item.value, StateRecord).cluster_state


async def read_range(client: EtcdClient, request: Request) -> RangeResponse:
    return await client.retry_operation(
        lambda: client.send_request("kv/range", request, RangeResponse)
    )
