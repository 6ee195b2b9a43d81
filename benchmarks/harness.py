"""What the benchmarks on a local cluster share: its start, recorded runs, checks and tables."""

import argparse
import contextlib
import logging
import random
import sys
import tempfile
from pathlib import Path

import uvloop

from splitserve.bench.checker import check_history
from splitserve.bench.client import Client
from splitserve.bench.driver import RunSettings, open_run
from splitserve.bench.history import HistoryWriter, read_history
from splitserve.bench.report_text import format_number, print_violations
from splitserve.bench.target import load_local_target
from splitserve.bench.token_checker import check_tokens
from splitserve.bench.workload import WORKLOADS
from splitserve.cli.options import configure_process
from splitserve.cluster.handle import start_cluster
from splitserve.cluster.profiles import PROFILES, count_cores
from splitserve.model.tokenizer import load_tokenizer


def create_parser(description):
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--profile", choices=PROFILES, default="roverlake")
    parser.add_argument("--workload", choices=WORKLOADS, default="long-context")
    parser.add_argument("--sessions", type=int, help="default: the workload's; a tenth on large-kv")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--dir", type=Path, help="keeps the preloaded clusters for later commands")
    return parser


@contextlib.contextmanager
def parse_options(parser):
    options = parser.parse_args()
    divisor = 10 if options.profile == "large-kv" else 1
    default_count = WORKLOADS[options.workload].default_session_count // divisor
    options.sessions = options.sessions or default_count
    logging.basicConfig(format="%(asctime)s %(message)s", level=logging.INFO)
    with tempfile.TemporaryDirectory(prefix="splitserve-") as directory:
        options.dir = options.dir or Path(directory)
        yield options


@contextlib.contextmanager
def start_target(options, *flags, may_resume=True):
    """A resumed cluster restores the preloaded contexts from its KV checkpoints."""
    with contextlib.ExitStack() as stack:
        directory = options.dir / f"{options.profile}-{options.workload}"
        if not may_resume:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="splitserve-")))
        elif flags and not directory.exists():
            with start_cluster(directory, "--profile", options.profile):
                pass  # The flags of a first start would become the defaults of later ones.
        stack.enter_context(start_cluster(directory, "--profile", options.profile, *flags))
        yield load_local_target(directory)


def record_scenario(
    options, target, run_scenario, workload=None, client_type=Client, history_path=None
):
    """Await `run_scenario(run)` after the preload. Return the history and its result."""
    vocab_size = load_tokenizer(target.model).vocab_size
    settings = RunSettings(
        workload or WORKLOADS[options.workload],
        options.sessions,
        duration_s=0,
        seed=options.seed,
        token_offset=random.randrange(1, vocab_size),
        cache_types=target.fetch_cache_types(),
    )

    async def record_history(writer):
        async with open_run(target, settings, vocab_size, writer, client_type) as run:
            return await run_scenario(run)

    configure_process()  # Also excludes the earlier histories from garbage collection.
    with tempfile.TemporaryDirectory() as directory:
        path = history_path or Path(directory, "history")
        with contextlib.closing(HistoryWriter(path)) as writer:
            result = uvloop.run(record_history(writer))
        return read_history(path), result


def list_stalled_turns(turns, since_s):
    """Return the open turns that have received no token after `since_s`."""
    return [
        turn
        for turn in turns
        if turn.outcome == "unfinished" and not (turn.arrival_times[-1:] > since_s).any()
    ]


def check_histories(histories, is_exempt=lambda violation: False):
    """Exit with code 1 on a violation. One pass computes each preloaded context only once."""
    turns = [turn for history in histories for turn in history.turns]
    start = histories[0].start
    violations = list(check_tokens(start.model, start.cache_types, turns, count_cores()))
    for history in histories:
        violations += [v for v in check_history(history) if not is_exempt(v)]
    print(f"\nCompared {sum(turn.token_count for turn in turns)} tokens with the reference")
    print_violations(violations)
    if violations:
        sys.exit(1)


def print_table(rows, file=None):
    """Print dictionaries with equal keys as a Markdown table, each row as soon as it exists."""
    for index, row in enumerate(rows):
        if index == 0:
            print(f"| {' | '.join(row)} |\n|---|{'--:|' * (len(row) - 1)}", file=file)
        cells = (cell if isinstance(cell, str) else format_number(cell) for cell in row.values())
        print(f"| {' | '.join(cells)} |", file=file, flush=True)
