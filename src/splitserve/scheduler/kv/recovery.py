"""Collects the KV blocks that earlier coordinators left on a group's workers."""

from collections.abc import Iterable

from splitserve.protocol.worker import BlockHeader
from splitserve.scheduler.kv.identity import GenerationCounter
from splitserve.scheduler.kv.inventory import KvInventory

STRAGGLER_TIMEOUT_S = 0.3


class BlockScan:
    def __init__(self, inventory: KvInventory, generations: GenerationCounter) -> None:
        self.headers: dict[int, BlockHeader] = {}  # The newest generation of each block.
        self._generations = generations
        self._ambiguous_generations: set[int] = set()  # Workers hold different content under them.
        self._inventory = inventory
        self._unroutable_at = 0.0

    def add_headers(self, headers: Iterable[BlockHeader]) -> None:
        for header in headers:
            is_ambiguous = header.generation in self._ambiguous_generations
            if is_ambiguous or not self._generations.is_adoptable(header.generation):
                continue
            known = self.headers.get(header.block)
            if known is None or header.generation > known.generation:
                self.headers[header.block] = header
                self._inventory.reset_block(header.block, header.generation)
            elif header.generation == known.generation and header != known:
                self._ambiguous_generations.add(header.generation)
                del self.headers[header.block]
                self._inventory.reset_block(header.block, 0)

    def is_finished(self, now: float, *, has_route: bool, has_all_inventories: bool) -> bool:
        """Once a route exists, wait only briefly for the other copies."""
        if not has_route:
            self._unroutable_at = now
            return False
        return has_all_inventories or now - self._unroutable_at > STRAGGLER_TIMEOUT_S
