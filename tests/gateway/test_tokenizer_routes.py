from tests.gateway.fake_coordinator import CONTEXT_LENGTH
from tests.gateway.harness import read_error

MESSAGES = [{"role": "user", "content": "añ€ hello"}]


async def test_tokenize_returns_the_prompt_that_a_chat_uses(harness):
    body = {"messages": MESSAGES, "max_tokens": 1, "return_token_ids": True}
    prompt = (await harness.fetch_json("/v1/chat/completions", "POST", json=body))[
        "prompt_token_ids"
    ]
    assert await harness.fetch_json("/tokenize", "POST", json={"messages": MESSAGES}) == {
        "count": len(prompt),
        "tokens": prompt,
        "token_strs": None,
        "max_model_len": CONTEXT_LENGTH,
    }
    body = await harness.fetch_json("/detokenize", "POST", json={"tokens": prompt})
    assert MESSAGES[0]["content"] in body["prompt"]
    body |= {"add_special_tokens": False, "return_token_strs": True}
    result = await harness.fetch_json("/tokenize", "POST", json=body)
    assert (result["tokens"], len(result["token_strs"])) == (prompt, len(prompt))


async def test_invalid_body_is_refused(harness, tokenizer):
    for path, body in [
        ("/tokenize", {}),
        ("/tokenize", {"prompt": [1]}),
        ("/tokenize", {"prompt": "a", "messages": MESSAGES}),
        ("/tokenize", {"messages": MESSAGES, "add_generation_prompt": False}),
        ("/detokenize", {}),
        ("/detokenize", {"tokens": "a"}),
        ("/detokenize", {"tokens": [-1]}),
        ("/detokenize", {"tokens": [tokenizer.vocab_size]}),
    ]:
        assert (await read_error(await harness.send_request("POST", path, json=body)))[0] == 400
