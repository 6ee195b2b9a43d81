"""Compares the backup layouts of `roverlake` rings in virtual time, on the production cores.

python -m benchmarks.ring_model --workers 7 8 --layouts mixed neighbours scatter

Links, devices and disks are modelled. A layer takes as long to load as with a full KV pool. The
worker in the middle is frozen for `--downtime`, and later drained.
"""

import argparse
import itertools
import logging
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.harness import print_table
from splitserve.cluster.profiles import PROFILES
from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.model.loader import load_model
from splitserve.placement.planner import plan_layouts, plan_placement
from splitserve.placement.resources import WorkerSpec
from splitserve.placement.topology import BackupLayout, Ring, Topology
from splitserve.protocol.worker import BlobSpec, BufferSpec
from splitserve.settings import Settings
from splitserve.tensor.device import BLOCK_SIZE, KvLayout
from splitserve.worker.layers.assignment import LayerDefinition
from tests.simulation import roverlake
from tests.simulation.engine import Engine
from tests.simulation.ring import RingWorker, RingWorld

PROFILE = PROFILES["roverlake"]
LAYER_COUNT = 80


class TimedRingWorker(RingWorker, roverlake.TimedWorker):
    def create_layout(self):
        placement = self.world.placement
        return KvLayout(
            placement.block_count,
            BLOCK_SIZE,
            LAYER_COUNT,
            1,
            4,
            tail_block_count=placement.tail_block_count,
        )

    def attach_pool(self, handle):
        self.core.attach_empty_pool(handle, self.create_layout())
        for layer, size in enumerate(self.world.placement.shard_sizes):
            buffer = BufferSpec(str(layer), (BlobSpec("", size.weight_bytes),))
            self.core.define_layer(layer, LayerDefinition(str(layer), buffers=(buffer,)))


class TimedRingWorld(RingWorld):
    def __init__(self, ring, options):
        self.rng, self.engine = random.Random(options.seed), Engine()
        self.settings = Settings(has_credentials=True)
        self.network = roverlake.CappedNetwork(self.engine, self.rng, options.overhead / 1000)
        specs = [WorkerSpec(PROFILE.worker_memory, "")] * ring.worker_count
        measure_shard = ModelStore(load_model(PROFILE.model)).measure_shard
        topology = Topology(LAYER_COUNT, 2, 1, 8192, ring=ring)
        self.placement = plan_placement(topology, LAYER_COUNT, measure_shard, specs)
        self.layouts = plan_layouts(self.placement, specs)
        self.layer_load_s = self.placement.required_bytes[1] / (options.disk_speed * 1e9 / 25)
        self.memory_limits = [spec.memory_limit for spec in specs]
        self.workers = [TimedRingWorker(self, index) for index in range(len(specs))]
        self.start_coordinators()


def measure_ring(options, ring):
    logging.basicConfig(
        level=logging.INFO if options.verbose else logging.ERROR, format="%(message)s"
    )
    world = TimedRingWorld(ring, options)
    world.wait_until_healthy()
    users = roverlake.Users(world, session_count=170 if ring.worker_count == 6 else 200)
    world.clients = [users]
    world.engine.run_for(roverlake.WARM_UP_S)
    healthy = users.measure_load(2)
    victim = world.workers[ring.worker_count // 2]
    victim.pause_for(options.downtime)
    failover = users.measure_load(options.downtime - 2)
    down = users.measure_load(2)
    returned_at, rejoin = world.engine.now, []
    while not rejoin or world.get_status().state != "healthy":
        rejoin.append(users.measure_load(1))
    restored_s = world.engine.now - returned_at
    world.change_worker("drain", victim.name)
    return {
        "Workers": f"{ring.worker_count} {ring.backup_layout}",
        "Stall, s": failover.max_gap_s,
        "Healthy, tokens/s": healthy.mean_rate,
        "One down": down.mean_rate,
        "Rejoin stall, s": max(figures.max_gap_s for figures in rejoin),
        "Restored, s": restored_s,
        "Drain stall, s": users.measure_load(4).max_gap_s,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", nargs="+", type=int, default=[6, 7, 8, 10])
    parser.add_argument("--layouts", nargs="+", type=BackupLayout, default=list(BackupLayout))
    parser.add_argument("--disk-speed", type=float, default=2, help="GB/s, at full scale")
    parser.add_argument("--overhead", type=float, default=0.5, help="ms per message")
    parser.add_argument("--downtime", type=float, default=9, help="seconds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    shapes = itertools.product(options.workers, options.layouts)
    rings = [Ring(count, PROFILE.session_count, layout) for count, layout in shapes]
    with ProcessPoolExecutor(options.jobs) as executor:
        print_table(executor.map(partial(measure_ring, options), rings))


if __name__ == "__main__":
    main()
