"""The values stored in etcd: a format version, a checksum and a MessagePack body."""

import struct
from typing import TypeVar

import msgspec
import xxhash

from splitserve.errors import UserError
from splitserve.protocol.session import FinishReason, SessionRequest
from splitserve.tokenlog.keys import DIGEST_SIZE

FORMAT_VERSION = 1
_PREFIX = struct.Struct("<BQ")


class DamagedRecordError(UserError):
    """A stored record is missing, corrupt or of an unsupported format version."""


class Record(msgspec.Struct, array_like=True, gc=False):
    pass


class LeaderRecord(Record):
    """Every transaction compares and replaces this record, which never has the same value twice."""

    cluster_id: str
    node_name: str
    nonce: int  # Distinguishes candidates that have the same name.
    epoch: int
    sequence: int  # Counts the transactions of all terms.


class StateRecord(Record):
    cluster_state: bytes


class Segment(Record, omit_defaults=True):
    """Consecutive generated tokens of one session, and its finish reason if it ends with them."""

    tag: int
    start: int = 0  # The number of tokens before `token_ids`. Meaningless if that is empty.
    token_ids: list[int] = []
    finish_reason: FinishReason | None = None
    logprobs: bytes = b""  # The same number of bytes for each token.

    @property
    def end(self) -> int:
        return self.start + len(self.token_ids)

    def extend_tokens(self, start: int, token_ids: list[int]) -> None:
        """Add `token_ids`, which may repeat tokens of this segment but not contradict them."""
        if not self.token_ids:
            self.start = start
        offset = start - self.start
        overlap = self.token_ids[offset : offset + len(token_ids)]
        if not 0 <= offset <= len(self.token_ids) or overlap != token_ids[: len(overlap)]:
            raise DamagedRecordError(
                f"session tag {self.tag}: the tokens after position {start} do not continue "
                f"those at positions {self.start + 1} to {self.end}"
            )
        self.token_ids += token_ids[len(overlap) :]

    def slice_tokens(self, offset: int, max_count: int) -> "Segment":
        """Return up to `max_count` tokens of a non-empty segment, from index `offset`."""
        size, end = len(self.logprobs) // len(self.token_ids), offset + max_count
        reason = self.finish_reason if end >= len(self.token_ids) else None
        logprobs = self.logprobs[offset * size : end * size]
        return Segment(self.tag, self.start + offset, self.token_ids[offset:end], reason, logprobs)

    def merge_segment(self, later: "Segment") -> None:
        if later.start == self.start + len(self.token_ids):
            self.token_ids += later.token_ids
            self.logprobs += later.logprobs
        elif later.token_ids:
            overlap_count = self.end - later.start if self.token_ids else 0
            self.extend_tokens(later.start, later.token_ids)
            if later.logprobs:
                self.logprobs += later.slice_tokens(overlap_count, len(later.token_ids)).logprobs
        self.finish_reason = self.finish_reason or later.finish_reason


class SegmentMap(dict[int, Segment]):
    """Segments by tag. Indexing creates an empty segment, as `defaultdict` would."""

    def __missing__(self, tag: int) -> Segment:
        return self.setdefault(tag, Segment(tag))


class BatchRecord(Record, omit_defaults=True):
    """What one transaction generated, for all sessions. A checkpoint replaces it with segments."""

    segments: list[Segment]  # The finish reasons.
    removed_tags: list[int]
    # Plane `i` has byte `i` of each `TOKEN_ROW`, or one byte if that is the same in all rows.
    # etcd's JSON interface is slow per byte, and most planes are constant.
    token_planes: list[bytes] = []
    logprobs: dict[int, bytes] = {}  # By tag: those of all of the session's rows.


class HeaderRecord(Record):
    request: SessionRequest  # With an empty prompt.
    cached_token_count: int


class IndexRecord(Record):
    """What is needed to expire and delete a session."""

    tag: int
    id_digest: bytes
    chunk_digests: bytes  # Concatenated, in prompt order.
    write_time: float  # Unix time of the opening or of the last checkpoint.

    def split_digests(self) -> list[bytes]:
        offsets = range(0, len(self.chunk_digests), DIGEST_SIZE)
        return [self.chunk_digests[offset : offset + DIGEST_SIZE] for offset in offsets]


class ChunkRecord(Record):
    """Plane `i` has byte `i` of each int32 token id. Trailing all-zero planes are omitted."""

    planes: list[bytes]


RecordT = TypeVar("RecordT", bound=Record)


def encode_record(key: bytes, record: Record) -> bytes:
    body = msgspec.msgpack.encode(record)
    return _PREFIX.pack(FORMAT_VERSION, _compute_checksum(key, body)) + body


def decode_record(key: bytes, value: bytes, record_type: type[RecordT]) -> RecordT:
    try:
        version, checksum = _PREFIX.unpack_from(value)
        body = value[_PREFIX.size :]
        if version != FORMAT_VERSION:
            problem = f"has format version {version}, but this release reads {FORMAT_VERSION}"
        elif checksum != _compute_checksum(key, body):
            problem = "has a wrong checksum"
        else:
            return msgspec.msgpack.decode(body, type=record_type)
    except (struct.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        problem = f"is not a valid {record_type.__name__}"
    raise DamagedRecordError(f"token log record {key.decode(errors='replace')} {problem}")


def _compute_checksum(key: bytes, body: bytes) -> int:
    """The checksum covers `key`, so that a valid value under another key is rejected."""
    return xxhash.xxh3_64_intdigest(body, seed=xxhash.xxh3_64_intdigest(key))
