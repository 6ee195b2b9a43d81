"""Measures a coordinator's main process under the load of many groups, and a takeover.

    python -m benchmarks.coordinator run --group-count 10

Both coordinators and the three log nodes are real. The group processes are stand-ins that emit
tokens at a fixed rate, so no worker is needed. This process plays the gateways, and checks every
token.
"""

import asyncio
import itertools
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter, OrderedDict
from contextlib import ExitStack
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import typer

from splitserve.cli.options import configure_logging, run_node
from splitserve.cluster.ports import PortReservations
from splitserve.coordinator import group_messages as messages
from splitserve.coordinator.clock import TICK_INTERVAL_S
from splitserve.coordinator.cluster_state import ClusterRecord, encode_cluster_record
from splitserve.coordinator.config import CoordinatorConfig
from splitserve.coordinator.group_core import OUTPUTS_PER_SECOND
from splitserve.coordinator.placement import Placement
from splitserve.coordinator.server import CoordinatorServer
from splitserve.coordinator.settings import Settings, Topology
from splitserve.gateway.coordinators import CoordinatorPool, Exchange
from splitserve.model.loader import load_model
from splitserve.rpc.connection import Connection
from splitserve.rpc.session_messages import (
    GetSession,
    OpenSession,
    Refused,
    SessionRequest,
    SessionSnapshot,
)
from splitserve.rpc.tls import Credentials
from splitserve.tensor.sampling import SamplingParams
from splitserve.tokenlog.entries import EpochAdvanced
from tests.tokenlog.harness import LogCluster, run_coordinator

MODEL = "synthetic:demo"
SESSIONS_PER_GROUP = 200
TOKENS_PER_SECOND = 25
BLOCK_COUNT = 7000
CONTEXT_LENGTH = 8192
GATEWAY_COUNT = 4
RAMP_UP_S = 20

app = typer.Typer()


class StandInGroup:
    """Each token's id is its position."""

    epoch = incarnation = 0

    def __init__(self):
        self._group_count = 1
        self._runs = OrderedDict()  # The tag, the position and the final one, by run id.

    async def run(self):
        _, connection = await asyncio.get_running_loop().create_unix_connection(
            partial(Connection, self, messages.ToGroup, self), sock=socket.socket(fileno=os.dup(0))
        )
        due_count, last_time = 0.0, time.monotonic()
        while connection.is_open:
            await asyncio.sleep(max(TICK_INTERVAL_S, self._group_count / OUTPUTS_PER_SECOND))
            now, output = time.monotonic(), messages.GroupOutput(BLOCK_COUNT)
            due_count += (now - last_time) * TOKENS_PER_SECOND * len(self._runs)
            last_time = now
            while due_count >= 1 and self._runs:
                due_count -= 1
                run_id, (tag, position, end) = self._runs.popitem(last=False)
                output.add_token(run_id, tag, position + 1, position)
                if position + 1 < end:
                    self._runs[run_id] = tag, position + 1, end
                else:
                    output.finish_reasons[run_id] = "length"
            if output.token_ids:
                connection.send_message(output)

    def handle_open(self, connection):
        connection.send_message(messages.ProcessReady())

    def handle_message(self, connection, envelope):
        if isinstance(envelope.message, messages.StartGroup):
            self._group_count = envelope.message.placement.topology.group_count
            connection.send_message(messages.BlocksAdopted({}))
        else:
            for command in envelope.message.commands:
                self._apply_command(connection, command)

    def _apply_command(self, connection, command):
        match command:
            case messages.RenewLease():
                connection.send_message(messages.GroupStatus(outage=None))
            case messages.StartSequence(run_id, tag, request, token_ids):
                self._runs[run_id] = tag, len(token_ids), request.max_tokens
                connection.send_message(messages.GroupOutput(BLOCK_COUNT, {run_id: 0}))
            case messages.StopSequence(run_id):
                self._runs.pop(run_id, None)

    def handle_close(self, connection):
        """`run` returns by itself."""


@dataclass
class Totals:
    token_count: int = 0
    turn_count: int = 0
    refusal_count: int = 0
    max_gap_s: float = 0.0
    started_at: float = field(default_factory=time.monotonic)


class Conversation(Exchange):
    totals = Totals()
    session_ids = itertools.count()

    def __init__(self, pool, seed, mean_answer_length):
        self._answer_lengths = mean_answer_length // 2, mean_answer_length * 3 // 2
        self._pool = pool
        self._rng = np.random.default_rng(seed)
        self._document = self._history = self._draw_tokens(7000)
        self._start_turn()

    def build_message(self, channel):
        if self._tag:
            return GetSession(channel, self._request.session_id, "", True, self._tag)
        return OpenSession(channel, self._request)

    def handle_reply(self, reply):
        totals = Conversation.totals
        if isinstance(reply, Refused):
            totals.refusal_count += 1
            asyncio.get_running_loop().call_later(0.25, self._pool.send_exchange, self)
            return
        if isinstance(reply, SessionSnapshot):
            self._tag, end = reply.tag, len(reply.token_ids)
        else:
            end = reply.position
        start = end - len(reply.token_ids)
        assert start <= self._position <= end and reply.token_ids == list(range(start, end))
        if end > self._position:
            now = time.monotonic()
            totals.token_count += end - self._position
            totals.max_gap_s = max(totals.max_gap_s, now - self._token_at)
            self._position, self._token_at = end, now
        if reply.finish_reason:
            totals.turn_count += 1
            self._pool.close_exchange(self, unsubscribe=False)
            self._history = self._request.prompt + np.arange(end, dtype=np.int32).tobytes()
            self._start_turn()

    def handle_outage(self, error, *, is_expired):
        """The pool repeats the request once a coordinator is active."""

    def _draw_tokens(self, count):
        return self._rng.integers(4096, size=count, dtype=np.int32).tobytes()

    def _start_turn(self):
        if len(self._history) // 4 > CONTEXT_LENGTH - 30 - self._answer_lengths[1]:
            self._history = self._document
        prompt, length = (
            self._history + self._draw_tokens(30),
            int(self._rng.integers(*self._answer_lengths)),
        )
        session_id = str(next(self.session_ids))
        self._request = SessionRequest(session_id, "", prompt, SamplingParams(), length, (), b"")
        self._tag, self._position, self._token_at = 0, 0, time.monotonic()
        self._pool.send_exchange(self)


