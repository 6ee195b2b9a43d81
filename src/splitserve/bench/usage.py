"""Samples the cluster's counters and, of a local cluster, each node's memory and CPU time."""

import asyncio
import contextlib
from pathlib import Path
from typing import NoReturn

import aiohttp
import psutil

from splitserve.bench.history import CounterSample, HistoryWriter, ProcessSample
from splitserve.bench.monitor import Monitor
from splitserve.bench.target import Target
from splitserve.cluster.faults import fetch_sent_bytes
from splitserve.cluster.manifest import read_manifest
from splitserve.cluster.socket_owner import list_processes
from splitserve.errors import UserError

SAMPLE_INTERVAL_S = 1.0
METRIC_PREFIX = "splitserve:"
COUNTER_NAMES = (
    "steps",
    "repeated_steps",
    "reroutes",
    "recomputed_tokens",
    "device_steps",
    "device_overruns",
    "prefix_cache_queries",
    "prefix_cache_hits",
)


async def poll_counters(target: Target, monitor: Monitor, history: HistoryWriter) -> NoReturn:
    """Stay with one gateway while it answers, because the next one may have older values."""
    while True:
        for url in target.urls:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                while values := _parse_counters(await monitor.fetch_body(f"{url}/metrics")):
                    history.write_record(CounterSample(history.get_time(), values))
                    await asyncio.sleep(SAMPLE_INTERVAL_S)
            await asyncio.sleep(SAMPLE_INTERVAL_S)


async def poll_local_nodes(directory: Path, history: HistoryWriter) -> NoReturn:
    while True:
        # The whole cluster may be stopped, which is a valid external fault.
        with contextlib.suppress(FileNotFoundError, UserError):
            for sample in await asyncio.to_thread(_sample_nodes, directory, history.get_time()):
                history.write_record(sample)
        await asyncio.sleep(SAMPLE_INTERVAL_S)


def _parse_counters(body: bytes) -> dict[str, float]:
    """Return nothing if the gateway has no coordinator. Otherwise an absent counter is zero."""
    values = {}
    for line in body.decode().splitlines():
        name, _, value = line.partition(" ")
        if (name := name.removeprefix(METRIC_PREFIX).removesuffix("_total")) in COUNTER_NAMES:
            values[name] = float(value)
    return values and dict.fromkeys(COUNTER_NAMES, 0.0) | values


def _sample_nodes(directory: Path, time_s: float) -> list[CounterSample | ProcessSample]:
    nodes, sent_bytes = read_manifest(directory)["nodes"], fetch_sent_bytes(directory)
    link_bytes = sum(sent_bytes[node["name"]] for node in nodes if node["role"] == "worker")
    samples = {
        node["pid"]: ProcessSample(time_s, node["name"], node["role"], node["pid"], 0, 0.0)
        for node in nodes
    }
    for pid, group_id in list_processes():
        if sample := samples.get(group_id):
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                times = process.cpu_times()
                sample.resident_bytes += process.memory_info().rss
                sample.cpu_s += times.user + times.system
    return [
        CounterSample(time_s, {"link_bytes": link_bytes}),
        *(sample for sample in samples.values() if sample.resident_bytes),
    ]
