"""Times the first token of follow-ups, with ten times as many conversations as fit in memory.

python -m benchmarks.idle_conversations

The 12 workers of `large-kv` store about 0.2 GB per conversation in all.
"""

import asyncio
import dataclasses
import functools

import numpy as np

from benchmarks import harness
from splitserve.bench.report import TokenGaps
from splitserve.bench.workload import WORKLOADS, LogNormal


def create_workload(think_time_s):
    return dataclasses.replace(
        WORKLOADS["long-context"],
        private_tokens=LogNormal(6400, 0.05, 6000, 7000),
        answer_tokens=LogNormal(250, 0.4, 100, 600),
        think_time_s=LogNormal(think_time_s, 0.6, think_time_s / 8, 4 * think_time_s),
        ramp_up_s=1.25 * think_time_s,
    )


async def run_scenario(duration_s, run):
    start_s = run.history.get_time()
    async with run.apply_load():
        await asyncio.sleep(duration_s)
    return start_s, run.history.get_time()


def summarize_run(turns, period):
    answers = [turn for turn in turns if turn.request.kind != "preload" and turn.token_count]
    delays = [turn.arrival_times[0] - turn.start_s for turn in answers]
    gaps = TokenGaps(answers)
    return {
        "Follow-ups": len(answers),
        "Queued or paused": sum(any(e.kind == "paused" for e in turn.events) for turn in answers),
        "First token, median s": np.median(delays),
        "p95, s": np.percentile(delays, 95),
        "Tokens/s": gaps.compute_rate(period),
        "Worst stall, s": gaps.get_longest(gaps.find_overlaps(period)),
    }


def main():
    parser = harness.create_parser(__doc__)
    parser.set_defaults(profile="large-kv", sessions=200)
    parser.add_argument("--think-time", type=float, default=160, help="median, in seconds")
    parser.add_argument("--duration", type=float, default=60, help="seconds after the ramp-up")
    with harness.parse_options(parser) as options, harness.start_target(options) as target:
        scenario = functools.partial(run_scenario, options.duration)
        workload = create_workload(options.think_time)
        history, period = harness.record_scenario(options, target, scenario, workload)
    harness.print_table([summarize_run(history.turns, period)])
    harness.check_histories([history])


if __name__ == "__main__":
    main()