def create_topology(group_count):
    return Topology(1, 1, group_count, CONTEXT_LENGTH)


@app.command("group", hidden=True)
def run_group():
    run_node(StandInGroup().run())


@app.command("coordinator", hidden=True)
def serve_coordinator(port: int, etcd: str, credentials: Path, group_count: int):
    configure_logging()
    config = CoordinatorConfig(
        name=str(os.getpid()),
        host="127.0.0.1",
        port=port,
        credentials=Credentials(credentials),
        worker_addresses={},
        etcd_endpoints=etcd.split(","),
        cluster_name="test",
        retention_s=3600,
        worker_timeout_s=1,
        topology=create_topology(group_count),
        settings=Settings(),
        group_command=[sys.executable, "-m", __spec__.name, "group"],
    )
    run_node(CoordinatorServer(config, load_model(MODEL), "").run())


async def store_cluster_record(cluster, group_count):
    placement = Placement(create_topology(group_count), ((0, 1),), (1,), BLOCK_COUNT)
    record = ClusterRecord(load_model(MODEL).fingerprint, placement, [])
    await cluster.wait_until_healthy()
    async with cluster.create_client() as client, run_coordinator(client) as coordinator:
        await coordinator.commit_entries(EpochAdvanced(2, encode_cluster_record(record)))


async def measure_interval(label, process, pool, duration_s):
    start_counters = pool.get_status().counters if pool.last_active.name == str(process.pid) else {}
    totals = Conversation.totals = Totals()
    cpu_s = sum(process.cpu_times()[:2])
    await asyncio.sleep(duration_s)
    elapsed_s, cpu_s = time.monotonic() - totals.started_at, sum(process.cpu_times()[:2]) - cpu_s
    counters = Counter(pool.get_status().counters) - Counter(start_counters)
    print(
        f"{label}: {totals.token_count / elapsed_s:,.0f} tokens/s, "
        f"{totals.turn_count / elapsed_s:.0f} turns/s, {totals.refusal_count} refusals, "
        f"{counters['log_commits'] / elapsed_s:.0f} commits/s of "
        f"{counters['log_commit_us'] / max(counters['log_commits'], 1) / 1000:.0f} ms, "
        f"longest gap {totals.max_gap_s:.2f} s, coordinator CPU {cpu_s / elapsed_s:.0%}",
        flush=True,
    )


async def measure_coordinators(cluster, group_count, run_count, mean_answer_length, stack):
    credentials = cluster.credentials
    endpoints = ",".join(f"127.0.0.1:{port}" for port, _ in cluster.ports.values())
    await store_cluster_record(cluster, group_count)
    reservations = PortReservations()
    stack.callback(reservations.close)
    ports, processes = [reservations.reserve_free_port() for _ in range(2)], {}
    for port in ports:
        arguments = port, endpoints, cluster.directory / "credentials", group_count
        command = [sys.executable, "-m", __spec__.name, "coordinator", *map(str, arguments)]
        process = stack.enter_context(subprocess.Popen(command))
        stack.callback(process.kill)
        processes[str(process.pid)] = psutil.Process(process.pid)
    pools = [CoordinatorPool("") for _ in range(GATEWAY_COUNT)]
    for pool in pools:
        task = asyncio.create_task(pool.run([f"127.0.0.1:{port}" for port in ports], credentials))
        stack.callback(task.cancel)
    while not all(pool.get_status() for pool in pools):
        await asyncio.sleep(0.1)
    for seed in range(group_count * SESSIONS_PER_GROUP):
        delay_s, pool = random.Random(seed).uniform(0, RAMP_UP_S), pools[seed % GATEWAY_COUNT]
        asyncio.get_running_loop().call_later(delay_s, Conversation, pool, seed, mean_answer_length)
    await asyncio.sleep(RAMP_UP_S + 5)
    for _ in range(run_count):
        active = processes[pools[0].last_active.name]
        await measure_interval("full load", active, pools[0], 10)
        [standby] = set(processes.values()) - {active}
        active.send_signal(signal.SIGSTOP)
        await measure_interval("takeover", standby, pools[0], 8)
        active.send_signal(signal.SIGCONT)


@app.command("run")
def run_benchmark(group_count: int = 10, run_count: int = 3, mean_answer_length: int = 450):
    """With answers of 450 tokens, ten groups start 110 turns per second; with 250, 200."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(LogCluster(directory))
        run_node(measure_coordinators(cluster, group_count, run_count, mean_answer_length, stack))


if __name__ == "__main__":
    app()
