"""Measures the token rate and its costs without a fault, and in each second of a worker's pause.

python -m benchmarks.pause_recovery

The prompts are short, so the rate depends on the cost of a hop more than on the kernels.
"""

import asyncio
import functools
from dataclasses import replace

import numpy as np

from benchmarks import harness
from splitserve.bench.fault_scheduler import create_worker_fault
from splitserve.bench.report import TokenGaps
from splitserve.bench.usage_summary import summarize_counters, summarize_cpu
from splitserve.bench.workload import WORKLOADS, LogNormal

WORKLOAD = replace(
    WORKLOADS["long-context"], private_tokens=LogNormal(300, 0.2, 200, 400), ramp_up_s=2
)
PAUSE_S = 3
OBSERVATION_S = 8


async def run_scenario(options, target, run):
    status, history = await run.monitor.wait_until_healthy(), run.history
    async with run.apply_load(should_drain=False):
        await asyncio.sleep(options.duration)
        worker = status.shards[2].workers[0]
        fault = create_worker_fault(status, "pause", worker, history.get_time())
        await asyncio.to_thread(target.inject_fault, "pause", fault.nodes[0], None, PAUSE_S)
        await asyncio.sleep(fault.start_s + OBSERVATION_S - history.get_time())
        fault.end_s = fault.restored_s = history.get_time()
        history.write_record(fault)


def print_summary(history):
    fault_start_s = history.faults[0].start_s
    period = history.end.load_start_s, fault_start_s
    gaps = TokenGaps(history.turns)
    median_ms, p99_ms = 1000 * np.percentile(gaps.lengths[gaps.find_overlaps(period)], [50, 99])
    print(f"{gaps.compute_rate(period):.2f} tokens/s; gap {median_ms:.1f} ms, p99 {p99_ms:.1f} ms")
    cores = summarize_cpu(history.process_samples, period)
    print("Cores:", ", ".join(f"{role} {count:.2f}" for role, count in cores.items()))
    counters = summarize_counters(history.counter_samples, period, [])
    rates = (f"{name} {item.per_second:.0f}" for name, item in counters.items() if item.total)
    print("Per second:", ", ".join(rates))
    for name, start_s, end_s in (
        ("before the pause", *period),
        ("from its start", fault_start_s, fault_start_s + OBSERVATION_S),
    ):
        starts = start_s + np.arange(round(end_s - start_s))
        rates = (f"{gaps.compute_rate((start, start + 1)):.1f}" for start in starts)
        print(f"Rate in each second {name}:", " ".join(rates))


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--duration", type=float, default=10, help="seconds without a fault")
    parser.add_argument("--skip-check", action="store_true", help="of the tokens and promises")
    with (
        harness.parse_options(parser) as options,
        harness.start_target(options, may_resume=False) as target,
    ):
        scenario = functools.partial(run_scenario, options, target)
        history, _ = harness.record_scenario(options, target, scenario, WORKLOAD)
    print_summary(history)
    if not options.skip_check:
        harness.check_histories([history])


if __name__ == "__main__":
    main()
