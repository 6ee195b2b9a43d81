"""`splitserve status`."""

import json
from typing import Annotated, Any

import typer
from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from splitserve.cli.gateway_client import DEFAULT_URL, DirectoryOption, open_client
from splitserve.cli.options import ApiKeyOption, UrlOption

_STATE_STYLES = {
    "healthy": "green",
    "spare": "cyan",
    "drained": "cyan",
    "down": "red",
    "refused": "red",
    "unavailable": "red",
}


def show_status(
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    api_key: ApiKeyOption = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the body of /status.")] = False,
) -> None:
    """Show the state of the cluster, its shards and its workers."""
    with open_client(url, directory, api_key) as client:
        status = client.get_status()
    if as_json:
        print(json.dumps(status, indent=2))
        return
    console = Console(markup=False, highlight=False, emoji=False)
    console.print(_build_summary(status))
    if status["workers"]:
        console.print(_build_worker_table(status))


def _format_state(state: str) -> Text:
    return Text(state, _STATE_STYLES.get(state, "yellow"))


def _build_summary(status: dict[str, Any]) -> Table:
    table = Table.grid(padding=(0, 2))
    table.add_row("State", _format_state(status["state"]))
    if status["reason"]:
        table.add_row("Reason", status["reason"])
    table.add_row("Model", status["model"])
    table.add_row("Coordinator", status["coordinator"] or "none")
    table.add_row("Log leader", status["log_leader"] or "none")
    table.add_row("Epoch", str(status["epoch"]))
    table.add_row("Evictions", str(status["eviction_count"]))
    return table


def _build_worker_table(status: dict[str, Any]) -> Table:
    columns = ("Group", "Layers", "Worker", "Address", "State", "KV lag", "Detail")
    caption = None if status["coordinator"] else "Last known values"
    table = Table(*columns, box=box.SIMPLE_HEAD, caption=caption, collapse_padding=True)
    workers = {worker["name"]: worker for worker in status["workers"]}
    for shard in status["shards"]:
        start, end = shard["layers"]
        for name in shard["workers"]:
            cells = _format_worker(workers.pop(name)) if name in workers else [name]
            table.add_row(str(shard["group"]), f"{start}-{end - 1}", *cells)
    for worker in workers.values():
        table.add_row("", "", *_format_worker(worker))
    return table


def _format_worker(worker: dict[str, Any]) -> list[str | Text]:
    state = _format_state(worker["state"])
    return [worker["name"], worker["address"], state, str(worker["lag_tokens"]), worker["detail"]]
