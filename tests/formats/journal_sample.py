"""A quorum journal's files with rows, a deletion, redo records and an accepted proposal."""

import contextlib

from splitserve.tokenlog.quorum.directory import LogFiles, NodeDirectory
from splitserve.tokenlog.quorum.state import DurableState, Entry, Position, Proposal, Term
from splitserve.tokenlog.store import DeleteRange, Item, Put

LOG_NAME = "journal-v2"
TERM = Term(3, 77)
ENTRIES = [
    Entry(TERM, Position(), (Put(b"a", b"1"), Put(b"b", b"2"))),
    Entry(TERM, Position(1, TERM), (DeleteRange(b"a", b"b"), Put(b"c", b""))),
]
ACCEPTED = Proposal(Term(4, 78), Entry(TERM, Position(2, TERM), (Put(b"d", b"4"),)))
STATE = DurableState(Term(5, 79), Position(2, TERM), ACCEPTED, is_initialized=True, log_id=77)
ITEMS = [Item(b"b", b"2", 1), Item(b"c", b"", 2)]


@contextlib.contextmanager
def open_journal(directory):
    with contextlib.closing(LogFiles(NodeDirectory(directory), LOG_NAME)) as files:
        yield files.open_storage()


def write_journal(directory):
    """Leave the last entry and the proposal only in the redo log, as after a crash."""
    with contextlib.closing(LogFiles(NodeDirectory(directory), LOG_NAME)) as files:
        storage = files.open_storage()
        for entry in ENTRIES:
            storage.append_entry(entry)
            storage.sync_changes()
        storage.set_state(STATE)
        storage.sync_changes()
        files.open_database()
