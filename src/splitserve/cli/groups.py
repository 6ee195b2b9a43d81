"""`splitserve groups`."""

from typing import Annotated

import typer

from splitserve.cli.gateway_client import DEFAULT_URL, DirectoryOption, open_client
from splitserve.cli.options import UrlOption
from splitserve.cli.workers import AdminKeyOption

app = typer.Typer(help="Add and drain replica groups of a running cluster.", no_args_is_help=True)

IndexArgument = Annotated[int, typer.Argument(min=0, help="As in `splitserve status`.")]


@app.command("add")
def add_group(
    index: IndexArgument,
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    admin_key: AdminKeyOption = None,
) -> None:
    """Form a group from spare workers, or cancel its drain."""
    with open_client(url, directory, admin_key) as client:
        client.change_group("add", index)
    print(f"group {index}: added; it serves once its workers have loaded their weights")


@app.command("drain")
def drain_group(
    index: IndexArgument,
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    admin_key: AdminKeyOption = None,
) -> None:
    """Give a group no new sessions. Its workers become spares when the last one ends."""
    with open_client(url, directory, admin_key) as client:
        client.change_group("drain", index)
    print(f"group {index}: draining")
