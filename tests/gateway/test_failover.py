"""Coordinator faults cost a client time, and never a token."""

import asyncio
import time

import pytest

from splitserve.protocol.session import (
    DeleteSession,
    GetSession,
    SessionUpdate,
    SessionUpdates,
    StaleTermReport,
)
from splitserve.timeouts import DEFAULT_TIMEOUTS
from tests.gateway.fake_coordinator import compute_tokens
from tests.gateway.harness import SEED, TOKEN_COUNT, read_error
from tests.helpers import wait_until

EXPECTED_IDS = compute_tokens(SEED, TOKEN_COUNT)


async def check_remaining_tokens(harness, stream):
    harness.continue_generation()
    await stream.read_to_end()
    assert (stream.token_ids, stream.finish_reason) == (EXPECTED_IDS, "length")


async def test_failover_delivers_tokens_that_were_committed_but_not_sent(harness):
    streams = [await harness.open_stream_at(5) for _ in range(30)]
    harness.fail_over()
    for session in harness.log.sessions.values():
        session.token_ids = EXPECTED_IDS[:8]
    for stream in streams:
        await check_remaining_tokens(harness, stream)


async def test_reconnect_repeats_subscriptions(harness):
    stream = await harness.open_stream_at(5)
    harness.active.drop_connections()
    await check_remaining_tokens(harness, stream)


async def test_new_term_on_the_same_connection_repeats_subscriptions(harness):
    stream = await harness.open_stream_at(5)
    harness.active.subscriptions.clear()
    harness.active.term = 3
    await check_remaining_tokens(harness, stream)


async def test_unanswered_requests_are_repeated(harness):
    deleted_id = (await (await harness.post_completion()).json())["id"]
    harness.active.is_replying = False
    opening = asyncio.create_task(harness.open_stream())
    deletion = asyncio.create_task(harness.fetch_json(f"/v1/sessions/{deleted_id}", "DELETE"))
    await wait_until(lambda: harness.active.subscriptions)
    await wait_until(lambda: harness.active.get_received(DeleteSession))
    harness.fail_over()
    await check_remaining_tokens(harness, await opening)
    assert (await deletion)["deleted"]
    assert len(harness.log.sessions) == 1


async def test_failover_does_not_recreate_a_deleted_session(harness):
    stream = await harness.open_stream_at(5)
    harness.log.sessions.clear()
    harness.fail_over()
    assert (await stream.read_to_end()).error["code"] == "session_not_found"
    assert not harness.log.sessions


async def test_stale_coordinator_is_ignored(harness):
    stream = await harness.open_stream_at(5)
    stale, successor = harness.active, harness.standby
    successor.term = 2
    await wait_until(lambda: successor.subscriptions and not stale.subscriptions)
    [(_, channel)], [connection] = successor.subscriptions, stale.connections
    connection.send_message(SessionUpdates([SessionUpdate(channel, 6, [0], "stop", None)]))

    successor.is_silent = True
    assert "stale term 1" in (await harness.wait_for_coordinator(None))["reason"]
    await wait_until(lambda: StaleTermReport(2) in stale.received)
    assert (await stream.read_to_pause())["position"] == 5
    successor.is_silent = False
    await check_remaining_tokens(harness, stream)


