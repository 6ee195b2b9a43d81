"""A session with the finish reason `error` reaches every client as an error object."""

import openai
import pytest

from tests.gateway.harness import read_error

FAILED_POSITION = 3


@pytest.fixture(autouse=True)
def fail_sessions(harness):
    def append_token_or_fail(session):
        if len(session.token_ids) == FAILED_POSITION:
            session.finish_reason = "error"
        append_token(session)

    append_token, harness.log.append_token = harness.log.append_token, append_token_or_fail


@pytest.fixture
async def client(harness):
    async with openai.AsyncOpenAI(base_url=f"{harness.url}/v1", api_key="unused") as client:
        yield client


async def test_completion_is_a_server_error(harness):
    assert await read_error(await harness.post_completion()) == (500, "generation_failed")


async def test_stream_delivers_its_tokens_and_then_the_error(harness, client, tokenizer):
    messages, chunks = [{"role": "user", "content": "hello"}], []
    stream = await client.chat.completions.create(
        model=tokenizer.name, messages=messages, stream=True
    )
    with pytest.raises(openai.APIError) as raised:
        while True:
            chunks.append(await anext(stream))
    assert raised.value.code == "generation_failed"
    assert chunks[-1].position == FAILED_POSITION
    assert (await harness.fetch_json(f"/v1/sessions/{chunks[0].id}"))["status"] == "failed"


async def test_response_has_the_status_failed(client, tokenizer):
    stream = await client.responses.create(model=tokenizer.name, input="hello", stream=True)
    response_id = (await anext(stream)).response.id
    with pytest.raises(openai.APIError, match="cannot be computed"):
        while True:
            await anext(stream)
    response = await client.responses.retrieve(response_id)
    assert (response.status, response.error.code) == ("failed", "server_error")
