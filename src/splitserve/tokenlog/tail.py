"""The committed tokens that are only in batch records, and their columnar encoding.

A commit has about one token of each of thousands of sessions, so grouping it by session would cost
several cache misses per token. The rows stay in arrays until enough have accumulated or are read.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from splitserve.tokenlog.entries import TokensAppended
from splitserve.tokenlog.records import BatchRecord, DamagedRecordError, Segment, SegmentMap

TOKEN_ROW = np.dtype([("tag", "<u8"), ("position", "<i4"), ("token_id", "<i4")])
MAX_UNGROUPED_ROW_COUNT = 32_768  # Grouping these blocks the event loop for a few milliseconds.

TokenRows = NDArray[np.void]


def pack_tokens(tokens: TokensAppended) -> list[bytes]:
    """Return `BatchRecord.token_planes`."""
    if not tokens.tags:
        return []
    rows = np.empty(len(tokens.tags), TOKEN_ROW)
    rows["tag"] = tokens.tags
    rows["position"] = tokens.positions
    rows["token_id"] = tokens.token_ids
    content = rows.tobytes()
    planes = (content[index :: TOKEN_ROW.itemsize] for index in range(TOKEN_ROW.itemsize))
    return [plane[:1] if plane == plane[:1] * len(plane) else plane for plane in planes]


def pack_logprobs(tokens: TokensAppended) -> dict[int, bytes]:
    """Return `BatchRecord.logprobs`."""
    parts: dict[int, list[bytes]] = {}
    for row, logprobs in tokens.logprobs.items():
        parts.setdefault(tokens.tags[row], []).append(logprobs)
    return {tag: b"".join(items) for tag, items in parts.items()}


def unpack_tokens(planes: list[bytes]) -> TokenRows:
    sizes = [len(plane) for plane in planes]
    row_count = max(sizes, default=0)
    if len(planes) not in (0, TOKEN_ROW.itemsize) or not set(sizes) <= {1, row_count}:
        raise DamagedRecordError(f"a batch record has the invalid plane sizes {sizes}")
    content = bytearray(row_count * TOKEN_ROW.itemsize)
    for index, plane in enumerate(planes):
        content[index :: TOKEN_ROW.itemsize] = plane * row_count if len(plane) == 1 else plane
    return np.frombuffer(content, TOKEN_ROW)


class LogTail:
    def __init__(self) -> None:
        self.frozen = SegmentMap()  # What the running checkpoint has yet to commit.
        self._recent = SegmentMap()  # Follows `frozen`.
        self._ungrouped_rows = bytearray()  # Follows `_recent`.
        self._ungrouped_logprobs: dict[int, bytearray] = {}  # By tag, for those rows.
        self._removed_tags: list[int] = []  # Those that may have ungrouped rows.

    def has_segment(self, tag: int) -> bool:
        """Ungrouped rows do not count."""
        return tag in self.frozen or tag in self._recent

    def apply_records(self, *records: BatchRecord) -> None:
        for record in records:
            self._add_record(record)
        if len(self._ungrouped_rows) > MAX_UNGROUPED_ROW_COUNT * TOKEN_ROW.itemsize:
            self._group_rows()

    def freeze_segments(self) -> None:
        """Start a checkpoint. The previous one has left only sessions without an index record."""
        self._group_rows()
        self.frozen, self._recent = self._recent, SegmentMap()

    def list_segments(self) -> list[Segment]:
        """Return them in the order of their last tokens."""
        self._group_rows()
        return [*self.frozen.values(), *self._recent.values()]

    def copy_segments(self, tags: Iterable[int]) -> SegmentMap:
        self._group_rows()
        copies = SegmentMap()
        for tag in tags:
            for segment in filter(None, (self.frozen.get(tag), self._recent.get(tag))):
                copies[tag].merge_segment(segment)
        return copies

    def _add_record(self, record: BatchRecord) -> None:
        for segment in record.segments:
            self._recent[segment.tag].merge_segment(segment)
        self._ungrouped_rows += unpack_tokens(record.token_planes).tobytes()
        for tag, logprobs in record.logprobs.items():
            self._ungrouped_logprobs.setdefault(tag, bytearray()).extend(logprobs)
        self._removed_tags += record.removed_tags
        for tag in record.removed_tags:
            self.frozen.pop(tag, None)

    def _group_rows(self) -> None:
        if self._ungrouped_rows:
            rows = np.frombuffer(self._ungrouped_rows, TOKEN_ROW)
            self._ungrouped_rows = bytearray()
            order = rows["tag"].argsort(kind="stable")
            tags, positions = rows["tag"][order], rows["position"][order]
            token_ids = rows["token_id"][order].tolist()
            # A run also ends at a gap in the positions, which `merge_segment` then rejects.
            is_run_end = (tags[1:] != tags[:-1]) | (np.diff(positions) != 1)
            starts = [0, *(np.flatnonzero(is_run_end) + 1).tolist()]
            ends = [*starts[1:], len(rows)]
            last_rows = order[np.array(ends) - 1].tolist()
            columns = last_rows, tags[starts].tolist(), positions[starts].tolist(), starts, ends
            for _, tag, position, start, end in sorted(zip(*columns, strict=True)):
                segment = Segment(tag, position - 1, token_ids[start:end])
                if tag in self._ungrouped_logprobs:
                    segment.logprobs = bytes(self._ungrouped_logprobs.pop(tag))
                self._recent[tag].merge_segment(segment)
                self._recent[tag] = self._recent.pop(tag)
        while self._removed_tags:
            self._recent.pop(self._removed_tags.pop(), None)
