"""A request's fields still apply after its worker, coordinator and gateway have been killed."""

import contextlib
import itertools
import json

from splitserve.model.reference import Reference
from tests.model.tool_formats import CITATION_SCHEMA, SMOLLM_TEMPLATE_PATH
from tests.system.harness import SMALL_CLUSTER

ANSWER_LENGTH = 300  # In tokens. The answers outlast the faults.
COMMON_FIELDS = {"seed": 7, "return_token_ids": True}
QUESTION = {"role": "user", "content": "List the cited cases."}
PROMPTS = ["The plaintiff", "The defendant"]
CITATION_LIST = {"type": "array", "items": CITATION_SCHEMA, "minItems": 12, "maxItems": 12}
PARAMETERS = {"properties": {"cases": CITATION_LIST}, "required": ["cases"]}
TOOL = {"type": "function", "name": "cite", "parameters": PARAMETERS}
TOOL_FIELDS = {"tools": [TOOL], "tool_choice": {"type": "function", "name": "cite"}}


class ResumableStream:
    """Starts on the first gateway, and ends on the second."""

    def __init__(self, cluster, path, body):
        self.events = []
        self._cluster = cluster
        self._last_event_id = None
        self._reader = self._read_events("POST", path, body | COMMON_FIELDS | {"stream": True})

    def read_events(self, event_count=None):
        self.events += itertools.islice(self._reader, event_count)

    def resume_stream(self):
        """Reconnect, and check that the answer is still being generated."""
        self.close()
        if response := self.events[0].get("response"):
            path = f"/v1/responses/{response['id']}"
            suffix = f"?stream=true&starting_after={self.events[-1]['sequence_number']}"
        else:
            path = f"/v1/sessions/{self.events[0]['id']}"
            suffix = f"/stream?after={self._last_event_id}"
        status = self._cluster.send_request("GET", path, gateway_index=1)[1]["status"]
        assert status in ("in_progress", "running", "paused")
        self._reader = self._read_events("GET", path + suffix, gateway_index=1)

    def close(self):
        self._reader.close()

    def _read_events(self, *request, **options):
        with self._cluster.open_response(*request, **options) as response:
            assert response.status == 200, response.read()
            for line in response:
                name, _, value = line.decode().rstrip("\n").partition(": ")
                if name == "id":
                    self._last_event_id = value
                elif name == "data" and value != "[DONE]":
                    yield json.loads(value)


def join_chunks(chunks, choice_index=0):
    choices = [chunk["choices"][0] for chunk in chunks]
    choices = [choice for choice in choices if choice["index"] == choice_index]
    return {
        "token_ids": [token_id for choice in choices for token_id in choice["token_ids"]],
        "text": "".join(
            choice["delta"]["content"] if "delta" in choice else choice["text"]
            for choice in choices
        ),
    }


def create_response(cluster, items, gateway_index):
    body = {"input": items, "max_output_tokens": 10} | COMMON_FIELDS
    status, response = cluster.send_request(
        "POST", "/v1/responses", body, gateway_index=gateway_index
    )
    assert status == 200, response
    return response


def read_through_faults(cluster, requests):
    """Return the events of each request, which is a pair of path and body."""
    with contextlib.ExitStack() as stack:
        streams = [
            stack.enter_context(contextlib.closing(ResumableStream(cluster, *request)))
            for request in requests
        ]
        status = cluster.get_status()
        for node in (status["shards"][-1]["workers"][0], "gateway-0"):
            for stream in streams:
                stream.read_events(15)
            cluster.inject_fault("kill", node)
        cluster.inject_fault("kill", status["coordinator"])
        for stream in streams:
            stream.resume_stream()
        for stream in streams:
            stream.read_events(1)  # All sessions generate while the first is read.
        for stream in streams:
            stream.read_events()
    return [stream.events for stream in streams]


def test_resumed_answers_match_the_reference(create_cluster, tmp_path):
    template_file = tmp_path / "template.jinja"
    template_file.write_text("{{ court }}" + SMOLLM_TEMPLATE_PATH.read_text())
    cluster = create_cluster(*SMALL_CLUSTER, f"--chat-template-file={template_file}")
    reference = Reference(cluster.model, chat_template_file=template_file)

    def run_reference(body):
        return reference.complete_request(body | COMMON_FIELDS)

    length_fields = {"max_tokens": ANSWER_LENGTH, "ignore_eos": True}
    chat = {"messages": [QUESTION], "chat_template_kwargs": {"court": "Appeals"}} | length_fields
    token_ids = run_reference(chat)["token_ids"]
    assert token_ids != run_reference(chat | {"chat_template_kwargs": {}})["token_ids"]
    *_, stop_token_id = dict.fromkeys(token_ids)  # The one whose first occurrence is latest.
    chat |= {"stop_token_ids": [stop_token_id], "max_tokens": 2 * ANSWER_LENGTH}
    [answer] = create_response(cluster, [QUESTION], gateway_index=0)["output"]
    items = [QUESTION, {"type": "item_reference", "id": answer["id"]}, QUESTION]
    messages = [QUESTION, {"role": "assistant", "content": answer["content"][0]["text"]}, QUESTION]

    chat_chunks, completion_chunks, events = read_through_faults(
        cluster,
        [
            ("/v1/chat/completions", chat),
            ("/v1/completions", {"prompt": PROMPTS} | length_fields),
            ("/v1/responses", {"input": items} | TOOL_FIELDS),
        ],
    )

    assert join_chunks(chat_chunks) == run_reference(chat)
    assert chat_chunks[-1]["choices"][0]["finish_reason"] == "stop"
    for index, prompt in enumerate(PROMPTS):
        expected = run_reference({"prompt": prompt} | length_fields)
        assert join_chunks(completion_chunks, index) == expected

    expected = run_reference({"messages": messages} | TOOL_FIELDS)
    events = [event for event in events if event["type"] != "keepalive"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    assert [id_ for event in events for id_ in event.get("token_ids", ())] == expected["token_ids"]
    [call], [function] = events[-1]["response"]["output"], expected["tool_calls"]
    assert {"name": call["name"], "arguments": call["arguments"]} == function
    assert "".join(event.get("delta", "") for event in events) == call["arguments"]

    # One referenced item is from before the faults, and one was generated through them.
    result = {"type": "function_call_output", "call_id": call["call_id"], "output": "Found"}
    items += [{"type": "item_reference", "id": call["id"]}, result]
    messages += [
        {"role": "assistant", "tool_calls": [{"id": call["call_id"], "function": function}]},
        {"role": "tool", "tool_call_id": call["call_id"], "content": "Found"},
    ]
    expected = run_reference({"messages": messages, "max_tokens": 10})
    assert create_response(cluster, items, gateway_index=1)["token_ids"] == expected["token_ids"]
