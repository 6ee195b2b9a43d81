"""The replication policies: which replicas run a sequence, and how the others get its KV.

All but `stream` are off by default. journal/replication-policies.md has the comparison.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import StrEnum


@dataclass(frozen=True)
class ReplicationPolicy:
    # Maps the count of sequences per replica index to the indices that run a new sequence.
    choose_replica_indices: Callable[[Sequence[int]], list[int]]
    streams_kv: bool = False  # A replica sends the KV that it computes to the shard's others.
    repairs_kv: bool = True  # A replica fetches the KV that it lacks.
    is_mirrored: bool = False  # Each replica computes a prompt itself, so it does not fetch it.
    verifies_outputs: bool = False  # A token waits until all of its routes agree.

    @property
    def divides_sequences(self) -> bool:
        """Whether each replica of a shard runs only a share of the sequences."""
        return self.choose_replica_indices is _choose_least_loaded_replica


class Replication(StrEnum):
    """The name of a policy, in options and messages."""

    STREAM = "stream"
    STANDBY = "standby"
    MIRROR = "mirror"
    VERIFY = "verify"
    REPLAY = "replay"

    @property
    def policy(self) -> ReplicationPolicy:
        return _POLICIES[self]


def _choose_least_loaded_replica(sequence_counts: Sequence[int]) -> list[int]:
    return [sequence_counts.index(min(sequence_counts))]


def _choose_first_replica(sequence_counts: Sequence[int]) -> list[int]:
    return [0]


def _choose_all_replicas(sequence_counts: Sequence[int]) -> list[int]:
    return list(range(len(sequence_counts)))


_POLICIES = {
    # Each replica serves a share of the sessions, and streams their KV to the other replicas.
    Replication.STREAM: ReplicationPolicy(_choose_least_loaded_replica, streams_kv=True),
    # Only the first replica serves. That halves the CPU use and a failure keeps the same rate,
    # but the rate is lower. Choose it when the other replicas are on slower or shared machines.
    Replication.STANDBY: ReplicationPolicy(_choose_first_replica, streams_kv=True),
    # Every replica runs every step and the first result wins, so a failure needs no detection. It
    # doubles the work. Choose it for a light load that needs the shortest stalls.
    Replication.MIRROR: ReplicationPolicy(_choose_all_replicas, is_mirrored=True),
    # As `mirror`, but a token waits until all agree. Choose it if a worker might miscompute.
    Replication.VERIFY: ReplicationPolicy(
        _choose_all_replicas, is_mirrored=True, verifies_outputs=True
    ),
    # No KV is copied, which saves link bytes, but a failover recomputes whole contexts and can
    # exceed the 10 s promise. Choose it for short contexts on slow links.
    Replication.REPLAY: ReplicationPolicy(_choose_least_loaded_replica, repairs_kv=False),
}
