"""Reboots workers of a loaded cluster that has no replicas, and times the return of the streams.

python -m benchmarks.reboot_without_replicas

Times count from the start of the worker's new process. "-" means that `--timeout` expired.
"""

import asyncio
import functools

import numpy as np

from benchmarks import harness
from splitserve.bench.fault_scheduler import create_worker_fault

INTERVAL_S = 5.0
POLL_INTERVAL_S = 0.25


async def reboot_worker(options, target, run, shard_index):
    status, history = await run.monitor.wait_until_healthy(), run.history
    [worker] = status.shards[shard_index].workers
    fault = create_worker_fault(status, "kill", worker, history.get_time())
    await asyncio.to_thread(target.inject_fault, "restart", worker, None, options.downtime)
    fault.end_s = returned_s = history.get_time()
    # This includes the turns that were refused during the outage.
    turns = [client.open_turn for client in run.clients if client.open_turn]
    deadline_s = returned_s + options.timeout
    while harness.list_stalled_turns(turns, returned_s) and history.get_time() < deadline_s:
        await asyncio.sleep(POLL_INTERVAL_S)
    fault.restored_s = history.get_time()
    history.write_record(fault)
    arrivals = (turn.arrival_times - returned_s for turn in turns)
    delays = sorted(times[times > 0].min(initial=np.inf) for times in arrivals)
    indices = {"First session, s": 0, "Half of them, s": len(delays) // 2, "All, s": -1}
    row = {name: delays[i] if delays[i] < np.inf else None for name, i in indices.items()}
    return {"Shard": str(shard_index), "Sessions": len(turns)} | row


async def run_scenario(options, target, run):
    rows = []
    async with run.apply_load(should_drain=False):
        for shard_index in options.shards:
            await asyncio.sleep(INTERVAL_S)
            rows.append(await reboot_worker(options, target, run, shard_index))
    return rows


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--shards", nargs="+", type=int, choices=range(6), default=[0, 2, 5])
    parser.add_argument("--downtime", type=float, default=10, help="seconds")
    parser.add_argument("--timeout", type=float, default=90, help="seconds per reboot")
    with (
        harness.parse_options(parser) as options,
        harness.start_target(options, "--replicas", "0", may_resume=False) as target,
    ):
        scenario = functools.partial(run_scenario, options, target)
        history, rows = harness.record_scenario(options, target, scenario)
    harness.print_table(rows)
    harness.check_histories([history])


if __name__ == "__main__":
    main()
