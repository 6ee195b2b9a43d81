"""Estimates how much of a sequence a group has cached.

The estimate only chooses a group. The group compares tokens, so a wrong one costs only time.
"""

import bisect
from collections import OrderedDict

from xxhash import xxh3_64_intdigest

from splitserve.scheduler.sequence import Sequence


def hash_prefixes(sequence: Sequence, block_size: int) -> list[int]:
    """Return a hash of the tenant and the tokens up to the end of each full block."""
    tokens, digest = memoryview(sequence.tokens), xxh3_64_intdigest(sequence.tenant.encode())
    return [
        digest := xxh3_64_intdigest(tokens[end - block_size : end], digest)
        for end in range(block_size, len(tokens), block_size)
    ]


class AffinityIndex:
    """The prefixes that a group has run, evicted in the same order as its blocks."""

    def __init__(self, block_count: int) -> None:
        self._block_count = block_count
        self._hashes: OrderedDict[int, None] = OrderedDict()  # Least recently used first.

    def add_prefixes(self, hashes: list[int]) -> None:
        for digest in reversed(hashes):  # A prefix outlives its extensions.
            self._hashes[digest] = None
            self._hashes.move_to_end(digest)
        while len(self._hashes) > self._block_count:
            self._hashes.popitem(last=False)

    def count_cached_blocks(self, hashes: list[int]) -> int:
        if not hashes or hashes[0] not in self._hashes:
            return 0
        return bisect.bisect(hashes, False, key=lambda digest: digest not in self._hashes)
