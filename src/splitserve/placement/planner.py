"""Assigns layers to shards and sizes the KV pool from the workers' memory."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, pairwise, product
from typing import NamedTuple

import msgspec

from splitserve.errors import UserError
from splitserve.placement.topology import Slot, Topology

BLOCK_SIZE = 256
# Bounds the inventories and the coordinator's memory when a small model has large workers.
MAX_BLOCK_COUNT = 16_384


class ShardSize(NamedTuple):
    weight_bytes: int
    block_bytes: int

    def get_total_bytes(self, block_count: int) -> int:
        return self.weight_bytes + block_count * self.block_bytes


class WorkerMemory(NamedTuple):
    memory_limit: int
    name: str


class Placement(msgspec.Struct, frozen=True):
    """The same in every group. A block has the same index on every worker of its group."""

    topology: Topology
    layer_ranges: tuple[tuple[int, int], ...]
    required_bytes: tuple[int, ...]  # Per shard.
    block_count: int
    block_size: int = BLOCK_SIZE


def list_slots(topology: Topology, groups: Iterable[int]) -> list[Slot]:
    """Return the slots of `groups` in the order in which `--rpc` fills them."""
    indices = product(groups, range(topology.copy_count), range(topology.shard_count))
    return [Slot(group, shard, copy) for group, copy, shard in indices]


def plan_placement(
    topology: Topology,
    layer_count: int,
    measure_shard: Callable[[range], ShardSize],
    workers: Sequence[WorkerMemory],
) -> Placement:
    """Split the layers in proportion to memory, or to `tensor_split`, and fill the rest with KV."""
    smallest_workers = [
        min(workers[shard : topology.slot_count : topology.shard_count])
        for shard in range(topology.shard_count)
    ]
    min_block_count = math.ceil(topology.context_length / BLOCK_SIZE)

    def measure_bytes(layers: range) -> int:
        return measure_shard(layers).get_total_bytes(min_block_count)

    shares = topology.tensor_split or _count_fitting_layers(
        [worker.memory_limit for worker in smallest_workers], layer_count, measure_bytes
    )
    layer_ranges = tuple(pairwise([0, *accumulate(_apportion_layers(layer_count, shares))]))
    sizes = [measure_shard(range(*layers)) for layers in layer_ranges]
    shortfalls = [
        f"{worker.name} has {worker.memory_limit / 1e6:,.1f} MB of memory, "
        f"{shortfall / 1e6:,.1f} MB too little for layers {start} to {end - 1} "
        f"and one context of {topology.context_length} tokens"
        for worker, size, (start, end) in zip(smallest_workers, sizes, layer_ranges, strict=True)
        if (shortfall := size.get_total_bytes(min_block_count) - worker.memory_limit) > 0
    ]
    if shortfalls:
        raise UserError("; ".join(shortfalls) + ". Add memory or shards, or lower --ctx-size.")
    block_count = min(
        min((worker.memory_limit - size.weight_bytes) // size.block_bytes, MAX_BLOCK_COUNT)
        for worker, size in zip(smallest_workers, sizes, strict=True)
    )
    required_bytes = tuple(size.get_total_bytes(block_count) for size in sizes)
    return Placement(topology, layer_ranges, required_bytes, block_count)


def _count_fitting_layers(
    memory_limits: Sequence[int], layer_count: int, measure_bytes: Callable[[range], int]
) -> list[int]:
    """Return how many layers each shard could hold beside the embedding or the output head."""
    if layer_count < 3:
        return [1] * len(memory_limits)
    layer_bytes = measure_bytes(range(1, 2))
    free_bytes = list(memory_limits)
    free_bytes[0] -= measure_bytes(range(1)) - layer_bytes
    free_bytes[-1] -= measure_bytes(range(layer_count - 1, layer_count)) - layer_bytes
    return [max(size // layer_bytes, 1) for size in free_bytes]


def _apportion_layers(layer_count: int, shares: Sequence[float]) -> list[int]:
    counts = [1] * len(shares)
    for _ in range(layer_count - len(shares)):
        counts[min(range(len(shares)), key=lambda shard: (counts[shard] + 1) / shares[shard])] += 1
    return counts
