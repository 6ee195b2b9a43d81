"""A real checkpoint, split six ways, serves the official OpenAI client through worker crashes."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from tests.model.checkpoints import REAL_MODEL
from tests.system.harness import run_command, wait_until
from tests.system.streams import MAX_STALL_S

MAX_TOKENS = 64
EXTENSIONS = {"return_token_ids": True, "ignore_eos": True}
REQUESTS = [
    {"messages": [{"role": "user", "content": content}], "max_tokens": MAX_TOKENS, **sampling}
    for content, sampling in [
        ("What is a contract?", {"temperature": 0, "seed": 1}),
        ("Explain negligence to a student.", {"temperature": 0.8, "top_p": 0.9, "seed": 2}),
        ("Translate 'good morning' into Japanese: おはよう", {"temperature": 1, "seed": 3}),
        ("List five kinds of evidence.", {"temperature": 0, "seed": 4}),
    ]
]


def read_chat(client, request, token_ids):
    """Append to `token_ids` as chunks arrive. Return the text and the longest stall."""
    text, arrival_times = "", []
    for chunk in client.chat.completions.create(
        model=REAL_MODEL, stream=True, extra_body=EXTENSIONS, **request
    ):
        text += chunk.choices[0].delta.content or ""
        if new_ids := getattr(chunk.choices[0], "token_ids", None):
            token_ids += new_ids
            arrival_times.append(time.monotonic())
        assert chunk.position == len(token_ids)
    return text, max(end - start for start, end in itertools.pairwise(arrival_times))


@pytest.mark.parametrize(
    ("shape", "victims"),
    [
        # Copy 0 of shard 2 and copy 1 of shard 4, so that both pipelines lose a worker.
        ("--shards=6", ["worker-2", "worker-10"]),
        ("--workers=6", ["worker-0"]),  # Its neighbour then embeds tokens and samples them.
    ],
)
def test_openai_client_gets_reference_tokens_while_workers_are_killed(
    create_cluster, shape, victims
):
    lines = "".join(json.dumps(request | EXTENSIONS) + "\n" for request in REQUESTS)
    reference = run_command("reference", "--model", REAL_MODEL, "--threads=2", input_text=lines)
    assert reference.returncode == 0, reference.stderr
    expected = [json.loads(line) for line in reference.stdout.splitlines()]

    cluster = create_cluster(
        f"--model={REAL_MODEL}", shape, "--replicas=1", "--worker-memory=256MiB"
    )
    outputs = [[] for _ in REQUESTS]
    with (
        openai.OpenAI(base_url=f"{cluster.gateways[0]}/v1", api_key="-", max_retries=0) as client,
        ThreadPoolExecutor(len(REQUESTS)) as pool,
    ):
        results = pool.map(read_chat, itertools.repeat(client), REQUESTS, outputs)
        wait_until(lambda: all(outputs), "every chat has a token")
        reroute_count = cluster.get_counter("reroutes")
        for victim in victims:
            cluster.inject_fault("kill", victim)
        assert min(map(len, outputs)) < MAX_TOKENS, "the chats ended before the fault"
        texts, stalls_s = zip(*results, strict=True)
        completion = client.chat.completions.create(
            model=REAL_MODEL, extra_body=EXTENSIONS, **REQUESTS[1]
        )

    assert outputs == [output["token_ids"] for output in expected]
    assert list(texts) == [output["text"] for output in expected]
    assert completion.choices[0].message.content == expected[1]["text"]
    assert max(stalls_s) <= MAX_STALL_S
    assert cluster.get_counter("reroutes") > reroute_count, "no killed worker was in use"
