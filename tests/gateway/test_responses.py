"""The Responses API, through the official SDK."""

import openai
import pytest

from splitserve.gateway.openai.conversation import locate_messages
from splitserve.gateway.sessions.metadata import get_prompt_ids
from tests.gateway.fake_coordinator import CACHED_TOKEN_COUNT
from tests.gateway.harness import fetch_metrics, read_error
from tests.helpers import wait_until

MODEL = "synthetic:tiny"


@pytest.fixture
async def client(harness):
    options = {"api_key": "unused", "max_retries": 0, "_strict_response_validation": True}
    async with openai.AsyncOpenAI(base_url=f"{harness.url}/v1", **options) as client:
        yield client


@pytest.fixture
async def other_client(harness, client):
    return client.with_options(base_url=f"{harness.start_gateway()}/v1")


def script_answer(harness, answer):
    harness.log.scripted_ids = [*answer, *harness.tokenizer.eos_token_ids]


def get_last_session(harness):
    return list(harness.log.sessions.values())[-1]


async def test_response_is_the_same_when_streamed_or_retrieved(harness, client, other_client):
    script_answer(harness, "añ€".encode())
    options = {"model": MODEL, "input": "hello", "instructions": " brief\n", "metadata": {"a": "b"}}
    response = await client.responses.create(**options)
    assert (response.status, response.output_text) == ("completed", "añ€")
    assert (response.instructions, response.metadata) == (" brief\n", {"a": "b"})
    assert response.usage.output_tokens == 7
    assert response.usage.input_tokens_details.cached_tokens == CACHED_TOKEN_COUNT
    assert (await other_client.responses.retrieve(response.id)).to_dict() == response.to_dict()
    async with client.responses.stream(**options) as stream:
        assert (await stream.get_final_response()).output_text == "añ€"


@pytest.mark.parametrize(
    ("max_tokens", "expected_text", "status"),
    [(9, "a€", "completed"), (3, "a\ufffd", "incomplete")],
)
async def test_stream_resumes_after_every_event(
    harness, client, other_client, max_tokens, expected_text, status
):
    script_answer(harness, "a€".encode())
    stream = await client.responses.create(input="x", max_output_tokens=max_tokens, stream=True)
    events = [event.to_dict() async for event in stream]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    assert "".join(event.get("delta", "") for event in events) == expected_text
    response = events[-1]["response"]
    assert (events[-1]["type"], response["status"]) == (f"response.{status}", status)
    assert response["output"][0]["content"][0]["text"] == expected_text

    retrieve = other_client.responses.retrieve
    for number in range(len(events)):
        stream = await retrieve(response["id"], stream=True, starting_after=number)
        assert [event.to_dict() async for event in stream] == events[number + 1 :]
    with pytest.raises(openai.BadRequestError, match="starting_after"):
        await retrieve(response["id"], stream=True, starting_after=len(events))


async def test_stream_helper_reads_through_a_keepalive_and_a_failover(harness, other_client):
    script_answer(harness, b"abcdef")
    harness.log.position_limit = 3
    response = await other_client.responses.create(input="x", background=True)
    raw_stream = await harness.send_request("GET", f"/v1/responses/{response.id}?stream=true")
    async with (
        openai.AsyncOpenAI(base_url=other_client.base_url, api_key="unused") as client,
        client.responses.stream(response_id=response.id) as stream,
    ):
        for _ in range(2):
            await raw_stream.content.readuntil(b": keepalive\n\n")
        harness.active.crash()
        async for event in stream:
            if event.type == "keepalive":
                assert (event.status, event.position, event.sequence_number) == ("paused", 3, 6)
                harness.fail_over()
                harness.continue_generation()
        assert (await stream.get_final_response()).output_text == "abcdef"


async def test_previous_response_supplies_the_conversation(harness, client, other_client):
    script_answer(harness, b"answer")
    special_text = harness.tokenizer.decode_tokens(harness.tokenizer.eos_token_ids)
    messages, previous_id = [], None
    for index, text in enumerate([" user\n", "é" * 2000, "", f"a{special_text}", "user"]):
        response = await (client, other_client)[index % 2].responses.create(
            input=text, instructions=f"rule {index}", previous_response_id=previous_id
        )
        messages.append({"role": "user", "content": text})
        instructions = {"role": "system", "content": f"rule {index}"}
        request = get_last_session(harness).request
        expected_ids = harness.tokenizer.encode_chat([instructions, *messages])
        assert get_prompt_ids(request).tolist() == expected_ids
        assert len(request.metadata) < 1000
        messages.append({"role": "assistant", "content": "answer"})
        if previous_id:
            await client.responses.delete(previous_id)
        previous_id = response.id


def test_message_that_the_template_changed_is_kept_whole():
    text, contents = "[a b][C]", [" a b\n", "c", "  "]
    spans = locate_messages([{"role": "user", "content": content} for content in contents], text)
    assert [span.prefix + text[span.start : span.end] + span.suffix for span in spans] == contents


