"""Measures a worker's time per step beyond the emulated step time, and its blob transfer rate.

Run `python -m benchmarks.step_overhead`. A step is 12 rows on 30-block chains of a middle
`roverlake` shard, with TLS and one replica.
"""

import asyncio
import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from splitserve.model.loader import load_model
from splitserve.protocol.worker.device import LoadBlob
from splitserve.protocol.worker.reports import Poll
from splitserve.protocol.worker.steps import Step, StepResult
from splitserve.rpc.tls import create_credentials
from splitserve.worker.execution.step_time import parse_step_time
from tests.worker.core_harness import create_chain, create_step
from tests.worker.socket_harness import WorkerClient

STEP_TIME = "0.225,0.004,0.002"
LAYERS = range(14, 28)
CONTEXT_LENGTH = 7424
STEP_COUNT = 300
CHAINS = [create_chain(range(32 * index, 32 * index + 32), 2**40) for index in range(48)]
BATCHES = [CHAINS[start : start + 12] for start in range(0, 48, 12)]
HIDDEN_STATE = np.random.default_rng(0).standard_normal(160, np.float32).tobytes()


def build_step(chains, start, end):
    """Return the step and its emulated duration."""
    parts = [create_step(chain, range(end), start, block_size=256) for chain in chains]
    headers = [header for part in parts for header in part.headers]
    segments = b"".join(part.segments for part in parts)
    positions = list(range(start, end)) * len(chains)
    duration_s = parse_step_time(STEP_TIME).compute_duration(len(LAYERS), positions)
    return Step(
        1, 1, (0,), headers, segments, [b"\0"] * len(parts), HIDDEN_STATE * len(positions)
    ), duration_s


def print_percentiles(name, samples):
    median, p99, worst = np.percentile(samples, [50, 99, 100]) * 1e6
    print(f"{name}: median {median:.0f} µs, p99 {p99:.0f} µs, worst {worst:.0f} µs")


async def time_poll(client):
    started_at = time.monotonic()
    await client.send_poll(Poll(1, 2**60, []))
    return time.monotonic() - started_at


async def measure_steps(client):
    for chain in CHAINS:
        client.send_message(build_step([chain], 0, CONTEXT_LENGTH)[0])
        assert isinstance(await client.get_event(), StepResult)
    overrun_count = (await client.get_report()).overrun_count
    samples = []
    for position in range(CONTEXT_LENGTH, CONTEXT_LENGTH + STEP_COUNT):
        step, duration_s = build_step(BATCHES[0], position, position + 1)
        started_at = time.monotonic()
        client.send_message(step)
        assert isinstance(await client.get_event(), StepResult)
        samples.append(time.monotonic() - started_at - duration_s)
        await asyncio.sleep(0.001)
    print_percentiles("round trip of one step, beyond its step time", samples)

    positions = range(CONTEXT_LENGTH, CONTEXT_LENGTH + STEP_COUNT // 3)
    steps = [build_step(batch, start, start + 1) for start in positions for batch in BATCHES[1:]]
    started_at = time.monotonic()
    for index in range(len(steps) + 2):
        if index < len(steps):
            client.send_message(steps[index][0])
        if index >= 2:
            assert isinstance(await client.get_event(), StepResult)
    idle_s = time.monotonic() - started_at - sum(duration_s for _, duration_s in steps)
    print(f"time lost between queued steps: mean {idle_s / len(steps) * 1e6:.0f} µs")
    overrun_count = (await client.get_report()).overrun_count - overrun_count
    print(f"overruns: {overrun_count} of {2 * STEP_COUNT} steps")


async def measure_blobs(client, shard):
    async def time_polls(is_finished):
        samples = []
        while not is_finished(samples):
            await asyncio.sleep(0.004)
            samples.append(await time_poll(client))
        return samples

    print_percentiles("round trip of a poll", await time_polls(lambda done: len(done) == 100))
    blobs = [blob for buffer in shard.buffers for blob in buffer.blobs]
    client.blobs = {blob.get_digest(): blob.read_data() for blob in blobs}
    requests = [LoadBlob(digest, len(data), None) for digest, data in client.blobs.items()]
    started_at = time.monotonic()
    loads = asyncio.gather(*map(client.send_request, requests))
    print_percentiles("the same while blobs load", await time_polls(lambda _: loads.done()))
    print(f"blob loading: {client.served_bytes / (time.monotonic() - started_at) / 1e6:.0f} MB/s")


async def main():
    model = load_model("synthetic:roverlake")
    shard = model.build_shard(LAYERS, 32 * len(CHAINS))
    layout = replace(shard.kv_layout, layer_count=model.config.layer_count)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        credentials, clients = create_credentials(directory / "tls"), []
        for worker_id in range(2):
            command = [sys.executable, "-m", "splitserve", "worker", "--port=0", "--threads=2"]
            command += [f"--dir={directory}/{worker_id}", f"--credentials={directory}/tls"]
            command += [f"--step-time={STEP_TIME}"]
            process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.terminate)
            address = process.stderr.readline().split()[-1]
            clients.append(await WorkerClient(address, worker_id, None, credentials).connect())
            await clients[-1].send_hello()
        await measure_blobs(clients[0], shard)
        for client in clients:
            await client.define_layers(layout, model, LAYERS)
            await client.assign_layers(LAYERS)
            await client.configure_worker(
                clients,
                replicas=[1 - client.worker_id],
                shard_boundaries=(LAYERS.start, LAYERS.stop),
            )
        await clients[0].wait_for_link(clients[1])
        await measure_steps(clients[0])
        await clients[1].wait_for_states(await clients[0].get_states())


if __name__ == "__main__":
    uvloop.run(main())
