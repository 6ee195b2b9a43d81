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
        self._first_headers: dict[int, BlockHeader] = {}  # By generation, as first reported.
        self._inventory = inventory
        self._unroutable_at = 0.0

    def add_headers(self, headers: Iterable[BlockHeader]) -> None:
        for header in headers:
            first = self._first_headers.get(header.generation)
            if first is None:
                self._first_headers[header.generation] = header
                self._add_header(header)
            elif first != header and self.headers.get(first.block) is first:
                # Two histories of the log have used this generation, so neither use is adopted.
                del self.headers[first.block]
                self._inventory.reset_block(first.block, 0)

    def record_availability(self, now: float, *, has_route: bool) -> None:
        if not has_route:
            self._unroutable_at = now

    def has_timed_out(self, now: float) -> bool:
        """Return whether a route has existed for too long to wait for the other replicas."""
        return now - self._unroutable_at > STRAGGLER_TIMEOUT_S

    def _add_header(self, header: BlockHeader) -> None:
        known = self.headers.get(header.block)
        is_newest = known is None or header.generation > known.generation
        if is_newest and self._generations.is_adoptable(header.generation):
            self.headers[header.block] = header
            self._inventory.reset_block(header.block, header.generation)
