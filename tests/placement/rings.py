"""Rings of the `roverlake` profile, and random ones with unequal workers."""

import random
from functools import cache

from splitserve.placement.failure_domains import order_workers
from splitserve.placement.planner import plan_layouts, plan_placement
from splitserve.placement.resources import ShardSize, WorkerSpec
from splitserve.placement.topology import BackupLayout, Ring, Topology

MEMORY_LIMIT = 16 * 2**30 // 25
READ_RATE = 80e6


def place_ring(workers, layer_count=80, backup_layout=BackupLayout.MIXED, session_count=200):
    """Return the placement, the workers in ring order, and their assignments."""

    def measure_shard(layers):
        matrix_count = (layers.start == 0) + (layers.stop == layer_count)
        return ShardSize(20_000_000 * len(layers) + 2_622_000 * matrix_count, 4096 * len(layers))

    ring = Ring(len(workers), session_count, backup_layout)
    topology = Topology(layer_count, 2, 1, 8192, ring=ring)
    workers = order_workers(topology, workers)
    placement = plan_placement(topology, layer_count, measure_shard, workers)
    return placement, workers, plan_layouts(placement, workers)[0]


@cache
def place_roverlake(worker_count, backup_layout=BackupLayout.MIXED):
    workers = [WorkerSpec(MEMORY_LIMIT, f"w{index}") for index in range(worker_count)]
    return place_ring(workers, backup_layout=backup_layout)


@cache
def place_random_ring(seed):
    rng = random.Random(seed)
    workers = [
        WorkerSpec(int(MEMORY_LIMIT * rng.uniform(0.4, 1)), f"w{i}", speed=rng.choice([1, 1, 2]))
        for i in range(rng.randint(2, 8))
    ]
    layer_count = len(workers) * rng.randint(1, 5) + rng.randrange(len(workers))
    return place_ring(workers, layer_count, rng.choice(list(BackupLayout)), rng.choice([200, 500]))
