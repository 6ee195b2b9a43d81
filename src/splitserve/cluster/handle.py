"""Runs a local cluster as a child process, for tests, benchmarks and the demo."""

import contextlib
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from splitserve.cluster.manifest import read_manifest
from splitserve.errors import UserError

_STARTUP_TIMEOUT_S = 900


@contextlib.contextmanager
def start_cluster(directory: Path, *arguments: str) -> Iterator[dict[str, Any]]:
    """Run `cluster up` with `arguments` on free ports, and yield the contents of cluster.json."""
    command = [sys.executable, "-m", "splitserve", "cluster", "up", "--dir", str(directory)]
    command += ["--port", "0", "--stop-on-eof", *arguments]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as launcher:
        try:
            yield wait_for_cluster(directory, launcher)
        finally:
            launcher.terminate()
            launcher.wait()  # After Ctrl-C, `Popen.__exit__` would wait only 0.25 s.


def wait_for_cluster(directory: Path, launcher: subprocess.Popen[bytes]) -> dict[str, Any]:
    deadline = time.monotonic() + _STARTUP_TIMEOUT_S
    while launcher.poll() is None:
        with contextlib.suppress(FileNotFoundError):
            cluster = read_manifest(directory)
            if cluster["launcher_pid"] == launcher.pid:  # Otherwise a killed launcher left it.
                return cluster
        if time.monotonic() > deadline:
            raise UserError(f"the cluster in {directory} did not start in {_STARTUP_TIMEOUT_S} s")
        time.sleep(0.05)
    raise UserError(f"`cluster up` in {directory} exited with code {launcher.returncode}")
