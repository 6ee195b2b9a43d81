"""Injects each kind of node fault into one loaded cluster, and prints the clients' longest gaps.

python -m benchmarks.node_faults
python -m benchmarks.node_faults --rows coordinator-kill machine-kill --forced-duration 0

A fault's gap is the longest of any session, from the fault until the cluster is healthy again.
The last row hands the leadership over every 5 s. Every token is compared with the reference.

Clients stay with the gateway that they have moved to, so most gateway faults hit all of them.
They wait 7 s for a silent gateway, so `machine-pause` leaves the gateway out.
"""

import asyncio
import functools
import itertools
import logging
import os
import signal
import statistics
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks import harness
from splitserve.bench.history import Fault
from splitserve.cluster.manifest import read_manifest

SETTLE_TIME_S = 4.0  # Before each fault, so that the active coordinator has its shadows again.
FAULT_DURATION_S = 2.0
DEGRADATION_DURATION_S = 8.0
FORCED_INTERVAL_S = 5.0
DEGRADATIONS = ("slow", "delay", "loss")
MACHINE_ROLES = ("coordinator", "worker", "log", "gateway")
ROWS = (
    "coordinator-kill",
    "coordinator-pause",
    "coordinator-isolate",
    "coordinator-terminate",
    "coordinator-slow",
    "coordinator-delay",
    "coordinator-loss",
    "scheduler-kill",
    "scheduler-pause",
    "log-kill",
    "log-pause",
    "log-isolate",
    "log-slow",
    "log-terminate",
    "gateway-kill",
    "gateway-terminate",
    "worker-kill",
    "worker-pause",
    "worker-terminate",
    "machine-kill",
    "machine-pause",
)


class Period(NamedTuple):
    start_s: float
    end_s: float
    coordinator: str  # The active one at the start.


def get_pid(target, name):
    nodes = read_manifest(target.directory)["nodes"]
    return next(node["pid"] for node in nodes if node["name"] == name)


def choose_node(target, status, role, index):
    if role in ("coordinator", "scheduler"):
        return status.coordinator
    if role == "log" and status.log_leader:
        return status.log_leader
    nodes = target.nodes_by_role[role]
    return nodes[index % len(nodes)]


async def apply_fault(target, role, action, node):
    """Return once the node runs again."""
    inject_fault = functools.partial(asyncio.to_thread, target.inject_fault)
    if role == "scheduler":
        children = psutil.Process(get_pid(target, node)).children()
        scheduler = min(children, key=psutil.Process.create_time)  # The younger ones are shadows.
        scheduler.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        await asyncio.sleep(FAULT_DURATION_S)
    elif action == "terminate":
        process = psutil.Process(get_pid(target, node))
        process.terminate()
        await asyncio.gather(asyncio.sleep(FAULT_DURATION_S), asyncio.to_thread(process.wait))
        await inject_fault("restart", node)
    else:
        duration_s = DEGRADATION_DURATION_S if action in DEGRADATIONS else FAULT_DURATION_S
        await inject_fault("restart" if action == "kill" else action, node, None, duration_s)


async def run_fault(target, run, row, index):
    subject, action = row.split("-")
    await asyncio.sleep(SETTLE_TIME_S)
    status, history = await run.monitor.wait_until_healthy(), run.history
    start_s = history.get_time()
    logging.info("%s, number %d", row, index + 1)
    roles = MACHINE_ROLES if subject == "machine" else [subject]
    roles = [role for role in roles if (role, action) != ("gateway", "pause")]
    nodes = {role: choose_node(target, status, role, index) for role in roles}
    await asyncio.gather(*(apply_fault(target, role, action, nodes[role]) for role in roles))
    end_s = history.get_time()
    await asyncio.sleep(FAULT_DURATION_S)
    await run.monitor.wait_until_healthy()
    restored_s = history.get_time()
    for role, node in nodes.items():
        history.write_record(Fault(action, role, [node], None, False, start_s, end_s, restored_s))
    return Period(start_s, restored_s, status.coordinator)


async def force_takeover(target, run):
    status, history = await run.monitor.wait_until_healthy(), run.history
    start_s = history.get_time()
    os.kill(get_pid(target, status.coordinator), signal.SIGUSR1)
    await asyncio.sleep(FORCED_INTERVAL_S)
    times = start_s, start_s, history.get_time()
    history.write_record(
        Fault("handover", "coordinator", [status.coordinator], None, False, *times)
    )
    return Period(start_s, history.get_time(), status.coordinator)


async def run_scenario(options, target, run):
    periods = {}
    async with run.apply_load(should_drain=False):
        for row in options.rows:
            periods[row] = [await run_fault(target, run, row, i) for i in range(options.count)]
        if takeover_count := round(options.forced_duration / FORCED_INTERVAL_S):
            await asyncio.sleep(SETTLE_TIME_S)
            periods["forced"] = [await force_takeover(target, run) for _ in range(takeover_count)]
    return periods


def summarize_row(history, row, periods):
    def is_in_period(time_s):
        return any(period.start_s <= time_s <= period.end_s for period in periods)

    def measure_takeover(period):
        samples = (s for s in history.statuses if period.start_s <= s.time_s <= period.end_s)
        times = [s.time_s for s in samples if s.coordinator not in (None, period.coordinator)]
        return min(times) - period.start_s if times else None

    turns = [turn for turn in history.turns if turn.token_count]
    starts = np.concatenate([turn.arrival_times[:-1] for turn in turns])
    ends = np.concatenate([turn.arrival_times[1:] for turn in turns])
    gaps_ms = [
        1000 * (ends - starts)[(ends >= period.start_s) & (starts <= period.end_s)].max()
        for period in periods
    ]
    logging.info("%s: gaps of %s ms", row, ", ".join(f"{gap:.0f}" for gap in gaps_ms))
    first_tokens_s = [t.arrival_times[0] - t.start_s for t in turns if is_in_period(t.start_s)]
    takeovers_s = list(filter(None, map(measure_takeover, periods)))
    events = itertools.chain.from_iterable(turn.events for turn in history.turns)
    return {
        "Fault": row,
        "Count": len(periods),
        "Median gap, ms": round(statistics.median(gaps_ms)),
        "Worst gap, ms": round(max(gaps_ms)),
        "First token p95, s": np.percentile(first_tokens_s, 95) if first_tokens_s else None,
        "Worst first token, s": max(first_tokens_s, default=None),
        "Refusals": sum(event.kind == "refused" and is_in_period(event.time_s) for event in events),
        "Takeovers": len(takeovers_s),
        "Slowest takeover, s": max(takeovers_s, default=None),
    }


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--rows", nargs="*", choices=ROWS, default=ROWS)
    parser.add_argument("--count", type=int, default=10, help="faults per row")
    parser.add_argument("--forced-duration", type=float, default=300, help="seconds")
    with harness.parse_options(parser) as options, harness.start_target(options) as target:
        scenario = functools.partial(run_scenario, options, target)
        history, periods = harness.record_scenario(options, target, scenario)
    harness.print_table([summarize_row(history, *item) for item in periods.items()])
    harness.check_histories([history])


if __name__ == "__main__":
    main()
