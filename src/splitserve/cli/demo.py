"""`splitserve demo`: a worker crash in mid-answer, checked against the reference."""

from typing import Annotated

import typer


def run_demo(
    model: Annotated[
        str | None,
        typer.Option(
            "--model",
            "-m",
            help="A GGUF file, a checkpoint directory or a Hugging Face id. Default: synthetic.",
        ),
    ] = None,
) -> None:
    """Stream sessions on a temporary cluster, kill a worker, and check every token."""
    from splitserve.cluster.demo import demonstrate_failover

    if not demonstrate_failover(model):
        raise typer.Exit(1)
