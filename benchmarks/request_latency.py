"""Times requests with tools, schemas, prefill, several prompts and item references.

Each answer has one token. The first request of a row computes its prompt and checks its schema,
and the later ones find both in a cache.

python -m benchmarks.request_latency
"""

import argparse
import json
import statistics
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

from benchmarks import harness
from splitserve.bench.target import load_local_target
from splitserve.cluster.handle import start_cluster

TEMPLATE_PATH = Path(__file__).parents[1] / "deploy" / "smollm2-tools.jinja"
CLUSTER_FLAGS = ["--model=synthetic:tiny", "--shards=2", f"--chat-template-file={TEMPLATE_PATH}"]
QUESTION = {"role": "user", "content": "Which case?"}


def build_schema(property_count, prefix="field"):
    names = [f"{prefix}_{index}" for index in range(property_count)]
    properties = {name: {"type": "string"} for name in names}
    return {"type": "object", "properties": properties, "required": names}


def build_tools(tool_count):
    return [
        {"type": "function", "name": f"function_{index}", "parameters": build_schema(1)}
        for index in range(tool_count)
    ]


def build_format(schema):
    return {"response_format": {"type": "json_schema", "schema": schema}}


def post_body(url, route, body):
    """Return the status and the decoded response."""
    body = body | {"max_output_tokens" if route == "responses" else "max_tokens": 1}
    request = urllib.request.Request(f"{url}/v1/{route}", json.dumps(body).encode())
    try:
        with urllib.request.urlopen(request) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


def list_cases(url):
    """Yield each case's name, route, body and expected status."""

    def build_chat(name, fields, status=200):
        return name, "chat/completions", {"messages": [QUESTION]} | fields, status

    yield build_chat("plain", {})
    yield build_chat("json_object", {"response_format": {"type": "json_object"}})
    for count in (3, 1000):
        yield build_chat(f"schema, {count} properties", build_format(build_schema(count)))
        text = {"format": build_format(build_schema(count, "other"))["response_format"]}
        yield f"schema, {count} properties", "responses", {"input": "Cite", "text": text}, 200
    yield build_chat("oversized schema", build_format(build_schema(30_000)), 400)
    yield build_chat("unsupported schema", build_format({"uniqueItems": True}), 400)
    yield build_chat("slow schema", build_format({"type": "integer", "multipleOf": 999_983}), 400)
    for count in (1, 40):
        for choice in ("auto", "required"):
            fields = {"tools": build_tools(count), "tool_choice": choice}
            yield build_chat(f"{count} tools, {choice}", fields)
            yield f"{count} tools, {choice}", "responses", {"input": "Cite"} | fields, 200
    for length in (10, 5000):
        messages = [QUESTION, {"role": "assistant", "content": "x" * length}]
        yield build_chat(f"prefill, {length} tokens", {"messages": messages})
    for count in (2, 32):
        yield f"{count} prompts", "completions", {"prompt": list(map(str, range(count)))}, 200
    for count in (1, 200):
        responses = [post_body(url, "responses", {"input": "Cite"})[1] for _ in range(count)]
        items = [{"id": response["output"][0]["id"]} for response in responses]
        yield f"{count} item references", "responses", {"input": [*items, QUESTION]}, 200


def time_case(url, case, repeat_count):
    name, route, body, expected_status = case
    durations_ms = []
    for _ in range(1 + repeat_count):
        started_at = time.perf_counter()
        status, response = post_body(url, route, body)
        durations_ms.append(1000 * (time.perf_counter() - started_at))
        if status != expected_status:
            raise SystemExit(f"{name}: expected status {expected_status}, got {response}")
    return {
        "Request": f"{route}: {name}",
        "Status": str(status),
        "First, ms": durations_ms[0],
        "Later median, ms": statistics.median(durations_ms[1:]),
        "Later maximum, ms": max(durations_ms[1:]),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=9)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as directory,
        start_cluster(Path(directory), *CLUSTER_FLAGS),
    ):
        url = load_local_target(Path(directory)).urls[0]
        harness.print_table(time_case(url, case, options.repeats) for case in list_cases(url))


if __name__ == "__main__":
    main()
