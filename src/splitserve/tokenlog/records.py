"""The stored values: a format version, a checksum and a MessagePack body."""

import struct
from typing import TypeVar

import msgspec
import xxhash

from splitserve.errors import UserError
from splitserve.protocol.session import FinishReason, SessionRequest
from splitserve.tokenlog.keys import DIGEST_SIZE

FORMAT_VERSION = 2
READABLE_VERSIONS = (1, 2)  # Version 1 lacks the fields that have defaults in two records.
_PREFIX = struct.Struct("<BQ")


class DamagedRecordError(UserError):
    """A stored record is missing, corrupt or of an unsupported format version."""


class Record(msgspec.Struct, array_like=True, gc=False):
    pass


class LeaderRecord(Record):
    """Every transaction replaces this record."""

    cluster_id: str
    node_name: str
    nonce: int  # Distinguishes candidates that have the same name.
    epoch: int
    sequence: int  # Counts the transactions of all terms.
    # Seconds that the log has been in service. Only monotonic clocks advance it, never faster than
    # real time, so no wall clock affects a session's age.
    log_time: float = 0.0
    retention_s: float | None = None  # Lets another cluster expire this one's sessions.
    is_collector: bool = False  # The leader only expires sessions, and yields to any coordinator.
    predecessor: tuple[int, int] | None = None  # The nonce and last sequence of the previous term.

    def is_descendant_of(self, earlier: "LeaderRecord") -> bool:
        """Return whether `earlier` is known to be in this record's history.

        A log that is restored from a backup reuses epochs, sequences and tags, but no nonce.
        """
        terms = filter(None, [(self.nonce, self.sequence), self.predecessor])
        return any(nonce == earlier.nonce and last >= earlier.sequence for nonce, last in terms)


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
    """What is needed to expire and delete a session, and to account for its size."""

    tag: int
    id_digest: bytes
    chunk_digests: bytes  # Concatenated, in prompt order.
    write_time: float  # Log time of the opening or of the last checkpoint.
    tenant: str | None = None
    header_size: int = 0
    prompt_length: int = 0
    logprob_size: int = 0  # Bytes per generated token.
    token_count: int = 0  # Generated tokens, as of the last checkpoint.
    remaining_token_count: int = 0  # The most that can follow those.
    user_hash: int = 0

    def record_checkpoint(self, segment: Segment, log_time: float) -> None:
        self.write_time = log_time
        if segment.token_ids:
            new_token_count, self.token_count = segment.end - self.token_count, segment.end
            self.remaining_token_count = max(self.remaining_token_count - new_token_count, 0)
        if segment.finish_reason:
            self.remaining_token_count = 0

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


def verify_record(key: bytes, value: bytes) -> int:
    """Return the format version of an intact `value`, or raise `DamagedRecordError`."""
    if len(value) < _PREFIX.size:
        raise _create_error(key, f"has only {len(value)} bytes")
    version, checksum = _PREFIX.unpack_from(value)
    if version not in READABLE_VERSIONS:
        raise _create_error(
            key, f"has format version {version}, but this release reads up to {FORMAT_VERSION}"
        )
    if checksum != _compute_checksum(key, value[_PREFIX.size :], version):
        raise _create_error(key, "has a wrong checksum")
    return int(version)


def decode_record(key: bytes, value: bytes, record_type: type[RecordT]) -> RecordT:
    version = verify_record(key, value)
    try:
        record = msgspec.msgpack.decode(value[_PREFIX.size :], type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        raise _create_error(key, f"is not a valid {record_type.__name__}") from None
    if version == 1 and isinstance(record, IndexRecord):
        # Its Unix time may come from a wrong clock. Log time 0 is the moment of the upgrade.
        record.write_time = 0.0
    return record


def _create_error(key: bytes, problem: str) -> DamagedRecordError:
    return DamagedRecordError(f"token log record {key.decode(errors='replace')} {problem}")


def _compute_checksum(key: bytes, body: bytes, version: int = FORMAT_VERSION) -> int:
    """Covers `key` and `version`, so that a valid body under another one is rejected."""
    return xxhash.xxh3_64_intdigest(body, seed=xxhash.xxh3_64_intdigest(key, seed=version - 1))
