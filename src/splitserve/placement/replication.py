"""The replication policies. Each is a setting of the same scheduler, router and catch-up.

All but `stream` are off by default. journal/replication-policies.md has the comparison.
"""

from enum import StrEnum


class Replication(StrEnum):
    # Each replica serves a share of the sessions, and streams their KV to the other replicas.
    STREAM = "stream"
    # Only the first replica serves. That halves the CPU use and a failure keeps the same rate,
    # but the rate is lower. Choose it when the other replicas are on slower or shared machines.
    STANDBY = "standby"
    # Every replica runs every step and the first result wins, so a failure needs no detection. It
    # doubles the work. Choose it for a light load that needs the shortest stalls.
    MIRROR = "mirror"
    # As `mirror`, but a token waits until all agree. Choose it if a worker might miscompute.
    VERIFY = "verify"
    # No KV is copied, which saves link bytes, but a failover recomputes whole contexts and can
    # exceed the 10 s promise. Choose it for short contexts on slow links.
    REPLAY = "replay"

    @property
    def streams_kv(self) -> bool:
        return self in (Replication.STREAM, Replication.STANDBY)

    @property
    def is_mirrored(self) -> bool:
        return self in (Replication.MIRROR, Replication.VERIFY)

    def choose_lanes(self, lane_sizes: list[int]) -> list[int]:
        if self.is_mirrored:
            return list(range(len(lane_sizes)))
        return [0 if self == Replication.STANDBY else lane_sizes.index(min(lane_sizes))]
