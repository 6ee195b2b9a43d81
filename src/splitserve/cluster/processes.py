"""Named child processes, each in its own process group, that never outlive the launcher."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path

import psutil

from splitserve.cluster.socket_owner import list_processes
from splitserve.cluster.watchdog import signal_group

_STOP_TIMEOUT_S = 2.0
_POLL_INTERVAL_S = 0.01


class ProcessTable:
    def __init__(self, lock_descriptor: int) -> None:
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._watchdog = subprocess.Popen(
            [sys.executable, "-m", "splitserve.cluster.watchdog"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            pass_fds=[lock_descriptor],
            start_new_session=True,
        )

    def start_process(
        self, name: str, command: Sequence[str], environment: Mapping[str, str], log_file: Path
    ) -> int:
        """Return the pid, which is also the id of the process group."""
        with log_file.open("ab") as output:
            self._running[name] = process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, **environment},
                start_new_session=True,
            )
        self._update_watchdog()
        return process.pid

    def send_signal(self, name: str, signal_number: int) -> None:
        """Signal the process group of `name`, if it is running."""
        if process := self._running.get(name):
            signal_group(process.pid, signal_number)

    def reap_processes(self) -> dict[str, int]:
        """Return the exit code of each process that has exited since the last call."""
        exit_codes = {}
        for name, process in list(self._running.items()):
            if process.poll() is not None:
                signal_group(process.pid, signal.SIGKILL)  # A node fails with all its children.
                exit_codes[name] = self._running.pop(name).returncode
                self._update_watchdog()
        return exit_codes

    def close(self) -> None:
        """Stop every process group: by SIGTERM, then by SIGKILL."""
        process_groups = {process.pid for process in self._running.values()}
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            for process_group in process_groups:
                signal_group(process_group, signal_number)
                signal_group(process_group, signal.SIGCONT)
            deadline = time.monotonic() + _STOP_TIMEOUT_S
            while _has_live_process(process_groups) and time.monotonic() < deadline:
                time.sleep(_POLL_INTERVAL_S)
        self.reap_processes()
        self._watchdog.communicate()

    def _update_watchdog(self) -> None:
        assert self._watchdog.stdin is not None
        line = " ".join(str(process.pid) for process in self._running.values())
        self._watchdog.stdin.write(f"{line}\n".encode())


async def wait_for_exit(process_group: int) -> None:
    """Wait until every process of the group has released its ports and file locks."""
    while _has_live_process([process_group]):
        await asyncio.sleep(_POLL_INTERVAL_S)


def _has_live_process(process_groups: Collection[int]) -> bool:
    # Signal 0 would also count zombies, which a container without an init process never reaps.
    for pid, process_group in list_processes():
        if process_group in process_groups:
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                if process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    return True
    return False
