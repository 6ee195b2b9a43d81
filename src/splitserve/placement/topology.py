"""The shape of a cluster: its groups, shards and replicas."""

from typing import Literal, NamedTuple

import msgspec

DEFAULT_CONTEXT_LENGTH = 8192


class Topology(msgspec.Struct, frozen=True):
    """The inputs of placement. Changing one makes the next coordinator place the model again."""

    shard_count: int
    # All replicas of a shard, which is `--replicas` + 1. Stored records use the other name.
    replication_factor: int = msgspec.field(name="copy_count")
    group_count: int
    context_length: int
    tensor_split: tuple[float, ...] | None = None

    @property
    def slot_count(self) -> int:
        return self.shard_count * self.replication_factor * self.group_count


GroupMode = Literal["active", "draining", "removed"]


class Slot(NamedTuple):
    """The position of one replica in the cluster."""

    group: int
    shard: int
    replica_index: int


class ReplicaId(NamedTuple):
    """Names one replica: a range of layers, with its weights and KV, on one worker.

    It says nothing of the layers or the slot, so it stays the same when those change.
    """

    worker_id: int
    local_id: int = 0  # Distinguishes the replicas of one worker.


Route = tuple[ReplicaId, ...]  # One replica per pipeline stage. Several may share a worker.


def get_worker_ids(route: Route) -> tuple[int, ...]:
    return tuple(replica_id.worker_id for replica_id in route)
