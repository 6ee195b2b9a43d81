"""The coordinator's view of the replica groups, which lags behind their processes."""

from splitserve.clock import Clock
from splitserve.coordinator.interface import Effects
from splitserve.membership.cluster_state import ClusterRecord
from splitserve.protocol import scheduler as messages
from splitserve.sessions.admission.affinity import AffinityIndex
from splitserve.settings import Settings

# About twice the election timeout, which a host that starves its processes would reach first.
SILENCE_TIMEOUT_S = 1.5
START_TIMEOUT_S = 20.0  # A group that joins at run time has no process yet.

Outbox = dict[int, list[messages.GroupCommand]]  # The unsent commands, by group index.


class GroupFailedError(Exception):
    """A group's process exited or hangs. The term must end, and the next one rebuilds the group."""


class GroupHandle:
    def __init__(self, index: int, record: ClusterRecord, clock: Clock, outbox: Outbox) -> None:
        self.index = index
        self.status = messages.GroupStatus()
        self.change_count = 0  # The `ReplicaChange` messages sent.
        self.serving_at = 0.0  # When it last had no outage.
        self.expires_at = clock.now + START_TIMEOUT_S
        self.affinity = AffinityIndex(record.placement.block_count)
        self.is_adopted = False
        self.adopted_lengths: dict[int, int] = {}  # As in `BlocksAdopted`.
        self.run_count = 0
        self.hold_count = 0
        self.prefill_token_count = 0  # As in `status`, plus an estimate for the later runs.
        self.available_block_count = record.placement.block_count
        self.unconfirmed_block_count = 0  # For holds, and for runs that it has yet to answer.
        self.has_declined = False  # Since `available_block_count` last changed.
        self._record = record
        self._clock = clock
        self._outbox = outbox
        self._removal_counts: dict[int, int] = {}  # `change_count` at each worker's last removal.

    @property
    def is_active(self) -> bool:
        return self._record.group_modes[self.index] == "active"

    @property
    def is_serving(self) -> bool:
        is_removed = self._record.group_modes[self.index] == "removed"
        return self.is_adopted and not self.status.outage and not is_removed

    @property
    def is_status_current(self) -> bool:
        return self.status.change_count == self.change_count

    def count_cached_blocks(self, tag: int, hashes: list[int]) -> int:
        adopted_count = min(self.adopted_lengths.get(tag, 0), len(hashes))
        return max(adopted_count, self.affinity.count_cached_blocks(hashes))

    def get_replica(self, worker_id: int) -> messages.ReplicaStatus:
        is_stale = self.status.change_count < self._removal_counts.get(worker_id, 0)
        replica = None if is_stale else self.status.replicas.get(worker_id)
        return replica or messages.ReplicaStatus()

    def send_command(self, command: messages.GroupCommand) -> None:
        if isinstance(command, messages.ReplicaChange):
            self.change_count += 1
            if isinstance(command, messages.RemoveReplica):
                self._removal_counts[command.worker_id] = self.change_count
        self._outbox.setdefault(self.index, []).append(command)

    def record_status(self, status: messages.GroupStatus) -> None:
        # Adopting a large pool is one long event.
        timeout_s = SILENCE_TIMEOUT_S if self.is_adopted else 2 * SILENCE_TIMEOUT_S
        self.status, self.expires_at = status, self._clock.now + timeout_s
        self.prefill_token_count = status.prefill_token_count
        if not status.outage:
            self.serving_at = self._clock.now


class GroupTable(dict[int, GroupHandle]):
    """The groups that have a process, by index."""

    def __init__(
        self,
        record: ClusterRecord,
        vocab_size: int,
        settings: Settings,
        clock: Clock,
        effects: Effects,
    ) -> None:
        self._record = record
        self._vocab_size = vocab_size
        self._settings = settings
        self._clock = clock
        self._effects = effects
        self._outbox: Outbox = {}

    def start_missing_groups(self, epoch: int) -> None:
        record = self._record
        for index in record.list_groups():
            if index not in self:
                self[index] = GroupHandle(index, record, self._clock, self._outbox)
                self._effects.start_group(
                    messages.StartGroup(
                        index,
                        epoch,
                        record.placement,
                        self._settings,
                        self._vocab_size,
                        record.model_fingerprint,
                        record.min_generations.get(index, 0),
                    )
                )

    def stop_removed_groups(self) -> None:
        for index in self.keys() - self._record.list_groups():
            del self[index]
            self._outbox.pop(index, None)
            self._effects.stop_group(index)

    def describe_outage(self) -> str | None:
        """Return why no group can take a new sequence."""
        outages = (group.status.outage for group in self.values() if group.is_active)
        first_outage = next(outages)
        return first_outage if first_outage and all(outages) else None

    def broadcast_command(self, command: messages.GroupCommand) -> None:
        for group in self.values():
            group.send_command(command)

    def flush_commands(self) -> None:
        for index, commands in self._outbox.items():
            self._effects.send_to_group(index, messages.CommandBatch(commands))
        self._outbox.clear()

    def check_processes(self) -> None:
        for group in self.values():
            if self._clock.now > group.expires_at:
                raise GroupFailedError(f"the process of group {group.index} does not answer")
