"""Measures a gateway process against the fake coordinator, and checks every token.

Usage: python -m tests.gateway.measure_gateway [--streams N] [--text]
"""

import argparse
import asyncio
import gc
import json
import multiprocessing
import random
import re
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import aiohttp
import msgspec
import psutil
import uvloop

from splitserve.model.tokenizer import load_tokenizer
from tests.gateway.fake_coordinator import FakeCoordinator, FakeLog, compute_tokens

MODEL = "synthetic:roverlake"
TOKEN_RATE = 27
PROMPT_LENGTH = 7700
ANSWER_LENGTH = 415  # 200 streams then make 13 requests a second.
RAMP_S = ANSWER_LENGTH / TOKEN_RATE
WINDOW_S = 8
STREAMS_PER_PROCESS = 200


async def read_streams(url, prompt, start_time):
    """Return the gaps between tokens in the measured window, in seconds."""
    gc.disable()
    gaps = []
    fields = {"max_tokens": ANSWER_LENGTH, "seed": 1, "stream": True, "return_token_ids": True}
    body = json.dumps({"prompt": prompt, **fields})

    async def run_user(index):
        await asyncio.sleep((index + random.random()) / STREAMS_PER_PROCESS * RAMP_S)
        while True:
            headers = {"Idempotency-Key": random.randbytes(16).hex()}
            token_ids, last_time = [], None
            async with http.post(f"{url}/v1/completions", data=body, headers=headers) as response:
                async for line in response.content:
                    if line.startswith(b"data: {"):
                        for token_id in msgspec.json.decode(line[6:])["choices"][0]["token_ids"]:
                            now = time.monotonic()
                            if last_time and now >= start_time:
                                gaps.append(now - last_time)
                            last_time = now
                            token_ids.append(token_id)
            assert token_ids == compute_tokens(1, ANSWER_LENGTH)

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        users = asyncio.gather(*map(run_user, range(STREAMS_PER_PROCESS)))
        try:
            await asyncio.wait_for(users, start_time + WINDOW_S - time.monotonic())
        except TimeoutError:
            return gaps


async def measure_gateway(stream_count, is_text):
    tokenizer = load_tokenizer(MODEL)
    prompt = random.Random(0).choices(range(512, 4096), k=PROMPT_LENGTH)
    if is_text:
        prompt = "".join(map(tokenizer.create_decoder().push_token, prompt))
    gc.disable()
    coordinator = FakeCoordinator("coordinator-0", FakeLog(), tokenizer.fingerprint)
    coordinator.term, coordinator.step_interval_s = 1, 1 / TOKEN_RATE
    await coordinator.start()
    command = [sys.executable, "-m", "splitserve", "gateway", "--model", MODEL, "--port", "0"]
    gateway = psutil.Popen([*command, "--coordinator", coordinator.address], stderr=subprocess.PIPE)
    try:
        url = re.search(r"http://\S+", gateway.stderr.readline().decode())[0]
        start_time = time.monotonic() + RAMP_S + 2
        process_count = stream_count // STREAMS_PER_PROCESS
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as executor:
            readers = [
                asyncio.wrap_future(executor.submit(run_reader, url, prompt, start_time))
                for _ in range(process_count)
            ]
            await asyncio.sleep(start_time - time.monotonic())
            gateway.cpu_percent()
            await asyncio.sleep(WINDOW_S)
            cpu_percent, memory_size = gateway.cpu_percent(), gateway.memory_info().rss
            gaps = sorted(gap for part in await asyncio.gather(*readers) for gap in part)
    finally:
        gateway.kill()
        gateway.wait()
        coordinator.close()
    print(
        f"{stream_count} streams: {len(gaps) / WINDOW_S:.0f} tokens/s, CPU {cpu_percent:.0f}%, "
        f"{memory_size / 1e6:.0f} MB, gap p99 {gaps[int(0.99 * len(gaps))] * 1000:.0f} ms, "
        f"max {gaps[-1] * 1000:.0f} ms"
    )


def run_reader(*arguments):
    return uvloop.run(read_streams(*arguments))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=200, help="a multiple of 200")
    parser.add_argument("--text", action="store_true", help="send text instead of token ids")
    options = parser.parse_args()
    uvloop.run(measure_gateway(options.streams, options.text))
