"""An answer with `store` false can be resumed until it is delivered, and never after that."""

import asyncio
import socket

import aiohttp
import pytest

from splitserve.client import AsyncClient
from splitserve.gateway.sessions.ids import parse_completion_id
from splitserve.protocol.session import DeleteSession
from tests.gateway.fake_coordinator import compute_tokens
from tests.gateway.harness import SEED, TOKEN_COUNT, read_error
from tests.gateway.helpers import read_event
from tests.helpers import wait_until

MESSAGES = [{"role": "user", "content": "hello"}]


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(
    ("path", "body"),
    [
        ("/v1/chat/completions", {"messages": MESSAGES, "max_tokens": 4}),
        ("/v1/chat/completions", {"messages": MESSAGES, "n": 3, "stop": "b"}),
        ("/v1/completions", {"prompt": "hello", "n": 2}),
        ("/v1/responses", {"input": "hello", "max_output_tokens": 4}),
    ],
)
async def test_session_is_deleted_before_the_response_ends(harness, path, body, is_streamed):
    harness.log.scripted_ids = list(b"abc")
    for store in (False, None):
        fields = body | {"stream": is_streamed, "store": store}
        headers = {"Idempotency-Key": "key"}  # It would be a 400 if the first session remained.
        response = await harness.send_request("POST", path, json=fields, headers=headers)
        assert response.status == 200 and await response.read()
        assert len(harness.log.sessions) == (0 if store is False else body.get("n", 1))


async def test_interrupted_stream_resumes_once(harness):
    url = harness.start_gateway()
    head = await harness.open_stream_at(5, url=url, store=False)
    await harness.stop_gateway(url)
    harness.continue_generation()
    tail = await (await harness.resume_stream(head.session_id, 5)).read_to_end()
    assert head.token_ids + tail.token_ids == compute_tokens(SEED, TOKEN_COUNT)
    for method, suffix in [("GET", ""), ("GET", "/stream"), ("POST", "/cancel")]:
        response = await harness.send_request(method, f"/v1/sessions/{head.session_id}{suffix}")
        assert await read_error(response) == (404, "session_not_found")


async def test_answer_in_the_send_buffer_is_not_delivered(harness):
    head = await harness.open_stream_at(1, store=False, max_tokens=8000)
    head.response.close()
    await wait_until(lambda: not harness.active.subscriptions)
    session = harness.log.sessions[head.session_id]
    session.token_ids, session.finish_reason = compute_tokens(SEED, 8000), "length"
    with socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(("127.0.0.1", int(harness.url.rpartition(":")[2])))
        path = f"/v1/sessions/{head.session_id}/stream"
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        await asyncio.sleep(0.5)
    assert not harness.active.get_received(DeleteSession)
    tail = await (await harness.resume_stream(head.session_id, 1)).read_to_end()
    assert tail.token_ids == session.token_ids[1:]
    assert not harness.log.sessions


async def test_deletion_outlasts_an_outage_and_the_client(harness):
    stream = await harness.open_stream_at(5, store=False)
    harness.active.refusal_code = "redundancy_exhausted"
    harness.continue_generation()
    await stream.read_until(lambda chunk: chunk["choices"][0]["finish_reason"])
    stream.response.close()
    await wait_until(lambda: harness.active.get_received(DeleteSession))
    harness.fail_over()
    await wait_until(lambda: not harness.log.sessions)


async def test_gateway_that_dies_before_the_deletion_does_not_end_the_stream(harness):
    url = harness.start_gateway()
    stream = await harness.open_stream_at(5, url=url, store=False)
    harness.active.refusal_code = "redundancy_exhausted"
    harness.continue_generation()
    await wait_until(lambda: harness.active.get_received(DeleteSession))
    await harness.stop_gateway(url)
    with pytest.raises(aiohttp.ClientError):
        await stream.read_to_end()
    harness.active.refusal_code = None
    tail = await (await harness.resume_stream(stream.session_id, TOKEN_COUNT)).read_to_end()
    assert tail.finish_reason == "length" and not harness.log.sessions


async def test_client_completes_if_the_gateway_dies_after_the_deletion(harness, monkeypatch):
    def delete_without_reply(session):
        harness.log.sessions.clear()
        harness.active.is_replying = False

    monkeypatch.setattr(harness.active, "_delete_session", delete_without_reply)
    url = harness.start_gateway()
    async with AsyncClient([url, harness.url]) as client:
        completion = asyncio.create_task(client.complete_prompt("a", seed=SEED, store=False))
        await wait_until(lambda: harness.active.get_received(DeleteSession))
        harness.active.is_replying = True
        await harness.stop_gateway(url)
        output = await completion
    assert (output.token_ids, output.finish_reason) == (compute_tokens(SEED, 16), "length")
    assert output.usage["completion_tokens"] == 16


async def test_partly_deleted_choices_are_unreadable(harness):
    harness.log.position_limit = 0
    async with await harness.post_completion(stream=True, store=False, n=3) as response:
        _, chunk = await read_event(response)
    session_ids = parse_completion_id(chunk["id"])
    del harness.log.sessions[session_ids[2]]
    for session_id in session_ids:
        for suffix in ("", "-2", "-3", "/stream", "-2/stream", "-3/stream"):
            response = await harness.send_request("GET", f"/v1/sessions/{session_id}{suffix}")
            assert await read_error(response) == (404, "session_not_found")
