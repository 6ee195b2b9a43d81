"""The driver and the fault scheduler against a mock of two gateways."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import time

import pytest
from aiohttp import test_utils, web

from splitserve.bench import client, fault_scheduler, monitor
from splitserve.bench.checker import check_history
from splitserve.bench.driver import RunSettings, run_workload
from splitserve.bench.fault_scheduler import ACTIONS, ROLE_WEIGHTS, FaultSettings
from splitserve.bench.history import HistoryWriter, read_history
from splitserve.bench.target import Target
from splitserve.bench.workload import WORKLOADS
from splitserve.errors import UserError

WORKLOAD = dataclasses.replace(
    WORKLOADS["short"], interruption_probability=0.8, is_preloaded=True, ramp_up_s=0
)
CONTROL_NODES = {role: [f"{role}/0", f"{role}/1"] for role in ("coordinator", "log", "gateway")}


def generate_tokens(body):
    return [(sum(body["prompt"]) + index) % 4096 for index in range(body["max_tokens"])]


class MockCluster:
    """A node's name is SET/INDEX, where SET is its redundancy set."""

    def __init__(self):
        self.urls = []
        self.sessions = {}
        self.defect = None
        self.copy_count = 2
        self.unhealthy_workers = set()
        self.injections = []

    def create_app(self):
        app = web.Application()
        app.router.add_get("/{gateway}/status", self.get_status)
        app.router.add_post("/{gateway}/v1/completions", self.create_session)
        app.router.add_get("/{gateway}/v1/sessions/{id}", self.get_session)
        app.router.add_post("/{gateway}/v1/sessions/{id}/cancel", self.get_session)
        app.router.add_get("/{gateway}/v1/sessions/{id}/stream", self.resume_session)
        return app

    def inject_fault(self, action, node, peer=None, duration_s=None):
        self.injections.append((action, node))
        time.sleep(duration_s or 0)

    async def get_status(self, request):
        shards = [[f"{shard}/{copy}" for copy in range(self.copy_count)] for shard in range(4)]
        states = dict.fromkeys(itertools.chain(*shards), "healthy")
        is_degraded = self.unhealthy_workers and self.injections
        if is_degraded:
            states |= dict.fromkeys(self.unhealthy_workers, "restoring")
        return web.json_response(
            {
                "state": "degraded" if is_degraded else "healthy",
                "epoch": 1,
                "eviction_count": 0,
                "coordinator": "coordinator/0",
                "log_leader": "log/0",
                "shards": [{"group": 0, "layers": [0, 1], "workers": names} for names in shards],
                "workers": [
                    {"name": name, "address": "", "state": state, "detail": "", "lag_tokens": 0}
                    for name, state in states.items()
                ],
            }
        )

    async def create_session(self, request):
        session_id = request.headers["Idempotency-Key"]
        is_repeated = session_id in self.sessions
        self.sessions[session_id] = generate_tokens(await request.json())
        if self.defect == "refuse" and not is_repeated:
            body = {"error": {"code": "capacity_exceeded"}}
            return web.json_response(body, status=429, headers={"Retry-After": "1"})
        if self.defect == "reset" and not is_repeated:
            request.transport.abort()
        if self.defect == "diverge" and is_repeated:
            self.sessions[session_id][0] += 1
        return await self.stream_tokens(request, session_id, 0)

    async def get_session(self, request):
        if self.defect == "lose session":
            raise web.HTTPNotFound
        position = len(self.sessions[request.match_info["id"]])
        return web.json_response({"position": 0 if self.defect == "lose tokens" else position})

    async def resume_session(self, request):
        after = int(request.query["after"]) - (self.defect == "duplicate")
        return await self.stream_tokens(request, request.match_info["id"], after)

    async def stream_tokens(self, request, session_id, after):
        response = web.StreamResponse()
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            for position, token_id in enumerate(self.sessions[session_id][after:], after + 1):
                choices = [{"token_ids": [token_id]}]
                chunk = {"id": session_id, "position": position, "choices": choices}
                await response.write(f"id: {position}\ndata: {json.dumps(chunk)}\n\n".encode())
            await asyncio.sleep(0.02)
            if self.defect != "truncate" or after == 0:
                await response.write(b"data: [DONE]\n\n")
        return response


@pytest.fixture
async def cluster(monkeypatch):
    mock = MockCluster()
    monkeypatch.setattr(Target, "inject_fault", mock.inject_fault)
    monkeypatch.setattr(client, "REFUSAL_DELAY_S", 0.01)
    monkeypatch.setattr(monitor, "STATUS_INTERVAL_S", 0.01)
    monkeypatch.setattr(fault_scheduler, "CYCLE_DURATION_S", 0.002)
    monkeypatch.setattr(fault_scheduler, "CYCLE_DOWNTIME_S", 0.002)
    monkeypatch.setattr(fault_scheduler, "POLL_INTERVAL_S", 0.005)
    monkeypatch.setattr(fault_scheduler, "SETTLE_TIME_S", 0.01)
    monkeypatch.setattr(fault_scheduler, "SHORT_DURATION_S", (0.01, 0.03))
    monkeypatch.setattr(fault_scheduler, "LONG_DURATION_S", (0.05, 0.1))
    async with test_utils.TestServer(mock.create_app()) as server:
        mock.urls = [str(server.make_url(path)) for path in ("/first", "/second")]
        yield mock


