"""Penalties, biases, min_p and log probabilities against the reference, through faults."""

import itertools
import json

import openai
import pytest

from splitserve.client import Client
from splitserve.model.reference import Reference
from tests.system.harness import SMALL_CLUSTER, run_command

MESSAGES = [{"role": "user", "content": "Summarize the ruling. " * 10}]
STANDARD_FIELDS = {
    "seed": 11,
    "presence_penalty": -0.8,
    "frequency_penalty": 0.4,
    "logit_bias": {str(token_id): 3 for token_id in range(400, 700)},
}
EXTRA_FIELDS = {"min_p": 0.02, "repetition_penalty": 1.2, "ignore_eos": True}
CHAT = {"messages": MESSAGES, "logprobs": True, "top_logprobs": 20, **STANDARD_FIELDS}
COMPLETION = {"prompt": "The ruling", "logprobs": 3, **STANDARD_FIELDS}


def join_logprobs(parts):
    parts = list(filter(None, parts))
    return {name: [item for part in parts for item in part[name]] for name in parts[0]}


@pytest.mark.parametrize("body", [CHAT, COMPLETION], ids=["chat", "completion"])
def test_sdk_gets_the_reference_logprobs_with_n_and_stop(cluster, body):
    body = body | {"max_tokens": 50}
    body["stop"] = Reference(cluster.model).complete_request(body | EXTRA_FIELDS)["text"][-40:-25]
    lines = [json.dumps(body | EXTRA_FIELDS | {"seed": body["seed"] + i}) for i in range(2)]
    result = run_command("reference", "--model", cluster.model, input_text="\n".join(lines))
    expected = [json.loads(line)["logprobs"] for line in result.stdout.splitlines()]

    with openai.OpenAI(
        base_url=f"{cluster.gateways[0]}/v1", api_key=cluster.api_key or "unused"
    ) as client:
        route = client.chat.completions if "messages" in body else client.completions
        body |= {"model": client.models.list().data[0].id, "n": 2, "extra_body": EXTRA_FIELDS}
        choices = route.create(**body).choices
        deltas = [chunk.choices[0] for chunk in route.create(stream=True, **body)]
    assert [choice.finish_reason for choice in choices] == ["stop", "length"]
    assert [choice.logprobs.to_dict() for choice in choices] == expected
    for index, logprobs in enumerate(expected):
        parts = (delta.to_dict()["logprobs"] for delta in deltas if delta.index == index)
        assert join_logprobs(parts) == logprobs


@pytest.mark.parametrize("replication", ["stream", "mirror", "verify"])
def test_answers_match_the_reference_through_each_kind_of_failover(create_cluster, replication):
    cluster = create_cluster(*SMALL_CLUSTER, f"--replication={replication}")
    bodies = [body | EXTRA_FIELDS | {"max_tokens": 6000} for body in (CHAT, COMPLETION)]
    with Client(cluster.gateways, cluster.api_key) as client:
        streams = [client.stream_chat(**bodies[0]), client.stream_completion(**bodies[1])]
        answers = [list(itertools.islice(stream, 20)) for stream in streams]

        def read_new_tokens():
            for stream, outputs in zip(streams, answers, strict=True):
                position = client.get_session(outputs[0].session_id)["position"] + 20
                while outputs[-1].position < position:
                    outputs.append(next(stream))

        # The mirrored routes share one last worker after this.
        cluster.inject_fault("kill", "worker-1")
        read_new_tokens()
        status = cluster.get_status()
        cluster.inject_fault("kill", status["coordinator"])
        cluster.wait_for_takeover(status)
        read_new_tokens()
        cluster.inject_fault("kill", "gateway-0")
        read_new_tokens()

        for body, stream, outputs in zip(bodies, streams, answers, strict=True):
            client.cancel_session(outputs[0].session_id)
            outputs += stream
            body["max_tokens"] = outputs[-1].position
        replays = [list(client.resume_stream(outputs[0].session_id)) for outputs in answers]

    reference = Reference(cluster.model)
    for body, *copies in zip(bodies, answers, replays, strict=True):
        expected = reference.complete_request(body)
        for outputs in copies:
            assert [id_ for output in outputs for id_ in output.token_ids] == expected["token_ids"]
            assert join_logprobs(output.logprobs for output in outputs) == expected["logprobs"]
