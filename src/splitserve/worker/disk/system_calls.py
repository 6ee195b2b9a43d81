"""Linux system calls that `os` lacks."""

import ctypes
from pathlib import Path

_PUNCH_HOLE = 0x03  # FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE
_SYNC_FILE_RANGE_WRITE = 0x02
_LIBC = ctypes.CDLL(None)


def punch_hole(descriptor: int, offset: int, size: int) -> bool:
    """Deallocate a range, which then reads as zeros. Return False if the file system cannot."""
    bounds = ctypes.c_int64(offset), ctypes.c_int64(size)
    return not _LIBC.fallocate(descriptor, _PUNCH_HOLE, *bounds)


def start_write_back(path: Path) -> None:
    """Queue the file's dirty pages for the disk, without waiting for it. This is only a hint."""
    whole_file = ctypes.c_int64(0), ctypes.c_int64(0)
    with path.open("rb", buffering=0) as file:
        _LIBC.sync_file_range(file.fileno(), *whole_file, _SYNC_FILE_RANGE_WRITE)
