"""Times the first token of an uncached prompt, on an idle cluster and at full load.

python -m benchmarks.cold_prompt
"""

import functools
import random

from benchmarks import harness
from splitserve.bench.client import Client
from splitserve.bench.history import TurnRequest
from splitserve.bench.report import TokenGaps
from splitserve.bench.workload import TurnPlan
from splitserve.model.tokenizer import load_tokenizer


async def run_scenario(options, target, run):
    client = Client(options.sessions, target, run.http, run.history)
    vocabulary = range(load_tokenizer(target.model).vocab_size)

    async def send_prompt():
        prompt = random.choices(vocabulary, k=options.length)  # Unseeded, so it is never cached.
        return await client.run_turn(TurnPlan(TurnRequest("first", 0, prompt, 1, 0.0, seed=0)))

    turns = [("idle", await send_prompt()) for _ in range(options.repeats)]
    async with run.apply_load(should_drain=False):
        return turns + [("full", await send_prompt()) for _ in range(options.repeats)]


def summarize_prompt(load, turn, gaps):
    period = turn.start_s, turn.arrival_times[0]
    return {
        "Load": load,
        "First token, s": period[1] - period[0],
        "Other sessions: tokens/s": gaps.compute_rate(period),
        "Worst stall, s": gaps.get_longest(gaps.find_overlaps(period)),
    }


def main():
    parser = harness.create_parser(__doc__)
    parser.add_argument("--length", type=int, default=8000, help="prompt tokens")
    parser.add_argument("--repeats", type=int, default=3)
    with harness.parse_options(parser) as options, harness.start_target(options) as target:
        scenario = functools.partial(run_scenario, options, target)
        history, turns = harness.record_scenario(options, target, scenario)
    gaps = TokenGaps(history.turns)
    harness.print_table(summarize_prompt(load, turn, gaps) for load, turn in turns)
    harness.check_histories([history])


if __name__ == "__main__":
    main()
