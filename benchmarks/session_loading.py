"""Measures how fast a new coordinator loads open sessions from three idle log nodes.

    python -m benchmarks.session_loading

`--delay-ms` is added to each query, like the wait for a busy coordinator's event loop.
"""

import asyncio
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import typer
from msgspec.structs import replace

from splitserve.cli.options import run_node
from splitserve.tokenlog.entries import TokensAppended
from splitserve.tokenlog.reader import split_sequence
from tests.tokenlog.harness import LogCluster, create_entry, run_coordinator


def create_long_entry(tag, prompt_length):
    prompt = np.random.default_rng(tag).integers(32_000, size=prompt_length, dtype=np.int32)
    entry = create_entry(tag, 0)
    return replace(entry, request=replace(entry.request, prompt=prompt.tobytes()))


async def measure_load(cluster, tags, delay_s):
    async def run_delayed_query(*arguments):
        nonlocal query_count
        query_count += 1
        await asyncio.sleep(delay_s)
        return await run_query(*arguments)

    def get_times():
        return np.array([time.monotonic(), *(sum(item.cpu_times()[:2]) for item in processes)])

    processes = [psutil.Process(), *(psutil.Process(p.pid) for p in cluster.processes.values())]
    sessions, query_count = {}, 0
    async with cluster.create_store() as store, run_coordinator(store) as leader:
        run_query, store._run_query = store._run_query, run_delayed_query
        start_times, session_ids = get_times(), [f"session-{tag}" for tag in tags]
        await leader.log.load_session_pages(session_ids, lambda _, page: sessions.update(page))
        elapsed_s, own_s, *node_times_s = get_times() - start_times
    assert len(sessions) == len(tags)
    print(
        f"delay {delay_s * 1000:.0f} ms: {elapsed_s:.2f} s, {query_count} queries; CPU time: "
        f"coordinator {own_s:.2f} s, busiest log node {max(node_times_s):.2f} s",
        flush=True,
    )


async def measure_loads(cluster, session_count, prompt_length, delay_s):
    tags = list(range(1, session_count + 1))
    await cluster.wait_until_healthy()
    async with cluster.create_store() as store, run_coordinator(store) as leader:
        for page in split_sequence(tags, 200):
            await leader.commit_entries(*(create_long_entry(tag, prompt_length) for tag in page))
        await leader.commit_entries(TokensAppended(tags, [1] * len(tags), tags))
        await leader.wait_for_key_counts(batch=0)
    for run_delay_s in [0, delay_s] * 3:
        await measure_load(cluster, tags, run_delay_s)


def run_benchmark(session_count: int = 2400, prompt_length: int = 8000, delay_ms: float = 20):
    with tempfile.TemporaryDirectory() as directory, LogCluster(Path(directory)) as cluster:
        run_node(measure_loads(cluster, session_count, prompt_length, delay_ms / 1000))


if __name__ == "__main__":
    typer.run(run_benchmark)
