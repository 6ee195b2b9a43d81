"""Allocates a group's KV blocks, and keeps released ones as a prefix cache."""

import logging
from collections import OrderedDict
from collections.abc import Iterable
from itertools import takewhile

from splitserve.placement.headroom import count_required_blocks
from splitserve.protocol.scheduler import BlocksRecovered
from splitserve.protocol.worker.blocks import NO_BLOCK, BlockCopy, BlockHeader
from splitserve.protocol.worker.tier import KeyedBlock
from splitserve.scheduler.kv.identity import (
    GenerationCounter,
    compute_block_keys,
    hash_content,
    hash_inputs,
)
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.kv.prefix_index import PrefixIndex, PrefixMatch
from splitserve.scheduler.sequence import Block, Sequence
from splitserve.settings import Settings

logger = logging.getLogger(__name__)


class BlockManager:
    """A position of a block generation is assigned one token, once.

    Any step may therefore run late or twice: it can only write the KV that belongs there.

    A sequence gets blocks as its tokens arrive, and reserves those for its next `headroom_tokens`.
    Reservations only keep new sequences out: they advance even if the pool cannot cover them.

    While a worker has a smaller pool, the blocks beyond it are excess blocks. A sequence copies
    them instead of sharing them, so they fall out of use without a recomputation.
    """

    def __init__(
        self, inventory: KvInventory, generations: GenerationCounter, model_fingerprint: str
    ) -> None:
        self.index = PrefixIndex(inventory)
        self.generations = generations
        self.unindexed_tags: set[int] = set()  # They have gained a block since `index_blocks`.
        self._headroom_tokens = Settings.kv_headroom_tokens
        self._inventory = inventory
        self._block_size = inventory.block_size
        self._model_fingerprint = model_fingerprint
        self._free_indices = dict.fromkeys(reversed(range(len(inventory.generations))))
        self._blocks_by_index: dict[int, Block] = {}
        self._blocks_by_generation: dict[int, Block] = {}
        # Unreferenced blocks, least recently used first. A child always precedes its parent.
        self._cached: OrderedDict[Block, None] = OrderedDict()
        self._blocks_by_tag: dict[int, list[Block]] = {}
        self._reserved_count = 0
        self._pinned_chain_count = 0
        self.block_limit = len(inventory.generations)
        self._excess_indices: dict[int, None] = {}  # The free ones from `block_limit` on.
        self._excess_blocks: dict[Block, None] = {}
        self._erased_blocks: list[tuple[int, int]] = []

    def set_generations(self, generations: GenerationCounter) -> None:
        """Allocate from the term's counter, which a standby lacks when it builds the tree."""
        self.generations = generations

    def set_headroom(self, headroom_tokens: int) -> None:
        """Apply the term's setting, which a standby does not have when it builds the tree."""
        self._headroom_tokens = headroom_tokens

    @property
    def available_count(self) -> int:
        return max(self.count_unreferenced_blocks() - self._reserved_count, 0)

    @property
    def free_count(self) -> int:
        """The number of blocks that hold no KV."""
        return len(self._free_indices)

    @property
    def has_pins(self) -> bool:
        return self._pinned_chain_count > 0

    def count_unreferenced_blocks(self) -> int:
        return len(self._free_indices) + len(self._cached) - len(self.list_idle_excess_blocks())

    def set_block_limit(self, limit: int) -> None:
        """Give new sequences only blocks with an index below `limit`."""
        if limit != self.block_limit:
            self.block_limit = limit
            indices = self._excess_indices | self._free_indices
            self._free_indices = {index: None for index in indices if index < limit}
            self._excess_indices = {index: None for index in indices if index >= limit}
            self._excess_blocks = {b: None for b in self.list_blocks() if b.header.block >= limit}

    def list_idle_excess_blocks(self) -> list[Block]:
        return [block for block in self._excess_blocks if not block.reference_count]

    def release_excess_blocks(self, match: PrefixMatch) -> None:
        """Invalidate the blocks that `allocate_sequence` has replaced with copies."""
        self.invalidate_blocks(match.shared_blocks[len(self._list_shareable_blocks(match)) :])

    def list_cached_blocks(self) -> Iterable[Block]:
        """Return the unreferenced blocks, most recently used first and parents before children."""
        return reversed(self._cached)

    def find_root_block(self) -> Block | None:
        """Return any full block of depth 0 that a new sequence may share."""
        for block in self._blocks_by_index.values():
            is_full_root = block.depth == 0 and len(block.tokens) == self._block_size
            if is_full_root and not block.is_erased and block not in self._excess_blocks:
                return block
        return None

    def can_allocate(self, sequence: Sequence, match: PrefixMatch) -> bool:
        in_use_count = sum(
            block.reference_count > 0 for block in self._list_shareable_blocks(match)
        )
        return self._count_required_blocks(sequence) - in_use_count <= self.available_count

    def can_extend(self, sequence: Sequence) -> bool:
        """Return whether there is a position for the token that was just appended to `sequence`."""
        has_position = len(sequence.tokens) <= len(sequence.blocks) * self._block_size
        return has_position or self._can_append_block(sequence)

    def allocate_sequence(self, sequence: Sequence, match: PrefixMatch) -> list[BlockCopy]:
        """Give `sequence` blocks for its tokens. Return the copies that the workers must make."""
        shared_blocks = self._list_shareable_blocks(match)
        sources = match.shared_blocks[len(shared_blocks) :]
        if match.partial_block:
            sources.append(match.partial_block)
        if sources:
            self.touch_chain(sources[-1])
        self._acquire_blocks(shared_blocks)
        sequence.blocks = list(shared_blocks)
        sequence.block_limit = self.block_limit
        while len(sequence.blocks) * self._block_size < len(sequence.tokens):
            self._append_block(sequence)
        self._update_reservation(sequence)
        copies = []
        for depth, source in enumerate(sources, len(shared_blocks)):
            index, generation = source.header.block, source.header.generation
            token_count = min(match.length - depth * self._block_size, self._block_size)
            if self._inventory.generations[index] == generation:  # A full pool may have evicted it.
                target = sequence.blocks[depth].header
                copies.append(BlockCopy(index, generation, token_count, target))
        return copies

    def extend_sequence(self, sequence: Sequence) -> None:
        """Assign a block position to the token that was just appended to `sequence`."""
        token_count, capacity = len(sequence.tokens), len(sequence.blocks) * self._block_size
        if token_count > capacity:
            self._append_block(sequence)
        elif sequence.blocks[-1].tokens:
            sequence.blocks[-1].tokens.append(sequence.tokens[-1])
        else:
            self._index_block(sequence.blocks[-1], sequence)
        if token_count == capacity < sequence.max_length - 1 and self._can_append_block(sequence):
            self._append_block(sequence)  # A chained step needs it before its token is known.
        if token_count >= capacity or (token_count + self._headroom_tokens) % self._block_size == 1:
            self._update_reservation(sequence)

    def release_sequence(self, sequence: Sequence) -> None:
        self._reserved_count -= sequence.reserved_count
        self._release_blocks(sequence.blocks)
        self._free_erased_blocks(sequence.blocks[-1])
        sequence.blocks, sequence.reserved_count = [], 0

    def pin_blocks(self, chain: list[Block]) -> None:
        """Prevent the eviction of `chain`, which starts at a root, until `unpin_blocks`."""
        self._pinned_chain_count += 1
        self._acquire_blocks(chain)
        for block in chain:
            block.pin_count += 1

    def unpin_blocks(self, chain: list[Block]) -> None:
        self._pinned_chain_count -= 1
        for block in chain:
            block.pin_count -= 1
        self._release_blocks(chain)
        self._free_erased_blocks(chain[-1])

    def touch_chain(self, leaf: Block) -> None:
        chain = leaf.list_chain()
        self._acquire_blocks(chain)
        self._release_blocks(chain)

    def touch_tag(self, tag: int) -> None:
        """Make a session's blocks the last to be evicted."""
        for block in self._blocks_by_tag.get(tag, ()):
            if block.child_count == 0:
                self.touch_chain(block)

    def compute_keys(
        self, cache_scope: str, chain: list[Block], token_count: int
    ) -> list[KeyedBlock]:
        scope = self._model_fingerprint, cache_scope, self.generations.min_valid
        return compute_block_keys(scope, chain, token_count, self._block_size)

    def list_blocks(self) -> list[Block]:
        return [block for blocks in self._blocks_by_tag.values() for block in blocks]

    def pop_erased_blocks(self) -> list[tuple[int, int]]:
        """Return the (block, generation) pairs that were erased since the last call."""
        blocks, self._erased_blocks = self._erased_blocks, []
        return blocks

    def find_conflicts(self, headers: Iterable[BlockHeader]) -> set[BlockHeader]:
        """Return the unequal headers, among `headers` and the blocks, that share a generation."""
        conflicts: set[BlockHeader] = set()
        first_headers: dict[int, BlockHeader] = {}
        for header in headers:
            block = self._blocks_by_generation.get(header.generation)
            first = block.header if block else first_headers.setdefault(header.generation, header)
            if first != header:
                conflicts |= {first, header}
        return conflicts

    def invalidate_all_blocks(self) -> None:
        """Invalidate every existing generation, including those that are not recovered yet."""
        self.generations.invalidate_generations()
        self.invalidate_blocks(self.list_blocks())

    def invalidate_blocks(self, blocks: Iterable[Block]) -> None:
        """Keep blocks whose KV may be wrong out of later matches, and erase them once released."""
        for block in blocks:
            block.is_erased = True
            self.index.remove_block(block)
            self._free_erased_blocks(block)

    def erase_tag(self, tag: int) -> None:
        """Erase a session's blocks. Those that other sessions share go with the last of them."""
        for block in list(self._blocks_by_tag.get(tag, ())):
            block.is_erased = True
            self._free_erased_blocks(block)

    def recover_blocks(self, headers: Iterable[BlockHeader]) -> list[int]:
        """Add another scheduler's blocks at free indices. Return those whose parent is missing."""
        orphans, recovered = [], []
        for header in sorted(headers, key=lambda header: header.generation):
            parent = self._blocks_by_generation.get(header.parent_generation)
            if header.parent == (parent.header.block if parent else NO_BLOCK):
                del self._select_free_list(header.block)[header.block]
                recovered.append(self._create_block(header, parent))
                self.unindexed_tags.add(header.tag)
            else:
                orphans.append(header.block)
        # Generations grow with time, so a block was last used when its newest descendant was made.
        for block in recovered:
            if block.child_count == 0:
                self.touch_chain(block)
        return orphans

    def remove_blocks(self, indices: Iterable[int]) -> list[int]:
        """Undo `recover_blocks` for `indices` and their descendants, and return them all."""
        removed = {block for index in indices if (block := self._blocks_by_index.get(index))}
        removed_child_count = sum(block.parent in removed for block in removed)
        if removed_child_count < sum(block.child_count for block in removed):
            for block in self.list_cached_blocks():
                if block.parent in removed:
                    removed.add(block)
        for block in sorted(removed, key=lambda block: -block.header.generation):
            self._remove_block(block)
        return [block.header.block for block in removed]

    def describe_recovered_blocks(self, running_tags: Iterable[int]) -> BlocksRecovered:
        tags = self._blocks_by_tag.keys() & self.unindexed_tags.union(running_tags)
        return BlocksRecovered(
            {tag: len(self._blocks_by_tag[tag][-1].list_chain()) for tag in tags},
            list(self._blocks_by_tag.keys() - tags),
        )

    def match_own_blocks(self, sequence: Sequence) -> PrefixMatch | None:
        """Return the blocks that `sequence` had when it stopped, so that it continues in place.

        An equal content digest means equal tokens, so each position keeps its one token.
        """
        depth = (len(sequence.tokens) - 1) // self._block_size
        tokens = sequence.tokens[depth * self._block_size :]
        candidates = [
            block
            for block in self._blocks_by_tag.get(sequence.tag, ())
            if block.depth == depth and block.tokens == tokens and not block.reference_count
        ]
        if len(candidates) > 1:  # An earlier takeover abandoned a block that was ahead of the log.
            candidates.sort(key=lambda block: self._inventory.get_max_length(block.header.block))
        for block in reversed(candidates):
            chain = block.list_chain()
            is_usable = all(b.lookup_key and b.header.block < self.block_limit for b in chain)
            if is_usable and self._has_content_of(block, sequence):
                return PrefixMatch(chain, None, len(sequence.tokens) - 1)
        return None

    def index_blocks(self, sequence: Sequence) -> None:
        """Make the recovered blocks that hold the tokens of `sequence` available for matching.

        The tag only finds the candidates. Those with another content digest are erased.
        """
        self.unindexed_tags.discard(sequence.tag)
        foreign_blocks = []
        for tagged_block in reversed(self._blocks_by_tag.get(sequence.tag, ())):
            if not self._can_index(tagged_block):
                continue
            if not self._has_content_of(tagged_block, sequence):
                foreign_blocks.append(tagged_block)
                continue
            block: Block | None = tagged_block
            while block and self._can_index(block):
                if len(block.tokens) < len(sequence.tokens) - block.depth * self._block_size:
                    self._index_block(block, sequence)
                block = block.parent
        if foreign_blocks:
            logger.warning(
                "erasing %d KV blocks with tag %d and another content digest",
                len(foreign_blocks),
                sequence.tag,
            )
            self.invalidate_blocks(foreign_blocks)

    def _has_content_of(self, block: Block, sequence: Sequence) -> bool:
        if not block.inputs_digest or block.inputs_digest != sequence.inputs_digest:
            if block.header.content_digest != self._hash_content(sequence, block.list_chain()[:-1]):
                return False
            block.inputs_digest = sequence.inputs_digest
        return True

    def _can_index(self, block: Block) -> bool:
        """Otherwise the block's ancestors have all their tokens too."""
        return len(block.tokens) < self._block_size and block.reference_count == 0

    def _hash_content(self, sequence: Sequence, ancestors: list[Block]) -> bytes:
        if not sequence.inputs_digest:
            sequence.inputs_digest = hash_inputs(self._model_fingerprint, sequence)
        return hash_content(sequence.inputs_digest, ancestors)

    def _list_shareable_blocks(self, match: PrefixMatch) -> list[Block]:
        if not self._excess_blocks:
            return match.shared_blocks
        return list(takewhile(lambda block: block not in self._excess_blocks, match.shared_blocks))

    def _count_required_blocks(self, sequence: Sequence) -> int:
        return count_required_blocks(
            len(sequence.tokens), sequence.max_length, self._headroom_tokens, self._block_size
        )

    def _update_reservation(self, sequence: Sequence) -> None:
        reserved_count = max(self._count_required_blocks(sequence) - len(sequence.blocks), 0)
        self._reserved_count += reserved_count - sequence.reserved_count
        sequence.reserved_count = reserved_count

    def _can_append_block(self, sequence: Sequence) -> bool:
        if sequence.block_limit > self.block_limit and (self._excess_indices or self._cached):
            return True
        return self.count_unreferenced_blocks() > 0

    def _append_block(self, sequence: Sequence) -> None:
        while not self._free_indices and self._cached:
            self._free_block(next(iter(self._cached)))
        parent = sequence.blocks[-1] if sequence.blocks else None
        header = BlockHeader(
            # A sequence from before `block_limit` fell may need an excess block.
            block=(self._free_indices or self._excess_indices).popitem()[0],
            generation=self.generations.allocate_generation(),
            parent=parent.header.block if parent else NO_BLOCK,
            parent_generation=parent.header.generation if parent else 0,
            tag=sequence.tag,
            content_digest=self._hash_content(sequence, sequence.blocks),
        )
        self._inventory.reset_block(header.block, header.generation)
        block = self._create_block(header, parent)
        block.reference_count = 1
        self._index_block(block, sequence)
        sequence.blocks.append(block)

    def _create_block(self, header: BlockHeader, parent: Block | None) -> Block:
        block = Block(header, parent, depth=parent.depth + 1 if parent else 0)
        if header.block >= self.block_limit:
            self._excess_blocks[block] = None
        self._blocks_by_index[header.block] = self._blocks_by_generation[header.generation] = block
        self._blocks_by_tag.setdefault(header.tag, []).append(block)
        if parent:
            parent.child_count += 1
        return block

    def _index_block(self, block: Block, sequence: Sequence) -> None:
        start = block.depth * self._block_size
        is_new = not block.tokens  # An invalidated block must stay out of the index.
        block.tokens = sequence.tokens[start : start + self._block_size]
        if is_new and block.tokens:  # A recovered block can be ahead of the log.
            self.index.add_block(block, sequence.cache_scope)

    def _acquire_blocks(self, chain: list[Block]) -> None:
        for block in chain:
            block.reference_count += 1
            self._cached.pop(block, None)

    def _release_blocks(self, chain: list[Block]) -> None:
        for block in reversed(chain):
            block.reference_count -= 1
            if block.reference_count == 0:
                self._cached[block] = None

    def _free_erased_blocks(self, block: Block | None) -> None:
        while block and block.is_erased and block.child_count == 0 and block in self._cached:
            self._unlink_block(block)
            block = block.parent

    def _free_block(self, block: Block) -> None:
        self._unlink_block(block)
        self._free_erased_blocks(block.parent)

    def _unlink_block(self, block: Block) -> None:
        self._remove_block(block)
        if block.is_erased:
            self._erased_blocks.append((block.header.block, block.header.generation))
        self._inventory.reset_block(block.header.block, 0)

    def _remove_block(self, block: Block) -> None:
        header = block.header
        del self._cached[block]
        del self._blocks_by_index[header.block], self._blocks_by_generation[header.generation]
        self.index.remove_block(block)
        tagged_blocks = self._blocks_by_tag[header.tag]
        tagged_blocks.remove(block)
        if not tagged_blocks:
            del self._blocks_by_tag[header.tag]
            self.unindexed_tags.discard(header.tag)
        if block.parent:
            block.parent.child_count -= 1
        self._excess_blocks.pop(block, None)
        self._select_free_list(header.block)[header.block] = None

    def _select_free_list(self, index: int) -> dict[int, None]:
        return self._free_indices if index < self.block_limit else self._excess_indices
