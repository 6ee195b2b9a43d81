"""Streams sessions through a worker crash, and compares their tokens with the reference."""

import asyncio
import json
import statistics
import tempfile
import time
from dataclasses import dataclass, field
from itertools import pairwise, zip_longest
from pathlib import Path
from typing import Any

import aiohttp
from rich.console import Console
from rich.live import Live
from rich.table import Table
from rich.text import Text

from splitserve.cluster.faults import Action, inject_fault
from splitserve.cluster.handle import start_cluster
from splitserve.cluster.profiles import count_cores
from splitserve.errors import UserError
from splitserve.model.reference import Reference

_PROMPTS = (
    "A contract is legally binding when",
    "The main difference between civil and criminal law is",
    "A statute of limitations is",
    "To prove negligence, a plaintiff must show",
)
_TOKEN_COUNT = 80
_KILL_POSITION = 30
_MIN_CORES_FOR_SIX_SHARDS = 4  # Each worker takes about a CPU second to start.
_READ_TIMEOUT_S = 30
_POLL_INTERVAL_S = 0.05


@dataclass
class Session:
    request: dict[str, Any]
    text_parts: list[str | tuple[str, str]] = field(default_factory=list)  # Optionally styled.
    token_ids: list[int] = field(default_factory=list)
    arrival_times: list[float] = field(default_factory=list)


def demonstrate_failover(model: str | None) -> bool:
    """Print the run and its results. Return whether every token matches the reference."""
    console = Console(highlight=False)
    parameters = {"max_tokens": _TOKEN_COUNT, "temperature": 0.7, "ignore_eos": True}
    sessions = [
        Session({"prompt": prompt, "seed": seed, **parameters})
        for seed, prompt in enumerate(_PROMPTS)
    ]
    arguments = ["--model", model] if model else []
    if count_cores() < _MIN_CORES_FOR_SIX_SHARDS:
        arguments += ["--shards", "3"]
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as directory,
        start_cluster(Path(directory), *arguments) as cluster,
    ):
        console.print(f"\nStreaming {len(sessions)} sessions from {cluster['model']}.")
        if model is None:
            console.print("Its weights are random, so its text has no meaning. Try --model.")
        console.print()
        try:
            asyncio.run(_run_sessions(console, sessions, Path(directory), cluster["gateways"][0]))
        except (aiohttp.ClientError, TimeoutError) as error:
            raise UserError(f"a request to the gateway failed: {error!r}") from error

    gaps_ms = [
        1000 * (later - earlier)
        for session in sessions
        for earlier, later in pairwise(session.arrival_times)
    ]
    console.print(
        f"\nWorst stall: [bold]{max(gaps_ms):.0f} ms[/] "
        f"(median time between tokens: {statistics.median(gaps_ms):.0f} ms)"
    )
    return compare_sessions(console, sessions, Reference(cluster["model"], min(count_cores(), 4)))


def compare_sessions(console: Console, sessions: list[Session], reference: Reference) -> bool:
    """Print how many tokens equal the reference's, and return whether all do."""
    matches = [
        actual == expected
        for session in sessions
        for actual, expected in zip_longest(
            session.token_ids, reference.complete_request(session.request)["token_ids"]
        )
    ]
    verdict = "[bold green]PASS[/]" if all(matches) else "[bold red]FAIL[/]"
    console.print(
        f"{verdict}: {sum(matches)} of {len(matches)} tokens match the single-machine reference."
    )
    return all(matches)


async def _run_sessions(
    console: Console, sessions: list[Session], directory: Path, gateway_url: str
) -> None:
    timeout = aiohttp.ClientTimeout(sock_read=_READ_TIMEOUT_S)
    async with aiohttp.ClientSession(gateway_url, timeout=timeout, raise_for_status=True) as http:
        with Live(console=console, get_renderable=lambda: _render_sessions(sessions)):
            await asyncio.gather(
                _kill_worker(http, sessions, directory),
                *(_stream_session(http, session) for session in sessions),
            )


async def _stream_session(http: aiohttp.ClientSession, session: Session) -> None:
    """Read one plain OpenAI stream. The client does nothing to recover from the crash."""
    body = {**session.request, "stream": True, "return_token_ids": True}
    async with http.post("/v1/completions", json=body) as response:
        async for line in response.content:
            if not line.startswith(b"data: {"):
                continue
            chunk = json.loads(line.removeprefix(b"data: "))
            if "error" in chunk:
                raise UserError(f"a stream failed: {chunk['error']['message']}")
            for choice in chunk["choices"]:
                token_ids = choice.get("token_ids") or []
                session.token_ids += token_ids
                session.arrival_times += [time.monotonic()] * len(token_ids)
                session.text_parts += [
                    char if char.isprintable() else " " for char in choice["text"]
                ]


async def _kill_worker(
    http: aiohttp.ClientSession, sessions: list[Session], directory: Path
) -> None:
    async with http.get("/status") as response:
        shards = (await response.json())["shards"]
    worker = shards[len(shards) // 2]["workers"][0]
    while min(len(session.token_ids) for session in sessions) < _KILL_POSITION:
        await asyncio.sleep(_POLL_INTERVAL_S)
    for session in sessions:
        session.text_parts.append((f" [{worker} killed]", "bold red"))
    await asyncio.to_thread(inject_fault, directory, Action.KILL, worker)


def _render_sessions(sessions: list[Session]) -> Table:
    table = Table.grid(padding=(1, 0))
    for session in sessions:
        table.add_row(Text.assemble((session.request["prompt"], "bold"), *session.text_parts))
    return table
