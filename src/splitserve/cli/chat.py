"""`splitserve chat`."""

import contextlib
import re
import sys
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Annotated

import typer

from splitserve.cli.gateway_client import DEFAULT_URL, DirectoryOption, open_client
from splitserve.cli.options import ApiKeyOption, UrlOption

if TYPE_CHECKING:
    from splitserve.client import Output

RETRY_TIMEOUT_S = 10.0

# Generated text must not be able to send escape sequences to the terminal.
_CONTROL_CHARACTERS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def run_chat(
    url: UrlOption = DEFAULT_URL,
    directory: DirectoryOption = None,
    api_key: ApiKeyOption = None,
    system: Annotated[str | None, typer.Option(help="System prompt.")] = None,
    max_tokens: Annotated[int, typer.Option(min=1, help="Token limit of each answer.")] = 512,
    temperature: Annotated[float, typer.Option(help="0 selects the likeliest token.")] = 0.7,
    seed: Annotated[int | None, typer.Option(help="Sampling seed. Default: random.")] = None,
) -> None:
    """Chat in the terminal. Ctrl-C stops an answer, /clear empties the history, Ctrl-D exits."""
    from splitserve.client import GatewayError

    initial_history = [{"role": "system", "content": system}] if system else []
    history = initial_history
    with open_client(url, directory, api_key) as client:
        typer.secho(f"Model: {client.get_status()['model']}", dim=True, err=True)
    with open_client(url, directory, api_key, RETRY_TIMEOUT_S) as client:
        for line in _read_lines():
            if line == "/clear":
                history = initial_history
                continue
            messages = [*history, {"role": "user", "content": line}]
            stream = client.stream_chat(
                messages, max_tokens=max_tokens, temperature=temperature, seed=seed
            )
            try:
                with contextlib.closing(stream):
                    history = [*messages, {"role": "assistant", "content": _print_answer(stream)}]
            except GatewayError as error:
                if not sys.stdin.isatty():
                    raise
                typer.secho(f"error: {error}", fg="red", err=True)


def _read_lines() -> Iterator[str]:
    with contextlib.suppress(EOFError, KeyboardInterrupt):
        while True:
            if line := input("> " if sys.stdin.isatty() else "").strip():
                yield line


def _print_answer(stream: Iterable["Output"]) -> str:
    answer, pause_reason = "", None
    with contextlib.suppress(KeyboardInterrupt):
        for output in stream:
            if output.pause_reason not in (None, pause_reason):
                notice = f"\n[paused at token {output.position}: {output.pause_reason}]"
                typer.secho(notice, fg="yellow", err=True)
            answer, pause_reason = answer + output.text, output.pause_reason
            print(_CONTROL_CHARACTERS.sub("", output.text), end="", flush=True)
    print()
    return answer
