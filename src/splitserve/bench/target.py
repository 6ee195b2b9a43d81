"""The cluster under test, and how to inject a fault into it."""

import re
import shlex
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

from splitserve.cluster.faults import inject_fault
from splitserve.cluster.handle import read_cluster_file
from splitserve.errors import UserError


@dataclass(frozen=True)
class Target:
    urls: list[str]
    model: str
    api_key: str | None = None
    directory: Path | None = None  # Of a local cluster.
    fault_command: str | None = None
    nodes_by_role: dict[str, list[str]] = field(default_factory=dict)  # Of a local cluster.

    def inject_fault(
        self, action: str, node: str, peer: str | None = None, duration_s: float | None = None
    ) -> None:
        """Return once the fault is in effect or, with `duration_s`, once it has ended."""
        if self.fault_command is None:
            assert self.directory is not None
            inject_fault(self.directory, action, node, peer, duration_s)
            return
        values = {"action": action, "node": node, "peer": peer or "", "duration": duration_s or 0}
        placeholder = re.compile(r"\{(action|node|peer|duration)\}")
        try:
            command = [
                placeholder.sub(lambda match: str(values[match[1]]), argument)
                for argument in shlex.split(self.fault_command)
            ]
            subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=sys.__stderr__)
        except (OSError, ValueError, subprocess.CalledProcessError) as error:
            raise UserError(f"--fault-command failed: {error}") from error


def load_local_target(directory: Path) -> Target:
    try:
        cluster = read_cluster_file(directory)
    except OSError as error:
        raise UserError(f"no cluster is running in {directory}: {error.strerror}") from error
    nodes_by_role: dict[str, list[str]] = {}
    for node in cluster["nodes"]:
        nodes_by_role.setdefault(node["role"], []).append(node["name"])
    return Target(
        cluster["gateways"], cluster["model"], cluster["api_key"], directory, None, nodes_by_role
    )
