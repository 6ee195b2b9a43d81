"""A running cluster limits each key's share of the log, and expires a former name's sessions."""

import asyncio
import json
import random

from splitserve.rpc.tls import Credentials
from tests.system.harness import wait_until
from tests.system.streams import create_body
from tests.tokenlog.harness import create_entry, create_store, run_coordinator


def test_key_at_its_share_is_refused_until_it_deletes_sessions(create_cluster, monkeypatch):
    def send_completion(seed, api_key):
        prompt = random.Random(seed).choices(range(300, 1000), k=8)
        body = {"prompt": prompt, "max_tokens": 8000, "ignore_eos": True, "logprobs": 5}
        options = {"api_key": api_key}
        return cluster.open_response("POST", "/v1/completions", body | {"stream": True}, **options)

    monkeypatch.setenv("SPLITSERVE_LOG_QUOTA", "8MiB")
    cluster = create_cluster("--shards=1", "--api-key=first,second")
    wait_until(lambda: "log_quota_bytes" in cluster.read_metrics(), "the quota is known")
    session_ids = []
    for seed in range(100):  # Each client leaves, and its unfinished answer keeps its reservation.
        with send_completion(seed, "first") as response:
            if response.status != 200:
                message = json.load(response)["error"]["message"]
                break
            event = next(line for line in response if line.startswith(b"data:"))
            session_ids.append(json.loads(event.removeprefix(b"data:"))["id"])
    assert response.status == 429
    assert "share of the token log is full" in message
    with send_completion(100, "second") as response:
        assert response.status == 200
    for session_id in session_ids:
        assert (
            cluster.send_request("DELETE", f"/v1/sessions/{session_id}", api_key="first")[0] == 200
        )
    with send_completion(101, "first") as response:
        assert response.status == 200


def test_coordinators_expire_the_sessions_of_a_former_cluster_name(cluster):
    async def write_session_and_wait_for_expiry():
        endpoints = [node["address"] for node in cluster.list_nodes("log").values()]
        async with create_store(endpoints, Credentials(cluster.credentials), "former") as store:
            async with run_coordinator(store, retention_s=5) as former:
                await former.commit_entries(create_entry(1))
            assert (await former.count_keys())["index"] == 1
            await former.wait_for_key_counts(index=0, id=0, session=0, chunk=0)

    session_id = cluster.complete_request(create_body(seed=1, max_tokens=5))["id"]
    asyncio.run(write_session_and_wait_for_expiry())
    assert cluster.send_request("GET", f"/v1/sessions/{session_id}")[0] == 200
