"""Completions with `n` above 1."""

import openai
import pytest

from splitserve.client import AsyncClient, GatewayError
from splitserve.protocol.session import OpenSession, Refused
from tests.gateway.fake_coordinator import compute_tokens
from tests.gateway.harness import SEED, read_error
from tests.gateway.helpers import read_event, read_events
from tests.helpers import wait_until


def join_choices(chunks):
    """Return each choice's text, token ids and finish reasons, by index."""
    answers = {}
    for choice in (choice for chunk in chunks for choice in chunk["choices"]):
        answer = answers.setdefault(choice["index"], ["", [], []])
        answer[0] += choice["text"]
        answer[1] += choice["token_ids"]
        answer[2] += filter(None, [choice["finish_reason"]])
    return answers


async def test_choices_use_consecutive_seeds_and_resume_after_any_event(harness, tokenizer):
    # Choice 1 stops early, and the end of choice 0 is held back as the start of a stop string.
    stop = [
        tokenizer.decode_tokens(compute_tokens(SEED + 1, 3)[1:]),
        tokenizer.decode_tokens(compute_tokens(SEED, 8)[-1:]) + "\0",
    ]
    fields = {"max_tokens": 8, "stop": stop}
    expected = {}
    for index in range(3):
        completion = await (await harness.post_completion(seed=SEED + index, **fields)).json()
        expected[index] = join_choices([completion])[0]
    completion = await (await harness.post_completion(n=3, **fields)).json()
    assert join_choices([completion]) == expected
    assert (completion["usage"]["completion_tokens"], completion["usage"]["total_tokens"]) == (
        19,
        22,
    )

    events = await read_events(await harness.post_completion(n=3, stream=True, **fields))
    path, other_url = f"/v1/sessions/{events[0][1]['id']}/stream", harness.start_gateway()
    for count, after in enumerate(["0", *(event_id for event_id, _ in events)]):
        response = await harness.send_request("GET", path, other_url, params={"after": after})
        remaining_events = await read_events(response)
        if count == len(events):  # As with one choice, the stream's last chunk is repeated.
            assert remaining_events.pop() == events[-1]
        assert join_choices(chunk for _, chunk in events[:count] + remaining_events) == expected


async def test_each_prompt_gets_the_choices_of_its_own_request(harness):
    harness.active.context_length = 12
    url = harness.start_gateway()
    prompts = ["AB", [1] * 9, [2] * 5]  # `max_tokens` exceeds the context for each of them.
    expected = []
    for prompt in prompts:
        expected += (await (await harness.post_completion(url, prompt=prompt, n=2)).json())[
            "choices"
        ]
    completion = await (await harness.post_completion(url, prompt=prompts, n=2)).json()
    assert completion["choices"] == [choice | {"index": i} for i, choice in enumerate(expected)]
    assert {choice["finish_reason"] for choice in expected} == {"length"}
    assert (completion["usage"]["prompt_tokens"], completion["position"]) == (16, 40)

    harness.fail_over()
    stream = await harness.send_request("GET", f"/v1/sessions/{completion['id']}/stream")
    chunks = [chunk for _, chunk in await read_events(stream)]
    assert join_choices(chunks) == join_choices([completion])
    for fields in ({"prompt": ["a"] * 33}, {"prompt": ["a"] * 20, "n": 2}):
        assert await read_error(await harness.post_completion(**fields)) == (400, "invalid_value")


async def test_openai_stream_helper_joins_each_choice(harness, tokenizer):
    harness.log.scripted_ids = [*b"ab", *tokenizer.eos_token_ids]
    messages = [{"role": "user", "content": "hello"}]
    options = {"model": tokenizer.name, "messages": messages, "n": 2, "seed": 2**64 - 1}
    async with (
        openai.AsyncOpenAI(base_url=f"{harness.url}/v1", api_key="unused") as client,
        client.chat.completions.stream(**options) as stream,
    ):
        completions = (
            await stream.get_final_completion(),
            await client.chat.completions.create(**options),
        )
    for completion in completions:
        answers = [(c.index, c.message.role, c.message.content) for c in completion.choices]
        assert answers == [(0, "assistant", "ab"), (1, "assistant", "ab")]


async def test_repeated_request_creates_missing_choices_with_the_stored_seed(harness):
    options = {"headers": {"Idempotency-Key": "key"}, "seed": None}
    first = await (await harness.post_completion(n=3, **options)).json()
    harness.log.sessions.popitem()  # As if the gateway had died before it opened the last choice.
    assert await (await harness.post_completion(n=3, **options)).json() == first
    changed = await harness.post_completion(n=4, **options)
    assert await read_error(changed) == (400, "idempotency_key_reused")
    assert len(harness.log.sessions) == 3


async def test_session_routes_apply_to_every_choice(harness):
    harness.log.position_limit = 2
    response = await harness.post_completion(n=3, stream=True)
    path = f"/v1/sessions/{(await read_event(response))[1]['id']}"
    sessions = harness.log.sessions.values()
    await wait_until(lambda: all(len(session.token_ids) == 2 for session in sessions))
    for after in ("1", "1,1", "1,1,3", "1,end,1", "end,end,end", "1,,1"):
        refusal = await harness.send_request("GET", f"{path}/stream", params={"after": after})
        assert await read_error(refusal) == (400, "invalid_value")

    summary = await harness.fetch_json(path)
    assert (summary["status"], summary["position"]) == ("running", 6)
    assert (await harness.fetch_json(f"{path}/cancel", "POST"))["status"] == "cancelled"
    answers = join_choices(chunk for _, chunk in await read_events(response))
    assert [answer[2] for answer in answers.values()] == [["length"]] * 3
    await harness.fetch_json(path, "DELETE")
    assert not sessions


async def test_choice_count_is_validated(harness):
    for value in (0, 17, 1.5, True, "2"):
        assert await read_error(await harness.post_completion(n=value)) == (400, "invalid_value")


async def test_python_client_does_not_mix_choices(harness):
    async with AsyncClient(harness.url) as client:
        with pytest.raises(GatewayError, match="n must be 1"):
            await client.complete_prompt("hello", n=2)


async def test_refused_request_leaves_no_choice_in_the_log(harness):
    apply_command = harness.active._apply_command

    def refuse_third_session(connection, command):
        if isinstance(command, OpenSession) and len(harness.log.sessions) >= 2:
            return Refused(command.channel, "capacity_exceeded", "the queue is full")
        return apply_command(connection, command)

    harness.active._apply_command = refuse_third_session
    assert (await harness.post_completion(n=4)).status == 429
    assert not harness.log.sessions
