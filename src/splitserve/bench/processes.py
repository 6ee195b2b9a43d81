"""Divides a machine's clients among processes, each with an event loop and a history file."""

import contextlib
import dataclasses
import multiprocessing
import signal
import sys
import threading
from collections.abc import Callable
from multiprocessing.connection import wait
from pathlib import Path

import uvloop

from splitserve.bench.driver import RunSettings, run_workload
from splitserve.bench.history import HistoryWriter
from splitserve.bench.target import Target
from splitserve.errors import UserError


def list_history_paths(path: Path, process_count: int) -> list[Path]:
    if process_count == 1:
        return [path]
    return [path.with_name(f"{path.name}.{index}") for index in range(process_count)]


def record_run(target: Target, settings: RunSettings, vocab_size: int, paths: list[Path]) -> None:
    """Run one process per path. The first failure stops the others."""
    if len(paths) == 1:
        _record_part(target, settings, vocab_size, paths[0], lambda: None)
        return
    # The children inherit the logging and process configuration. No event loop exists yet.
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(len(paths))

    def run_child(part_settings: RunSettings, path: Path) -> None:
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that faults still end.
        try:
            _record_part(target, part_settings, vocab_size, path, barrier.wait)
        except UserError as error:
            sys.exit(f"error: {error}")
        except (KeyboardInterrupt, threading.BrokenBarrierError):
            sys.exit(1)

    processes = [
        context.Process(target=run_child, args=(dataclasses.replace(settings, part=part), path))
        for part, path in zip(settings.part.split_range(len(paths)), paths, strict=True)
    ]
    with contextlib.ExitStack() as stack:
        for process in processes:
            process.start()
            stack.callback(process.join)
            stack.callback(process.terminate)
        stack.callback(barrier.abort)
        while processes:
            wait([process.sentinel for process in processes])
            for process in [process for process in processes if not process.is_alive()]:
                if process.exitcode:
                    raise UserError(f"a load process exited with code {process.exitcode}")
                processes.remove(process)


def _record_part(
    target: Target,
    settings: RunSettings,
    vocab_size: int,
    path: Path,
    wait_for_processes: Callable[[], object],
) -> None:
    with contextlib.closing(HistoryWriter(path)) as history:
        uvloop.run(run_workload(target, settings, vocab_size, history, wait_for_processes))
