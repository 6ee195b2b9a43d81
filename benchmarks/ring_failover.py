"""Makes each worker of a loaded cluster the victim in turn, and measures stalls and token rates.

python -m benchmarks.ring_failover --workers 6 --sessions 170
python -m benchmarks.ring_failover --workers 7 --actions kill --up=--backup-layout=neighbours

`kill` restarts the worker after `--downtime`. `reboot` drains it first, and adds it afterwards.
"Stall" is the longest gap between two tokens from the fault to its end, and "Rejoin" the longest
from then until every worker is healthy. "Down" is the rate in the last third of the downtime.
"""

import asyncio
import contextlib
import functools
import itertools
import logging
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from benchmarks import harness
from splitserve.bench.history import Fault
from splitserve.bench.target import load_local_target
from splitserve.bench.workload import WORKLOADS, LogNormal
from splitserve.client import AsyncClient
from splitserve.cluster.directory import write_json
from splitserve.cluster.handle import start_cluster
from splitserve.cluster.paths import ClusterPaths
from splitserve.cluster.profiles import NVME_RATES, PROFILES

ACTIONS = ("kill", "pause", "isolate", "corrupt", "reboot")
INTERVAL_S = 4.0
DISK_MEASUREMENT_S = 10.0  # Until the workers report the new rate.
POLL_INTERVAL_S = 0.1
TIMEOUT_S = 300


class Trial(NamedTuple):
    action: str
    fault: Fault
    gauges: dict  # From before the fault.


async def wait_for_status(client, predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            if predicate(await client.get_status()):
                return


def is_restored(status):
    """A ring whose disks are too slow for the promised stall stays degraded."""
    reasons = (status["reason"] or "").split("; ")
    return status["state"] == "healthy" or all("too slow for a failover" in r for r in reasons)


async def set_disk_speed(target, gigabytes_per_second):
    rates = PROFILES["roverlake"].disk_rates.divide_by(
        NVME_RATES.read_rate / gigabytes_per_second / 1e9
    )
    for name in target.nodes_by_role["worker"]:
        write_json(ClusterPaths(target.directory).get_disk_rates_file(name), rates, durable=False)
    await asyncio.sleep(DISK_MEASUREMENT_S)


async def run_trial(options, target, run, client, action, name):
    def is_drained(status):
        return any((w["name"], w["state"]) == (name, "drained") for w in status["workers"])

    history, gauges = run.history, (await client.get_activity())["gauges"]
    is_restart = action in ("kill", "reboot")
    logging.info("%s %s", action, name)
    fault = Fault(
        "kill" if is_restart else action, "worker", [name], None, False, history.get_time()
    )
    if action == "reboot":
        await client.change_worker("drain", name)
        await wait_for_status(client, is_drained)
    injection = (
        ("restart", name, None, options.downtime)
        if is_restart
        else (action, name, None, options.duration)
    )
    await asyncio.to_thread(target.inject_fault, *injection)
    fault.end_s = history.get_time()
    if action == "reboot":
        await client.change_worker("add", name)
    await wait_for_status(client, is_restored)
    fault.restored_s = history.get_time()
    history.write_record(fault)
    return Trial(action, fault, gauges)


async def run_scenario(options, target, run):
    names = target.nodes_by_role["worker"]
    victims = [names[index] for index in options.victims or range(options.workers)]
    trials = []
    async with AsyncClient(target.urls) as client, run.apply_load(should_drain=False):
        for action, name in itertools.product(options.actions, victims):
            if options.disk_speed:
                await set_disk_speed(target, options.disk_speed)
            await asyncio.sleep(INTERVAL_S)
            await wait_for_status(client, is_restored)
            trials.append(await run_trial(options, target, run, client, action, name))
        await asyncio.sleep(1)
    return trials


def summarize_trials(history, trials):
    starts = np.concatenate([turn.arrival_times[:-1] for turn in history.turns])
    gaps = np.concatenate([np.diff(turn.arrival_times) for turn in history.turns])

    def select_gaps(start_s, end_s):
        selected = gaps[(starts + gaps > start_s) & (starts < end_s)]
        return selected if len(selected) else np.array([np.nan])

    for action, fault, gauges in trials:
        start_s, end_s = fault.start_s, fault.end_s
        rejoin_gaps = gaps[(starts >= end_s) & (starts < fault.restored_s + 1)]
        yield {
            "Fault": f"{action} {fault.nodes[0]}",
            "Stall, s": select_gaps(start_s, end_s).max(),
            "Expected, s": gauges["expected_stall_seconds"],
            "Rejoin, s": rejoin_gaps.max(initial=0),
            "Restored, s": fault.restored_s - end_s,
            "Healthy, tokens/s": 1 / select_gaps(start_s - INTERVAL_S, start_s - 0.5).mean(),
            "Down, tokens/s": 1 / select_gaps(end_s - (end_s - start_s) / 3, end_s).mean(),
            "Writes, GB/day": gauges["disk_write_bytes_per_day"] / 1e9,
        }


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--workers", type=int, default=7)
    parser.add_argument("--actions", nargs="+", choices=ACTIONS, default=ACTIONS)
    parser.add_argument("--victims", nargs="+", type=int, help="default: every worker")
    parser.add_argument("--downtime", type=float, default=12, help="seconds, of kill and reboot")
    parser.add_argument("--duration", type=float, default=5, help="seconds, of the other faults")
    parser.add_argument("--context", type=int, help="preloaded tokens; default: the workload's")
    parser.add_argument("--disk-speed", type=float, help="GB/s read at full scale; default: 2")
    parser.add_argument("--up", action="append", default=[], help="a flag for `cluster up`")
    with harness.parse_options(parser) as options, contextlib.ExitStack() as stack:
        flags = [f"--profile={options.profile}", f"--workers={options.workers}", *options.up]
        directory = options.dir / "".join([options.workload, *flags])
        stack.enter_context(start_cluster(directory, *flags))
        target = load_local_target(directory)
        scenario = functools.partial(run_scenario, options, target)
        workload = WORKLOADS[options.workload]
        if count := options.context:
            workload = replace(workload, private_tokens=LogNormal(count, 0, count, count))
        history, trials = harness.record_scenario(options, target, scenario, workload)
    harness.print_table(summarize_trials(history, trials))
    harness.check_histories([history])


if __name__ == "__main__":
    main()
