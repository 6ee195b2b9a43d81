"""Estimates what a placement can serve. docs/planning.md explains the formulas."""

import math
from dataclasses import dataclass

from splitserve.placement.planner import Placement, ShardSize
from splitserve.placement.replication import Replication


@dataclass(frozen=True)
class Capacity:
    """Rates and restoration times are those of one worker, with every context full."""

    placement: Placement
    replication: Replication
    max_running: int
    target_session_count: int | None
    tokens_per_second: float  # Per session.
    activation_bytes: int  # Per token.
    link_bytes_per_second: float

    @property
    def blocks_per_session(self) -> int:
        return math.ceil(self.placement.topology.context_length / self.placement.block_size)

    @property
    def fitting_sessions_per_group(self) -> int:
        return self.placement.block_count // self.blocks_per_session

    @property
    def target_sessions_per_group(self) -> int:
        if self.target_session_count is None:
            return self.fitting_sessions_per_group
        return math.ceil(self.target_session_count / self.placement.topology.group_count)

    @property
    def running_sessions_per_group(self) -> int:
        return min(
            self.target_sessions_per_group, self.fitting_sessions_per_group, self.max_running
        )

    def get_kv_bytes(self, shard: ShardSize, session_count: int) -> int:
        return session_count * self.blocks_per_session * shard.block_bytes

    def estimate_link_load(self, shard: ShardSize) -> float:
        """Return the bytes per second that decoding sends."""
        replication_factor = self.placement.topology.replication_factor
        token_rate = self.running_sessions_per_group * self.tokens_per_second
        policy = self.replication.policy
        if policy.divides_sequences:
            token_rate /= replication_factor
        kv_receiver_count = replication_factor - 1 if policy.streams_kv else 0
        kv_token_bytes = shard.block_bytes / self.placement.block_size
        return token_rate * (self.activation_bytes + kv_receiver_count * kv_token_bytes)

    def estimate_restoration_s(self, shard: ShardSize, *, has_weights: bool) -> float:
        """Return the transfer time in the bandwidth that decoding leaves, or infinity."""
        free_rate = self.link_bytes_per_second - self.estimate_link_load(shard)
        byte_count = 0 if has_weights else shard.weight_bytes
        if self.placement.topology.replication_factor > 1 and self.replication.policy.repairs_kv:
            byte_count += self.get_kv_bytes(shard, self.running_sessions_per_group)
        return byte_count / free_rate if free_rate > 0 else math.inf
