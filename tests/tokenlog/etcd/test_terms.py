"""Fencing and the detection of a vacancy on etcd."""

import asyncio
import random
import time

import pytest

from splitserve.tokenlog.election import TAKEOVER_TIMEOUT_S, win_election
from splitserve.tokenlog.etcd.client import EtcdError
from splitserve.tokenlog.etcd.messages import Response
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.store import LeadershipLostError
from tests.tokenlog.harness import (
    TIMEOUT_S,
    Coordinator,
    create_entry,
    create_tokens,
    run_coordinator,
)


async def test_lost_responses_and_late_duplicates_have_no_effect(store, client, monkeypatch):
    send_request = client.send_request
    generator = random.Random(1)
    writes = []

    async def send_unreliably(path, request, response_type, **options):
        response = await send_request(path, request, response_type, **options)
        if "compare" in request and request not in writes:
            writes.append(request)
            assert not (await send_request(path, generator.choice(writes), response_type)).succeeded
            raise EtcdError("timed out")
        return response

    monkeypatch.setattr(client, "send_request", send_unreliably)
    async with run_coordinator(store) as coordinator:
        assert coordinator.leadership.epoch == 1
        await coordinator.commit_entries(create_entry(1))
        for index in range(20):
            await coordinator.commit_entries(*create_tokens(1, index, index + 1))
        assert await coordinator.load_tokens(1) == list(range(20))


async def test_leader_of_release_0_1_0_is_detected_by_its_leader_record(store, client):
    async def write_leader_record():
        request = {"key": KeySpace(store.cluster_name).leader}
        await client.send_request("kv/put", request, Response, timeout_s=30, hedge_delay_s=30)

    await write_leader_record()
    vacancy = asyncio.create_task(store.wait_for_vacancy())
    for _ in range(20):
        await asyncio.sleep(TAKEOVER_TIMEOUT_S / 10)
        await write_leader_record()
    assert not vacancy.done()
    writer = await store.start_term("node", await asyncio.wait_for(vacancy, TIMEOUT_S))
    await write_leader_record()  # That leader is fenced only by the term's first transaction.
    with pytest.raises(LeadershipLostError):
        await writer.confirm_term()


async def test_standby_does_not_count_its_own_pause(store):
    result = await win_election(store, "node")
    standby = asyncio.create_task(win_election(store, "standby"))
    await asyncio.sleep(0.1)
    time.sleep(TAKEOVER_TIMEOUT_S)
    await asyncio.sleep(0.1)
    coordinator = Coordinator(store, result, 3600)
    await coordinator.commit_entries(create_entry(1))
    for task in (standby, coordinator.task):
        assert task.cancel()
