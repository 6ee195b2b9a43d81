"""Helpers that several test modules of this directory share."""

import asyncio
import contextlib
import json
import subprocess
import sys
from pathlib import Path

ALERT_RULES_FILE = Path(__file__).parents[2] / "deploy" / "alerts.yml"


async def read_event(response):
    """Return the event id and the chunk, or None after `[DONE]`."""
    event = (await response.content.readuntil(b"\n\n")).decode()
    fields = dict(line.split(": ", 1) for line in event.strip().split("\n"))
    return None if fields["data"] == "[DONE]" else (fields["id"], json.loads(fields["data"]))


async def read_events(response):
    events = []
    while event := await read_event(response):
        events.append(event)
    return events


@contextlib.asynccontextmanager
async def start_command(*arguments):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    command = [sys.executable, "-m", "splitserve", *map(str, arguments)]
    process = await asyncio.create_subprocess_exec(*command, **pipes)
    try:
        yield process
    finally:
        if process.returncode is None:
            process.kill()
        await process.wait()


async def run_command(*arguments, input_text="", expected_code=0):
    async with start_command(*arguments) as process:
        output, errors = await process.communicate(input_text.encode())
    assert process.returncode == expected_code and b"Traceback" not in errors, errors.decode()
    return (errors if expected_code else output).decode()


def fail_worker(status, index):
    worker = status.workers[index]
    worker.state, worker.detail = "down", "connection refused"
    status.state, status.reason = "degraded", f"{worker.name} is down"
    status.degraded_roles = ("worker",)
