"""Finds records and storage structures in a log node's directory, and flips bits in them."""

import mmap
import re
import struct
from pathlib import Path
from typing import NamedTuple

DATABASE_PATH = "etcd/member/snap/db"
PAGE_HEADER = struct.Struct("<QHHI")  # bbolt: page id, flags, element count, overflow count.
BRANCH_PAGE, LEAF_PAGE = 1, 2


class Region(NamedTuple):
    path: Path
    offset: int
    size: int


def find_pattern(directory, pattern):
    """Return every match in the database, which can hold several copies of a record."""
    path = directory / DATABASE_PATH
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return []
    return [Region(path, match.start(), len(match[0])) for match in re.finditer(pattern, content)]


def find_page_headers(directory):
    path = directory / DATABASE_PATH
    content, regions = path.read_bytes(), []
    for index, offset in enumerate(range(0, len(content), mmap.PAGESIZE)):
        page_id, flags, _, _ = PAGE_HEADER.unpack_from(content, offset)
        if page_id == index and flags in (BRANCH_PAGE, LEAF_PAGE):
            regions.append(Region(path, offset, PAGE_HEADER.size))
    return regions


def find_write_ahead_log(directory):
    paths = sorted(directory.glob("etcd/member/wal/*.wal"))
    return [Region(path, 0, len(path.read_bytes().rstrip(b"\0"))) for path in paths]


STRUCTURES = {"page_header": find_page_headers, "write_ahead_log": find_write_ahead_log}


def flip_bit(regions, generator):
    """Flip the same bit of each region, in place, so that a running node sees it too."""
    byte_index, bit_index = divmod(generator.randrange(8 * regions[0].size), 8)
    for region in regions:
        with region.path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as content:
            content[region.offset + byte_index] ^= 1 << bit_index
