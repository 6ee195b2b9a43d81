"""Tool calls, JSON and llama-server's fields against the reference, through faults."""

import itertools
import json

import openai
import pytest

from splitserve.client import Client
from tests.model.tool_formats import CITATION_SCHEMA, RESPONSE_TOOLS, SMOLLM_TEMPLATE_PATH, TOOLS
from tests.system.harness import SMALL_CLUSTER, run_command

MESSAGES = [{"role": "user", "content": "List the cited cases."}]
TEMPLATE_FLAG = f"--chat-template-file={SMOLLM_TEMPLATE_PATH}"
# The answers are cancelled long before the list ends.
CITATION_LIST = {"type": "array", "items": CITATION_SCHEMA, "minItems": 1000}
LIST_SCHEMA = {"type": "object", "properties": {"cases": CITATION_LIST}, "required": ["cases"]}
LIST_TOOL = {"type": "function", "function": {"name": "cite", "parameters": LIST_SCHEMA}}
LONG_ANSWER_FIELDS = [
    {"tools": [LIST_TOOL], "tool_choice": "required"},
    {"response_format": {"type": "json_schema", "json_schema": {"schema": LIST_SCHEMA}}},
    {
        "messages": [*MESSAGES, {"role": "assistant", "content": "First,"}],
        "repeat_penalty": 1.5,
        "repeat_last_n": 16,
        "top_k": 3,
        "ignore_eos": True,
    },
]


def run_reference(cluster, bodies, *flags):
    lines = "\n".join(map(json.dumps, bodies))
    result = run_command("reference", "--model", cluster.model, *flags, input_text=lines)
    return list(map(json.loads, result.stdout.splitlines()))


def test_sdk_gets_the_reference_json_and_calls(cluster):
    json_format = {"type": "json_schema", "name": "citation", "schema": CITATION_SCHEMA}
    variants = [{"response_format": json_format}, {"tools": TOOLS, "tool_choice": "required"}]
    expected = run_reference(cluster, [{"messages": MESSAGES, "seed": 3} | v for v in variants])
    with openai.OpenAI(
        base_url=f"{cluster.gateways[0]}/v1", api_key=cluster.api_key or "unused"
    ) as client:
        options = {"input": MESSAGES, "extra_body": {"seed": 3}}
        text = client.responses.create(text={"format": json_format}, **options).output_text
        response = client.responses.create(tools=RESPONSE_TOOLS, tool_choice="required", **options)
    assert text == expected[0]["text"]
    assert list(json.loads(text)) == ["title", "year"]
    calls = [{"name": item.name, "arguments": item.arguments} for item in response.output]
    assert (response.status, calls) == ("completed", expected[1]["tool_calls"])


@pytest.mark.parametrize("replication", ["stream", "mirror"])
def test_answers_match_the_reference_through_each_kind_of_failover(create_cluster, replication):
    flags = [f"--replication={replication}", "--alias=counsel", TEMPLATE_FLAG]
    cluster = create_cluster(*SMALL_CLUSTER, *flags)
    common_fields = {"model": "counsel", "messages": MESSAGES, "seed": 7, "n_predict": 10**6}
    bodies = [common_fields | fields for fields in LONG_ANSWER_FIELDS]
    with Client(cluster.gateways, cluster.api_key) as client:
        streams = [client.stream_chat(**body) for body in bodies]
        answers = [list(itertools.islice(stream, 50)) for stream in streams]

        def read_new_tokens():
            for stream, outputs in zip(streams, answers, strict=True):
                position = client.get_session(outputs[0].session_id)["position"] + 20
                while outputs[-1].position < position:
                    outputs.append(next(stream))

        status = cluster.get_status()
        cluster.inject_fault("kill", status["shards"][-1]["workers"][0])
        read_new_tokens()
        cluster.inject_fault("kill", status["coordinator"])
        cluster.wait_for_takeover(status)
        read_new_tokens()
        cluster.inject_fault("kill", "gateway-0")
        read_new_tokens()
        for body, stream, outputs in zip(bodies, streams, answers, strict=True):
            client.cancel_session(outputs[0].session_id)
            outputs += stream
            body["n_predict"] = outputs[-1].position

    completions = run_reference(cluster, bodies, TEMPLATE_FLAG)
    for outputs, expected in zip(answers, completions, strict=True):
        assert [id_ for output in outputs for id_ in output.token_ids] == expected["token_ids"]
        assert "".join(output.text for output in outputs) == expected["text"]
    deltas = [call["function"]["arguments"] for output in answers[0] for call in output.tool_calls]
    assert [{"name": "cite", "arguments": "".join(deltas)}] == completions[0]["tool_calls"]
