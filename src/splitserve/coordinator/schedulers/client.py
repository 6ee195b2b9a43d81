"""Starts, commands and watches the groups' scheduler processes, without I/O."""

from collections.abc import Iterator

from splitserve.clock import Clock
from splitserve.coordinator.interface import Effect, SendCommandBatch, StartScheduler, StopScheduler
from splitserve.membership.cluster_state import ClusterRecord
from splitserve.protocol import scheduler as messages
from splitserve.sessions.admission.groups import GroupView
from splitserve.sessions.manager import SessionManager
from splitserve.settings import Settings

# About twice the election timeout, which a host that starves its processes would reach first.
SILENCE_TIMEOUT_S = 1.5
START_TIMEOUT_S = 20.0  # A group that joins at run time has no process yet.

Outbox = dict[int, list[messages.GroupCommand]]  # The unsent commands, by group index.


class GroupFailedError(Exception):
    """A group's process exited or hangs. The term must end, and the next one rebuilds the group."""


class GroupHandle:
    """One scheduler process: its last status, and the commands that the status reflects."""

    def __init__(self, view: GroupView, clock: Clock, outbox: Outbox) -> None:
        self.index = view.index
        self.view = view  # Owned by the session layer.
        self.status = messages.GroupStatus()
        self.change_count = 0  # The `ReplicaChange` messages sent.
        self.expires_at = clock.now + START_TIMEOUT_S
        self._clock = clock
        self._outbox = outbox
        self._removal_counts: dict[int, int] = {}  # `change_count` at each worker's last removal.

    @property
    def is_status_current(self) -> bool:
        return self.status.change_count == self.change_count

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
        timeout_s = SILENCE_TIMEOUT_S if self.view.is_adopted else 2 * SILENCE_TIMEOUT_S
        self.status, self.expires_at = status, self._clock.now + timeout_s


class GroupTable(dict[int, GroupHandle]):
    """The groups that have a process, by index."""

    def __init__(
        self,
        record: ClusterRecord,
        vocab_size: int,
        settings: Settings,
        clock: Clock,
        sessions: SessionManager,
    ) -> None:
        self._record = record
        self._vocab_size = vocab_size
        self._settings = settings
        self._clock = clock
        self._sessions = sessions
        self._effects: list[Effect] = []
        self._outbox: Outbox = {}

    def start_missing_groups(self, epoch: int) -> None:
        record = self._record
        for index in record.list_groups():
            if index not in self:
                self._sessions.add_group(index)
                self[index] = GroupHandle(self._sessions.groups[index], self._clock, self._outbox)
                start = messages.StartGroup(
                    index,
                    epoch,
                    record.placement,
                    self._settings,
                    self._vocab_size,
                    record.model_fingerprint,
                    record.min_generations.get(index, 0),
                )
                self._effects.append(StartScheduler(start))

    def stop_removed_groups(self) -> None:
        for index in self.keys() - self._record.list_groups():
            del self[index]
            self._outbox.pop(index, None)
            self._sessions.remove_group(index)
            self._effects.append(StopScheduler(index))

    def broadcast_command(self, command: messages.GroupCommand) -> None:
        for group in self.values():
            group.send_command(command)

    def take_effects(self) -> list[Effect]:
        """Return the starts and stops since the last call, and then each group's commands."""
        effects, self._effects = self._effects, []
        for index, commands in self._outbox.items():
            effects += [SendCommandBatch(index, batch) for batch in _split_commands(commands)]
        self._outbox.clear()
        return effects

    def check_processes(self) -> None:
        for group in self.values():
            if self._clock.now > group.expires_at:
                raise GroupFailedError(f"the process of group {group.index} does not answer")


def _split_commands(commands: list[messages.GroupCommand]) -> Iterator[messages.CommandBatch]:
    """End a batch after each `LabelBlocks`, because many long prompts would exceed one frame."""
    start = 0
    for end, command in enumerate(commands, 1):
        if isinstance(command, messages.LabelBlocks) or end == len(commands):
            yield messages.CommandBatch(commands[start:end])
            start = end
