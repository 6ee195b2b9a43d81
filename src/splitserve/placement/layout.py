"""The results of placement, as the cluster record stores them."""

import math
from collections.abc import Collection, Iterable
from itertools import groupby

import msgspec

from splitserve.placement.resources import ShardSize
from splitserve.placement.topology import Topology
from splitserve.tensor.device import BLOCK_SIZE


class Assignment(msgspec.Struct, frozen=True):
    """The shards of which the worker in one slot has a replica."""

    served: tuple[int, ...]  # It runs these while every worker is healthy.
    required: ShardSize  # The most memory that it needs, after any one failure.
    backups: tuple[int, ...] = ()  # In memory in this order as far as they fit, and else on disk.
    retiring: tuple[int, ...] = ()  # Of an earlier layout. Kept until this one is in sync.
    promoted: tuple[int, ...] = ()  # The most that it reads from its disk after one failure.
    speed: float = 1.0  # Relative to the group's median.

    @property
    def shards(self) -> tuple[int, ...]:
        return self.served + self.backups + self.retiring


class Placement(msgspec.Struct, frozen=True):
    """The same in every group. A block has the same index on every worker of its group."""

    topology: Topology
    layer_ranges: tuple[tuple[int, int], ...]  # By shard.
    required_bytes: tuple[int, ...]  # By shard, while it is in memory.
    block_count: int
    block_size: int = BLOCK_SIZE
    shard_sizes: tuple[ShardSize, ...] = ()  # Absent from version 1 of the cluster record.
    tail_block_count: int = 0  # The partly filled blocks that a shard on disk keeps in memory.

    @property
    def blocks_per_session(self) -> int:
        return math.ceil(self.topology.context_length / self.block_size)

    def get_tail_bytes(self, shard: int) -> int:
        return self.tail_block_count * self.shard_sizes[shard].block_bytes

    def measure_memory(self, loaded: Collection[int], hosted: Collection[int] = ()) -> ShardSize:
        """Return the memory for the `loaded` shards, with the others of `hosted` on disk."""
        tail_bytes = sum(self.get_tail_bytes(shard) for shard in hosted if shard not in loaded)
        return ShardSize(
            sum(self.shard_sizes[shard].weight_bytes for shard in loaded) + tail_bytes,
            sum(self.shard_sizes[shard].block_bytes for shard in loaded),
        )

    def resize_pool(self, block_count: int, tail_block_count: int = 0) -> "Placement":
        return msgspec.structs.replace(
            self,
            required_bytes=tuple(size.get_total_bytes(block_count) for size in self.shard_sizes),
            block_count=block_count,
            tail_block_count=tail_block_count,
        )

    def list_layers(self, shards: Collection[int]) -> list[int]:
        return [layer for shard in shards for layer in range(*self.layer_ranges[shard])]


def format_ranges(layers: Iterable[int]) -> str:
    """Return text such as `0-6, 73-79`."""
    ranges = []
    for _, run in groupby(enumerate(sorted(layers)), key=lambda item: item[1] - item[0]):
        first, *others = (layer for _, layer in run)
        ranges.append(f"{first}-{others[-1]}" if others else str(first))
    return ", ".join(ranges)
