"""One log's SQLite database: its rows, its durable state and its most recent entries."""

import contextlib
import sqlite3
from typing import Any, Protocol

import msgspec

from splitserve.tokenlog.quorum import blobs, rows
from splitserve.tokenlog.quorum.integrity import (
    append_checksum,
    verify_row,
)
from splitserve.tokenlog.quorum.rows import RowTable
from splitserve.tokenlog.quorum.state import DurableState, Entry
from splitserve.tokenlog.store import Item, Put

_SCHEMA = """
CREATE TABLE state (id INTEGER PRIMARY KEY, body BLOB, checksum INTEGER);
CREATE TABLE entries (revision INTEGER PRIMARY KEY, blob_id INTEGER, checksum INTEGER);
"""

UndoRecord = dict[bytes, Item | None]  # By key: the item before an entry, or None if it was absent.


class Database:
    """Changes are visible at once, and durable after `sync_changes`."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self.connection = connection
        self._blobs = blobs.BlobTable(connection)
        if not connection.execute("SELECT 1 FROM sqlite_master").fetchall():
            connection.executescript("BEGIN;" + _SCHEMA + rows.SCHEMA + blobs.SCHEMA)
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
        fields = entry.position.revision, self._blobs.insert_blob(msgspec.msgpack.encode(entry))
        self.connection.execute("INSERT INTO entries VALUES (?, ?, ?)", append_checksum(fields))

    def read_entries(self) -> list[Entry]:
        entry_rows = map(verify_row, self.connection.execute("SELECT * FROM entries").fetchall())
        bodies = (self._blobs.read_blob(blob_id) for _, blob_id in entry_rows)
        return [msgspec.msgpack.decode(body, type=Entry) for body in bodies]

    def delete_entries(self, end_revision: int) -> None:
        cursor = self.connection.execute(
            "SELECT * FROM entries WHERE revision < ?", (end_revision,)
        )
        for revision, blob_id in map(verify_row, cursor.fetchall()):
            self.connection.execute("DELETE FROM entries WHERE revision = ?", (revision,))
            self._blobs.erase_blob(blob_id)

    def read_stored_state(self) -> tuple[DurableState, int]:
        """Return the synced state and the digest of the synced rows."""
        _, body = verify_row(self.connection.execute("SELECT * FROM state WHERE id = 0").fetchone())
        return msgspec.msgpack.decode(body, type=tuple[DurableState, int])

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
        """Return the bytes that the rows use, and the other bytes of the file.

        Entries repeat the rows' values for some seconds. If they counted as used, one tenant's
        burst would count twice, and leave no space for the other tenants.
        """
        page_size, page_count, free_page_count = (
            self.connection.execute(f"PRAGMA {name}").fetchone()[0]
            for name in ("page_size", "page_count", "freelist_count")
        )
        (entry_bytes,) = self.connection.execute(
            "SELECT total(length(ciphertext)) + (SELECT total(length(body)) FROM state) "
            "FROM entries JOIN blobs ON id = blob_id"
        ).fetchone()
        reusable_bytes = free_page_count * page_size + int(entry_bytes)
        return page_count * page_size - reusable_bytes, reusable_bytes

    def _commit_state(self) -> None:
        content = self.state, self.rows.digest
        row = append_checksum((0, msgspec.msgpack.encode(content)))
        self.connection.execute("REPLACE INTO state VALUES (?, ?, ?)", row)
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
