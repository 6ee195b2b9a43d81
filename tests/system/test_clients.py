"""Gateway faults, dropped connections, repeated requests and session churn."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from splitserve.client import AsyncClient, Client
from tests.system.harness import wait_until
from tests.system.streams import assert_reference_tokens, create_body, run_load


def assert_outputs(cluster, body, outputs):
    token_ids = [token_id for output in outputs for token_id in output.token_ids]
    positions = itertools.accumulate(len(output.token_ids) for output in outputs)
    assert [output.position for output in outputs] == list(positions)
    assert len({output.session_id for output in outputs}) == 1
    assert len(token_ids) == body["max_tokens"]
    assert_reference_tokens(cluster.model, body, token_ids)


def test_client_continues_after_its_gateway_is_killed(cluster):
    body = create_body(seed=1, max_tokens=60)
    with Client(cluster.gateways) as client:
        stream = client.stream_completion(**body)
        outputs = list(itertools.islice(stream, 10))
        cluster.inject_fault("kill", "gateway-0")
        outputs += stream
    assert_outputs(cluster, body, outputs)

    cluster.inject_fault("restart", "gateway-0")
    with Client(cluster.gateways[0]) as client:
        assert_outputs(cluster, body, list(client.resume_stream(outputs[0].session_id)))


@pytest.mark.parametrize("action", ["kill", "pause"])
def test_client_continues_when_its_gateway_and_the_coordinator_fail_together(cluster, action):
    body = create_body(seed=3, max_tokens=120)
    coordinator = cluster.wait_for_state("healthy")["coordinator"]
    with Client(cluster.gateways) as client:
        stream = client.stream_completion(**body)
        outputs = list(itertools.islice(stream, 10))
        for node in ("gateway-0", coordinator):
            cluster.inject_fault(action, node)
        outputs += stream
    for node in ("gateway-0", coordinator):
        cluster.inject_fault("restart", node)
    with Client(cluster.gateways[0]) as client:
        assert client.get_session(outputs[0].session_id)["position"] == 120
    assert_outputs(cluster, body, outputs)


async def test_async_client_continues_while_its_gateway_is_paused(cluster):
    body = create_body(seed=2, max_tokens=120)
    async with AsyncClient(cluster.gateways) as client:
        stream = client.stream_completion(**body)
        outputs = [await anext(stream) for _ in range(10)]
        cluster.inject_fault("pause", "gateway-0")
        outputs += [output async for output in stream]
    cluster.inject_fault("heal")
    assert_outputs(cluster, body, outputs)


@pytest.mark.parametrize("has_takeover", [False, True], ids=["same-term", "takeover"])
def test_dropped_client_resumes_by_position_on_another_gateway(cluster, has_takeover):
    def has_stopped():
        session = cluster.send_request("GET", stream.path)
        time.sleep(0.5)
        return cluster.send_request("GET", stream.path) == session

    with run_load(cluster, stream_count=1) as load:
        (stream,) = load.streams
        stream.stop_reading()
        wait_until(has_stopped, "the session without a client stops generating")
        if has_takeover:
            status = cluster.get_status()
            cluster.inject_fault("kill", status["coordinator"])
            cluster.wait_for_takeover(status)
            cluster.inject_fault("restart", status["coordinator"])
        stream.resume_reading(gateway_index=1)


def test_repeated_request_returns_one_session_across_gateways_and_terms(cluster):
    body, headers = create_body(seed=3), {"Idempotency-Key": "repeated-request"}
    with run_load(cluster, stream_count=0) as load:
        load.start_stream(body, headers=headers)
        load.start_stream(body, headers=headers)
        load.wait_for_progress()
        status = cluster.get_status()
        cluster.inject_fault("kill", status["coordinator"])
        load.start_stream(body, headers=headers)  # The gateway holds it until the takeover.
        load.wait_for_progress()
        cluster.inject_fault("restart", status["coordinator"])
    assert len({stream.session_id for stream in load.streams}) == 1


def test_memory_levels_off_under_session_churn(create_cluster):
    cluster = create_cluster(
        "--model=synthetic:tiny",
        "--shards=2",
        "--worker-memory=8MiB",
        "--threads=1",
        "--retention=1",
    )

    def run_sessions(seeds):
        """Return the resident bytes of each node afterwards."""
        bodies = [create_body(seed, 1 + seed * 37 % 100, 1 + seed % 7) for seed in seeds]
        with ThreadPoolExecutor(16) as pool:
            completions = list(pool.map(cluster.complete_request, bodies))
        for body, completion in zip(bodies, completions, strict=True):
            assert_reference_tokens(cluster.model, body, completion["choices"][0]["token_ids"])
        nodes = cluster.list_nodes()
        return {name: psutil.Process(node["pid"]).memory_info().rss for name, node in nodes.items()}

    before, after = run_sessions(range(1000)), run_sessions(range(1000, 3000))
    growth = {name: after[name] - before[name] for name in before}
    assert max(growth.values()) < 8 * 2**20, growth
