"""A template that reads the clock renders another prompt each time."""

import pytest

from splitserve.model.tokenizer import load_tokenizer
from tests.gateway.helpers import read_events
from tests.model.checkpoints import update_json
from tests.model.helpers import write_tokenizer

BODY = {"messages": [{"role": "user", "content": "hi"}], "max_tokens": 2, "return_token_ids": True}


@pytest.fixture
def tokenizer(tmp_path):
    spec = write_tokenizer(tmp_path, chat_template="{{ strftime_now('%T.%f') }}")
    update_json(tmp_path / "config.json", vocab_size=4096)
    return load_tokenizer(spec)


async def test_retry_and_resume_keep_the_original_prompt(harness):
    async def create_chat(key, url=None):
        options = {"url": url, "json": BODY, "headers": {"Idempotency-Key": key}}
        return await harness.fetch_json("/v1/chat/completions", "POST", **options)

    first = await create_chat("first")
    expected = first["prompt_token_ids"]
    assert (await create_chat("second"))["prompt_token_ids"] != expected
    assert (await create_chat("first", harness.start_gateway()))["prompt_token_ids"] == expected
    response = await harness.send_request("GET", f"/v1/sessions/{first['id']}/stream?after=0")
    _, first_chunk = (await read_events(response))[0]
    assert first_chunk["prompt_token_ids"] == expected
