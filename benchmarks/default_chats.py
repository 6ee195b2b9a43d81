"""Counts the short chats without `max_tokens` that run at once, in a pool of 16 full contexts.

python -m benchmarks.default_chats
"""

import argparse
import asyncio
import json
import tempfile
from pathlib import Path

import aiohttp

from benchmarks import harness
from splitserve.bench.target import load_local_target
from splitserve.cluster.handle import start_cluster
from splitserve.model.loader import load_model
from splitserve.tensor.device import BLOCK_SIZE

MODEL = "synthetic:tiny"
CONTEXT_LENGTH = 8192


async def read_chat(http, url, index, positions, reasons):
    messages = [{"role": "user", "content": f"Is {index} prime?"}]
    body = {"messages": messages, "stream": True, "ignore_eos": True}
    async with http.post(f"{url}/v1/chat/completions", json=body) as response:
        async for line in response.content:
            if line.startswith(b"data: {"):
                chunk = json.loads(line.removeprefix(b"data: "))
                positions[index], reasons[index] = chunk["position"], chunk.get("reason")


async def count_chats(url, chat_count):
    """Classify the chats once each has a token or a pause reason. None has ended by then."""
    positions, reasons = [0] * chat_count, [None] * chat_count
    connector = aiohttp.TCPConnector(limit=0)
    http = aiohttp.ClientSession(connector=connector, raise_for_status=True)
    async with http, asyncio.TaskGroup() as group:
        chats = (read_chat(http, url, index, positions, reasons) for index in range(chat_count))
        tasks = list(map(group.create_task, chats))
        while not all(map(any, zip(positions, reasons, strict=True))):
            await asyncio.sleep(0.05)
        for task in tasks:
            task.cancel()
    states = zip(positions, reasons, strict=True)
    return {
        "Chats": chat_count,
        "Running": sum(position > 0 and not reason for position, reason in states),
        "Told that they wait": sum(map(bool, reasons)),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chats", type=int, default=200)
    parser.add_argument("--contexts", type=int, default=16, help="that fit in memory")
    options = parser.parse_args()
    model, block_count = load_model(MODEL), options.contexts * CONTEXT_LENGTH // BLOCK_SIZE
    shard = model.build_shard(range(model.config.layer_count), block_count)
    memory = shard.weight_bytes + shard.kv_layout.total_bytes
    flags = f"--model={MODEL}", "--shards=1", f"--worker-memory={memory}"
    with tempfile.TemporaryDirectory(prefix="splitserve-") as name:
        directory = Path(name)
        with start_cluster(directory, *flags):
            url = load_local_target(directory).urls[0]
            row = asyncio.run(count_chats(url, options.chats))
    harness.print_table([row])


if __name__ == "__main__":
    main()
