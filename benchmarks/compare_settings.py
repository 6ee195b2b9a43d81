"""Compares replication policies or deadlines on a local cluster, as a Markdown table.

python -m benchmarks.compare_settings --replication stream standby mirror verify replay
python -m benchmarks.compare_settings --deadline 0 10 25 100 --host quiet noisy delayed

Each variant runs without a fault, then through freezes, then through a crash without a restart.
The faults hit the first copy of a shard, which serves under every policy. The columns before the
faults' cover the period without one. ">" marks a stall that had not ended when the variant did.
"""

import asyncio
import contextlib
import functools
import itertools
import multiprocessing
import random
import time

from benchmarks import harness
from splitserve.bench.fault_scheduler import create_worker_fault
from splitserve.bench.report import TokenGaps, summarize_traffic
from splitserve.bench.report_text import format_number
from splitserve.bench.usage_summary import summarize_counters, summarize_cpu
from splitserve.cluster.profiles import count_cores
from splitserve.placement.replication import Replication

HOST_FLAGS = {"quiet": [], "noisy": [], "delayed": ["--link-delay", "1", "5"]}
FREEZE_S = 2.0
REJOIN_S = 2.5
CRASH_S = 5.0
POLL_INTERVAL_S = 0.25
MEAN_BURST_S = 0.2


def generate_cpu_load(seed):
    """Alternate between spinning and sleeping, like a neighbour with bursts of work."""
    rng = random.Random(seed)
    while multiprocessing.parent_process().is_alive():
        deadline = time.monotonic() + rng.expovariate(1 / MEAN_BURST_S)
        while time.monotonic() < deadline:
            pass
        time.sleep(rng.expovariate(1 / MEAN_BURST_S))


@contextlib.contextmanager
def start_cpu_load(process_count):
    with contextlib.ExitStack() as stack:
        for seed in range(process_count):
            process = multiprocessing.Process(target=generate_cpu_load, args=(seed,))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        yield


async def run_scenario(options, target, run):
    """Return whether a session was still stalled at the end."""
    status, history = await run.monitor.wait_until_healthy(), run.history
    workers = itertools.cycle(shard.workers[0] for shard in reversed(status.shards))

    def list_stalled_turns(since_s):
        turns = filter(None, (client.open_turn for client in run.clients))
        return [turn for turn in harness.list_stalled_turns(turns, since_s) if turn.token_count]

    async def run_fault(action, duration_s, observation_s):
        fault = create_worker_fault(status, action, next(workers), history.get_time())
        await asyncio.to_thread(target.inject_fault, action, fault.nodes[0], None, duration_s)
        await asyncio.sleep(observation_s)
        while history.get_time() < fault.start_s + options.max_stall and (
            list_stalled_turns(history.get_time() - 1)
            or (action == "pause" and run.monitor.get_statuses(0)[0].state != "healthy")
        ):
            await asyncio.sleep(POLL_INTERVAL_S)
        fault.end_s = fault.restored_s = history.get_time()  # The end of the observation.
        history.write_record(fault)

    async with run.apply_load(should_drain=False):
        await asyncio.sleep(options.duration)
        for _ in range(options.freezes):
            await run_fault("pause", FREEZE_S, REJOIN_S)
        await run_fault("kill", None, CRASH_S)
        return bool(list_stalled_turns(history.get_time() - 1))


def summarize_variant(history, is_stalled):
    *freezes, crash = [(fault.start_s, fault.end_s) for fault in history.faults]
    period = history.end.load_start_s, history.faults[0].start_s
    gaps = TokenGaps(history.turns)
    counters = summarize_counters(history.counter_samples, period, [])
    cores = summarize_cpu(history.process_samples, period)
    first_token_s = summarize_traffic(history.turns, period).first_token_s

    def format_stall(start_s, end_s):
        """A gap belongs to the period in which it ends."""
        stall_s = gaps.get_longest((gaps.ends > start_s) & (gaps.ends <= end_s))
        return format_number(stall_s and round(1000 * stall_s))

    def format_first_token(kind):
        times = first_token_s.get(kind)
        return times and f"{format_number(times.median)}, {format_number(times.p95)}"

    overrun_share = counters["device_overruns"].total / max(counters["device_steps"].total, 1)
    return {
        "Tokens/s per session": gaps.compute_rate(period),
        "First token, s (median, p95): new": format_first_token("first"),
        "Follow-up": format_first_token("follow-up"),
        "Sent by workers, MB/s": counters["link_bytes"].per_second / 1e6,
        "Worker cores": cores["worker"],
        "Coordinator cores": cores["coordinator"],
        "Overruns, %": 100 * overrun_share,
        "Steps": counters["steps"].total,
        "Wasted steps": counters["repeated_steps"].total,
        "Wasted reroutes": counters["reroutes"].total,
        "Stall, ms: no fault": format_stall(*period),
        "Freezes": ", ".join(itertools.starmap(format_stall, freezes)),
        "Crash": ">" * is_stalled + format_stall(crash[0], float("inf")),
        "Tokens/s after the crash": gaps.compute_rate(crash),
    }


def measure_variants(options, histories):
    variants = itertools.product(options.host, options.deadline, options.replication)
    for host, deadline_ms, policy in list(variants) * options.repeats:
        flags = ["--replication", policy, "--fixed-deadline", str(deadline_ms), *HOST_FLAGS[host]]
        # In a resumed cluster both copies hold the contexts, which `replay` would never achieve.
        with (
            harness.start_target(options, *flags, may_resume=policy != "replay") as target,
            start_cpu_load(options.noise_processes if host == "noisy" else 0),
        ):
            scenario = functools.partial(run_scenario, options, target)
            history, is_stalled = harness.record_scenario(options, target, scenario)
        histories.append(history)
        name = f"{policy}, {f'{deadline_ms:g} ms' if deadline_ms else 'adaptive'}, {host}"
        yield {"Variant": name} | summarize_variant(history, is_stalled)


def main():
    parser = harness.create_parser(__doc__)
    policies = [policy.value for policy in Replication]
    parser.add_argument("--replication", nargs="+", choices=policies, default=["stream"])
    parser.add_argument("--deadline", nargs="+", type=float, default=[0], help="ms; 0 is adaptive")
    parser.add_argument("--host", nargs="+", choices=HOST_FLAGS, default=["quiet"])
    parser.add_argument("--noise-processes", type=int, default=count_cores(), help="half busy each")
    parser.add_argument("--duration", type=float, default=12, help="seconds without a fault")
    parser.add_argument("--freezes", type=int, default=2, help=f"each of {FREEZE_S:g} s")
    parser.add_argument("--max-stall", type=float, default=20, help="seconds to observe a fault")
    parser.add_argument("--repeats", type=int, default=1, help="passes over all variants")
    with harness.parse_options(parser) as options:
        histories = []
        harness.print_table(measure_variants(options, histories))
    has_replay = "replay" in options.replication
    harness.check_histories(histories, lambda violation: has_replay and violation.promise == "P3")


if __name__ == "__main__":
    main()
