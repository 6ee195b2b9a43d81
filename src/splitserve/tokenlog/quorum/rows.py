"""The key-value rows of one log in SQLite, verified on every access.

A checksum cannot reveal a lost row, so each row also names the next key. A scan follows that chain
from the row before its range, which proves that it omits no key.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from splitserve.tokenlog.quorum.blobs import BlobTable
from splitserve.tokenlog.quorum.integrity import (
    DamageError,
    append_checksum,
    compute_checksum,
    verify_row,
)
from splitserve.tokenlog.store import Item

SCHEMA = """
CREATE TABLE links (
    key BLOB PRIMARY KEY, next_key BLOB, revision INTEGER, value_id INTEGER, item_checksum INTEGER,
    checksum INTEGER
) WITHOUT ROWID;
"""
FIRST_KEY = b"\0"  # The empty key is the head of the chain.
# A page is the work between two commits, so these limits bound the delay of a vote.
PAGE_ITEM_COUNT = 128
PAGE_BYTE_COUNT = 128 * 1024


class _Link(NamedTuple):
    key: bytes
    next_key: bytes | None
    revision: int = 0
    value_id: int = 0
    item_checksum: int = 0


class RowTable:
    def __init__(self, connection: sqlite3.Connection, digest: int) -> None:
        self.digest = digest  # The XOR of the checksums of all items.
        self._connection = connection
        self._blobs = BlobTable(connection)
        self._scrub_key = FIRST_KEY
        self._scrub_digest = 0  # Of the items before `_scrub_key`.

    def create_chain(self) -> None:
        self._write_links([_Link(b"", None)])

    def scan_items(
        self, start: bytes, end: bytes | None, keys_only: bool = False
    ) -> Iterator[Item]:
        for link in self._scan_links(self._find_predecessor(start), end):
            yield Item(link.key, b"", link.revision) if keys_only else self._read_item(link)

    def read_page(self, start: bytes) -> tuple[list[Item], bytes | None]:
        """Return some items from `start` on, and the next key, which is None at the end."""
        items: list[Item] = []
        byte_count = 0
        for item in self.scan_items(start, None):
            if len(items) == PAGE_ITEM_COUNT or byte_count >= PAGE_BYTE_COUNT:
                return items, item.key
            items.append(item)
            byte_count += len(item.value)
        return items, None

    def replace_range(self, start: bytes, end: bytes | None, items: Sequence[Item]) -> list[Item]:
        """Replace the range's content with the sorted `items`. Return the previous content."""
        predecessor = self._find_predecessor(start)
        old_links = list(self._scan_links(predecessor, end))
        old_items = list(map(self._read_item, old_links))
        for link in old_links:
            self._connection.execute("DELETE FROM links WHERE key = ?", (link.key,))
            self._blobs.erase_blob(link.value_id)
            self._toggle_digests(link)
        next_key = (old_links[-1] if old_links else predecessor).next_key
        links = []
        for item in reversed(items):
            value_id = self._blobs.insert_blob(item.value)
            links.append(_Link(item.key, next_key, item.revision, value_id, compute_checksum(item)))
            self._toggle_digests(links[-1])
            next_key = item.key
        if next_key != predecessor.next_key:
            links.append(predecessor._replace(next_key=next_key))
        self._write_links(reversed(links))
        return old_items

    def scrub_page(self) -> bool:
        """Verify the next page. Return True at the end of a pass, or raise `DamageError`."""
        if self._scrub_key == FIRST_KEY:
            self._connection.execute("PRAGMA shrink_memory")  # Cached pages would hide damage.
        items, next_key = self.read_page(self._scrub_key)
        for item in items:
            self._scrub_digest ^= compute_checksum(item)
        if next_key is not None:
            self._scrub_key = next_key
            return False
        actual_digest, self._scrub_digest, self._scrub_key = self._scrub_digest, 0, FIRST_KEY
        if actual_digest != self.digest:  # A lost write leaves rows that are valid but outdated.
            raise DamageError(f"the rows have digest {actual_digest:x}, expected {self.digest:x}")
        return True

    def salvage_items(self) -> Iterator[Item]:
        """Yield the intact items, without the proof that none is missing."""
        for row in self._connection.execute("SELECT * FROM links WHERE key > x'' ORDER BY key"):
            try:
                yield self._read_item(_verify_link(row))
            except DamageError:
                continue

    def _find_predecessor(self, key: bytes) -> _Link:
        key = max(key, FIRST_KEY)
        query = "SELECT * FROM links WHERE key < ? ORDER BY key DESC LIMIT 1"
        link = _verify_link(self._connection.execute(query, (key,)).fetchone())
        if link.key >= key or (link.next_key is not None and link.next_key < key):
            raise DamageError(f"the row before key {key!r} is missing")
        return link

    def _scan_links(self, predecessor: _Link, end: bytes | None) -> Iterator[_Link]:
        key = predecessor.next_key
        while key is not None and (end is None or key < end):
            row = self._connection.execute("SELECT * FROM links WHERE key = ?", (key,)).fetchone()
            link = _verify_link(row)
            if link.key != key:
                raise DamageError(f"the row of key {key!r} is missing")
            yield link
            key = link.next_key

    def _read_item(self, link: _Link) -> Item:
        item = Item(link.key, self._blobs.read_blob(link.value_id), link.revision)
        if compute_checksum(item) != link.item_checksum:
            raise DamageError(f"the value of key {link.key!r} has a wrong checksum")
        return item

    def _write_links(self, links: Iterable[_Link]) -> None:
        rows = map(append_checksum, links)
        self._connection.executemany("REPLACE INTO links VALUES (?, ?, ?, ?, ?, ?)", rows)

    def _toggle_digests(self, link: _Link) -> None:
        self.digest ^= link.item_checksum
        if link.key < self._scrub_key:
            self._scrub_digest ^= link.item_checksum


def _verify_link(row: tuple[Any, ...] | None) -> _Link:
    return _Link(*verify_row(row))
