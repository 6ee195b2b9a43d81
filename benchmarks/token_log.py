"""Measures the token log on three local log nodes. Run `python -m benchmarks.token_log`.

Writes an hour's sessions as fast as possible, then applies the full load in real time, through
takeovers and faults of the etcd leader. Checks every token that it reads back.
"""

import asyncio
import gc
import random
import signal
import tempfile
import time
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import psutil
import typer
import uvloop

from splitserve.protocol.session import SessionRequest
from splitserve.tensor.sampling import SamplingParams
from splitserve.tokenlog.election import Leadership, win_election
from splitserve.tokenlog.entries import (
    LogEntry,
    SessionFinished,
    SessionOpened,
    StoredSession,
    TokensAppended,
)
from splitserve.tokenlog.etcd.client import EtcdClient
from splitserve.tokenlog.log import TokenLog
from tests.tokenlog.harness import LogCluster, wait_until

CONCURRENT_SESSION_COUNT = 200
STEPS_PER_SECOND = 430
TOKENS_PER_STEP = 13
MEAN_ANSWER_LENGTH = 430
VOCABULARY_SIZE = 128_256


class Workload:
    """Conversations that start with 7,000 to 8,000 unshared tokens and resend their history."""

    def __init__(self, mean_turn_count: float) -> None:
        self.generator = random.Random(0)
        self.mean_turn_count = mean_turn_count
        self.session_count = 0
        self.sessions: deque[StoredSession] = deque()

    def generate_step(self) -> Iterator[LogEntry]:
        while len(self.sessions) < CONCURRENT_SESSION_COUNT:
            yield self.open_session(b"")
        for _ in range(TOKENS_PER_STEP):
            session = self.sessions.popleft()
            session.token_ids.append(self.generator.randrange(VOCABULARY_SIZE))
            yield TokensAppended([session.tag], [len(session.token_ids)], session.token_ids[-1:])
            if self.generator.random() > 1 / MEAN_ANSWER_LENGTH:
                self.sessions.append(session)
                continue
            yield SessionFinished(session.tag, "stop")
            if self.generator.random() > 1 / self.mean_turn_count:
                answer = np.array(session.token_ids, np.int32).tobytes()
                yield self.open_session(session.request.prompt + answer)

    def open_session(self, history: bytes) -> SessionOpened:
        tag = self.session_count
        self.session_count += 1
        length = 50 if history else self.generator.randrange(7000, 8000)
        suffix = np.random.default_rng(tag).integers(VOCABULARY_SIZE, size=length, dtype=np.int32)
        request = SessionRequest(
            f"session-{tag}", "", history + suffix.tobytes(), SamplingParams(), 8192, (), bytes(100)
        )
        self.sessions.append(StoredSession(tag, request, 0, [], None))
        return SessionOpened(tag, request, 0)


class Term:
    def __init__(self, client: EtcdClient, leadership: Leadership, retention_s: float) -> None:
        self.entry_count = 0
        self.pending_steps: deque[tuple[int, float]] = deque()
        self.latencies: list[float] = []
        self.log = TokenLog(client, leadership, self, retention_s)
        self.task = asyncio.create_task(self.log.run())

    def handle_commit(self, entry_count: int) -> None:
        while self.pending_steps and self.pending_steps[0][0] <= entry_count:
            self.latencies.append(time.monotonic() - self.pending_steps.popleft()[1])

    def handle_expiry(self, tags: Sequence[int]) -> None:
        pass

    def is_session_loaded(self, tag: int) -> bool:
        return False

    def append_step(self, workload: Workload) -> None:
        entries = list(workload.generate_step())
        self.log.append_entries(entries)
        self.entry_count += len(entries)
        self.pending_steps.append((self.entry_count, time.monotonic()))

    async def fill_log(self, workload: Workload, session_count: int) -> None:
        while workload.session_count < session_count:
            while len(self.pending_steps) < 1000:
                self.append_step(workload)
            await asyncio.sleep(0.001)
            self.latencies.clear()
        await wait_until(lambda: not self.pending_steps)

    async def measure_full_load(self, label: str, workload: Workload, duration_s: float) -> None:
        self.latencies.clear()
        start_time, start_cpu_s = time.monotonic(), time.process_time()
        delays = []
        for index in range(int(duration_s * STEPS_PER_SECOND)):
            due_time = start_time + index / STEPS_PER_SECOND
            await asyncio.sleep(due_time - time.monotonic())
            delays.append(time.monotonic() - due_time)
            self.append_step(workload)
        await wait_until(lambda: not self.pending_steps)
        cpu_share = (time.process_time() - start_cpu_s) / duration_s
        print(
            f"{label}: commit p50/p99/max {format_percentiles(self.latencies)}, loop delay "
            f"{format_percentiles(delays)}, CPU {cpu_share:.0%}"
        )


