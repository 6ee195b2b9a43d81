"""Finds records and storage structures in a log node's directory, and flips bits in them."""

import contextlib
import mmap
import re
import shutil
import sqlite3
import struct
import tempfile
from pathlib import Path
from typing import NamedTuple

from splitserve.tokenlog.quorum.blobs import BlobTable
from splitserve.tokenlog.quorum.integrity import DamageError

ETCD_DATABASE_PATH = "etcd/member/snap/db"
JOURNAL_DATABASE_PATH = "journal/log-test.sqlite"
SQLITE_PAGE_SIZE, SQLITE_HEADER_SIZE = 4096, 8
SQLITE_BTREE_PAGE_TYPES = (2, 5, 10, 13)
PAGE_HEADER = struct.Struct("<QHHI")  # bbolt: page id, flags, element count, overflow count.
BRANCH_PAGE, LEAF_PAGE = 1, 2


class Region(NamedTuple):
    path: Path
    offset: int
    size: int


def is_journal(directory):
    return (directory / "format-v2").exists()


def get_database_path(directory):
    return directory / (JOURNAL_DATABASE_PATH if is_journal(directory) else ETCD_DATABASE_PATH)


def find_ciphertexts(database_path, pattern):
    """Yield a regular expression for each match of `pattern` in the journal's encrypted values."""
    with tempfile.TemporaryDirectory() as name:  # A running node has an exclusive lock.
        for path in (database_path, f"{database_path}-wal"):
            with contextlib.suppress(FileNotFoundError):
                shutil.copy(path, name)
        connection = sqlite3.connect(Path(name, database_path.name))
        with contextlib.closing(connection), contextlib.suppress(sqlite3.DatabaseError):
            for blob_id, ciphertext in connection.execute("SELECT * FROM blobs").fetchall():
                with contextlib.suppress(DamageError):
                    for match in re.finditer(pattern, BlobTable(connection).read_blob(blob_id)):
                        yield re.escape(ciphertext[match.start() : match.end()])


def find_pattern(directory, pattern):
    """Return every match in the database's pages, which can hold several copies of a record."""
    database_path, regions = get_database_path(directory), []
    if is_journal(directory):
        pattern = b"|".join([pattern, *find_ciphertexts(database_path, pattern)])
    for path in (database_path, Path(f"{database_path}-wal")):
        with contextlib.suppress(FileNotFoundError):
            matches = re.finditer(pattern, path.read_bytes())
            regions += [Region(path, match.start(), len(match[0])) for match in matches]
    return regions


def checkpoint_database(directory):
    """Move a stopped journal's pages out of the WAL, in which damage only rolls the node back."""
    if is_journal(directory):
        with contextlib.closing(sqlite3.connect(get_database_path(directory))) as connection:
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()


def find_page_headers(directory):
    path = get_database_path(directory)
    return find_sqlite_headers(path) if is_journal(directory) else find_bbolt_headers(path)


def find_sqlite_headers(path):
    return [
        Region(path, index * SQLITE_PAGE_SIZE, SQLITE_HEADER_SIZE)
        for index, page_type in enumerate(path.read_bytes()[::SQLITE_PAGE_SIZE])
        if page_type in SQLITE_BTREE_PAGE_TYPES
    ]


def find_bbolt_headers(path):
    content, regions = path.read_bytes(), []
    for index, offset in enumerate(range(0, len(content), mmap.PAGESIZE)):
        page_id, flags, _, _ = PAGE_HEADER.unpack_from(content, offset)
        if page_id == index and flags in (BRANCH_PAGE, LEAF_PAGE):
            regions.append(Region(path, offset, PAGE_HEADER.size))
    return regions


def find_write_ahead_log(directory):
    paths = sorted([*directory.glob("etcd/member/wal/*.wal"), *directory.glob("journal/log-*-wal")])
    return [Region(path, 0, len(path.read_bytes().rstrip(b"\0"))) for path in paths]


STRUCTURES = {"page_header": find_page_headers, "write_ahead_log": find_write_ahead_log}


def flip_bit(regions, generator):
    """Flip the same bit of each region, in place, so that a running node sees it too."""
    byte_index, bit_index = divmod(generator.randrange(8 * regions[0].size), 8)
    for region in regions:
        with region.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            content[region.offset + byte_index] ^= 1 << bit_index
