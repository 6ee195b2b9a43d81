"""Counts the short chats without `max_tokens` that run at once, in a pool of 16 full contexts.

python -m benchmarks.default_chats
python -m benchmarks.default_chats --workers 6
"""

import argparse
import asyncio
import json
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np

from benchmarks import harness
from splitserve.cluster.handle import start_cluster
from splitserve.model.loader import load_model
from splitserve.tensor.device import BLOCK_SIZE

MODEL = "synthetic:tiny"
CONTEXT_LENGTH = 8192


class Chat:
    def __init__(self, index):
        messages = [{"role": "user", "content": f"Is {index} prime?"}]
        self.body = {"messages": messages, "stream": True, "ignore_eos": True}
        self.arrival_times, self.pause_reason = [], None

    async def read_stream(self, http, url):
        async with http.post(f"{url}/v1/chat/completions", json=self.body) as response:
            async for line in response.content:
                if line.startswith(b"data: {"):
                    chunk = json.loads(line.removeprefix(b"data: "))
                    new_count = chunk["position"] - len(self.arrival_times)
                    self.arrival_times += [time.monotonic()] * new_count
                    self.pause_reason = chunk.get("reason")


async def count_chats(url, chat_count, token_count):
    """Classify the chats once each has `token_count` tokens or a pause reason."""
    chats = list(map(Chat, range(chat_count)))
    connector = aiohttp.TCPConnector(limit=0)
    http = aiohttp.ClientSession(connector=connector, raise_for_status=True)
    async with http, asyncio.TaskGroup() as group:
        tasks = [group.create_task(chat.read_stream(http, url)) for chat in chats]
        while not all(len(c.arrival_times) >= token_count or c.pause_reason for c in chats):
            await asyncio.sleep(0.05)
        for task in tasks:
            task.cancel()
    running = [chat for chat in chats if not chat.pause_reason]
    gaps = np.concatenate([np.diff(chat.arrival_times) for chat in running])
    return {
        "Chats": chat_count,
        "Running": len(running),
        "Told that they wait": chat_count - len(running),
        "Tokens/s each": 1 / gaps.mean(),
        "Worst gap, s": gaps.max(),
    }


def compute_worker_memory(spec, token_count):
    """Return the bytes for all layers of model `spec`, with float16 KV for `token_count` tokens."""
    model = load_model(spec)
    shard = model.build_shard(range(model.config.layer_count), token_count // BLOCK_SIZE)
    return shard.weight_bytes + shard.kv_layout.total_bytes


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--chats", type=int, default=200)
    parser.add_argument("--tokens", type=int, default=150, help="that each running chat receives")
    pool = parser.add_mutually_exclusive_group()
    pool.add_argument("--contexts", type=int, default=16, help="that fit in memory")
    pool.add_argument("--workers", type=int, help="use this many `large-kv` workers and their pool")
    options = parser.parse_args()
    if options.workers:
        flags = ["--profile=large-kv", f"--workers={options.workers}"]
    else:
        memory = compute_worker_memory(MODEL, options.contexts * CONTEXT_LENGTH)
        flags = [f"--model={MODEL}", "--shards=1", f"--worker-memory={memory}"]
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as name,
        start_cluster(Path(name), *flags) as cluster,
    ):
        row = asyncio.run(count_chats(cluster["gateways"][0], options.chats, options.tokens))
    harness.print_table([row])


if __name__ == "__main__":
    main()
