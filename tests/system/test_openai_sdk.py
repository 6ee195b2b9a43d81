"""The unmodified OpenAI SDK against a real cluster, through gateway and worker faults."""

import itertools

import openai
import pytest

from splitserve.model.reference import Reference
from tests.system.harness import wait_until
from tests.system.streams import assert_reference_tokens

EXTRA_BODY = {"seed": 7, "ignore_eos": True, "return_token_ids": True}
QUESTION = {"role": "user", "content": "Summarize the ruling. " * 40}


@pytest.fixture
def clients(cluster):
    """One client per gateway."""
    with openai.OpenAI(
        base_url=f"{cluster.gateways[0]}/v1", api_key=cluster.api_key or "unused"
    ) as client:
        yield [client.with_options(base_url=f"{url}/v1") for url in cluster.gateways]


def test_responses_continue_on_another_gateway_after_a_kill(cluster, clients):
    first, second = (client.responses for client in clients)
    options = {"input": [QUESTION], "max_output_tokens": 150, "extra_body": EXTRA_BODY}
    polled_id = first.create(background=True, **options).id
    stream = first.create(background=True, stream=True, **options)
    events = list(itertools.islice(stream, 10))
    cluster.inject_fault("kill", "gateway-0")
    with pytest.raises(openai.APIConnectionError):
        for event in stream:
            events.append(event)

    response_id, last_number = events[0].response.id, events[-1].sequence_number
    events += second.retrieve(response_id, stream=True, starting_after=last_number)
    assert [event.sequence_number for event in events] == list(range(len(events)))
    deltas = [event for event in events if event.type == "response.output_text.delta"]
    token_ids = [token_id for delta in deltas for token_id in delta.token_ids]
    text = "".join(delta.delta for delta in deltas)
    assert (len(token_ids), text) == (150, events[-1].response.output_text)
    assert_reference_tokens(cluster.model, {"messages": [QUESTION], **EXTRA_BODY}, token_ids)
    wait_until(lambda: second.retrieve(polled_id).status != "in_progress", "the polled response")
    assert second.retrieve(polled_id).output_text == text

    cluster.inject_fault("restart", "gateway-0")
    response = first.create(previous_response_id=response_id, **options | {"max_output_tokens": 10})
    messages = [QUESTION, {"role": "assistant", "content": text}, QUESTION]
    assert_reference_tokens(cluster.model, {"messages": messages, **EXTRA_BODY}, response.token_ids)
    assert response.usage.input_tokens_details.cached_tokens > 0
    second.delete(response.id)
    with pytest.raises(openai.NotFoundError):
        first.retrieve(response.id)


def test_response_is_cancelled_from_another_gateway(clients):
    first, second = (client.responses for client in clients)
    stream = first.create(input=[QUESTION], background=True, stream=True, extra_body=EXTRA_BODY)
    events = list(itertools.islice(stream, 10))
    cancelled = second.cancel(events[0].response.id)
    events += stream
    assert cancelled.status == "cancelled"
    assert cancelled.output_text == "".join(getattr(event, "delta", "") for event in events)


def test_each_choice_matches_the_reference_through_a_worker_kill(cluster, clients):
    reference = Reference(cluster.model)
    body = {"messages": [QUESTION], "max_completion_tokens": 60}
    body["stop"] = reference.complete_request(body | EXTRA_BODY)["text"][-40:-25]
    stream = clients[0].chat.completions.create(
        model=clients[0].models.list().data[0].id, n=3, stream=True, extra_body=EXTRA_BODY, **body
    )
    chunks = list(itertools.islice(stream, 20))
    cluster.inject_fault("kill", "worker-0")
    chunks += stream
    cluster.restart_worker("worker-0")
    for index, finish_reason in enumerate(["stop", "length", "length"]):
        choices = [chunk.choices[0] for chunk in chunks if chunk.choices[0].index == index]
        assert choices[-1].finish_reason == finish_reason
        assert {
            "token_ids": [token_id for choice in choices for token_id in choice.token_ids],
            "text": "".join(choice.delta.content for choice in choices),
        } == reference.complete_request(body | EXTRA_BODY | {"seed": EXTRA_BODY["seed"] + index})
