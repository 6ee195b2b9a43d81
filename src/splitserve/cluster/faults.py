"""Sends requests to the launcher of a local cluster. Only light imports, for a fast start."""

import json
import socket
from enum import StrEnum
from pathlib import Path
from typing import Any

from splitserve.cluster.paths import ClusterPaths
from splitserve.errors import UserError

DEFAULT_DELAY_MS = (20.0, 50.0)
DEFAULT_LOSS_PERCENT = 20.0


class Action(StrEnum):
    KILL = "kill"
    PAUSE = "pause"
    RESTART = "restart"
    WIPE_RESTART = "wipe-restart"
    ISOLATE = "isolate"
    CUT_LINK = "cut-link"
    CORRUPT = "corrupt"
    SLOW = "slow"
    SLOW_DISK = "slow-disk"
    DELAY = "delay"
    LOSS = "loss"
    HEAL = "heal"


def inject_fault(
    directory: Path,
    action: str,
    node: str | None,
    peer: str | None = None,
    duration_s: float | None = None,
    delay_ms: tuple[float, float] | None = None,
    loss_percent: float | None = None,
) -> None:
    """Return once the fault is in effect or, with `duration_s`, once it has ended.

    `node` may be None only for `heal`, which then applies to every node.
    """
    request = {
        "action": action,
        "node": node,
        "peer": peer,
        "duration_s": duration_s,
        "delay_ms": delay_ms,
        "loss_percent": loss_percent,
    }
    if message := _send_request(directory, action, request)["error"]:
        raise UserError(message)


def fetch_sent_bytes(directory: Path) -> dict[str, int]:
    """Return the bytes that each node has sent to other nodes since the cluster started."""
    return _send_request(directory, "the query", "sent-bytes")


def _send_request(directory: Path, description: str, request: object) -> dict[str, Any]:
    with socket.socket(socket.AF_UNIX) as connection:
        try:
            with ClusterPaths(directory).open_control_address() as address:
                connection.connect(address)
            connection.sendall(json.dumps(request).encode() + b"\n")
            with connection.makefile("rb") as reader:
                reply = reader.readline()
        except OSError as error:
            raise UserError(f"no cluster is running in {directory}: {error.strerror}") from error
    if not reply:
        raise UserError(f"the cluster in {directory} stopped before {description} had ended")
    return dict(json.loads(reply))
