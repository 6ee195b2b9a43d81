"""The stored form of one KV pool: a preamble, an index of blocks, and an image of each layer.

An image has one slot per block, laid out like the layer's memory, so loading it needs no copy.
An index entry has a checksum of itself, seeded by the pool's identity, and one of each slot. So no
order of writes is required: after a crash, a torn or missing write only loses that block.
"""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest, xxh3_128_digest

from splitserve.protocol.worker.blocks import BlockHeader
from splitserve.tensor.device import Blocks, KvLayout
from splitserve.tensor.layout import round_up
from splitserve.worker.disk.monitor import DiskMonitor
from splitserve.worker.disk.reader import ALIGNMENT
from splitserve.worker.disk.system_calls import punch_hole
from splitserve.worker.kv.cache import StoredBlock

FILE_PATH = Path("kv", "checkpoint")  # The same for every version, so none is left behind.
FORMAT_VERSION = 2
MIN_FREE_BYTES = 256 * 2**20  # The token log may share the disk, and must not find it full.

_MAGIC = b"splitserve-kv"
_ZEROING_BYTES = 2**20
_PREAMBLE = struct.Struct("<16sI16s")  # Magic, version, and a hash of the handle and the layout.
_ENTRY_CHECKSUM = struct.Struct("<Q")
_ENTRY_HEADER = struct.Struct("120p")  # MessagePack. Each slot's checksum and length follow.


class BlockUpdate(NamedTuple):
    block: int
    stored: StoredBlock | None  # The new entry. Slots that it does not list are erased.
    pages: dict[int, bytes]  # The data of the slots that change, by layer.
    # New KV will soon fill the block, so its erased slots stay allocated. Punching a hole in each
    # layer costs a discard, and then an allocation. See journal/comparison-with-0.1.0.md.
    is_reused: bool = False


def split_runs(blocks: Blocks, max_gap: int = 0) -> Iterator[tuple[int, int]]:
    """Yield the start and the stop of each run of ascending `blocks`."""
    if len(blocks):
        stops = np.flatnonzero(np.diff(blocks) > max_gap + 1)
        starts = blocks[np.append(0, stops + 1)]
        yield from zip(starts.tolist(), (blocks[np.append(stops, -1)] + 1).tolist(), strict=True)


def _hash_pool(handle: str, layout: KvLayout) -> bytes:
    shape = msgspec.structs.asdict(layout)
    cache_types = shape.pop("cache_types")
    return xxh3_128_digest(msgspec.msgpack.encode((handle, shape, *cache_types.get_identity())))


