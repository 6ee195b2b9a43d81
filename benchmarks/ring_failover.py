"""Makes each worker of a loaded ring the victim in turn, and measures stalls and token rates.

python -m benchmarks.ring_failover --workers 6 --sessions 170 --output ring-6.json
python -m benchmarks.ring_failover --workers 7 --actions kill --backup-layout neighbours

One preload serves three phases. The victims take `--actions` in rotation. Then each of `--reboots`
is drained, restarted and added. Last, the victim with the longest stall is frozen on slow disks.

"Stall" is the longest gap between two tokens from the fault to its end, and "Rejoin" the longest
from then until every worker is healthy. "Plan" is `splitserve plan`'s figure for the worst victim.
"Healthy" is the rate just before the fault, and "Down" the rate just before its end. Only the
first row has the steady rate, over 20 s. Later windows take 3 s, while disks still verify backups.
"""

import asyncio
import functools
import itertools
import json
import logging
import re
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks import harness
from splitserve.bench.checker import MAX_STALL_S
from splitserve.bench.history import Fault
from splitserve.bench.target import load_local_target
from splitserve.bench.workload import WORKLOADS, LogNormal
from splitserve.client import AsyncClient
from splitserve.cluster.directory import write_json
from splitserve.cluster.handle import start_cluster
from splitserve.cluster.paths import ClusterPaths
from splitserve.cluster.profiles import NVME_RATES, PROFILES

ACTIONS = ("kill", "pause", "isolate", "corrupt")
DEFAULT_DISK_SPEED = NVME_RATES.read_rate / 1e9
RATE_WINDOW_S = 3.0
STEADY_WINDOW_S = 20.0
SETTLING_S = 1.0
DISK_MEASUREMENT_S = 10.0  # Until the workers report the new rate.
POLL_INTERVAL_S = 0.1
TIMEOUT_S = 300


class Trial(NamedTuple):
    action: str
    fault: Fault
    disk_speed: float  # GB/s at full scale.
    gauges: dict  # These two are from before the fault.
    stolen_cores: float  # By the host's other tenants, which lowers the rate.


def scale_disk_rates(options, disk_speed):
    return PROFILES[options.profile].disk_rates.divide_by(DEFAULT_DISK_SPEED / disk_speed)


def predict_stall(options, disk_speed):
    profile = PROFILES[options.profile]
    flags = {
        "model": profile.model,
        "memory": profile.worker_memory,
        "workers": options.workers,
        "sessions": profile.session_count,  # It sizes the cluster's KV pool.
        "disk-speed": round(scale_disk_rates(options, disk_speed).read_rate),
        "backup-layout": options.backup_layout,
    }
    command = [sys.executable, "-m", "splitserve", "plan"]
    command += [f"--{name}={value}" for name, value in flags.items()]
    report = subprocess.check_output(command, text=True)
    return float(re.search(r"^Stall +about ([0-9.]+) s", report, re.MULTILINE)[1])


class Scenario:
    def __init__(self, options, target, run, client):
        self.trials = []
        self._options = options
        self._target = target
        self._run = run
        self._client = client
        self._disk_speed = DEFAULT_DISK_SPEED

    async def inject_fault(self, action, name, duration_s):
        """Return the stall in seconds, once the worker is healthy again."""
        fault = await self._start_trial(action, name)
        turns = [client.open_turn for client in self._run.clients if client.open_turn]
        injected_action = "restart" if action == "kill" else action
        await asyncio.to_thread(self._target.inject_fault, injected_action, name, None, duration_s)
        fault.end_s = self._run.history.get_time()
        self.set_disk_speed(DEFAULT_DISK_SPEED)
        await self._finish_trial(fault)
        return max(np.diff(turn.arrival_times).max(initial=0) for turn in turns)

    async def reboot_worker(self, name):
        def is_drained(status):
            return any((w["name"], w["state"]) == (name, "drained") for w in status["workers"])

        fault = await self._start_trial("reboot", name)
        await self._client.change_worker("drain", name)
        await self._wait_for_status(is_drained)
        await asyncio.to_thread(self._target.inject_fault, "restart", name)
        fault.end_s = self._run.history.get_time()
        await self._client.change_worker("add", name)
        await self._finish_trial(fault)

    def set_disk_speed(self, disk_speed):
        self._disk_speed = disk_speed
        paths = ClusterPaths(self._target.directory)
        rates = scale_disk_rates(self._options, disk_speed)
        for name in self._target.nodes_by_role["worker"]:
            write_json(paths.get_disk_rates_file(name), rates, durable=False)

    async def _start_trial(self, action, name):
        await asyncio.sleep(SETTLING_S)
        stolen_s = psutil.cpu_times().steal
        await asyncio.sleep(RATE_WINDOW_S)
        stolen_cores = (psutil.cpu_times().steal - stolen_s) / RATE_WINDOW_S
        if self._disk_speed == DEFAULT_DISK_SPEED:  # Slower disks may keep the ring degraded.
            await self._wait_until_healthy()
        gauges = (await self._client.get_activity())["gauges"]
        logging.info("%s %s", action, name)
        recorded_action = "kill" if action == "reboot" else action
        fault = Fault(recorded_action, "worker", [name], None, False, self._run.history.get_time())
        self.trials.append(Trial(action, fault, self._disk_speed, gauges, stolen_cores))
        return fault

    async def _finish_trial(self, fault):
        await self._wait_until_healthy()
        fault.restored_s = self._run.history.get_time()
        self._run.history.write_record(fault)

    async def _wait_until_healthy(self):
        await self._wait_for_status(lambda status: status["state"] == "healthy")

    async def _wait_for_status(self, predicate):
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                if predicate(await self._client.get_status()):
                    return


