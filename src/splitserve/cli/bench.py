"""`splitserve bench`: a load run with faults, and the check of its history."""

import contextlib
import logging
import os
import secrets
import tempfile
import time
from collections.abc import Collection, Iterator
from contextlib import AbstractContextManager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer
import uvloop
from typer import Option

from splitserve.bench.target import Target, load_local_target
from splitserve.cli.options import ApiKeyOption, configure_process, parse_list
from splitserve.cluster.handle import start_cluster
from splitserve.errors import UserError

if TYPE_CHECKING:  # Heavy modules are imported on use, so that other commands start quickly.
    from splitserve.bench.driver import RunSettings

logger = logging.getLogger(__name__)


def run_bench(
    profile: Annotated[
        str | None, Option(help="Start a local cluster with this profile. Default: demo.")
    ] = None,
    directory: Annotated[
        Path | None, Option("--dir", help="Use the local cluster that runs in this directory.")
    ] = None,
    urls: Annotated[
        list[str] | None, Option("--url", help="Use this gateway. Repeatable; needs --model.")
    ] = None,
    model: Annotated[
        str | None, Option("--model", "-m", help="The model to start, or the one at --url.")
    ] = None,
    api_key: ApiKeyOption = None,
    workload: Annotated[str, Option(help="short, long-context or skewed.")] = "short",
    sessions: Annotated[
        int | None, Option(min=1, help="Concurrent clients. The default depends on --workload.")
    ] = None,
    duration: Annotated[float, Option(min=1, max=345_600, help="Seconds of load.")] = 60,
    seed: Annotated[
        int | None, Option(min=0, max=2**63 - 1, help="Seed of requests and faults.")
    ] = None,
    faults: Annotated[
        str | None, Option(help="Actions of `cluster fault` to inject, or all. Default: none.")
    ] = None,
    fault_roles: Annotated[str, Option(help="worker, coordinator, log, gateway or all.")] = "all",
    fault_interval: Annotated[float, Option(min=0.1, help="Mean seconds between faults.")] = 10,
    concurrent_faults: Annotated[int, Option(min=1, help="Limit on overlapping faults.")] = 1,
    exceed_redundancy: Annotated[
        bool, Option("--exceed-redundancy", help="Let some faults hit all copies at once.")
    ] = False,
    fault_command: Annotated[
        str | None, Option(help="With --url: a command with {action} {node} {peer} {duration}.")
    ] = None,
    history_file: Annotated[
        Path | None, Option("--history", help="Output file. Default: bench-TIME.history.")
    ] = None,
    check_file: Annotated[
        Path | None, Option("--check", help="Only check this history file.")
    ] = None,
    jobs: Annotated[
        int | None, Option(min=1, help="Reference processes. Each loads the whole model.")
    ] = None,
    as_json: Annotated[bool, Option("--json", help="Print the report as JSON.")] = False,
) -> None:
    """Run a workload with random faults, and check every token and promise."""
    from splitserve.bench.driver import RunSettings
    from splitserve.bench.fault_scheduler import ACTIONS, ROLE_WEIGHTS, FaultSettings
    from splitserve.bench.workload import WORKLOADS

    if sum(map(bool, (profile, directory, urls, check_file))) > 1:
        raise UserError("--profile, --dir, --url and --check are mutually exclusive")
    if check_file is not None:
        _check_history_file(check_file, model, jobs, as_json)
        return
    if workload not in WORKLOADS:
        raise UserError(f"--workload must be one of {', '.join(WORKLOADS)}, got {workload!r}")
    if bool(fault_command) != bool(urls and faults):
        raise UserError("--fault-command is required with --url and --faults, and only then")
    fault_settings = None
    if faults is not None:
        fault_settings = FaultSettings(
            _parse_choices("--faults", faults, ACTIONS),
            _parse_choices("--fault-roles", fault_roles, ROLE_WEIGHTS),
            fault_interval,
            concurrent_faults,
            exceed_redundancy,
        )
    settings = RunSettings(
        WORKLOADS[workload],
        sessions or WORKLOADS[workload].default_session_count,
        duration,
        secrets.randbits(31) if seed is None else seed,
        fault_settings,
        has_external_faults=faults is None and bool(directory or urls),
    )

    target: AbstractContextManager[Target]
    if urls:
        if model is None:
            raise UserError("--url requires --model, for the comparison with the reference")
        target = contextlib.nullcontext(
            Target(_parse_urls(urls), model, api_key, fault_command=fault_command)
        )
    elif directory is not None:
        if model is not None:
            raise UserError("--model does not apply to --dir: cluster.json names the model")
        target = contextlib.nullcontext(load_local_target(directory))
    else:
        target = _start_local_target(profile, model)
    history_file = history_file or Path(time.strftime("bench-%Y%m%d-%H%M%S.history"))
    _record_history(target, settings, history_file)
    _check_history_file(history_file, None, jobs, as_json)


def _parse_choices(option: str, text: str, choices: Collection[str]) -> tuple[str, ...]:
    values = tuple(choices if text == "all" else parse_list(text))
    if not values or not set(values) <= set(choices):
        raise UserError(f"{option} must be all or a list of {', '.join(choices)}, got {text!r}")
    return values


def _parse_urls(values: list[str]) -> list[str]:
    urls = (url.rstrip("/").removesuffix("/v1") for url in parse_list(",".join(values)))
    return list(dict.fromkeys(url if "://" in url else f"http://{url}" for url in urls))


@contextlib.contextmanager
def _start_local_target(profile: str | None, model: str | None) -> Iterator[Target]:
    arguments = ["--profile", profile] if profile else []
    arguments += ["--model", model] if model else []
    logger.info("starting a local cluster")
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as directory,
        start_cluster(Path(directory), *arguments),
    ):
        yield load_local_target(Path(directory))


def _record_history(
    target_context: AbstractContextManager[Target], settings: "RunSettings", path: Path
) -> None:
    from splitserve.bench.driver import run_workload
    from splitserve.bench.history import HistoryWriter
    from splitserve.model.tokenizer import load_tokenizer

    if path.exists():
        raise UserError(f"--history {path} exists; a history is never overwritten")
    with target_context as target:
        tokenizer, workload = load_tokenizer(target.model), settings.workload
        if workload.context_length > tokenizer.context_length:
            raise UserError(
                f"--workload {workload.name} needs a context of {workload.context_length} tokens, "
                f"but {target.model} has {tokenizer.context_length}"
            )
        configure_process()
        logger.info("recording to %s with seed %d", path, settings.seed)
        with contextlib.closing(HistoryWriter(path)) as history:
            uvloop.run(run_workload(target, settings, tokenizer.vocab_size, history))


def _check_history_file(path: Path, model: str | None, jobs: int | None, as_json: bool) -> None:
    from splitserve.bench.checker import check_history
    from splitserve.bench.history import read_history
    from splitserve.bench.report import build_report, print_report
    from splitserve.bench.token_checker import check_tokens

    history = read_history(path)
    history.start.model = model or history.start.model
    # Each process holds the whole model, which is known to be small only if it is synthetic.
    default_jobs = os.cpu_count() if history.start.model.startswith("synthetic:") else None
    logger.info("comparing %d turns with the reference", len(history.turns))
    violations = [*check_history(history), *check_tokens(history, jobs or default_jobs or 1)]
    report = build_report(history, violations)
    if as_json:
        typer.echo(msgspec.json.format(msgspec.json.encode(report)))
    else:
        print_report(report)
    if violations:
        raise typer.Exit(1)
