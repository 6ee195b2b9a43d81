"""What shards need, and what workers offer."""

from typing import NamedTuple

# Bounds the inventories and the coordinator's memory when a small model has large workers.
MAX_BLOCK_COUNT = 16_384


class ShardSize(NamedTuple):
    weight_bytes: int
    block_bytes: int

    def get_total_bytes(self, block_count: int) -> int:
        return self.weight_bytes + block_count * self.block_bytes

    def count_fitting_blocks(self, memory_bytes: int) -> int:
        return min((memory_bytes - self.weight_bytes) // self.block_bytes, MAX_BLOCK_COUNT)


class WorkerSpec(NamedTuple):
    memory_limit: int
    name: str
    failure_domain: str = ""  # Declared, or else its host. Empty if unknown.
    speed: float = 1.0  # Only the ratios between workers matter.
