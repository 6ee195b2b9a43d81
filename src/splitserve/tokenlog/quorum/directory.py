"""The files in a log node's directory, and the operations on a stopped node's data."""

import contextlib
import itertools
import logging
import os
import random
import secrets
import shutil
import sqlite3
from collections.abc import Iterable, Iterator
from pathlib import Path

import filelock
import msgspec

from splitserve.errors import UserError
from splitserve.tokenlog.quorum.database import Database
from splitserve.tokenlog.quorum.integrity import (
    DamageError,
    DiskError,
    classify_errors,
)
from splitserve.tokenlog.quorum.state import DurableState, Position, Term
from splitserve.tokenlog.store import Item

logger = logging.getLogger(__name__)

# This log has no entries. Its recovery shows that the node knows the names of all other logs.
NODE_LOG_NAME = ""
RESERVE_BYTES = 32 * 2**20  # A deletion needs space in the WAL before it frees any.
PAGE_SIZE = 4096  # Smaller pages save few writes in a large log. See journal/quorum-journal.md.
IMPORT_BATCH_SIZE = 4096
# --force-new-cluster skips more revisions and terms than any other directory can have used.
FORCED_REVISION_STEP = 2**40
FORCED_TERM_STEP = 2**32


class NodeDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._reserve_path = path / "reserve"

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        lock = filelock.FileLock(self.path / "lock", timeout=0)
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock.acquire()
        except filelock.Timeout:
            raise UserError(f"another log node is using the directory {self.path}") from None
        except OSError as error:
            raise UserError(f"cannot write to {self.path}: {error.strerror}") from error
        try:
            yield
        finally:
            lock.release()

    def list_log_names(self) -> list[str]:
        return sorted(path.stem.removeprefix("log-") for path in self.path.glob("log-*.sqlite"))

    def restore_reserve(self) -> int:
        """Create the reserve if it fits twice. Return the free bytes that logs may use."""
        free_bytes = shutil.disk_usage(self.path).free
        if not self._reserve_path.exists() and free_bytes >= 2 * RESERVE_BYTES:
            # A compressing file system would allocate nothing for zeros.
            self._reserve_path.write_bytes(random.randbytes(2**20) * (RESERVE_BYTES // 2**20))
        return max(free_bytes - 2 * RESERVE_BYTES, 0)

    def release_reserve(self) -> None:
        with contextlib.suppress(OSError):
            self._reserve_path.unlink()


class LogFiles:
    """The `Disk` of one log. Only the thread that opens a database may use or close it."""

    def __init__(self, directory: NodeDirectory, log_name: str) -> None:
        stem = "node" if log_name == NODE_LOG_NAME else f"log-{log_name}"
        self.path = directory.path / f"{stem}.sqlite"
        self._copy_path = directory.path / f"{stem}.copy"
        self._directory = directory
        self._connections: dict[Path, sqlite3.Connection] = {}

    def open_database(self) -> Database:
        self.delete_copy()
        try:
            with classify_errors():
                return self._open_file(self.path)
        except DiskError:
            self.close()
            self.release_reserve()
            return self._open_file(self.path)

    def create_copy(self) -> Database:
        self._delete_copy_files()
        return self._open_file(self._copy_path)

    def delete_copy(self) -> None:
        with contextlib.suppress(OSError):  # `create_copy` reports it.
            self._delete_copy_files()

    def install_copy(self) -> Database:
        self._connections[self._copy_path].execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
        self.close()
        _get_wal_path(self.path).unlink(missing_ok=True)
        self._sync_directory()  # The old WAL must never be replayed into the copy.
        self._copy_path.replace(self.path)
        self._sync_directory()
        return self.open_database()

    def release_reserve(self) -> None:
        self._directory.release_reserve()

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def _open_file(self, path: Path) -> Database:
        path.touch(mode=0o600)
        connection = self._connections[path] = sqlite3.connect(path)
        connection.executescript(
            f"""
            PRAGMA page_size = {PAGE_SIZE};
            PRAGMA locking_mode = EXCLUSIVE;  -- Keeps the WAL's index in memory, not in a file.
            PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL;
            PRAGMA fullfsync = ON;
            PRAGMA secure_delete = ON;
            PRAGMA cell_size_check = ON;
            PRAGMA temp_store = MEMORY;
            PRAGMA cache_size = -2048;  -- KiB. The operating system caches the file too.
            -- All nodes write the same pages, and must not pause for a checkpoint together.
            PRAGMA wal_autocheckpoint = {random.randrange(500, 1000)};
            """
        )
        database = Database(connection)
        self._sync_directory()
        return database

    def _delete_copy_files(self) -> None:
        if connection := self._connections.pop(self._copy_path, None):
            connection.close()
        _get_wal_path(self._copy_path).unlink(missing_ok=True)
        self._copy_path.unlink(missing_ok=True)

    def _sync_directory(self) -> None:
        descriptor = os.open(self._directory.path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def import_log(directory: Path, log_name: str, items: Iterable[tuple[bytes, bytes]]) -> None:
    """Create a log from keys and values, atomically. Later items get higher revisions.

    The node must be stopped. Nodes that import the same items have the same log, and nodes that
    import nothing copy it from their peers.
    """
    node_directory = NodeDirectory(directory)
    with node_directory.hold_lock(), _open_offline(node_directory, log_name) as files:
        if files.path.exists():
            raise UserError(f"cannot import the log {log_name!r}: {files.path} exists")
        numbered = (Item(key, value, index) for index, (key, value) in enumerate(items, 1))
        copy = _build_copy(files, numbered)
        term, revision = Term(1, copy.rows.digest | 1), FORCED_REVISION_STEP
        copy.state = DurableState(term, Position(revision, term), None, True, term.nonce, revision)
        _install_verified_copy(files, copy)


def has_data(directory: Path) -> bool:
    return bool(NodeDirectory(directory).list_log_names())


def force_new_history(directory: NodeDirectory, log_name: str) -> None:
    """Make this directory's data the newest, so that the other nodes replace theirs with it."""
    with _open_offline(directory, log_name) as files:
        database = files.open_database()
        try:
            _verify_rows(database)
        except DamageError as error:
            logger.error("%s is damaged (%s); keeping its intact records", files.path, error)
            copy = _build_copy(files, database.rows.salvage_items())
            copy.state = database.state
            database = _install_verified_copy(files, copy)
        if database.state.accepted:  # It may have been acknowledged.
            database.apply_entry(database.state.accepted.entry)
        database.state = _start_new_history(database.state)
        database.sync_changes()


@contextlib.contextmanager
def _open_offline(directory: NodeDirectory, log_name: str) -> Iterator[LogFiles]:
    with contextlib.closing(LogFiles(directory, log_name)) as files:
        try:
            with classify_errors():
                yield files
        except (DamageError, DiskError) as error:
            raise UserError(f"cannot write {files.path}: {error}") from error
        finally:
            files.delete_copy()


def _start_new_history(state: DurableState) -> DurableState:
    term = Term(state.promised.number + FORCED_TERM_STEP, secrets.randbits(63))
    # The random part orders two directories that were both forced.
    revision = state.applied.revision + FORCED_REVISION_STEP + secrets.randbits(38)
    return msgspec.structs.replace(
        state,
        promised=term,
        applied=Position(revision, term),
        is_initialized=True,
        initial_revision=revision,
    )


def _build_copy(files: LogFiles, items: Iterator[Item]) -> Database:
    copy = files.create_copy()
    while batch := list(itertools.islice(items, IMPORT_BATCH_SIZE)):
        for item in batch:
            copy.rows.replace_range(item.key, item.key + b"\0", [item])
        copy.sync_changes()
    return copy


def _install_verified_copy(files: LogFiles, copy: Database) -> Database:
    copy.sync_changes()
    _verify_rows(copy)
    return files.install_copy()


def _verify_rows(database: Database) -> None:
    while not database.rows.scrub_page():
        pass


def _get_wal_path(path: Path) -> Path:
    return path.with_name(f"{path.name}-wal")