async def record_run(cluster, directory, faults=None):
    target = Target(cluster.urls, "mock", nodes_by_role=CONTROL_NODES)
    session_count, duration_s = (1, 2.0) if faults else (16, 0.3)
    settings = RunSettings(WORKLOAD, session_count, duration_s, seed=1, faults=faults)
    with contextlib.closing(HistoryWriter(directory / "history")) as writer:
        await run_workload(target, settings, 4096, writer)
    return read_history(directory / "history")


def get_redundancy_sets(fault):
    return {name.split("/")[0] for name in (*fault.nodes, fault.peer) if name}


async def test_history_reproduces_every_prompt_and_token(cluster, tmp_path):
    history = await record_run(cluster, tmp_path)
    assert list(check_history(history)) == []
    assert {turn.outcome for turn in history.turns} == {"completed", "cancelled"}
    assert len(history.turns) == len(cluster.sessions)
    previous_token_ids = {}
    for turn in history.turns:
        body = turn.request.build_body(previous_token_ids.get(turn.client_index, []))
        previous_token_ids[turn.client_index] = body["prompt"] + turn.token_ids
        expected_count = body["max_tokens"] if turn.outcome == "completed" else turn.token_count
        assert turn.token_ids == generate_tokens(body)[:expected_count]


@pytest.mark.parametrize(
    ("defect", "expected"),
    [
        ("refuse", set()),
        ("duplicate", {"P1"}),
        ("diverge", {"P1"}),
        ("lose tokens", {"P2"}),
        ("lose session", {"P2"}),
        ("truncate", {"P2"}),
        ("reset", {"P3"}),
    ],
)
async def test_server_defect_is_recorded(cluster, tmp_path, defect, expected):
    cluster.defect = defect
    history = await record_run(cluster, tmp_path)
    assert {violation.promise for violation in check_history(history)} == expected


async def test_faults_overlap_only_across_redundancy_sets(cluster, tmp_path):
    settings = FaultSettings(ACTIONS, tuple(ROLE_WEIGHTS), 0.001, max_concurrent_count=4)
    faults = (await record_run(cluster, tmp_path, settings)).faults
    overlaps = [
        (first, second)
        for first, second in itertools.permutations(faults, 2)
        if first.start_s <= second.start_s <= first.restored_s
    ]
    assert overlaps
    for first, second in overlaps:
        assert get_redundancy_sets(first).isdisjoint(get_redundancy_sets(second))
    assert not any(fault.exceeds_redundancy for fault in faults)
    last_actions = {node: action for action, node in cluster.injections}
    assert "kill" not in last_actions.values()


async def test_cycle_applies_each_action_to_each_worker_in_turn(cluster, tmp_path):
    settings = FaultSettings(("kill", "cut-link"), ("worker",), 0.001, is_cyclic=True)
    faults = (await record_run(cluster, tmp_path, settings)).faults
    assert len(faults) > 1
    assert all(old.restored_s < new.start_s for old, new in itertools.pairwise(faults))
    for index, fault in enumerate(faults):
        shard, copy = divmod((index // 2 + index % 2 * 4) % 8, 2)
        assert (fault.action, fault.nodes) == (settings.actions[index % 2], [f"{shard}/{copy}"])
        if fault.action == "cut-link":
            assert fault.peer == (f"{shard + 1}/{copy}" if shard < 3 else "coordinator/0")


async def test_shard_with_an_unhealthy_copy_gets_no_fault(cluster, tmp_path):
    cluster.unhealthy_workers = {"0/1"}  # From the first fault on, which the seed puts elsewhere.
    history = await record_run(cluster, tmp_path, FaultSettings(("pause",), ("worker",), 0.001))
    assert history.faults
    assert all("0" not in get_redundancy_sets(fault) for fault in history.faults)


async def test_outage_hits_all_copies_of_a_shard(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(fault_scheduler, "OUTAGE_PROBABILITY", 1)
    settings = FaultSettings(("kill",), ("worker",), 0.001, may_exceed_redundancy=True)
    fault = (await record_run(cluster, tmp_path, settings)).faults[0]
    assert fault.exceeds_redundancy
    assert (len(fault.nodes), len(get_redundancy_sets(fault))) == (2, 1)


async def test_faults_without_replicas_require_the_flag(cluster, tmp_path):
    cluster.copy_count = 1
    with pytest.raises(UserError, match="--exceed-redundancy"):
        await record_run(cluster, tmp_path, FaultSettings(ACTIONS, ("worker",), 0.001))
    assert cluster.injections == []


async def test_wrong_url_is_reported(cluster, tmp_path):
    cluster.urls = [cluster.urls[0] + "/wrong"]
    with pytest.raises(UserError, match=r"no gateway answers.*404"):
        await record_run(cluster, tmp_path)


def test_fault_command_is_expanded_without_a_shell(tmp_path):
    command = f"touch {tmp_path}/{{action}},{{node}},{{peer}},{{duration}}"
    Target([], "mock", fault_command=command).inject_fault("cut-link", "a b", "$c", 1.5)
    assert [path.name for path in tmp_path.iterdir()] == ["cut-link,a b,$c,1.5"]
    with pytest.raises(UserError, match="--fault-command failed"):
        Target([], "mock", fault_command="false").inject_fault("kill", "a")
