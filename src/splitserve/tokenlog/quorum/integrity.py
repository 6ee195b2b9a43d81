"""The checksum of stored data, and the two kinds of storage error."""

import contextlib
import sqlite3
from collections.abc import Iterator
from typing import Any

import msgspec
import xxhash

_DISK_ERROR_CODES = (sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN)


class DamageError(Exception):
    """The stored data is corrupt."""


class DiskError(Exception):
    """A write failed, and the stored data is still intact."""


def compute_checksum(value: object) -> int:
    """Return 63 bits, which fit SQLite's integers. The checksum covers types as well as values."""
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(value)) >> 1


def compute_schema_checksum(connection: sqlite3.Connection) -> int:
    connection.execute("PRAGMA shrink_memory")  # A cached page would hide damage.
    return compute_checksum(connection.execute("SELECT * FROM sqlite_master").fetchall())


def append_checksum(fields: tuple[Any, ...]) -> tuple[Any, ...]:
    return *fields, compute_checksum(fields)


def verify_row(row: tuple[Any, ...] | None) -> tuple[Any, ...]:
    """Return the fields of a row from `append_checksum`."""
    if row is None:
        raise DamageError("a row is missing")
    if compute_checksum(row[:-1]) != row[-1]:
        raise DamageError("a row has a wrong checksum")
    return row[:-1]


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
        name = getattr(error, "sqlite_errorname", "an undecodable value")
        raise DamageError(f"SQLite reports {name}") from error  # Its message can quote a record.
