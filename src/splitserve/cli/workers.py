"""`splitserve workers`."""

import time
from typing import TYPE_CHECKING, Annotated

import typer

from splitserve.cli.gateway_client import DEFAULT_URL, DirectoryOption, open_client
from splitserve.cli.options import UrlOption
from splitserve.errors import UserError

if TYPE_CHECKING:
    from splitserve.client import Client

POLL_INTERVAL_S = 0.25
DEFAULT_TIMEOUT_S = 600.0

app = typer.Typer(help="Add, drain and remove workers of a running cluster.", no_args_is_help=True)

NameArgument = Annotated[str, typer.Argument(help="The worker's name, as in `splitserve status`.")]
AdminKeyOption = Annotated[
    str | None, typer.Option(envvar="SPLITSERVE_ADMIN_KEY", help="The gateway's --admin-key.")
]
TimeoutOption = Annotated[float, typer.Option("--timeout", min=0, help="Seconds to wait.")]


@app.command("add")
def add_worker(
    name: NameArgument,
    address: Annotated[
        str | None, typer.Option(metavar="HOST:PORT", help="Required for a new worker.")
    ] = None,
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    admin_key: AdminKeyOption = None,
) -> None:
    """Add a new worker, or return a drained one to service."""
    with open_client(url, directory, admin_key) as client:
        client.change_worker("add", name, address)
    print(f"{name}: added")


@app.command("drain")
def drain_worker(
    name: NameArgument,
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    admin_key: AdminKeyOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Move a worker's sessions to other replicas, and wait until it can be stopped."""
    with open_client(url, directory, admin_key) as client:
        client.change_worker("drain", name)
        _wait_for_state(client, name, "drained", timeout_s)


@app.command("remove")
def remove_worker(
    name: NameArgument,
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    admin_key: AdminKeyOption = None,
    timeout_s: TimeoutOption = DEFAULT_TIMEOUT_S,
) -> None:
    """Drain a worker, and wait until it has left the cluster."""
    with open_client(url, directory, admin_key) as client:
        client.change_worker("remove", name)
        _wait_for_state(client, name, "removed", timeout_s)


def _wait_for_state(client: "Client", name: str, expected_state: str, timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    previous_state = None
    while True:
        status = client.get_status()
        states = {worker["name"]: worker["state"] for worker in status["workers"]}
        state = states.get(name, "removed") if status["coordinator"] else "unknown"
        if state != previous_state:
            print(f"{name}: {state}", flush=True)
        if state in (expected_state, "removed"):
            return
        if time.monotonic() >= deadline:
            raise UserError(
                f"{name} is not {expected_state} after --timeout {timeout_s:g} s; "
                "the change continues, and `splitserve status` shows its progress"
            )
        previous_state = state
        time.sleep(POLL_INTERVAL_S)
