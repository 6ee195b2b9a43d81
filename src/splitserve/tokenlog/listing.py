"""Finds the sessions of a tenant or a user, for an administrator. It reads no prompt or answer."""

import asyncio
import heapq
import itertools
from collections.abc import Sequence

from splitserve.protocol.session import ListSessions, SessionList, SessionSummary
from splitserve.tokenlog.catalog import Catalog, hash_user
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.reader import SnapshotReader, skip_damaged_session, split_sequence
from splitserve.tokenlog.records import HeaderRecord, decode_record
from splitserve.tokenlog.store import KeyRange

FILTER_GROUP_SIZE = 8192  # Index records per iteration of the event loop.
MAX_PAGE_METADATA_SIZE = 2**20


async def select_tags(catalog: Catalog, query: ListSessions) -> list[int]:
    """Return in order the first `query.limit` tags that may match. Their headers decide."""
    prefixes = query.tenant_prefixes
    user_hash = None if query.user is None else hash_user(query.user)
    tags: list[int] = []
    for records in split_sequence(list(catalog.sessions.values()), FILTER_GROUP_SIZE):
        tags += [
            record.tag
            for record in records
            if record.tag > query.after_tag
            and user_hash in (None, record.user_hash)
            and (record.tenant is None or record.tenant.startswith(prefixes))  # None in version 1.
        ]
        tags = heapq.nsmallest(query.limit, tags)
        await asyncio.sleep(0)
    return tags


async def read_summaries(
    reader: SnapshotReader, keys: KeySpace, query: ListSessions, tags: Sequence[int]
) -> list[SessionSummary]:
    results = await reader.read_ranges(KeyRange.from_key(keys.get_header_key(t)) for t in tags)
    summaries = []
    for tag, items in zip(tags, results, strict=True):
        for item in items:  # None, if the session is deleted or not committed yet.
            with skip_damaged_session():
                request = decode_record(item.key, item.value, HeaderRecord).request
                summary = SessionSummary(
                    tag, request.session_id, request.tenant, request.user, request.metadata
                )
                summaries.append(summary)
    return [
        summary
        for summary in summaries
        if summary.tenant.startswith(query.tenant_prefixes) and query.user in (None, summary.user)
    ]


def build_page(
    query: ListSessions, tags: Sequence[int], summaries: list[SessionSummary]
) -> SessionList:
    sizes = itertools.accumulate(len(summary.metadata) for summary in summaries)
    for index, size in enumerate(sizes):
        if size > MAX_PAGE_METADATA_SIZE:
            return SessionList(query.channel, summaries[: index + 1], summaries[index].tag)
    return SessionList(query.channel, summaries, tags[-1] if len(tags) == query.limit else None)
