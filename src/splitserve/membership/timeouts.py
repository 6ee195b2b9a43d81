"""The membership's timeouts, which all derive from `--eviction-timeout`."""

from dataclasses import dataclass


@dataclass(frozen=True)
class MembershipTimeouts:
    eviction_s: float  # Until a replica that is down is evicted, if its shard has another.

    @property
    def substitution_s(self) -> float:
        """Until a spare joins a shard whose replicas are all down."""
        return self.eviction_s / 15

    @property
    def fallback_s(self) -> float:
        """Until a worker that does not answer is tried at its other address."""
        return self.eviction_s / 3

    @property
    def last_replica_s(self) -> float:
        """Until a replica that is down is evicted although it alone has the shard's KV."""
        return 4 * self.eviction_s

    @property
    def permanent_loss_s(self) -> float:
        """Until the workers of a ring with a vacant slot copy layers to protect each other."""
        return 4 * self.eviction_s

    @property
    def progress_s(self) -> float:
        """Until a spare replaces a live replica that neither loads a blob nor is healthy."""
        return 4 * self.eviction_s

    @property
    def crash_loop_s(self) -> float:
        """The window in which a second restart counts as a crash loop."""
        return 4 * self.eviction_s

    @property
    def drained_kv_s(self) -> float:
        """A drained worker learns of no deletions, so it keeps its KV only for a short reboot."""
        return 4 * self.eviction_s
