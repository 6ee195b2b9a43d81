"""Elects a coordinator by compare-and-swap. Timing affects only liveness, never safety."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass

from splitserve.tokenlog.etcd import EtcdClient
from splitserve.tokenlog.etcd_messages import RangeResponse, Request, select_key
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.records import LeaderRecord, StateRecord, decode_record
from splitserve.tokenlog.transaction import FencedTransaction, LeadershipLostError

TAKEOVER_TIMEOUT_S = 0.7
POLL_INTERVAL_S = 0.025
# A longer interval between two polls means that etcd or this process stalled. The leader may have
# been unable to write meanwhile, so the excess does not count towards the timeout.
MAX_COUNTED_INTERVAL_S = 0.15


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


async def win_election(
    client: EtcdClient,
    cluster_name: str,
    node_name: str,
    should_preempt: Callable[[], bool] = lambda: False,
) -> Leadership:
    """Become the leader of `cluster_name`, once its leader is silent or `should_preempt` holds."""
    keys = KeySpace(cluster_name)
    while True:
        previous = await _wait_for_leader_timeout(client, keys, should_preempt)
        record = LeaderRecord(
            cluster_id=previous.cluster_id if previous else secrets.token_hex(8),
            node_name=node_name,
            nonce=secrets.randbits(63),
            epoch=previous.epoch + 1 if previous else 1,
            sequence=previous.sequence + 1 if previous else 0,
        )
        with contextlib.suppress(LeadershipLostError):
            revision = await FencedTransaction(keys.leader, previous, record).commit(client)
            state = await _read_state(client, keys, revision)
            return Leadership(keys, record, revision, state, previous.nonce if previous else None)


async def _wait_for_leader_timeout(
    client: EtcdClient, keys: KeySpace, should_preempt: Callable[[], bool]
) -> LeaderRecord | None:
    """Return the leader record once it has stopped changing, or None at once for a new log."""
    last_observation = None
    last_poll_time = unchanged_s = 0.0
    while True:
        response = await _read_range(client, select_key(keys.leader))
        if not response.kvs:
            return None
        # On every poll, so that a standby of another format version fails before it is needed.
        record = decode_record(keys.leader, response.kvs[0].value, LeaderRecord)
        now = time.monotonic()
        # A new Raft term means that etcd had no leader for a while, so it restarts the timeout.
        observation = (response.kvs[0].mod_revision, response.header.raft_term)
        if observation == last_observation:
            unchanged_s += min(now - last_poll_time, MAX_COUNTED_INTERVAL_S)
        else:
            unchanged_s = 0.0
        if unchanged_s >= TAKEOVER_TIMEOUT_S or should_preempt():
            return record
        last_observation, last_poll_time = observation, now
        await asyncio.sleep(POLL_INTERVAL_S)


async def _read_state(client: EtcdClient, keys: KeySpace, revision: int) -> bytes | None:
    """Return the cluster state as of the election at `revision`."""
    # A member that was paused can answer even a linearizable read from an older revision.
    while (
        response := await _read_range(client, select_key(keys.state))
    ).header.revision < revision:
        await asyncio.sleep(POLL_INTERVAL_S)
    if not response.kvs:
        return None
    if response.kvs[0].mod_revision > revision:
        raise LeadershipLostError("a later leader has replaced the cluster state")
    return decode_record(keys.state, response.kvs[0].value, StateRecord).cluster_state


async def _read_range(client: EtcdClient, request: Request) -> RangeResponse:
    return await client.retry_operation(
        lambda: client.send_request("kv/range", request, RangeResponse)
    )
