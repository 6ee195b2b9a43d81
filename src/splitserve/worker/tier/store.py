"""The files of the disk tier: one for each block, and one for each session's chain of blocks.

A block exists while a chain lists it. Each page has a checksum that is seeded by its key and its
layer, so no write needs an order or a sync: a torn, misplaced or missing file is a cache miss.
"""

import contextlib
import re
import shutil
from collections import Counter, deque
from collections.abc import Iterable, Mapping, Sequence
from itertools import takewhile
from pathlib import Path

from xxhash import xxh3_64_digest, xxh3_64_intdigest, xxh3_128_hexdigest

from splitserve.protocol.worker.tier import BLOCK_KEY_SIZE
from splitserve.worker.disk.monitor import DiskMonitor
from splitserve.worker.disk.system_calls import start_write_back

TIER_DIRECTORY = "kv-tier"  # The same for every version, so none is left behind.
FORMAT_VERSION = 1
MIN_FREE_BYTES = 2 * 2**30  # The block store and a log node need the disk more.
MAX_ERASED_TAGS = 4096
_CHECKSUM_SIZE = 8
_CHAIN_SUFFIX = ".chain"
_PARTIAL_NAME = "partial"
_BLOCK_NAME = re.compile(r"((?:[0-9a-f]{2})+)\.([1-9a-f][0-9a-f]*)")  # The key and the layer mask.

Pages = Mapping[int, bytes]  # The pages of one block, by layer.