def format_percentiles(durations_s: list[float]) -> str:
    values_ms = np.percentile(durations_s, [50, 99, 100]) * 1000
    return "/".join(f"{value:.1f}" for value in values_ms) + " ms"


async def print_sizes(client: EtcdClient) -> None:
    status = (await wait_until(client.get_statuses))[0]
    print(
        f"database {status.db_size / 1e6:.0f} MB ({status.db_size_in_use / 1e6:.0f} MB in use), "
        f"process memory {psutil.Process().memory_info().rss / 1e6:.0f} MB"
    )


async def measure_takeover(client: EtcdClient, workload: Workload, retention_s: float) -> Term:
    times = [time.monotonic()]
    term = Term(client, await win_election(client, "benchmark", "node"), retention_s)
    times.append(time.monotonic())
    expected = {session.request.session_id: session for session in workload.sessions}
    assert await term.log.load_sessions(list(expected)) == expected
    times.append(time.monotonic())
    sessions = await term.log.load_tagged_sessions(range(workload.session_count)[-1000:])
    election_s, id_load_s, tag_load_s = np.diff([*times, time.monotonic()])
    print(
        f"takeover: election {election_s:.2f} s, {len(expected)} sessions by id {id_load_s:.2f} s, "
        f"{len(sessions)} by tag {tag_load_s:.2f} s"
    )
    return term


async def measure_leader_faults(cluster: LogCluster, term: Term, workload: Workload) -> None:
    leader = await cluster.wait_until_healthy()
    cluster.signal_node(leader, signal.SIGSTOP)
    await term.measure_full_load("etcd leader paused", workload, 3)
    cluster.signal_node(leader, signal.SIGCONT)
    leader = await cluster.wait_until_healthy()
    cluster.kill_nodes(leader)
    await term.measure_full_load("etcd leader killed", workload, 3)
    load = asyncio.create_task(term.measure_full_load("during the rejoin", workload, 12))
    start_time = time.monotonic()
    cluster.start_node(leader)
    await cluster.wait_until_healthy()
    print(f"rejoin {time.monotonic() - start_time:.1f} s")
    await load


async def run_benchmark(
    cluster: LogCluster, workload: Workload, session_count: int, retention_s: float, run_count: int
) -> None:
    await cluster.wait_until_healthy()
    async with cluster.create_client() as client:
        term = Term(client, await win_election(client, "benchmark", "node"), retention_s)
        start_time = time.monotonic()
        for quarter in range(5):
            await term.fill_log(workload, session_count * quarter // 4)
            print(
                f"{workload.session_count} sessions, {time.monotonic() - start_time:.0f} s",
                end=": ",
            )
            await print_sizes(client)
        for _ in range(run_count):
            # Ends just before a checkpoint, when a takeover has the most to replay.
            await term.measure_full_load("full load", workload, 14.8)
            term.task.cancel()
            term = await measure_takeover(client, workload, retention_s)
            gc.collect()  # Frees the previous term, which a real standby never had.
        for _ in range(run_count):
            await measure_leader_faults(cluster, term, workload)
        await print_sizes(client)
        term.task.cancel()


def main(
    session_count: int = 47_000,
    mean_turn_count: float = 4,
    retention_s: float = 3600,
    run_count: int = 3,
) -> None:
    gc.freeze()  # As in a coordinator.
    workload = Workload(mean_turn_count)
    with tempfile.TemporaryDirectory() as directory, LogCluster(Path(directory)) as cluster:
        uvloop.run(run_benchmark(cluster, workload, session_count, retention_s, run_count))


if __name__ == "__main__":
    typer.run(main)
