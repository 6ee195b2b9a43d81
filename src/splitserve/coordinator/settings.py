"""The operator's choices."""

from dataclasses import dataclass

import msgspec


class Topology(msgspec.Struct, frozen=True):
    """The inputs of placement. Changing one makes the next coordinator place the model again."""

    shard_count: int
    copy_count: int
    group_count: int
    context_length: int
    tensor_split: tuple[float, ...] | None = None

    @property
    def slot_count(self) -> int:
        return self.shard_count * self.copy_count * self.group_count


@dataclass(frozen=True)
class Settings:
    pipeline_depth: int  # Steps in flight through one worker.
    eviction_timeout_s: float = 15.0
    max_running: int = 256  # Sequences per group.
    max_queued: int = 256  # Sequences per tenant.