class ChainStore:
    """Use it from one thread. Methods block and raise `OSError`."""

    def __init__(self, directory: Path, size_limit: int, monitor: DiskMonitor) -> None:
        self.size_limit = size_limit
        self.monitor = monitor
        self._root = self._path = directory / TIER_DIRECTORY
        self._is_open = False
        self._record_bytes = 0  # Of a checksum and its page.
        self._page_count = 0
        self._chains: dict[int, Sequence[bytes]] = {}  # Keys by tag, least recently saved first.
        self._reference_counts: Counter[bytes] = Counter()
        self._layer_masks: dict[bytes, int] = {}  # By key. The mask is part of the file's name.
        self._erased_tags: deque[int] = deque(maxlen=MAX_ERASED_TAGS)  # They refuse a late save.

    def select_pool(self, handle: str, page_bytes: int) -> None:
        """Switch to the files of one KV pool.

        The next access reads this pool's index, and deletes the files of any other pool.
        """
        name = xxh3_128_hexdigest(f"{FORMAT_VERSION} {page_bytes} {handle}".encode())
        self._path, self._record_bytes = self._root / name, _CHECKSUM_SIZE + page_bytes
        self._is_open = False

    def delete_files(self) -> None:
        self._is_open = False
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self._root)

    def list_tags(self) -> list[int]:
        self._open_directory()
        return list(self._chains)

    def may_have_block(self, key: bytes) -> bool:
        """Return False if `key` is known to be absent. It does no I/O, and is thread-safe."""
        return not self._is_open or key in self._layer_masks

    def has_block(self, key: bytes) -> bool:
        self._open_directory()
        return key in self._layer_masks

    def add_chain(self, tag: int, keys: Sequence[bytes]) -> list[list[int]]:
        """Make `keys` the chain of `tag`, unless it has them. Return their stored layers."""
        self._open_directory()
        if tag not in self._erased_tags and keys != self._chains.get(tag, [])[: len(keys)]:
            self._write_file(self._get_chain_path(tag), b"".join(keys))
            previous_keys = self._chains.pop(tag, ())
            self._index_chain(tag, keys)
            self._release_blocks(previous_keys)
        return [self._list_layers(key) for key in keys]

    def erase_chains(self, tags: Sequence[int]) -> None:
        self._erased_tags.extend(tags)
        self._open_directory()
        for tag in self._chains.keys() & tags:
            self._remove_chain(tag)

    def write_block(self, key: bytes, pages: Pages) -> None:
        """Replace a block of a chain. The oldest chains make room, including that one if needed."""
        self._open_directory()
        self._remove_block(key)
        while key in self._reference_counts and not self._has_room(len(pages)):
            self._remove_chain(next(iter(self._chains)))
        if key in self._reference_counts:
            mask, items = sum(1 << layer for layer in pages), sorted(pages.items())
            parts = (part for layer, page in items for part in (_hash_page(key, layer, page), page))
            self._write_file(self._get_block_path(key, mask), b"".join(parts))
            self._index_block(key, mask)

    def read_blocks(self, keys: Iterable[bytes]) -> list[Pages]:
        """Return the blocks before the first one that is missing or damaged."""
        self._open_directory()
        stored_keys = list(takewhile(self._layer_masks.__contains__, keys))
        if not stored_keys:
            return []
        page_count = sum(self._layer_masks[key].bit_count() for key in stored_keys)
        with self.monitor.track_read(page_count * self._record_bytes, is_sequential=False):
            return list(takewhile(bool, map(self._read_block, stored_keys)))

    def discard_index(self) -> None:
        """Have the next access rebuild the index, which an `OSError` may have left outdated."""
        self._is_open = False

    def _open_directory(self) -> None:
        if self._is_open:
            return
        self._root.mkdir(mode=0o700, exist_ok=True)
        for path in set(self._root.iterdir()) - {self._path}:
            shutil.rmtree(path)
        self._path.mkdir(exist_ok=True)
        self._chains, self._reference_counts, self._layer_masks = {}, Counter(), {}
        self._page_count = 0
        chain_paths = set(self._path.glob(f"{'[0-9a-f]' * 16}{_CHAIN_SUFFIX}"))
        for path in sorted(chain_paths):  # Tags ascend with time.
            self._index_chain(int(path.stem, 16), _split_data(path.read_bytes(), BLOCK_KEY_SIZE))
        for path in sorted(set(self._path.iterdir()) - chain_paths):
            match = _BLOCK_NAME.fullmatch(path.name)
            key = bytes.fromhex(match[1]) if match else b""
            if match and key in self._reference_counts and key not in self._layer_masks:
                self._index_block(key, int(match[2], 16))
            else:
                path.unlink()
        self._is_open = True

    def _index_chain(self, tag: int, keys: Sequence[bytes]) -> None:
        self._chains[tag] = keys
        self._reference_counts.update(keys)

    def _index_block(self, key: bytes, layer_mask: int) -> None:
        self._layer_masks[key] = layer_mask
        self._page_count += layer_mask.bit_count()

    def _has_room(self, page_count: int) -> bool:
        """Return whether the tier may grow.

        The tier leaves as much of the disk free as it uses.
        """
        free_bytes = shutil.disk_usage(self._path).free - page_count * self._record_bytes
        used_bytes = (self._page_count + page_count) * self._record_bytes
        return used_bytes <= min(self.size_limit, free_bytes) and free_bytes >= MIN_FREE_BYTES

    def _read_block(self, key: bytes) -> Pages:
        """Return no pages if any is damaged."""
        data, pages = self._get_block_path(key, self._layer_masks[key]).read_bytes(), {}
        for index, layer in enumerate(self._list_layers(key)):
            start = index * self._record_bytes
            pages[layer] = data[start + _CHECKSUM_SIZE : start + self._record_bytes]
            if not data.startswith(_hash_page(key, layer, pages[layer]), start):
                self.monitor.record_problem("KV on the disk was damaged, and has been discarded")
                self._remove_block(key)
                return {}
        return pages

    def _write_file(self, path: Path, data: bytes) -> None:
        """Replace `path` atomically. After a crash, `_open_directory` deletes the partial file."""
        partial_path = self._path / _PARTIAL_NAME
        with self.monitor.track_write(len(data)):
            try:
                partial_path.write_bytes(data)
                # Linux would write 30 s of files at once, and delay a log node's sync on this disk.
                start_write_back(partial_path)
                partial_path.replace(path)
            except OSError:
                partial_path.unlink(missing_ok=True)
                raise

    def _remove_chain(self, tag: int) -> None:
        self._get_chain_path(tag).unlink(missing_ok=True)
        self._release_blocks(self._chains.pop(tag))

    def _release_blocks(self, keys: Iterable[bytes]) -> None:
        for key in keys:
            self._reference_counts[key] -= 1
            if not self._reference_counts[key]:
                del self._reference_counts[key]
                self._remove_block(key)

    def _remove_block(self, key: bytes) -> None:
        if mask := self._layer_masks.pop(key, 0):
            self._page_count -= mask.bit_count()
            self._get_block_path(key, mask).unlink(missing_ok=True)

    def _list_layers(self, key: bytes) -> list[int]:
        mask = self._layer_masks.get(key, 0)
        return [layer for layer in range(mask.bit_length()) if mask >> layer & 1]

    def _get_chain_path(self, tag: int) -> Path:
        return self._path / f"{tag:016x}{_CHAIN_SUFFIX}"

    def _get_block_path(self, key: bytes, layer_mask: int) -> Path:
        return self._path / f"{key.hex()}.{layer_mask:x}"


def _hash_page(key: bytes, layer: int, page: bytes) -> bytes:
    return xxh3_64_digest(page, xxh3_64_intdigest(key, layer))


def _split_data(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]
