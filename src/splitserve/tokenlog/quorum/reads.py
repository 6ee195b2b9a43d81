"""Both sides of a read: a node's snapshot of a revision, and the client's comparison of them."""

import bisect
import heapq
import itertools
from collections import Counter
from collections.abc import Sequence

import msgspec

from splitserve.tokenlog.quorum.database import Database
from splitserve.tokenlog.quorum.history import History
from splitserve.tokenlog.quorum.integrity import (
    compute_checksum,
)
from splitserve.tokenlog.quorum.messages import (
    QueryResponse,
    Read,
    ReadPage,
    ReadResult,
    RevisionUnavailable,
)
from splitserve.tokenlog.quorum.rows import PAGE_BYTE_COUNT, PAGE_ITEM_COUNT
from splitserve.tokenlog.quorum.state import get_quorum_size
from splitserve.tokenlog.store import Item, KeyRange

MAX_RANGES_PER_READ = 128
KEYS_ONLY_ITEM_WEIGHT = 0.5  # Its share of the work for a whole item.


def serve_query(query: Read, database: Database, history: History) -> QueryResponse:
    """Answer a query from the database.

    The database must have applied `query.revision`.
    """
    if page := _read_page(query, database, history):
        digest = compute_checksum(page)
        return ReadResult(query.query_id, digest, None if query.digest_only else page)
    return RevisionUnavailable(query.query_id)


def _read_page(read: Read, database: Database, history: History) -> ReadPage | None:
    undo = history.merge_undo_records(read.revision, database.state.applied.revision)
    if undo is None:
        return None
    old_items = sorted(filter(None, undo.values()), key=_get_key)
    results: list[list[Item]] = []
    item_count, byte_count = 0.0, 0
    for key_range in read.ranges:
        start = bisect.bisect_left(old_items, key_range.start, key=_get_key)
        end = bisect.bisect_left(old_items, key_range.end, key=_get_key)
        current = database.rows.scan_items(key_range.start, key_range.end, key_range.keys_only)
        unchanged = (item for item in current if item.key not in undo)
        items = heapq.merge(unchanged, old_items[start:end], key=_get_key)
        results.append([])
        for item in itertools.islice(items, key_range.limit or None):
            results[-1].append(Item(item.key, b"", item.revision) if key_range.keys_only else item)
            item_count += KEYS_ONLY_ITEM_WEIGHT if key_range.keys_only else 1
            byte_count += len(results[-1][-1].value)
            if item_count >= PAGE_ITEM_COUNT or byte_count >= PAGE_BYTE_COUNT:
                return ReadPage(results, is_truncated=len(results[-1]) != key_range.limit)
    return ReadPage(results, is_truncated=False)


def _get_key(item: Item) -> bytes:
    return item.key


def find_confirmed_page(results: Sequence[ReadResult], member_count: int) -> ReadPage | None:
    """Return a page on which a quorum agrees. A lost write passes one node's own checksums."""
    counts = Counter(result.digest for result in results)
    for result in results:
        if result.page and counts[result.digest] >= get_quorum_size(member_count):
            return result.page
    return None


class PagedRead:
    """Assembles the result of any number of ranges from pages."""

    def __init__(self, ranges: Sequence[KeyRange]) -> None:
        self.results: list[list[Item]] = [[] for _ in ranges]
        self._ranges = list(ranges)
        self._index = 0  # Of the first incomplete range.

    def get_next_ranges(self) -> list[KeyRange]:
        return self._ranges[self._index : self._index + MAX_RANGES_PER_READ]

    def add_page(self, page: ReadPage) -> None:
        for index, items in enumerate(page.results, self._index):
            self.results[index] += items
        self._index += len(page.results) - page.is_truncated
        if page.is_truncated:
            key_range, items = self._ranges[self._index], page.results[-1]
            self._ranges[self._index] = msgspec.structs.replace(
                key_range, start=items[-1].key + b"\0", limit=max(key_range.limit - len(items), 0)
            )
