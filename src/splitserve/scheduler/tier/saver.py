"""Saves the KV of stopped sequences to the disk tier, before the pool reuses their blocks.

Nothing is written while the pool has unused blocks, nor for a conversation that continues at once.
See journal/kv-disk-tier.md.
"""

import math
from dataclasses import dataclass
from functools import partial
from itertools import takewhile

from splitserve.clock import Clock
from splitserve.placement.layout import Placement
from splitserve.protocol.worker.tier import KeyedBlock, SaveChain
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.sequence import Block, Sequence
from splitserve.scheduler.tier.client import TierClient
from splitserve.scheduler.tier.loader import MIN_LOADED_BLOCKS

MAX_RUNNING_SAVES = 2
CONTINUED_SHARE = 0.75  # A chain is not saved if running sequences use this much of it.


@dataclass(slots=True, eq=False)
class _Chain:
    tag: int
    cache_scope: str
    blocks: list[Block]  # The full ones.
    token_count: int
    due_at: float
    # Never pinned, so that its session can continue in place. If it is evicted, it is recomputed.
    partial_block: Block | None = None
    is_pinned: bool = False
    is_sent: bool = False

    @property
    def is_obsolete(self) -> bool:
        block = self.blocks[int(CONTINUED_SHARE * len(self.blocks))]
        return block.reference_count > block.pin_count or not self.blocks[0].lookup_key


class ChainSaver:
    """Pins unsaved chains that are next to be evicted, so that admission waits for the disk."""

    def __init__(
        self, clock: Clock, placement: Placement, blocks: BlockManager, client: TierClient
    ) -> None:
        self._clock = clock
        self._block_size = placement.block_size
        self._context_block_count = placement.blocks_per_session
        self._blocks = blocks
        self._client = client
        self._chains: dict[int, _Chain] = {}  # The unsaved ones, by tag and oldest first.
        self._running_count = 0
        self._recovery_due_at = clock.now + clock.timeouts.prefix_recovery_s

    def add_sequence(self, sequence: Sequence) -> None:
        """Queue the save of a stopped sequence, which must not have released its blocks yet."""
        self.discard_chain(sequence.tag)
        token_count = len(sequence.tokens) - 1
        blocks = sequence.blocks[: token_count // self._block_size]
        if len(blocks) >= MIN_LOADED_BLOCKS and self._client.has_workers:
            self._chains[sequence.tag] = _Chain(
                sequence.tag,
                sequence.cache_scope,
                blocks,
                token_count,
                due_at=self._clock.now + self._clock.timeouts.tier_save_delay_s,
                partial_block=next(iter(sequence.blocks[len(blocks) :]), None),
            )

    def expedite_save(self, tag: int) -> None:
        """Save a preempted sequence first, because its blocks are the next to be evicted."""
        if chain := self._chains.get(tag):
            chain.due_at = self._clock.now
            self._chains = {tag: chain} | self._chains
            self.start_saves()

    def discard_chain(self, tag: int) -> None:
        if chain := self._chains.pop(tag, None):
            self._unpin_chain(chain)

    def protect_chains(self) -> None:
        """Pin the unsaved chains if the next sequence could evict one of them."""
        if not self._is_pool_full():
            return
        self._discard_obsolete_chains()
        unpinned = [chain for chain in self._chains.values() if not chain.is_pinned]
        unsaved_count = sum(len(chain.blocks) for chain in unpinned)
        if self._blocks.count_unreferenced_blocks() - unsaved_count < self._context_block_count:
            for chain in unpinned:
                self._pin_chain(chain)

    def unpin_oldest_chain(self) -> bool:
        """Give one chain's blocks to the running sequences. Return False if none is pinned."""
        chain = next((chain for chain in self._chains.values() if chain.is_pinned), None)
        if chain:
            self._unpin_chain(chain)
        return chain is not None

    def start_saves(self) -> None:
        if self._clock.now >= self._recovery_due_at and self._client.has_workers:
            self._recovery_due_at = math.inf
            self._add_recovered_chains()
        if not self._is_pool_full() and not self._blocks.has_pins:
            return
        self._discard_obsolete_chains()
        for chain in self._chains.values():
            if self._running_count == MAX_RUNNING_SAVES or self._clock.now < chain.due_at:
                return
            if not chain.is_sent:
                chain.is_sent = True
                self._running_count += 1
                self._client.broadcast_request(
                    partial(SaveChain, tag=chain.tag, blocks=self._compute_keys(chain)),
                    MAX_RUNNING_SAVES,
                    partial(self._finish_save, chain),
                )

    def _compute_keys(self, chain: _Chain) -> list[KeyedBlock]:
        blocks = _list_valid_blocks(chain)
        last = chain.partial_block
        if last and last.lookup_key and last.depth == len(blocks):
            blocks.append(last)
        return self._blocks.compute_keys(chain.cache_scope, blocks, chain.token_count)

    def _add_recovered_chains(self) -> None:
        """Queue what an earlier scheduler may not have saved. Workers skip the stored blocks."""
        chains: dict[int, _Chain] = {}
        for leaf in reversed(list(self._blocks.list_cached_blocks())):
            tag = leaf.header.tag
            if tag in chains or leaf.is_erased or len(leaf.tokens) < self._block_size:
                continue
            blocks = leaf.list_chain()
            if len(blocks) >= MIN_LOADED_BLOCKS and (root_key := blocks[0].lookup_key):
                cache_scope, _ = root_key
                token_count = len(blocks) * self._block_size
                chains[tag] = _Chain(tag, str(cache_scope), blocks, token_count, due_at=0.0)
        self._chains = chains | self._chains

    def _finish_save(self, chain: _Chain) -> None:
        self._running_count -= 1
        if self._chains.get(chain.tag) is chain:
            was_pinned = chain.is_pinned
            self.discard_chain(chain.tag)
            if was_pinned:
                self._touch_unsaved_chains()
        self.start_saves()

    def _touch_unsaved_chains(self) -> None:
        """Move the unsaved chains behind the saved ones in the order of eviction."""
        for chain in self._chains.values():
            if not chain.is_pinned and (blocks := _list_valid_blocks(chain)):
                self._blocks.touch_chain(blocks[-1])

    def _is_pool_full(self) -> bool:
        return self._blocks.free_count < 2 * self._context_block_count

    def _discard_obsolete_chains(self) -> None:
        for chain in [chain for chain in self._chains.values() if chain.is_obsolete]:
            self.discard_chain(chain.tag)

    def _pin_chain(self, chain: _Chain) -> None:
        if blocks := _list_valid_blocks(chain):
            chain.blocks, chain.is_pinned = blocks, True
            self._blocks.pin_blocks(blocks)

    def _unpin_chain(self, chain: _Chain) -> None:
        if chain.is_pinned:
            chain.is_pinned = False
            self._blocks.unpin_blocks(chain.blocks)


def _list_valid_blocks(chain: _Chain) -> list[Block]:
    """Return the leading blocks that are neither evicted nor invalidated."""
    return list(takewhile(lambda block: block.lookup_key, chain.blocks))
