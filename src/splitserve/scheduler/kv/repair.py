"""Finds the KV that a copy missed, and has the copy fetch it from another copy of its shard."""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice

import numpy as np

from splitserve.protocol.worker import FetchBlocks
from splitserve.scheduler.health.failure_detector import POLL_INTERVAL_S
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.sequence import Block

SCAN_INTERVAL_S = 2.5 * POLL_INTERVAL_S
MAX_FETCH_BLOCKS = 512


class ShardCatchUp:
    """KV counts as missed once another copy has held it for a whole scan interval.

    Newer KV may be in the live stream, or in a report that has yet to arrive.
    """

    def __init__(self, inventory: KvInventory) -> None:
        self._inventory = inventory
        self._sources: Sequence[int] = ()
        self._generations = inventory.generations.copy()
        self._held_lengths = self._due_lengths = inventory.get_max_lengths(())

    def scan_sources(self, worker_ids: Sequence[int], exempt_blocks: list[int]) -> None:
        held_lengths = self._inventory.get_max_lengths(worker_ids)
        is_unchanged = self._generations == self._inventory.generations
        # What a source brings when it joins was never in the live stream.
        joined_lengths = self._inventory.get_max_lengths(set(worker_ids) - set(self._sources))
        settled_lengths = np.minimum(held_lengths, self._held_lengths) * is_unchanged
        self._due_lengths = np.maximum(settled_lengths, joined_lengths)
        self._due_lengths[exempt_blocks] = 0
        self._held_lengths = held_lengths
        self._generations = self._inventory.generations.copy()
        self._sources = worker_ids

    def count_missed_tokens(self, worker_id: int) -> int:
        return int((self._due_lengths - self._inventory.get_lengths(worker_id)).clip(0).sum())

    def plan_fetch(
        self, worker_id: int, list_blocks_by_priority: Callable[[], Iterable[Block]]
    ) -> FetchBlocks:
        """Return the next blocks for a worker that has missed tokens."""
        lengths = self._inventory.get_lengths(worker_id)
        is_missed = self._due_lengths > lengths
        offers = {
            source: np.flatnonzero(is_missed & (self._inventory.get_lengths(source) > lengths))
            for source in self._sources
        }
        source = max(offers, key=lambda source: len(offers[source]))
        offered = dict.fromkeys(offers[source].tolist(), True)
        headers = (block.header for block in list_blocks_by_priority())
        blocks = (
            (header.block, header.generation)
            for header in headers
            if offered.pop(header.block, False)
        )
        return FetchBlocks(source, list(islice(blocks, min(len(offered), MAX_FETCH_BLOCKS))))