async def test_output_items_are_valid_input(harness, client):
    script_answer(harness, b"b")
    question = {"role": "user", "content": [{"type": "input_text", "text": "a"}]}
    response = await client.responses.create(input=[question], store=False)
    await client.responses.create(input=[question, *response.output, question])
    turns = [("user", "a"), ("assistant", "b"), ("user", "a")]
    expected_ids = harness.tokenizer.encode_chat([{"role": r, "content": c} for r, c in turns])
    assert get_prompt_ids(get_last_session(harness).request).tolist() == expected_ids

    with pytest.raises(openai.NotFoundError):
        await client.responses.retrieve(response.id)
    with pytest.raises(openai.BadRequestError, match="not a stored response"):
        await client.responses.create(input="a", previous_response_id=response.id)
    path = "/v1/sessions/" + response.id.replace("resp_", "sess-")
    for method, suffix in [("GET", ""), ("GET", "/stream"), ("POST", "/cancel")]:
        assert (await harness.send_request(method, path + suffix)).status == 404


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_background_response_generates_without_a_client(harness, client, is_streamed):
    harness.log.position_limit = 0
    options = {"input": "x", "max_output_tokens": 9, "background": True}
    result = await client.responses.create(stream=is_streamed, **options)
    if is_streamed:
        await result.close()
    harness.fail_over()
    await wait_until(lambda: len(harness.standby.subscriptions) == 1)
    harness.continue_generation()
    await wait_until(lambda: not harness.standby.subscriptions)
    assert len(get_last_session(harness).token_ids) == 9
    metrics = await fetch_metrics(harness)
    assert (metrics["generation_tokens_total"], metrics["request_success_total"]) == (9, 1)


async def test_polling_moves_a_background_response_to_a_live_gateway(harness, client, other_client):
    harness.log.position_limit = 2
    response = await client.responses.create(input="x", max_output_tokens=9, background=True)
    await harness.stop_gateway(harness.url)
    await wait_until(lambda: not harness.active.subscriptions)
    for _ in range(3):
        assert (await other_client.responses.retrieve(response.id)).status == "in_progress"
    assert len(harness.active.subscriptions) == 1
    with pytest.raises(openai.BadRequestError, match="in progress"):
        await other_client.responses.create(input="x", previous_response_id=response.id)
    harness.continue_generation()
    await wait_until(lambda: get_last_session(harness).finish_reason)


async def test_cancel_and_delete_end_open_streams(harness, client):
    harness.log.position_limit = 2
    stream = await client.responses.create(input="x", background=True, stream=True)
    response_id = (await anext(stream)).response.id
    for _ in range(2):
        assert (await client.responses.cancel(response_id)).status == "cancelled"
    assert [event async for event in stream][-1].response.status == "cancelled"

    stream = await client.responses.create(input="x", background=True, stream=True)
    response_id = (await anext(stream)).response.id
    await client.responses.delete(response_id)
    with pytest.raises(openai.APIError, match="deleted"):
        [event async for event in stream]
    for method in (client.responses.retrieve, client.responses.cancel, client.responses.delete):
        with pytest.raises(openai.NotFoundError):
            await method(response_id)
    await wait_until(lambda: not harness.active.subscriptions)


async def test_another_key_cannot_use_a_response(harness, client):
    url = harness.start_gateway(api_keys=["first", "second"])
    owner, other = (
        client.with_options(base_url=f"{url}/v1", api_key=k) for k in ("first", "second")
    )
    response = await owner.responses.create(input="x", max_output_tokens=1)
    for method in (other.responses.retrieve, other.responses.cancel, other.responses.delete):
        with pytest.raises(openai.NotFoundError):
            await method(response.id)
    with pytest.raises(openai.BadRequestError, match="not a stored response"):
        await other.responses.create(input="x", previous_response_id=response.id)


async def test_invalid_or_unsupported_field_is_named(harness):
    for field, value in [
        ("input", None),
        ("input", []),
        ("input", [{"type": "function_call_output", "output": "1"}]),
        ("input", [{"role": "user", "content": [{"type": "input_image"}]}]),
        ("input", [{"role": "user", "content": "a", "name": "b"}]),
        ("instructions", ["a"]),
        ("max_output_tokens", 0),
        ("max_tokens", 5),
        ("metadata", {"a": 1}),
        ("previous_response_id", 5),
        ("previous_response_id", "resp_0"),
        ("store", False),
        ("background", "yes"),
        ("conversation", "conv_1"),
        ("include", ["message.output_text.logprobs"]),
        ("n", 2),
        ("prompt", {"id": "a"}),
        ("reasoning", {"effort": "high"}),
        ("stop", "a"),
        ("text", {"format": {"type": "json_schema"}}),
        ("tools", [{"type": "web_search"}]),
        ("top_logprobs", 2),
        ("truncation", "auto"),
    ]:
        body = {"input": "x", "background": True, field: value}
        response = await harness.send_request("POST", "/v1/responses", json=body)
        assert (await read_error(response))[0] == 400
        assert (await response.json())["error"]["param"].startswith(field)
    assert not harness.log.sessions
