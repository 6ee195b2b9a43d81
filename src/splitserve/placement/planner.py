"""Assigns layers to shards and sizes the KV pool from the workers' memory."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, pairwise, product
from typing import NamedTuple

import msgspec

from splitserve.errors import UserError
from splitserve.placement.topology import Slot, Topology
from splitserve.tensor.device import BLOCK_SIZE

# Bounds the inventories and the coordinator's memory when a small model has large workers.
MAX_BLOCK_COUNT = 16_384
# A kernel or firmware update changes a machine's memory slightly. The remainder absorbs that,
# because resizing the pools discards all KV. See journal/durable-membership.md.
PLANNED_MEMORY_SHARE = 0.995


class ShardSize(NamedTuple):
    weight_bytes: int
    block_bytes: int

    def get_total_bytes(self, block_count: int) -> int:
        return self.weight_bytes + block_count * self.block_bytes

    def plan_block_count(self, memory_limit: int, min_block_count: int) -> int:
        """Size the KV pool of a worker in which at least `min_block_count` blocks fit."""
        kv_bytes = int(memory_limit * PLANNED_MEMORY_SHARE) - self.weight_bytes
        return max(min(kv_bytes // self.block_bytes, MAX_BLOCK_COUNT), min_block_count)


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
    shard_sizes: tuple[ShardSize, ...] = ()  # Absent from version 1 of the cluster record.

    def shrink_to_fit(self, shard: int, memory_limit: int) -> "Placement":
        """Return a placement whose pools fit a worker of `shard` with `memory_limit`.

        It is this placement if that already fits, or if not even one context would.
        """
        if memory_limit >= self.required_bytes[shard]:
            return self
        size = self.shard_sizes[shard]
        min_block_count = math.ceil(self.topology.context_length / self.block_size)
        if memory_limit < size.get_total_bytes(min_block_count):
            return self
        block_count = size.plan_block_count(memory_limit, min_block_count)
        required_bytes = tuple(other.get_total_bytes(block_count) for other in self.shard_sizes)
        return msgspec.structs.replace(self, required_bytes=required_bytes, block_count=block_count)


def list_slots(topology: Topology, groups: Iterable[int]) -> list[Slot]:
    """Return the slots of `groups` in the order in which `--rpc` fills them."""
    indices = product(groups, range(topology.replication_factor), range(topology.shard_count))
    return [Slot(group, shard, replica) for group, replica, shard in indices]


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
        size.plan_block_count(worker.memory_limit, min_block_count)
        for worker, size in zip(smallest_workers, sizes, strict=True)
    )
    required_bytes = tuple(size.get_total_bytes(block_count) for size in sizes)
    return Placement(topology, layer_ranges, required_bytes, block_count, shard_sizes=tuple(sizes))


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
