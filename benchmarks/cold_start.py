"""Time the distribution of weights over capped links: python -m benchmarks.cold_start --help.

Real workers load generated shards from the coordinator's model store, through the proxy of the
local cluster. The time excludes the start of the processes. There is no TLS.
"""

import argparse
import asyncio
import contextlib
import os
import subprocess
import sys
import tempfile
import time
from functools import partial

import numpy as np
import uvloop
from blake3 import blake3

from splitserve.cluster.acceptor import Route
from splitserve.cluster.network import Network
from splitserve.cluster.ports import PortReservations
from splitserve.cluster.profiles import count_cores
from splitserve.membership.cluster_state import create_cluster_record
from splitserve.membership.provisioning.blob_sources import list_blob_sources
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.membership.provisioning.remote_device import RemoteDevice
from splitserve.model.shard import Blob, Shard, WeightBuffer
from splitserve.model.synthetic import generate_bytes
from splitserve.placement.layout import Placement
from splitserve.placement.resources import ShardSize
from splitserve.placement.topology import Topology
from splitserve.protocol.worker.connection import Hello
from splitserve.protocol.worker.device import Data
from splitserve.protocol.worker.unions import FromWorker
from splitserve.rpc.connection import RepliesOnly
from splitserve.rpc.endpoint import Endpoint


class StoreHandler(RepliesOnly):
    def __init__(self, store, tasks):
        self._store = store
        self._tasks = tasks

    def handle_message(self, connection, envelope):
        async def send_range(read):
            data = await self._store.read_blob(read.digest, read.offset, read.size)
            connection.send_reply(envelope.request_id, Data(data))

        self._tasks.create_task(send_range(envelope.message))


def create_shard(index, options):
    blobs = []
    for offset in range(0, options.blobs * options.blob_bytes, options.blob_bytes):
        read_data = partial(generate_bytes, str(index), offset, options.blob_bytes)
        blobs.append(Blob(offset, options.blob_bytes, read_data, blake3(read_data()).hexdigest))
    return Shard((WeightBuffer("", len(blobs) * options.blob_bytes, tuple(blobs)),), None, b"")


def start_workers(stack, worker_count, options):
    """Return the workers' addresses at the proxy. This process is the last node."""
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    reservations = stack.enter_context(contextlib.closing(PortReservations()))
    processes, routes, addresses = [], [], []
    for node in range(worker_count):
        command = [sys.executable, "-m", "splitserve", "worker", "--port=0", "--threads=1"]
        command += [f"--dir={directory}/{node}"]
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True, process_group=0)
        processes.append(stack.enter_context(process))
        stack.callback(process.kill)
    for node, process in enumerate(processes):
        target_port = int(process.stderr.readline().rpartition(":")[2])
        port = reservations.reserve_free_port()
        routes.append(Route(reservations.sockets[port], node, target_port))
        addresses.append(f"127.0.0.1:{port}")
    network = Network(worker_count + 1, routes, relay_cores=[None] * max(count_cores() // 4, 1))
    stack.callback(network.close)
    for node, process in enumerate(processes):
        network.set_process_group(node, process.pid)
        network.set_link_rate(node, options.worker_mbit * 1e6)
    network.set_process_group(worker_count, os.getpgrp())
    network.set_link_rate(worker_count, options.store_mbit * 1e6)
    return addresses


async def time_cold_start(topology, addresses, options):
    async def time_round_trips(device):
        while True:
            await asyncio.sleep(0.1)
            sent_at = time.monotonic()
            await device.get_info()
            round_trips_ms.append(1000 * (time.monotonic() - sent_at))

    async def load_worker(worker_id, worker):
        connection = await endpoint.connect(worker.address, StoreHandler(store, tasks))
        device = RemoteDevice(connection, Hello("benchmark", 1), store)
        await device.get_info()
        peers = list_blob_sources(record, worker_id)[worker.slot.stage] if options.peers else ()
        timing = tasks.create_task(time_round_trips(device))
        await device.stage_shards([shards[worker.slot.stage]], [peers])
        timing.cancel()
        connection.close()

    store, endpoint = ModelStore(model=None), Endpoint(FromWorker, None)
    shard_sizes = (ShardSize(1, 1),) * topology.shard_count
    placement = Placement(topology, (), (), 1, shard_sizes=shard_sizes)
    record = create_cluster_record("", placement, {a: a for a in addresses})
    shards = [create_shard(index, options) for index in range(topology.shard_count)]
    started_at, round_trips_ms = time.monotonic(), []
    async with asyncio.TaskGroup() as tasks:
        for worker_id, worker in enumerate(record.workers):
            tasks.create_task(load_worker(worker_id, worker))
    model_bytes = sum(shard.weight_bytes for shard in shards)
    print(
        f"{len(addresses)} workers: {time.monotonic() - started_at:.1f} s; "
        f"the store sent {store.sent_bytes / model_bytes:.2f} times the model's {model_bytes} bytes"
    )
    percentiles = np.percentile(round_trips_ms or [0], [50, 99, 100]).round(1)
    print(f"control round trip (p50, p99, max): {percentiles} ms")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--blobs", type=int, default=14, help="per shard")
    parser.add_argument("--blob-bytes", type=int, default=2_000_000)
    parser.add_argument("--worker-mbit", type=float, default=40, help="0 for no cap")
    parser.add_argument("--store-mbit", type=float, default=40, help="0 for no cap")
    parser.add_argument("--peers", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    topology = Topology(
        options.shards, replication_factor=2, group_count=options.groups, context_length=1
    )
    with contextlib.ExitStack() as stack:
        addresses = start_workers(stack, topology.slot_count, options)
        uvloop.run(time_cold_start(topology, addresses, options))


if __name__ == "__main__":
    main()