class BlockFile:
    """Except for the getters, methods block and raise `OSError`."""

    def __init__(
        self, descriptor: int, preamble: bytes, layout: KvLayout, path: Path, monitor: DiskMonitor
    ) -> None:
        self.descriptor = descriptor
        self.path = path
        self.page_bytes = layout.page_bytes
        self.slot_lengths = np.zeros((layout.layer_count, layout.block_count), np.int16)
        self._layout = layout
        self._monitor = monitor
        self._seed = xxh3_64_intdigest(preamble)
        self._entry_bytes = _ENTRY_CHECKSUM.size + _ENTRY_HEADER.size + 10 * layout.layer_count
        self._images_offset = round_up(self.get_entry_offset(layout.block_count), ALIGNMENT)
        self._image_bytes = round_up(layout.block_count * self.page_bytes, ALIGNMENT)

    def get_entry_offset(self, block: int) -> int:
        return ALIGNMENT + block * self._entry_bytes

    def get_slot_offset(self, layer: int, block: int) -> int:
        return self._images_offset + layer * self._image_bytes + block * self.page_bytes

    def recover_index(self) -> list[StoredBlock]:
        """Return the valid entries. Erase all other slots, where a crash may have left KV."""
        file_size, entries = os.fstat(self.descriptor).st_size, []
        index_size = min(self.get_entry_offset(self._layout.block_count), file_size) - ALIGNMENT
        with self._monitor.track_read(max(index_size, 0)):
            index = os.pread(self.descriptor, max(index_size, 0), ALIGNMENT)
        for block in range(len(index) // self._entry_bytes):
            packed = index[block * self._entry_bytes : (block + 1) * self._entry_bytes]
            if stored := self._decode_entry(block, packed):
                entries.append(stored)
                self.slot_lengths[:, block] = stored.lengths
        for start, stop in split_runs(np.flatnonzero(~self.slot_lengths.any(axis=0))):
            self._zero_range(self.get_entry_offset(start), self.get_entry_offset(stop))
        for layer, lengths in enumerate(self.slot_lengths):
            if self.get_slot_offset(layer, 0) < file_size:
                self._erase_slots(layer, np.flatnonzero(lengths == 0))
        return entries

    def read_slots(self, layer: int, slots: Sequence[int]) -> list[bytes]:
        """Return unverified pages. It may run beside any other method."""
        with (
            self._monitor.track_read(len(slots) * self.page_bytes, is_sequential=False),
            self.path.open("rb", buffering=0) as file,
        ):
            offsets = (self.get_slot_offset(layer, slot) for slot in slots)
            return [os.pread(file.fileno(), self.page_bytes, offset) for offset in offsets]

    def check_free_space(self, page_count: int) -> None:
        free_bytes = shutil.disk_usage(self.path.parent).free - page_count * self.page_bytes
        if free_bytes < MIN_FREE_BYTES:
            raise OSError(errno.ENOSPC, f"the disk has less than {MIN_FREE_BYTES >> 20} MiB free")

    def write_blocks(self, updates: Sequence[BlockUpdate]) -> None:
        """Apply `updates`, whose blocks ascend."""
        page_count = sum(len(update.pages) for update in updates)
        is_reused = np.array([update.is_reused for update in updates], np.bool_)
        blocks = np.array([update.block for update in updates], np.intp)
        was_used = self.slot_lengths[:, blocks] > 0
        slot_count = page_count + int(np.count_nonzero(was_used & is_reused))
        byte_count = slot_count * self.page_bytes + len(updates) * self._entry_bytes
        with self._monitor.track_write(byte_count):
            if page_count:
                self.check_free_space(page_count)
            for block, stored, pages, _ in updates:
                for layer, data in pages.items():
                    self._write_data(self.get_slot_offset(layer, block), data)
                entry = self._encode_entry(stored) if stored else bytes(self._entry_bytes)
                self._write_data(self.get_entry_offset(block), entry)
                self.slot_lengths[:, block] = stored.lengths if stored else 0
            is_obsolete = was_used & (self.slot_lengths[:, blocks] == 0)
            for layer in np.flatnonzero(is_obsolete.any(axis=1)).tolist():
                self._erase_slots(layer, blocks[is_obsolete[layer] & ~is_reused])
                for block in blocks[is_obsolete[layer] & is_reused].tolist():
                    self._write_data(self.get_slot_offset(layer, block), bytes(self.page_bytes))

    def write_preamble(self, preamble: bytes) -> None:
        self._write_data(0, preamble.ljust(ALIGNMENT, b"\0"))

    def sync_changes(self) -> None:
        """Make the earlier writes durable. It may run beside any other method."""
        with self._monitor.track_write(), self.path.open("rb", buffering=0) as file:
            os.fdatasync(file)
            if not self._monitor.uses_page_cache:
                os.posix_fadvise(file.fileno(), self._images_offset, 0, os.POSIX_FADV_DONTNEED)

    def _encode_entry(self, stored: StoredBlock) -> bytes:
        header = _ENTRY_HEADER.pack(msgspec.msgpack.encode(stored.header))
        checksums, lengths = stored.checksums.astype("<u8"), stored.lengths.astype("<i2")
        body = header + checksums.tobytes() + lengths.tobytes()
        return self._hash_entry(stored.header.block, body) + body

    def _decode_entry(self, block: int, packed: bytes) -> StoredBlock | None:
        body, layer_count = packed[_ENTRY_CHECKSUM.size :], self._layout.layer_count
        if not body[0] or not packed.startswith(self._hash_entry(block, body)):
            return None
        header = msgspec.msgpack.decode(_ENTRY_HEADER.unpack_from(body)[0], type=BlockHeader)
        checksums = np.frombuffer(body, "<u8", layer_count, _ENTRY_HEADER.size)
        return StoredBlock(header, np.frombuffer(body[-2 * layer_count :], "<i2"), checksums)

    def _hash_entry(self, block: int, body: bytes) -> bytes:
        return _ENTRY_CHECKSUM.pack(xxh3_64_intdigest(body, self._seed ^ block))

    def _write_data(self, offset: int, data: bytes) -> None:
        remaining = memoryview(data)
        while remaining:
            size = os.pwrite(self.descriptor, remaining, offset)
            remaining, offset = remaining[size:], offset + size

    def _erase_slots(self, layer: int, blocks: Blocks) -> None:
        for start, stop in split_runs(blocks):
            self._zero_range(self.get_slot_offset(layer, start), self.get_slot_offset(layer, stop))

    def _zero_range(self, start: int, end: int) -> None:
        if punch_hole(self.descriptor, start, end - start):
            return
        for offset in range(start, min(end, os.fstat(self.descriptor).st_size), _ZEROING_BYTES):
            data = os.pread(self.descriptor, min(_ZEROING_BYTES, end - offset), offset)
            if data != (zeros := bytes(len(data))):
                self._write_data(offset, zeros)


class BlockDirectory:
    """The directory of a worker's one block file. Use it, and its file, from one thread."""

    def __init__(self, directory: Path, monitor: DiskMonitor) -> None:
        self.path = directory / FILE_PATH
        self._monitor = monitor
        self._directory_descriptor: int | None = None
        self._file: BlockFile | None = None

    def open_file(self, handle: str, layout: KvLayout) -> BlockFile:
        """Open the file of this pool. Any other file is replaced by an empty one."""
        self._close_file()
        self._lock_directory()
        pool_digest = _hash_pool(handle, layout)
        preamble = _PREAMBLE.pack(_MAGIC, FORMAT_VERSION, pool_digest)
        is_reusable = self._has_preamble(preamble)
        if not is_reusable:
            self.path.unlink(missing_ok=True)
        descriptor = os.open(self.path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        self._file = BlockFile(descriptor, preamble, layout, self.path, self._monitor)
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
