"""Measures stalls, evictions and memory with a real model on six shards with one replica each.

python -m benchmarks.real_model_failover --model MODEL.gguf

Under multi-turn load, the cluster runs without a fault, prefills long prompts, and then has one
worker at a time frozen or killed. A stall is the longest gap between two tokens of any session. The
token time is the median gap without a fault. Every token is compared with the reference.
"""

import argparse
import asyncio
import functools
import itertools
import random
import tempfile
from pathlib import Path

import numpy as np
import psutil

from benchmarks import harness
from splitserve.bench.client import Client
from splitserve.bench.fault_scheduler import create_worker_fault
from splitserve.bench.history import TurnRequest
from splitserve.bench.report import TokenGaps
from splitserve.bench.target import load_local_target
from splitserve.bench.usage_summary import summarize_counters
from splitserve.bench.workload import LogNormal, TurnPlan, Workload
from splitserve.cluster.handle import start_cluster
from splitserve.model.loader import load_model

WORKLOAD = Workload(
    name="real-model",
    default_session_count=64,
    context_length=1024,
    private_tokens=LogNormal(200, 0.5, 32, 500),
    question_tokens=LogNormal(16, 0.5, 4, 50),
    answer_tokens=LogNormal(200, 0.4, 60, 400),
    turns_per_conversation=LogNormal(2, 0, 2, 2),
    ramp_up_s=4,
    is_preloaded=True,
)
FAULT_S = 3.0
SETTLE_S = 2.0


async def run_scenario(options, target, run):
    """Return the name and the period of each phase."""
    status, history, phases = await run.monitor.wait_until_healthy(), run.history, []
    workers = itertools.cycle(shard.workers[0] for shard in reversed(status.shards))
    client = Client(options.sessions, target, run.http, history)
    rng, vocabulary = random.Random(options.seed), range(load_model(target.model).config.vocab_size)

    async def run_phase(name, coroutine):
        start_s = history.get_time()
        await coroutine
        phases.append((name, (start_s, history.get_time())))

    async def apply_fault(action, worker, duration_s):
        await asyncio.to_thread(target.inject_fault, action, worker, None, duration_s)
        await asyncio.sleep(SETTLE_S if duration_s else FAULT_S)
        if action != "kill":
            await run.monitor.wait_until_healthy()
            await asyncio.sleep(SETTLE_S)

    async def run_fault(action, worker):
        fault = create_worker_fault(status, action, worker, history.get_time())
        if action == "pause":
            await run_phase(f"Freeze {worker}", apply_fault("pause", worker, FAULT_S))
        else:
            await run_phase(f"Kill {worker}", apply_fault("kill", worker, None))
            await run_phase("Its restart", apply_fault("restart", worker, None))
        fault.end_s = fault.restored_s = history.get_time()
        history.write_record(fault)

    async with run.apply_load(should_drain=False):
        await run_phase("No fault", asyncio.sleep(options.duration))
        for length in options.prompt_lengths:
            request = TurnRequest("first", 0, rng.choices(vocabulary, k=length), 1, 0.0, seed=0)
            await run_phase(f"Prefill of {length}", client.run_turn(TurnPlan(request)))
        for action in ["pause", "kill"] * options.repeats:
            await run_fault(action, next(workers))
    return phases


def summarize_phases(history, phases):
    gaps = TokenGaps(history.turns)
    token_time_s = np.median(gaps.lengths[gaps.find_overlaps(phases[0][1])])

    def count_evictions(until_s):
        return max(sample.eviction_count for sample in history.statuses if sample.time_s <= until_s)

    for name, (start_s, end_s) in phases:
        lengths = gaps.lengths[(gaps.ends > start_s) & (gaps.ends <= end_s)]
        counters = summarize_counters(history.counter_samples, (start_s - 1, end_s), [])
        yield {
            "Phase": name,
            "Duration, s": end_s - start_s,
            "Median gap, ms": 1000 * np.median(lengths),
            "Stall, ms": 1000 * lengths.max(),
            "In token times": lengths.max() / token_time_s,
            "Recomputed tokens": counters["recomputed_tokens"].total,
            "Evictions": count_evictions(end_s) - count_evictions(start_s),
        }


def measure_memory(cluster):
    """Return each node's resident MB. Before the first request, a large KV pool has no pages."""
    return {
        node["name"]: round(psutil.Process(node["pid"]).memory_info().rss / 1e6)
        for node in cluster["nodes"]
        if node["role"] in ("worker", "coordinator")
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model", required=True)
    parser.add_argument("--sessions", type=int, default=WORKLOAD.default_session_count)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", default="2", help="per worker")
    parser.add_argument("--worker-memory", default="3GiB")
    parser.add_argument("--duration", type=float, default=8, help="seconds without a fault")
    parser.add_argument("--prompt-lengths", type=int, nargs="*", default=[8000])
    parser.add_argument("--repeats", type=int, default=3, help="pairs of a freeze and a kill")
    options = parser.parse_args()

    flags = [f"--model={options.model}", f"--threads={options.threads}"]
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as name,
        start_cluster(Path(name), *flags, f"--worker-memory={options.worker_memory}") as cluster,
    ):
        resident_mb, target = measure_memory(cluster), load_local_target(Path(name))
        scenario = functools.partial(run_scenario, options, target)
        history, phases = harness.record_scenario(options, target, scenario, WORKLOAD)
    print(f"Resident MB after loading: {resident_mb}\n")
    harness.print_table(summarize_phases(history, phases))
    harness.check_histories([history])


if __name__ == "__main__":
    main()
