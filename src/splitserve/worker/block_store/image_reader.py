"""Reads and verifies the stored pages of one layer, at the rate of the disk."""

import asyncio
from concurrent.futures import Future
from functools import partial
from itertools import chain

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from splitserve.tensor.device import Blocks
from splitserve.tensor.layout import round_up
from splitserve.worker.block_store.file import BlockFile, split_runs
from splitserve.worker.disk.reader import ALIGNMENT, DiskReader

MAX_GAP_BYTES = 8 * 2**10  # Reading this much between two pages is cheaper than another request.


def count_aligned_pages(page_bytes: int, byte_count: int) -> int:
    """Return how many pages make about `byte_count` bytes, and a multiple of `ALIGNMENT`."""
    min_aligned_count = ALIGNMENT // int(np.gcd(page_bytes, ALIGNMENT))
    return round_up(max(byte_count // page_bytes, 1), min_aligned_count)


class ImageReader:
    """Fills `target`, which holds the pages from `first_block` on. That page must be aligned."""

    def __init__(
        self,
        disk: DiskReader,
        file: BlockFile,
        layer: int,
        target: memoryview,
        first_block: int = 0,
    ) -> None:
        self._disk = disk
        self._file = file
        self._target = target
        self._first_block = first_block
        self._file_offset = file.get_slot_offset(layer, first_block)

    async def read_pages(self, blocks: Blocks, checksums: NDArray[np.uint64]) -> Blocks:
        """Return those of ascending `blocks` that do not match their checksums.

        Their pages are zeroed, like all others that a read covers. Raises `OSError`.
        """
        indices = blocks - self._first_block
        job_indices = indices // count_aligned_pages(self._file.page_bytes, self._disk.job_bytes)
        cuts = np.flatnonzero(np.diff(job_indices)) + 1
        parts = zip(np.split(indices, cuts), np.split(checksums, cuts), strict=True)
        checks = await self._disk.run_jobs(partial(self._read_part, *part) for part in parts)
        results = await asyncio.gather(*map(asyncio.wrap_future, checks))
        return np.fromiter(chain.from_iterable(results), np.intp) + self._first_block

    def _read_part(self, indices: Blocks, checksums: NDArray[np.uint64]) -> Future[list[int]]:
        size, extents, unverified = self._file.page_bytes, [], set[int]()
        for start_index, stop_index in split_runs(indices, MAX_GAP_BYTES // size):
            start = start_index * size // ALIGNMENT * ALIGNMENT
            end = min(round_up(stop_index * size, ALIGNMENT), len(self._target))
            extents.append((self._file_offset + start, self._target[start:end]))
            unverified.update(range(start // size, -(-end // size)))
        self._disk.read_extents(self._file.path, extents)
        return self._disk.checksum_thread.submit(self._verify_part, indices, checksums, unverified)

    def _verify_part(
        self, indices: Blocks, checksums: NDArray[np.uint64], unverified: set[int]
    ) -> list[int]:
        for index, checksum in zip(indices.tolist(), checksums.tolist(), strict=True):
            if xxh3_64_intdigest(self._get_page(index)) == checksum:
                unverified.remove(index)
        for index in unverified:
            self._get_page(index)[:] = bytes(self._file.page_bytes)
        return list(unverified.intersection(indices.tolist()))

    def _get_page(self, index: int) -> memoryview:
        return self._target[index * self._file.page_bytes : (index + 1) * self._file.page_bytes]
