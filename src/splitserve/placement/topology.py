"""The shape of a cluster: its groups, shards and replicas."""

from typing import Literal, NamedTuple

import msgspec

DEFAULT_CONTEXT_LENGTH = 8192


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


GroupMode = Literal["active", "draining", "removed"]


class Slot(NamedTuple):
    group: int
    shard: int
    copy: int
