"""Log first, then send: defers each action until the entries before it are committed."""

from collections import deque
from collections.abc import Callable

from splitserve.clock import Clock
from splitserve.tokenlog.entries import LogEntry

STALL_TIMEOUT_S = 2.0  # Longer than the election of an etcd leader.
OUTAGE_TIMEOUT_S = 5.0
LOG_OUTAGE = "the token log has no quorum"


class CommitQueue:
    """Orders one term's entries and the actions that depend on them. It does no I/O."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._unsent_entries: list[LogEntry] = []
        self._actions: deque[tuple[int, Callable[[], None]]] = deque()
        self._appended_count = 0
        self._committed_count = 0
        self._committed_at = 0.0

    @property
    def lease_s(self) -> float:
        """How much longer generation may run ahead of the log without another commit."""
        return self._committed_at + STALL_TIMEOUT_S - self._clock.now

    @property
    def is_stalled(self) -> bool:
        return self.lease_s < 0

    @property
    def is_unavailable(self) -> bool:
        return self._clock.now - self._committed_at > OUTAGE_TIMEOUT_S

    def append_entry(self, entry: LogEntry, on_commit: Callable[[], None] | None = None) -> None:
        self._unsent_entries.append(entry)
        self._appended_count += 1
        if on_commit:
            self.run_after_commit(on_commit)

    def run_after_commit(self, action: Callable[[], None]) -> None:
        self._actions.append((self._appended_count, action))

    def record_commit(self, entry_count: int) -> None:
        self._committed_count = entry_count
        self._committed_at = self._clock.now

    def run_due_actions(self) -> None:
        while self._actions and self._actions[0][0] <= self._committed_count:
            _, action = self._actions.popleft()
            action()

    def take_entries(self) -> list[LogEntry]:
        """Return the entries since the last call, for the caller to append to the log."""
        entries, self._unsent_entries = self._unsent_entries, []
        return entries
