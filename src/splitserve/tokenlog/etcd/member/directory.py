"""etcd's files in a log node's directory, and the position of the Raft log in them.

The position comes from etcd's write-ahead log (WAL) files. Starting etcd to ask for it is unsafe,
because a running member dials its peers and votes.
"""

import os
import shutil
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PEER_CA_NAME = "peer-ca.pem"
_FRAME_HEADER = struct.Struct("<Q")
_ENTRY_RECORD = 2
_SNAPSHOT_RECORD = 5


class LogPosition(NamedTuple):
    """The last entry of a Raft log. Tuple order is Raft's "more up to date" order."""

    term: int
    entry_index: int


class MemberDirectory:
    def __init__(self, path: Path, descriptor: int) -> None:
        self.data_path = path.absolute() / "etcd"
        self._peer_ca_path = path / PEER_CA_NAME
        self._previous_path = path / "etcd.previous"
        self._learner_marker = path / "learner"
        self._descriptor = descriptor

    def is_empty(self) -> bool:
        return not (self._previous_path.exists() or any(self.data_path.glob("member/wal/*.wal")))

    def has_data(self) -> bool:
        """Return whether the directory holds any of a member's data.

        A database without its WAL cannot start a member, but still holds the records.
        """
        return not self.is_empty() or self.get_database_size() > 0

    def list_paths(self) -> list[Path]:
        paths = self._peer_ca_path, self._previous_path, self.data_path, self._learner_marker
        return [path for path in paths if path.exists()]

    def delete_files(self) -> None:
        for path in self.list_paths():
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()

    def get_database_size(self) -> int:
        try:
            return (self.data_path / "member/snap/db").stat().st_size
        except FileNotFoundError:
            return 0

    def has_snapshot(self) -> bool:
        return any(self.data_path.glob("member/snap/*.snap"))

    def reset_as_learner(self) -> None:
        """Empty the data directory. A voter's data is kept until `delete_previous_data`."""
        if self.data_path.exists() and not self._learner_marker.exists():
            self.delete_previous_data()
            self.data_path.rename(self._previous_path)
            os.fsync(self._descriptor)
        self._learner_marker.touch()
        os.fsync(self._descriptor)
        if self.data_path.exists():
            shutil.rmtree(self.data_path)

    def delete_previous_data(self) -> None:
        if self._previous_path.exists():
            shutil.rmtree(self._previous_path)

    def restore_previous_data(self) -> None:
        """Undo a rejoin that ended before this member became a voter."""
        if self._previous_path.exists() and self.read_position() is None:
            if self.data_path.exists():
                shutil.rmtree(self.data_path)
            self.mark_as_voter()
            self._previous_path.rename(self.data_path)
            os.fsync(self._descriptor)

    def mark_as_voter(self) -> None:
        self._learner_marker.unlink(missing_ok=True)
        os.fsync(self._descriptor)

    def read_term(self) -> int:
        position = self.read_position()
        return position.term if position else 0

    def read_position(self) -> LogPosition | None:
        """Return None unless the directory holds a voter's readable log."""
        if self._learner_marker.exists():
            return None
        try:
            return max(_read_last_positions(self.data_path / "member" / "wal"), default=None)
        except OSError:
            return None


def _read_last_positions(wal_directory: Path) -> Iterator[LogPosition]:
    """Yield the positions of the last entry and of the snapshots recorded after it."""
    for path in sorted(wal_directory.glob("*.wal"), reverse=True):
        for frame in reversed(_split_frames(path.read_bytes())):
            record, payload = _parse_integer_fields(frame)
            fields, _ = _parse_integer_fields(payload)
            if record.get(1) == _SNAPSHOT_RECORD and fields.keys() >= {1, 2}:
                yield LogPosition(term=fields[2], entry_index=fields[1])
            elif record.get(1) == _ENTRY_RECORD and fields.keys() >= {2, 3}:
                yield LogPosition(term=fields[2], entry_index=fields[3])
                return


def _split_frames(segment: bytes) -> list[bytes]:
    """Split a WAL file into its frames.

    A frame header has the length in bits 0 to 55, and the padding length in bits 56 to 58.
    """
    frames = []
    offset = 0
    while (start := offset + _FRAME_HEADER.size) <= len(segment):
        (header,) = _FRAME_HEADER.unpack_from(segment, offset)
        end = start + header % 2**56
        if header == 0 or end > len(segment):  # Preallocated space, or a torn write.
            break
        frames.append(segment[start:end])
        offset = end + (header >> 56 & 7)
    return frames


def _parse_integer_fields(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf message's leading varint fields by number, and the next field's bytes."""
    fields: dict[int, int] = {}
    offset = 0
    while offset < len(message):
        key, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        if key & 7:
            return fields, message[offset : offset + value]
        fields[key >> 3] = value
    return fields, b""


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    """Return the value and the next offset. A truncated varint has the value 0."""
    value = 0
    for index, byte in enumerate(message[offset : offset + 10]):
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    return 0, len(message)
