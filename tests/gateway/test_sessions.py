"""Completions, streams and session routes, without faults."""

import asyncio
import socket

import aiohttp
import openai
import pytest

from splitserve.protocol.session import FinishSession, Unsubscribe
from tests.gateway.fake_coordinator import CACHED_TOKEN_COUNT, compute_tokens
from tests.gateway.harness import BODY, SEED, TOKEN_COUNT, Stream, fetch_metrics, read_error
from tests.helpers import wait_until

MESSAGES = [{"role": "user", "content": "hello"}]


def decode_tokens(tokenizer, token_ids):
    return "".join(map(tokenizer.create_decoder().push_token, token_ids))


@pytest.mark.filterwarnings("ignore:deprecated")  # The SDK deprecates text completions.
async def test_openai_client_reads_every_response_form(harness, tokenizer):
    expected = decode_tokens(tokenizer, compute_tokens(SEED, 9))
    async with openai.AsyncOpenAI(base_url=f"{harness.url}/v1", api_key="unused") as client:
        model = (await client.models.list()).data[0].id
        assert (await client.models.retrieve(model)).id == "synthetic:tiny"
        options = {"model": model, "max_tokens": 9, "seed": SEED}

        completion = await client.completions.create(prompt="hello", **options)
        assert completion.choices[0].text == expected
        assert completion.choices[0].finish_reason == "length"
        assert completion.usage.prompt_tokens_details.cached_tokens == CACHED_TOKEN_COUNT
        stream = await client.completions.create(prompt="hello", stream=True, **options)
        assert "".join([chunk.choices[0].text async for chunk in stream]) == expected

        chat = await client.chat.completions.create(messages=MESSAGES, **options)
        assert chat.object == "chat.completion"
        assert chat.choices[0].message.to_dict() == {"role": "assistant", "content": expected}
        stream = await client.chat.completions.create(
            messages=MESSAGES, stream=True, stream_options={"include_usage": True}, **options
        )
        *chunks, usage_chunk = [chunk async for chunk in stream]
        assert "".join(chunk.choices[0].delta.content for chunk in chunks) == expected
        assert usage_chunk.usage.completion_tokens == 9


async def test_openai_stream_helper_reads_through_a_failover(harness, tokenizer):
    harness.log.scripted_ids = [*b"abcdef", *tokenizer.eos_token_ids]
    harness.log.position_limit = 3
    async with (
        openai.AsyncOpenAI(base_url=f"{harness.url}/v1", api_key="unused") as client,
        client.chat.completions.stream(model=tokenizer.name, messages=MESSAGES) as stream,
    ):
        async for event in stream:
            if event.type == "chunk" and event.chunk.position == 3:
                harness.active.crash()
                if getattr(event.chunk, "status", None) == "paused":
                    harness.fail_over()
                    harness.continue_generation()
        choice = (await stream.get_final_completion()).choices[0]
    assert (choice.message.role, choice.message.content) == ("assistant", "abcdef")
    assert choice.finish_reason == "stop"


@pytest.mark.parametrize(
    ("answer", "stop", "expected_text", "expected_position"),
    [
        ("añ€😀z".encode(), None, "añ€😀z", 11),
        ("a€".encode()[:-1], None, "a\ufffd", 3),
        ("aEN€ENDxyz".encode(), "END", "aEN€", 9),
        (b"abEN", "END", "abEN", 4),
    ],
)
async def test_text_is_the_same_after_a_resume_at_any_position(
    harness, answer, stop, expected_text, expected_position
):
    harness.log.scripted_ids = list(answer)  # The first 256 tokens are single bytes.
    other_url = harness.start_gateway()
    for position in range(expected_position + 1):
        head = await harness.open_stream_at(position, max_tokens=len(answer), stop=stop)
        head.response.close()
        harness.continue_generation()
        tail = await harness.resume_stream(head.session_id, position, other_url)
        await tail.read_to_end()
        assert head.text + tail.text == expected_text
        assert head.token_ids + tail.token_ids == list(answer[:expected_position])
        assert tail.chunks[0]["created"] == head.chunks[0]["created"]


async def test_stop_string_ends_the_session_at_its_token(harness):
    harness.log.scripted_ids = list(b"abENDxyz")
    stream = await harness.open_stream_at(2, stop="END")
    session = harness.log.sessions[stream.session_id]
    session.token_ids += b"ENDxyz"  # One update that runs past the stop string.
    await stream.read_to_end()
    assert (stream.text, stream.position, stream.finish_reason) == ("ab", 5, "stop")
    await wait_until(lambda: session.finish_reason == "stop")
    summary = await harness.fetch_json(f"/v1/sessions/{stream.session_id}")
    assert (summary["status"], summary["position"]) == ("completed", 5)

    harness.continue_generation()
    completion = await (await harness.post_completion(stop="END")).json()
    assert completion["choices"][0]["token_ids"] == list(b"abEND")
    assert completion["usage"]["completion_tokens"] == 5


async def test_idempotency_key_returns_the_stored_session(harness):
    options = {"headers": {"Idempotency-Key": "key"}, "seed": None}
    first = await (await harness.open_stream(**options)).read_to_end()
    assert first.token_ids == compute_tokens(first.chunks[0]["seed"], TOKEN_COUNT)
    second = await (await harness.post_completion(harness.start_gateway(), **options)).json()
    assert (second["id"], second["seed"]) == (first.session_id, first.chunks[0]["seed"])
    assert second["choices"][0]["token_ids"] == first.token_ids
    assert second["choices"][0]["prompt_token_ids"] == BODY["prompt"]
    changed = await harness.post_completion(prompt=[4], **options)
    assert await read_error(changed) == (400, "idempotency_key_reused")
    assert len(harness.log.sessions) == 1


