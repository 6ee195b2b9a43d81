"""Measures a gateway process against the fake coordinator, and checks every token.

Usage: python -m benchmarks.gateway [--streams N] [--text] [--load mixed|tokens|turns]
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
from tests.gateway.fake_coordinator import FakeCoordinator, FakeLog, compute_token

MODEL = "synthetic:roverlake"
TOKEN_RATE = 27
# Prompt and answer lengths. With `mixed`, 200 streams make 13 requests a second.
LOADS = {"mixed": (7700, 415), "tokens": (10, 700), "turns": (8000, 1)}
RAMP_S = 15
WINDOW_S = 8
STREAMS_PER_PROCESS = 200


async def read_streams(url, prompt, answer_length, start_time):
    """Return the turn count and the gaps between tokens, in seconds, in the measured window."""
    gc.disable()
    gaps, turn_count = [], 0
    fields = {"max_tokens": answer_length, "seed": 1, "stream": True, "return_token_ids": True}
    body = json.dumps({"prompt": prompt, **fields})

    async def run_user(index):
        nonlocal turn_count
        lead_s = 1 + (index + random.random()) / STREAMS_PER_PROCESS * RAMP_S
        await asyncio.sleep(start_time - lead_s - time.monotonic())
        while True:
            headers = {"Idempotency-Key": random.randbytes(16).hex()}
            position, last_time = 0, None
            async with http.post(f"{url}/v1/completions", data=body, headers=headers) as response:
                async for line in response.content:
                    if line.startswith(b"data: {"):
                        for token_id in msgspec.json.decode(line[6:])["choices"][0]["token_ids"]:
                            now = time.monotonic()
                            if last_time and now >= start_time:
                                gaps.append(now - last_time)
                            last_time = now
                            assert token_id == compute_token(1, position)
                            position += 1
            assert position == answer_length
            turn_count += last_time >= start_time

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as http:
        users = asyncio.gather(*map(run_user, range(STREAMS_PER_PROCESS)))
        try:
            await asyncio.wait_for(users, start_time + WINDOW_S - time.monotonic())
        except TimeoutError:
            return turn_count, gaps


async def measure_gateway(stream_count, is_text, prompt_length, answer_length):
    tokenizer = load_tokenizer(MODEL)
    prompt = random.Random(0).choices(range(512, 4096), k=prompt_length)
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
                asyncio.wrap_future(
                    executor.submit(run_reader, url, prompt, answer_length, start_time)
                )
                for _ in range(process_count)
            ]
            await asyncio.sleep(start_time - time.monotonic())
            before = gateway.cpu_times()
            await asyncio.sleep(WINDOW_S)
            after, memory_size = gateway.cpu_times(), gateway.memory_info().rss
            results = await asyncio.gather(*readers)
    finally:
        gateway.kill()
        gateway.wait()
        coordinator.close()
    turn_count = sum(count for count, _ in results)
    gaps = sorted(gap for _, part in results for gap in part)
    kernel_us = (after.system - before.system) * 1e6
    cpu_us = (after.user - before.user) * 1e6 + kernel_us
    print(
        f"{stream_count} streams: CPU {cpu_us / 1e6 / WINDOW_S:.0%} "
        f"({kernel_us / cpu_us:.0%} of it in the kernel), {memory_size / 1e6:.0f} MB",
        end=", ",
    )
    if gaps:
        print(
            f"{len(gaps) / WINDOW_S:.0f} tokens/s, {cpu_us / len(gaps):.1f} µs per token, "
            f"gap p99 {gaps[int(0.99 * len(gaps))] * 1000:.0f} ms, max {gaps[-1] * 1000:.0f} ms"
        )
    else:
        print(f"{turn_count / WINDOW_S:.0f} turns/s, {cpu_us / turn_count:.0f} µs per turn")


def run_reader(*arguments):
    return uvloop.run(read_streams(*arguments))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", type=int, default=200, help="a multiple of 200")
    parser.add_argument("--text", action="store_true", help="send text instead of token ids")
    parser.add_argument("--load", choices=LOADS, default="mixed")
    options = parser.parse_args()
    if options.streams <= 0 or options.streams % STREAMS_PER_PROCESS:
        parser.error(f"--streams must be a positive multiple of {STREAMS_PER_PROCESS}")
    uvloop.run(measure_gateway(options.streams, options.text, *LOADS[options.load]))
