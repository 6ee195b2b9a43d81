"""The table of commands."""

import sys

import typer

from splitserve.cli import (
    bench,
    chat,
    cluster,
    coordinator,
    credentials,
    demo,
    gateway,
    groups,
    log,
    plan,
    reference,
    status,
    worker,
    workers,
)
from splitserve.cli.cluster_defaults import enable_cluster_file
from splitserve.cli.options import configure_logging
from splitserve.errors import UserError

app = typer.Typer(
    help="Fault-tolerant split inference.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("worker")(worker.run_worker)
app.command("coordinator")(coordinator.run_coordinator)
app.command("gateway")(gateway.run_gateway)
app.command("log")(log.run_log)
app.command("plan")(plan.show_plan)
app.command("status")(status.show_status)
app.command("chat")(chat.run_chat)
app.command("reference")(reference.run_reference)
app.command("bench")(bench.run_bench)
app.command("demo")(demo.run_demo)
app.add_typer(cluster.app, name="cluster")
app.add_typer(workers.app, name="workers")
app.add_typer(groups.app, name="groups")
app.add_typer(credentials.app, name="credentials")
enable_cluster_file(app)
app.callback()(configure_logging)


def main() -> None:
    try:
        app(prog_name="splitserve")
    except UserError as error:
        sys.exit(f"error: {error}")