async def test_update_replaces_the_cached_token_count_of_the_snapshot(harness):
    stream = await harness.open_stream_at(5, stream_options={"include_usage": True})
    [(_, channel)], [connection] = harness.active.subscriptions, harness.active.connections
    update = SessionUpdate(channel, 5, [], "stop", None, cached_token_count=3)
    connection.send_message(SessionUpdates([update]))
    usage = (await stream.read_to_end()).chunks[-1]["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] == 3


async def test_gateway_discounts_its_own_pause(harness):
    stream = await harness.open_stream_at(5)
    harness.active.is_silent = True
    await asyncio.sleep(0.05)
    time.sleep(DEFAULT_TIMEOUTS.process_silence_s + 0.5)
    await asyncio.sleep(0.15)
    harness.active.is_silent = False
    await check_remaining_tokens(harness, stream)
    assert not harness.active.get_received(GetSession)


async def test_outage_pauses_streams_and_refuses_requests_after_the_hold(harness):
    stream = await harness.open_stream_at(5)
    harness.active.crash()
    status = await harness.wait_for_coordinator(None)
    assert (status["state"], status["log_leader"]) == ("unavailable", "log-1")
    assert (status["epoch"], status["eviction_count"]) == (3, 1)
    assert status["shards"][0]["workers"] == ["worker-0", "worker-1"]

    start_time = time.monotonic()
    responses = await asyncio.gather(
        harness.send_request("GET", "/health"),
        harness.send_request("GET", f"/v1/sessions/{stream.session_id}"),
        harness.post_completion(),
        harness.post_completion(harness.start_gateway()),  # It has never seen a coordinator.
    )
    assert time.monotonic() - start_time > DEFAULT_TIMEOUTS.request_hold_s - 0.5
    for response in responses:
        assert await read_error(response) == (503, "coordinator_unavailable")
    for _ in range(3):
        assert "no coordinator" in (await stream.read_to_pause())["reason"]

    held = asyncio.create_task(harness.open_stream())
    await asyncio.sleep(0.2)
    harness.fail_over()
    await check_remaining_tokens(harness, stream)
    await check_remaining_tokens(harness, await held)
    assert len(harness.log.sessions) == 2


async def test_resume_without_a_log_quorum_is_refused(harness):
    stream = await harness.open_stream_at(5)
    harness.active.is_replying = False
    harness.active.status.state = "unavailable"
    for path in (f"/v1/sessions/{stream.session_id}/stream", "/health"):
        response = await harness.send_request("GET", path)
        assert await read_error(response) == (503, "redundancy_exhausted")
    await wait_until(lambda: len(harness.active.subscriptions) == 1)


@pytest.mark.parametrize(
    ("status", "code"), [(503, "redundancy_exhausted"), (429, "capacity_exceeded")]
)
async def test_refusal_fails_new_requests_and_pauses_open_streams(harness, status, code):
    stream = await harness.open_stream_at(5)
    harness.standby.refusal_code = code
    harness.fail_over()
    await stream.read_until(lambda chunk: code in chunk.get("reason", ""))
    assert await read_error(await harness.post_completion(stream=True)) == (status, code)
    harness.standby.refusal_code = None
    await check_remaining_tokens(harness, stream)


async def test_duplicated_and_missing_updates_do_not_reach_the_client(harness):
    stream = await harness.open_stream_at(5)
    harness.active.send_update(5, EXPECTED_IDS[3:5])
    harness.active.send_update(8, EXPECTED_IDS[7:8])
    await wait_until(lambda: harness.active.get_received(GetSession))
    await check_remaining_tokens(harness, stream)


async def test_changed_history_ends_the_stream_with_an_error(harness):
    stream = await harness.open_stream_at(5)
    harness.active.send_update(6, [0, 0])
    await stream.read_to_end()
    assert (stream.error["code"], stream.token_ids) == ("token_mismatch", EXPECTED_IDS[:5])


async def test_coordinator_with_another_model_is_refused(harness):
    harness.active.fingerprint = "other"
    assert "--model" in (await harness.wait_for_coordinator(None))["reason"]
    assert await read_error(await harness.post_completion()) == (503, "model_mismatch")
    assert not harness.log.sessions


async def test_cluster_is_degraded_until_the_standby_is_prepared(harness):
    harness.standby.is_warming_up = True
    await harness.wait_for_status(lambda status: status["reason"] == "coordinator-1 is starting")
    harness.standby.is_warming_up = False
    await harness.wait_for_status(lambda status: status["state"] == "healthy")
