"""The coordinator's end of the scheduler processes, without I/O."""

from splitserve.clock import Clock
from splitserve.coordinator.interface import SendCommandBatch
from splitserve.protocol.scheduler import (
    BlocksAdopted,
    CommandBatch,
    GroupCommand,
    GroupEvent,
    GroupStatus,
    LabelBlocks,
)

# About twice the election timeout, which a host that starves its processes would reach first.
STATUS_TIMEOUT_S = 1.5
ADOPTION_TIMEOUT_S = 2 * STATUS_TIMEOUT_S  # Adopting a large pool is one long event.
START_TIMEOUT_S = 20.0  # A group that joins at run time has no process yet.


class GroupFailedError(Exception):
    """A group's process exited or hangs. The term must end, and the next one rebuilds the group."""


class SchedulerClient:
    """One process's last status, and the deadline for its next one. It ends with the process."""

    def __init__(self, clock: Clock) -> None:
        self.status = GroupStatus()
        self._clock = clock
        self._expires_at = clock.now + START_TIMEOUT_S
        self._status_timeout_s = ADOPTION_TIMEOUT_S

    @property
    def has_timed_out(self) -> bool:
        return self._clock.now > self._expires_at

    def record_message(self, message: GroupEvent) -> None:
        if isinstance(message, GroupStatus):
            self.status = message
            self._expires_at = self._clock.now + self._status_timeout_s
        elif isinstance(message, BlocksAdopted):
            self._status_timeout_s = STATUS_TIMEOUT_S


class CommandOutbox:
    """Batches one event's commands by group. Its cost does not depend on the number of groups."""

    def __init__(self) -> None:
        self._batches: dict[int, list[CommandBatch]] = {}

    def add_command(self, index: int, command: GroupCommand) -> None:
        batches = self._batches.setdefault(index, [])
        # A batch ends after each `LabelBlocks`, because many long prompts would exceed one frame.
        if not batches or isinstance(batches[-1].commands[-1], LabelBlocks):
            batches.append(CommandBatch([]))
        batches[-1].commands.append(command)

    def discard_group(self, index: int) -> None:
        self._batches.pop(index, None)

    def take_effects(self) -> list[SendCommandBatch]:
        batches, self._batches = self._batches, {}
        return [SendCommandBatch(index, batch) for index in batches for batch in batches[index]]
