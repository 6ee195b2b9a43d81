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
    """One scheduler process: its last status, and when its silence ends the term."""

    def __init__(self, view: GroupView, clock: Clock, outbox: Outbox) -> None:
        self.index = view.index
        self.view = view  # Owned by the session layer.
        self.status = messages.GroupStatus()
        self.expires_at = clock.now + START_TIMEOUT_S
        self._clock = clock
        self._outbox = outbox

    def send_command(self, command: messages.GroupCommand) -> None:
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

    def start_group(self, index: int, epoch: int) -> None:
        record = self._record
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

    def stop_group(self, index: int) -> None:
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
