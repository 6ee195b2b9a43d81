"""The last phase of `splitserve bench`, and all of `bench --check`: checks and the report."""

import logging
import os
from pathlib import Path

import msgspec
import typer

from splitserve.bench.checker import check_history
from splitserve.bench.driver import Part
from splitserve.bench.history import read_history
from splitserve.bench.report import build_report
from splitserve.bench.report_text import print_report, print_violations
from splitserve.bench.token_checker import check_tokens
from splitserve.errors import UserError

logger = logging.getLogger(__name__)


def check_files(
    paths: list[Path],
    part: Part,
    model: str | None,
    jobs: int | None,
    skip_tokens: bool,
    as_json: bool,
) -> None:
    """Of one part among several, check only the tokens: the other checks need every file."""
    history = read_history(*paths)
    start, stop = part.get_bounds(history.start.session_count)
    recorded_start, recorded_stop = history.start.client_bounds
    if start < recorded_start or stop > recorded_stop:
        raise UserError(
            f"the files have clients {recorded_start} to {recorded_stop - 1}, expected {start} to "
            f"{stop - 1}; pass the other history files or --part"
        )
    turns = [turn for turn in history.turns if start <= turn.client_index < stop]
    violations = []
    if not skip_tokens:
        model = model or history.start.model
        # Each process holds the whole model, which is known to be small only if it is synthetic.
        default_jobs = os.cpu_count() if model.startswith("synthetic:") else None
        logger.info("comparing %d turns with the reference", len(turns))
        job_count = jobs or default_jobs or 1
        violations = list(check_tokens(model, history.start.cache_types, turns, job_count))
    if part.count == 1:
        violations += check_history(history)
        report = build_report(history, violations, has_token_check=not skip_tokens)
        (_print_json if as_json else print_report)(report)
    elif not skip_tokens:
        token_count = sum(turn.token_count for turn in turns)
        if as_json:
            _print_json({"token_count": token_count, "violations": violations})
        else:
            print(f"Compared the {token_count} tokens of clients {start} to {stop - 1}")
            print_violations(violations)
    if violations:
        raise typer.Exit(1)


def _print_json(value: object) -> None:
    typer.echo(msgspec.json.format(msgspec.json.encode(value)))
