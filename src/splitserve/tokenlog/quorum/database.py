"""One log's SQLite database: its rows, its durable state and its most recent entries."""

import contextlib
import sqlite3
from collections.abc import Iterator
from typing import Any, Protocol, TypeVar

import msgspec

from splitserve.tokenlog.quorum import rows
from splitserve.tokenlog.quorum.rows import DamageError, RowTable, compute_checksum
from splitserve.tokenlog.quorum.state import DurableState, Entry
from splitserve.tokenlog.store import Item, Put

_SCHEMA = """
CREATE TABLE state (id INTEGER PRIMARY KEY, body BLOB, checksum INTEGER);
CREATE TABLE entries (revision INTEGER PRIMARY KEY, body BLOB, checksum INTEGER);
"""
_DISK_ERROR_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)

UndoRecord = dict[bytes, Item | None]  # By key: the item before an entry, or None if it was absent.
ValueT = TypeVar("ValueT")


class DiskError(Exception):
    """A write failed, and the stored data is still intact."""


@contextlib.contextmanager
def classify_errors() -> Iterator[None]:
    """Convert the errors of SQLite and of the file system to `DiskError` and `DamageError`."""
    try:
        yield
    except OSError as error:
        raise DiskError(str(error)) from error
    except (sqlite3.Error, UnicodeDecodeError) as error:  # A message can quote a corrupt schema.
        code = getattr(error, "sqlite_errorcode", 0)
        if code & 0xFF in _DISK_ERROR_CODES and code != sqlite3.SQLITE_IOERR_READ:
            raise DiskError(str(error)) from error
        raise DamageError(f"SQLite reports: {error}"[:100]) from error


class Database:
    """Changes are visible at once, and durable after `sync_changes`."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self.connection = connection
        if not connection.execute("SELECT 1 FROM sqlite_master").fetchall():
            connection.executescript("BEGIN;" + _SCHEMA + rows.SCHEMA)
            self.state, self.rows = DurableState(), RowTable(connection, 0)
            self.rows.create_chain()
            self._commit_state()
        self._synced = self.read_stored_state()
        self.discard_changes()

    def update_state(self, **fields: Any) -> None:
        self.state = msgspec.structs.replace(self.state, **fields)

    def apply_entry(self, entry: Entry, end_key: bytes | None = None) -> UndoRecord:
        """Apply a committed entry. A partial copy applies it only to the keys before `end_key`."""
        undo: UndoRecord = {}
        revision = entry.position.revision
        for operation in entry.operations:
            if isinstance(operation, Put):
                start, end = operation.key, operation.key + b"\0"
                items = [Item(operation.key, operation.value, revision)]
            else:
                start, end, items = operation.start, operation.end, []
            if end_key is None or start < end_key:
                for old_item in self.rows.replace_range(start, end, items):
                    undo.setdefault(old_item.key, old_item)
                for item in items:
                    undo.setdefault(item.key, None)
        log_id = self.state.log_id or entry.term.nonce
        self.update_state(applied=entry.position, accepted=None, log_id=log_id)
        return undo

    def store_entry(self, entry: Entry) -> None:
        row = (entry.position.revision, *_encode_row(entry))
        self.connection.execute("REPLACE INTO entries VALUES (?, ?, ?)", row)

    def read_entries(self) -> list[Entry]:
        cursor = self.connection.execute("SELECT body, checksum FROM entries ORDER BY revision")
        return [_decode_row(row, Entry) for row in cursor.fetchall()]

    def delete_entries(self, end_revision: int) -> None:
        condition = "FROM entries WHERE revision < ?"
        if self.connection.execute(f"SELECT 1 {condition} LIMIT 1", (end_revision,)).fetchall():
            self.connection.execute(f"DELETE {condition}", (end_revision,))

    def read_stored_state(self) -> tuple[DurableState, int]:
        """Return the synced state and the digest of the synced rows."""
        row = self.connection.execute("SELECT body, checksum FROM state WHERE id = 0").fetchone()
        return _decode_row(row, tuple[DurableState, int])

    def sync_changes(self) -> bool:
        """Return whether there was anything to write."""
        has_changes = self.connection.in_transaction or self.state != self._synced[0]
        if has_changes:
            self._commit_state()
        return has_changes

    def discard_changes(self) -> None:
        self.state, digest = self._synced
        self.rows = RowTable(self.connection, digest)
        with contextlib.suppress(sqlite3.Error):  # The next access reports a lasting error.
            self.connection.rollback()

    def truncate_wal(self) -> None:
        """Erase the old versions of pages, which hold deleted values."""
        self.sync_changes()
        self.connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    def measure_space(self) -> tuple[int, int]:
        """Return the file's used bytes and its reusable bytes."""
        page_size, page_count, free_page_count = (
            self.connection.execute(f"PRAGMA {name}").fetchone()[0]
            for name in ("page_size", "page_count", "freelist_count")
        )
        return (page_count - free_page_count) * page_size, free_page_count * page_size

    def _commit_state(self) -> None:
        content = self.state, self.rows.digest
        self.connection.execute("REPLACE INTO state VALUES (0, ?, ?)", _encode_row(content))
        self.connection.commit()
        self._synced = content


class Disk(Protocol):
    """The files of one log: its database, and a copy that may replace it."""

    def open_database(self) -> Database: ...

    def create_copy(self) -> Database:
        """Return an empty database. Any earlier copy is deleted."""

    def delete_copy(self) -> None: ...

    def install_copy(self) -> Database:
        """Replace the database with the synced copy, close both, and open the result."""

    def release_reserve(self) -> None:
        """Free the space that is reserved for deletions on a full disk."""


def _encode_row(value: object) -> tuple[bytes, int]:
    body = msgspec.msgpack.encode(value)
    return body, compute_checksum(body)


def _decode_row(row: Any, value_type: type[ValueT]) -> ValueT:
    if row is None or compute_checksum(row[0]) != row[1]:
        raise DamageError("the state or a recent entry is missing or has a wrong checksum")
    return msgspec.msgpack.decode(row[0], type=value_type)
