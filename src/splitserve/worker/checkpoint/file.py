"""The stored form of one KV pool's full blocks: a preamble, an index and one slot per block.

An index entry has a checksum of itself, seeded by the pool's identity, and one of its slot. So no
order of writes is required: after a crash, a torn or missing write only loses that block.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import shutil
import struct
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from splitserve.tensor.device import KvLayout
from splitserve.tensor.layout import round_up
from splitserve.worker.kv.blocks import SealedBlock

CHECKPOINT_PATH = Path("kv", "checkpoint")  # The same for every version, so none is left behind.
FORMAT_VERSION = 2
MIN_FREE_BYTES = 256 * 2**20  # The token log may share the disk, and must not find it full.

_MAGIC = b"splitserve-kv"
_PAGE_BYTES = 4096
_ZEROING_BYTES = 2**20
_PREAMBLE = struct.Struct("<16sI16s")  # Magic, version, and a hash of the handle and the layout.
_ENTRY = struct.Struct("<Q120p")  # A checksum, and a `SealedBlock` in MessagePack.
_PUNCH_HOLE = 0x03  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_LIBC = ctypes.CDLL(None)


class CheckpointFile:
    """Methods block, and raise `OSError`."""

    def __init__(self, descriptor: int, preamble: bytes, layout: KvLayout, path: Path) -> None:
        self.descriptor = descriptor
        self._path = path
        self._seed = xxh3_64_intdigest(preamble)
        self._block_count = layout.block_count
        self._block_bytes = layout.block_size * layout.token_bytes
        self._slot_bytes = round_up(self._block_bytes, _PAGE_BYTES)
        self._slots_offset = round_up(self.get_entry_offset(layout.block_count), _PAGE_BYTES)

    def get_entry_offset(self, block: int) -> int:
        return _PAGE_BYTES + block * _ENTRY.size

    def get_slot_offset(self, block: int) -> int:
        return self._slots_offset + block * self._slot_bytes

    def recover_index(self) -> list[SealedBlock]:
        """Return the valid entries. Erase all other slots, where a crash may have left KV."""
        index = os.pread(self.descriptor, self._block_count * _ENTRY.size, _PAGE_BYTES)
        entries, unused_start = [], 0
        for block in range(len(index) // _ENTRY.size):
            checksum, encoded = _ENTRY.unpack_from(index, block * _ENTRY.size)
            if encoded and checksum == self._hash_entry(block, encoded):
                entries.append(msgspec.msgpack.decode(encoded, type=SealedBlock))
                self._erase_slots(unused_start, block)
                unused_start = block + 1
        self._erase_slots(unused_start, self._block_count)
        return entries

    def read_blocks(self, entries: Iterable[SealedBlock]) -> list[tuple[SealedBlock, bytes]]:
        """Return the blocks whose data matches their checksum."""
        blocks = []
        for entry in entries:
            offset = self.get_slot_offset(entry.header.block)
            data = os.pread(self.descriptor, self._block_bytes, offset)
            if xxh3_64_intdigest(data) == entry.checksum:
                blocks.append((entry, data))
        return blocks

    def check_free_space(self, block_count: int) -> None:
        free_bytes = shutil.disk_usage(self._path.parent).free - block_count * self._slot_bytes
        if free_bytes < MIN_FREE_BYTES:
            raise OSError(errno.ENOSPC, f"the disk has less than {MIN_FREE_BYTES >> 20} MiB free")

    def write_blocks(self, blocks: Sequence[tuple[SealedBlock, list[bytes]]]) -> None:
        self.check_free_space(len(blocks))
        for entry, chunks in blocks:
            block, encoded = entry.header.block, msgspec.msgpack.encode(entry)
            self._write_chunks(self.get_slot_offset(block), chunks)
            packed = _ENTRY.pack(self._hash_entry(block, encoded), encoded)
            self._write_chunks(self.get_entry_offset(block), [packed])

    def write_preamble(self, preamble: bytes) -> None:
        self._write_chunks(0, [preamble.ljust(_PAGE_BYTES, b"\0")])

    def erase_blocks(self, blocks: Iterable[int]) -> None:
        for block in blocks:
            self._erase_slots(block, block + 1)

    def sync_changes(self) -> None:
        os.fdatasync(self.descriptor)
        # Only a restart reads the slots, so they need not occupy the page cache.
        os.posix_fadvise(self.descriptor, self._slots_offset, 0, os.POSIX_FADV_DONTNEED)

    def _hash_entry(self, block: int, encoded: bytes) -> int:
        return xxh3_64_intdigest(encoded, self._seed ^ block)

    def _write_chunks(self, offset: int, chunks: Iterable[bytes]) -> None:
        for chunk in chunks:
            remaining = memoryview(chunk)
            while remaining:
                size = os.pwrite(self.descriptor, remaining, offset)
                remaining, offset = remaining[size:], offset + size

    def _erase_slots(self, start_block: int, end_block: int) -> None:
        if start_block < end_block:
            for get_offset in (self.get_entry_offset, self.get_slot_offset):
                self._zero_range(get_offset(start_block), get_offset(end_block))

    def _zero_range(self, start: int, end: int) -> None:
        if _punch_hole(self.descriptor, start, end - start):
            return
        for offset in range(start, min(end, os.fstat(self.descriptor).st_size), _ZEROING_BYTES):
            data = os.pread(self.descriptor, min(_ZEROING_BYTES, end - offset), offset)
            if data != (zeros := bytes(len(data))):
                self._write_chunks(offset, [zeros])


class CheckpointStore:
    """The one checkpoint in a worker's directory. Use it, and its file, from one thread."""

    def __init__(self, directory: Path) -> None:
        self.path = directory / CHECKPOINT_PATH
        self._directory_descriptor: int | None = None
        self._file: CheckpointFile | None = None

    def open_file(self, handle: str, layout: KvLayout) -> CheckpointFile:
        """Open the checkpoint of this pool. Any other file is replaced by an empty checkpoint."""
        self._close_file()
        self._lock_directory()
        pool_digest = xxh3_128_digest(msgspec.msgpack.encode((handle, layout)))
        preamble = _PREAMBLE.pack(_MAGIC, FORMAT_VERSION, pool_digest)
        is_reusable = self._has_preamble(preamble)
        if not is_reusable:
            self.path.unlink(missing_ok=True)
        descriptor = os.open(self.path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        self._file = CheckpointFile(descriptor, preamble, layout, self.path)
        os.fchmod(descriptor, 0o600)
        if not is_reusable:
            self._file.write_preamble(preamble)
        return self._file

    def delete_file(self) -> None:
        self._close_file()
        if self.path.exists():
            self._lock_directory()
            self.path.unlink()
            self.sync_directory()

    def sync_directory(self) -> None:
        os.fsync(self._lock_directory())

    def close(self) -> None:
        self._close_file()
        if self._directory_descriptor is not None:
            os.close(self._directory_descriptor)
            self._directory_descriptor = None

    def _close_file(self) -> None:
        file, self._file = self._file, None
        if file:
            os.close(file.descriptor)

    def _has_preamble(self, preamble: bytes) -> bool:
        if self.path.is_file() and not self.path.is_symlink():
            with contextlib.suppress(OSError), self.path.open("rb") as file:
                return file.read(len(preamble)) == preamble
        return False

    def _lock_directory(self) -> int:
        if self._directory_descriptor is None:
            self.path.parent.mkdir(mode=0o700, exist_ok=True)
            descriptor = os.open(self.path.parent, os.O_RDONLY | os.O_DIRECTORY)
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except OSError as error:
                os.close(descriptor)
                raise OSError(error.errno, "cannot lock it; is --dir shared?") from error
            self._directory_descriptor = descriptor
        return self._directory_descriptor


def _punch_hole(descriptor: int, offset: int, size: int) -> bool:
    """Deallocate a range, which then reads as zeros. Return False if the file system cannot."""
    bounds = ctypes.c_int64(offset), ctypes.c_int64(size)
    return not _LIBC.fallocate(descriptor, _PUNCH_HOLE, *bounds)