async def test_resume_position_is_validated(harness):
    stream = await harness.open_stream_at(4)
    path = f"/v1/sessions/{stream.session_id}/stream"
    for after in ("5", "-1", "x", "", "9" * 5000):
        response = await harness.send_request("GET", path, params={"after": after})
        assert await read_error(response) == (400, "invalid_value")
    response = await harness.send_request("GET", f"{path}?after=1", headers={"Last-Event-ID": "3"})
    await Stream(response, after=3).read_to_position(4)
    assert len(harness.active.subscriptions) == 1
    stream.response.close()
    response.close()
    await wait_until(lambda: not harness.active.subscriptions)  # No refused request holds it.


async def test_cancel_and_delete_end_open_streams(harness):
    stream = await harness.open_stream_at(4)
    path = f"/v1/sessions/{stream.session_id}"
    assert (await harness.fetch_json(path))["status"] == "running"
    for _ in range(2):
        summary = await harness.fetch_json(f"{path}/cancel", "POST")
        assert (summary["status"], summary["position"]) == ("cancelled", 4)
    assert (await stream.read_to_end()).finish_reason == "length"
    assert stream.chunks[-1]["choices"][0]["stop_reason"] == "cancelled"

    stream = await harness.open_stream_at(4)
    path = f"/v1/sessions/{stream.session_id}"
    await harness.fetch_json(path, "DELETE")
    assert (await stream.read_to_end()).error["code"] == "session_not_found"
    for method, suffix in [("GET", ""), ("GET", "/stream"), ("DELETE", ""), ("GET", "x")]:
        response = await harness.send_request(method, path + suffix)
        assert await read_error(response) == (404, "session_not_found")


async def test_waiting_stream_gets_empty_chunks_and_pause_reasons(harness):
    stream = await harness.open_stream_at(0)
    assert "status" not in await stream.read_chunk()
    harness.active.pause_reason = "shard 2 has no live copy"
    for _ in range(2):
        assert (await stream.read_to_pause())["reason"] == "shard 2 has no live copy"
    assert (await harness.fetch_json(f"/v1/sessions/{stream.session_id}"))["status"] == "paused"


@pytest.mark.parametrize("is_replying", [True, False])
@pytest.mark.parametrize("is_streamed", [True, False])
async def test_disconnect_unsubscribes(harness, is_streamed, is_replying):
    harness.log.position_limit = 1
    harness.active.is_replying = is_replying

    async def read_response():
        await (await harness.post_completion(stream=is_streamed)).read()

    request = asyncio.create_task(read_response())
    await wait_until(lambda: harness.active.subscriptions)
    request.cancel()
    await wait_until(lambda: harness.active.get_received(Unsubscribe))
    assert not harness.active.subscriptions
    assert not harness.active.get_received(FinishSession)


async def test_slow_reader_gets_backpressure_and_delays_nobody(harness):
    token_count = 1_000_000  # The stream is larger than the kernel's socket buffers.
    harness.active.context_length = 2 * token_count
    harness.active.status.epoch = 4
    await harness.wait_for_status(lambda status: status["epoch"] == 4)
    slow = await harness.open_stream_at(1, max_tokens=token_count)
    client_socket = slow.response.connection.transport.get_extra_info("socket")
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
    session = harness.log.sessions[slow.session_id]
    session.token_ids, session.finish_reason = compute_tokens(SEED, token_count), "length"

    harness.continue_generation()
    fast = await (await harness.open_stream(max_tokens=700)).read_to_end()
    assert fast.token_ids == compute_tokens(SEED, 700)
    # The gateway has not formatted and buffered the rest of the slow stream.
    assert (await fetch_metrics(harness))["request_success_total"] == 1
    assert (await slow.read_to_end()).token_ids == session.token_ids
    assert (await fetch_metrics(harness))["request_success_total"] == 2


async def test_updates_that_arrive_together_share_a_chunk(harness):
    stream = await harness.open_stream_at(1)
    token_ids = compute_tokens(SEED, 4)
    for position in range(2, 5):
        harness.active.send_update(position, [token_ids[position - 1]])
    chunk = await stream.read_until(lambda chunk: chunk["position"] > 1)
    assert chunk["choices"][0]["token_ids"] == token_ids[1:]


async def test_stopping_gateway_aborts_its_streams(harness):
    stream = await harness.open_stream_at(2)
    await harness.stop_gateway(harness.url)
    with pytest.raises(aiohttp.ClientError):
        await stream.read_to_end()


async def test_metrics_count_generated_tokens_but_not_replays(harness):
    stream = await harness.open_stream_at(3)
    await asyncio.sleep(0.15)
    harness.continue_generation()
    await stream.read_to_end()
    await (await harness.resume_stream(stream.session_id, 0)).read_to_end()
    metrics = await fetch_metrics(harness)
    expected = {
        "prompt_tokens_total": 3,
        "generation_tokens_total": TOKEN_COUNT,
        "request_success_total": 1,
        "time_to_first_token_seconds_count": 1,
        "e2e_request_latency_seconds_count": 1,
        "inter_token_latency_seconds_count": TOKEN_COUNT - 1,
        "prefix_cache_hits_total": 7,
        "cluster_generation_tokens_total": 9,
        "kv_cache_usage_perc": 0.25,
    }
    assert {name: metrics[name] for name in expected} == expected
    assert metrics["stall_seconds_count"] >= 1