async def run_scenario(options, target, predictions, run):
    names, stalls = target.nodes_by_role["worker"], {}
    async with AsyncClient(target.urls) as client, run.apply_load(should_drain=False):
        scenario = Scenario(options, target, run, client)
        await asyncio.sleep(STEADY_WINDOW_S)
        for index, action in zip(options.victims, itertools.cycle(options.actions)):
            stalls[index] = await scenario.inject_fault(action, names[index], options.duration)
        for index in options.reboots:
            await scenario.reboot_worker(names[index])
        if options.slow_disk_speed and stalls:
            scenario.set_disk_speed(options.slow_disk_speed)
            await asyncio.sleep(DISK_MEASUREMENT_S - SETTLING_S - RATE_WINDOW_S)
            duration_s = 1.5 * predictions[options.slow_disk_speed] + SETTLING_S
            await scenario.inject_fault("pause", names[max(stalls, key=stalls.get)], duration_s)
        await asyncio.sleep(SETTLING_S)
    return scenario.trials


def summarize_trials(history, trials, predictions):
    starts = np.concatenate([turn.arrival_times[:-1] for turn in history.turns])
    gaps = np.concatenate([np.diff(turn.arrival_times) for turn in history.turns])

    def select_gaps(start_s, end_s):
        return gaps[(starts + gaps > start_s) & (starts < end_s)]

    def measure_rate(end_s, window_s=RATE_WINDOW_S):
        is_selected = (starts > end_s - window_s) & (starts + gaps < end_s)
        return 1 / float(gaps[is_selected].mean()) if is_selected.any() else 0.0

    for index, (action, fault, disk_speed, gauges, stolen_cores) in enumerate(trials):
        healthy_window_s = RATE_WINDOW_S if index else STEADY_WINDOW_S
        rejoin_gaps = gaps[(starts >= fault.end_s) & (starts < fault.restored_s + SETTLING_S)]
        has_steady_state = action != "reboot" and disk_speed == DEFAULT_DISK_SPEED
        yield {
            "Fault": f"{action} {fault.nodes[0]}",
            "Disk, GB/s": disk_speed,
            "Stall, s": float(select_gaps(fault.start_s, fault.end_s).max()),
            "Plan, s": predictions[disk_speed],
            "Status, s": gauges["expected_stall_seconds"],
            "Downtime, s": fault.end_s - fault.start_s,
            "Rejoin, s": float(rejoin_gaps.max(initial=0)),
            "Restored, s": fault.restored_s - fault.end_s,
            "Healthy, tokens/s": measure_rate(fault.start_s, healthy_window_s),
            "Stolen cores": stolen_cores,
            "Down, tokens/s": measure_rate(fault.end_s) if has_steady_state else "",
            "Writes, GB/day": gauges["disk_write_bytes_per_day"] / 1e9,
        }


def is_stall_of(faults, violation):
    """The promised stall does not apply to disks for which `plan` predicts a longer one."""
    is_stall = violation.promise == "P3" and violation.message.startswith("stall")
    return is_stall and any(
        fault.start_s - SETTLING_S < violation.time_s < fault.end_s for fault in faults
    )


def create_parser():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--workers", type=int, default=7)
    parser.add_argument("--backup-layout", default="mixed")
    parser.add_argument("--actions", nargs="+", choices=ACTIONS, default=ACTIONS)
    parser.add_argument("--victims", nargs="*", type=int, help="default: every worker")
    parser.add_argument("--reboots", nargs="*", type=int, help="default: every worker")
    parser.add_argument("--duration", type=float, default=9, help="seconds per fault")
    parser.add_argument("--slow-disk-speed", type=float, default=0.5, help="GB/s; 0 skips it")
    parser.add_argument("--context", type=int, help="preloaded tokens; default: the workload's")
    parser.add_argument("--output", type=Path, help="a JSON file for benchmarks.plot_ring_stalls")
    return parser


def main():
    with harness.parse_options(create_parser()) as options:
        options.victims = range(options.workers) if options.victims is None else options.victims
        options.reboots = range(options.workers) if options.reboots is None else options.reboots
        speeds = filter(None, (DEFAULT_DISK_SPEED, options.slow_disk_speed))
        predictions = {speed: predict_stall(options, speed) for speed in speeds}
        workload = WORKLOADS[options.workload]
        if count := options.context:
            workload = replace(workload, private_tokens=LogNormal(count, 0, count, count))
        flags = [f"--profile={options.profile}", f"--workers={options.workers}"]
        flags.append(f"--backup-layout={options.backup_layout}")
        directory = options.dir / "".join([options.workload, *flags])
        with start_cluster(directory, *flags):
            target = load_local_target(directory)
            scenario = functools.partial(run_scenario, options, target, predictions)
            history, trials = harness.record_scenario(options, target, scenario, workload)
    rows = list(summarize_trials(history, trials, predictions))
    harness.print_table(rows)
    slow_faults = [trial.fault for trial in trials if predictions[trial.disk_speed] > MAX_STALL_S]
    harness.check_histories([history], is_exempt=functools.partial(is_stall_of, slow_faults))
    if options.output:
        results = {"workers": options.workers, "sessions": options.sessions, "trials": rows}
        options.output.write_text(json.dumps(results, indent=1) + "\n")


if __name__ == "__main__":
    main()
