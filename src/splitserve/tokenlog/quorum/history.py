"""The recently applied entries, for lagging peers, followers and reads of earlier revisions."""

from typing import NamedTuple

from splitserve.tokenlog.quorum.database import UndoRecord
from splitserve.tokenlog.quorum.rows import PAGE_BYTE_COUNT
from splitserve.tokenlog.quorum.state import (
    OPERATION_OVERHEAD_BYTES,
    Entry,
    Position,
    estimate_size,
)

# A peer that was away for longer, such as for more than a reboot, must copy the whole log.
MAX_AGE_S = 900.0
MAX_BYTE_COUNT = 256 * 2**20
MAX_UNDO_ENTRY_COUNT = 3000  # Bounds the work of one read. At least 30 s of commits.


class _Record(NamedTuple):
    entry: Entry
    undo: UndoRecord | None  # None for an entry that was applied before a restart.
    applied_at: float
    byte_count: int


class History:
    """Holds consecutive entries, of which the last is the last applied one."""

    def __init__(self) -> None:
        self._records: dict[int, _Record] = {}  # By revision.
        self._start_revision = 0
        self._byte_count = 0

    def restore_entries(self, entries: list[Entry], applied: Position, now: float) -> None:
        """Add the stored `entries` that lead to `applied` without a gap."""
        by_position = {entry.position: entry for entry in entries}
        chain = []
        while entry := by_position.get(applied):
            chain.append(entry)
            applied = entry.previous
        for entry in reversed(chain):
            self.add_entry(entry, None, now)

    def add_entry(self, entry: Entry, undo: UndoRecord | None, now: float) -> None:
        if not self._records:
            self._start_revision = entry.position.revision
        old_items = filter(None, (undo or {}).values())
        byte_count = estimate_size(entry.operations)
        byte_count += sum(len(item.value) + OPERATION_OVERHEAD_BYTES for item in old_items)
        self._records[entry.position.revision] = _Record(entry, undo, now, byte_count)
        self._byte_count += byte_count
        self.evict_entries(now)

    def evict_entries(self, now: float) -> None:
        while record := self._records.get(self._start_revision):
            if self._byte_count <= MAX_BYTE_COUNT and now - record.applied_at <= MAX_AGE_S:
                return
            self._byte_count -= self._records.pop(self._start_revision).byte_count
            self._start_revision += 1

    def discard_entries(self, after_revision: int) -> None:
        while self._records and next(reversed(self._records)) > after_revision:
            self._byte_count -= self._records.popitem()[1].byte_count

    def get_entries(self, revision: int) -> list[Entry]:
        """Return a page of entries from `revision` on, or none if that one is unavailable."""
        entries: list[Entry] = []
        byte_count = 0
        while byte_count < PAGE_BYTE_COUNT and (record := self._records.get(revision)):
            entries.append(record.entry)
            byte_count += record.byte_count
            revision += 1
        return entries

    def merge_undo_records(self, revision: int, applied_revision: int) -> UndoRecord | None:
        """Return the items at `revision` of the keys that changed since, or None if unavailable."""
        if applied_revision - revision > MAX_UNDO_ENTRY_COUNT:
            return None
        merged: UndoRecord = {}
        for later_revision in range(applied_revision, revision, -1):
            record = self._records.get(later_revision)
            if record is None or record.undo is None:
                return None
            merged |= record.undo
        return merged
