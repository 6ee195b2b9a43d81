"""Allocates a group's KV blocks, and keeps released ones as a prefix cache."""

import logging
from collections import OrderedDict
from collections.abc import Iterable
from itertools import takewhile

from splitserve.protocol.worker import NO_BLOCK, BlockCopy, BlockHeader
from splitserve.scheduler.kv.identity import GenerationCounter, hash_content, hash_inputs
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.kv.prefix_index import PrefixIndex, PrefixMatch
from splitserve.scheduler.sequence import Block, Sequence

logger = logging.getLogger(__name__)


class BlockManager:
    """A position of a block generation is assigned one token, once.

    Any step may therefore run late or twice: it can only write the KV that belongs there.
    A sequence reserves blocks up to its maximum length, so it is never preempted.

    While a worker has a smaller pool, the blocks beyond it are excess blocks. A sequence copies
    them instead of sharing them, so they fall out of use without a recomputation.
    """

    def __init__(
        self, inventory: KvInventory, generations: GenerationCounter, model_fingerprint: str
    ) -> None:
        self.index = PrefixIndex(inventory)
        self.generations = generations
        self._inventory = inventory
        self._block_size = inventory.block_size
        self._model_fingerprint = model_fingerprint
        self._free_indices = list(reversed(range(len(inventory.generations))))
        # Unreferenced blocks, least recently used first. A child always precedes its parent.
        self._cached: OrderedDict[Block, None] = OrderedDict()
        self._blocks_by_tag: dict[int, list[Block]] = {}
        self._reserved_count = 0
        self.block_limit = len(inventory.generations)
        self._excess_indices: list[int] = []  # The free ones from `block_limit` on.
        self._excess_blocks: dict[Block, None] = {}
        self._erased_blocks: list[tuple[int, int]] = []

    @property
    def available_count(self) -> int:
        cached_count = len(self._cached) - len(self.list_idle_excess_blocks())
        return max(len(self._free_indices) + cached_count - self._reserved_count, 0)

    def set_block_limit(self, limit: int) -> None:
        """Give new sequences only blocks with an index below `limit`."""
        if limit != self.block_limit:
            self.block_limit = limit
            indices = self._excess_indices + self._free_indices
            self._free_indices = [index for index in indices if index < limit]
            self._excess_indices = [index for index in indices if index >= limit]
            self._excess_blocks = {b: None for b in self.list_blocks() if b.header.block >= limit}

    def list_idle_excess_blocks(self) -> list[Block]:
        return [block for block in self._excess_blocks if not block.reference_count]

    def release_excess_blocks(self, match: PrefixMatch) -> None:
        """Invalidate the blocks that `allocate_sequence` has replaced with copies."""
        self.invalidate_blocks(match.shared_blocks[len(self._list_shareable_blocks(match)) :])

    def list_cached_blocks(self) -> Iterable[Block]:
        """Return the unreferenced blocks, most recently used first and parents before children."""
        return reversed(self._cached)

    def can_allocate(self, sequence: Sequence, match: PrefixMatch) -> bool:
        in_use_count = sum(
            block.reference_count > 0 for block in self._list_shareable_blocks(match)
        )
        return sequence.count_max_blocks(self._block_size) - in_use_count <= self.available_count

    def allocate_sequence(self, sequence: Sequence, match: PrefixMatch) -> list[BlockCopy]:
        """Give `sequence` blocks for its tokens. Return the copies that the workers must make."""
        shared_blocks = self._list_shareable_blocks(match)
        sources = match.shared_blocks[len(shared_blocks) :]
        if match.partial_block:
            sources.append(match.partial_block)
        if sources:
            self._touch_chain(sources[-1])
        self._acquire_blocks(shared_blocks)
        sequence.blocks = list(shared_blocks)
        self._reserved_count += sequence.count_max_blocks(self._block_size) - len(sequence.blocks)
        while len(sequence.blocks) * self._block_size < len(sequence.tokens):
            self._append_block(sequence)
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
            self._label_block(sequence.blocks[-1], sequence, len(sequence.blocks) - 1)
        if token_count == capacity < sequence.max_length - 1:
            self._append_block(sequence)  # A chained step needs it before its token is known.

    def release_sequence(self, sequence: Sequence) -> None:
        self._reserved_count -= sequence.count_max_blocks(self._block_size) - len(sequence.blocks)
        self._release_blocks(sequence.blocks)
        self._free_erased_blocks(sequence.blocks[-1])
        sequence.blocks = []

    def list_blocks(self) -> list[Block]:
        return [block for blocks in self._blocks_by_tag.values() for block in blocks]

    def pop_erased_blocks(self) -> list[tuple[int, int]]:
        """Return the (block, generation) pairs that were erased since the last call."""
        blocks, self._erased_blocks = self._erased_blocks, []
        return blocks

    def has_conflict(self, headers: Iterable[BlockHeader]) -> bool:
        """Return whether one of `headers` has the generation of a block, but other content."""
        known = {block.header.generation: block.header for block in self.list_blocks()}
        return bool(known) and any(known.get(item.generation, item) != item for item in headers)

    def invalidate_all_blocks(self) -> None:
        """Invalidate every existing generation, including those that are not adopted yet."""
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

    def adopt_blocks(self, headers: Iterable[BlockHeader]) -> dict[int, int]:
        """Rebuild the tree from the workers' headers. Return the longest chain of each tag."""
        adopted: dict[int, Block] = {}
        for header in sorted(headers, key=lambda header: header.generation):
            parent = adopted.get(header.parent_generation)
            is_rooted = (
                parent.header.block == header.parent if parent else header.parent == NO_BLOCK
            )
            if is_rooted and self.generations.is_adoptable(header.generation):
                adopted[header.generation] = self._create_block(header, parent)
            else:
                self._inventory.reset_block(header.block, 0)
        used_indices = {block.header.block for block in adopted.values()}
        self._free_indices = [index for index in self._free_indices if index not in used_indices]
        self._excess_indices = [i for i in self._excess_indices if i not in used_indices]
        # Generations grow with time, so a block was last used when its newest descendant was made.
        last_uses = {block: generation for generation, block in adopted.items()}
        for block in reversed(adopted.values()):
            if block.parent:
                last_uses[block.parent] = max(last_uses[block.parent], last_uses[block])
        blocks = sorted(last_uses, key=lambda block: (last_uses[block], -block.header.generation))
        self._cached = OrderedDict.fromkeys(blocks)
        lengths: dict[Block | None, int] = {None: 0}
        for block in adopted.values():
            lengths[block] = lengths[block.parent] + 1
        return {
            tag: max(map(lengths.__getitem__, blocks))
            for tag, blocks in self._blocks_by_tag.items()
        }

    def label_blocks(self, sequence: Sequence) -> None:
        """Make the adopted blocks that hold the tokens of `sequence` available for matching.

        The tag only finds the candidates. Those with another content digest are erased.
        """
        foreign_blocks = []
        for tagged_block in self._blocks_by_tag.get(sequence.tag, ()):
            if tagged_block.tokens:
                continue
            chain = tagged_block.list_chain()
            if tagged_block.header.content_digest != self._hash_content(sequence, chain[:-1]):
                foreign_blocks.append(tagged_block)
                continue
            for depth, block in enumerate(chain):
                if not block.tokens:
                    self._label_block(block, sequence, depth)
        if foreign_blocks:
            logger.warning(
                "erasing %d KV blocks with tag %d and another content digest",
                len(foreign_blocks),
                sequence.tag,
            )
            self.invalidate_blocks(foreign_blocks)

    def _hash_content(self, sequence: Sequence, ancestors: list[Block]) -> bytes:
        if not sequence.inputs_digest:
            sequence.inputs_digest = hash_inputs(self._model_fingerprint, sequence)
        return hash_content(sequence.inputs_digest, ancestors)

    def _list_shareable_blocks(self, match: PrefixMatch) -> list[Block]:
        return list(takewhile(lambda block: block not in self._excess_blocks, match.shared_blocks))

    def _append_block(self, sequence: Sequence) -> None:
        while not self._free_indices and self._cached:
            self._free_block(next(iter(self._cached)))
        parent = sequence.blocks[-1] if sequence.blocks else None
        header = BlockHeader(
            # A reservation from before `block_limit` fell may need an excess block.
            block=(self._free_indices or self._excess_indices).pop(),
            generation=self.generations.allocate_generation(),
            parent=parent.header.block if parent else NO_BLOCK,
            parent_generation=parent.header.generation if parent else 0,
            tag=sequence.tag,
            content_digest=self._hash_content(sequence, sequence.blocks),
        )
        self._inventory.reset_block(header.block, header.generation)
        block = self._create_block(header, parent)
        block.reference_count = 1
        self._label_block(block, sequence, len(sequence.blocks))
        self._reserved_count -= 1
        sequence.blocks.append(block)

    def _create_block(self, header: BlockHeader, parent: Block | None) -> Block:
        block = Block(header, parent)
        if header.block >= self.block_limit:
            self._excess_blocks[block] = None
        self._blocks_by_tag.setdefault(header.tag, []).append(block)
        if parent:
            parent.child_count += 1
        return block

    def _label_block(self, block: Block, sequence: Sequence, depth: int) -> None:
        block.tokens = sequence.tokens[depth * self._block_size : (depth + 1) * self._block_size]
        if block.tokens:  # An adopted block can be ahead of the log.
            self.index.add_block(block, sequence.tenant)

    def _acquire_blocks(self, chain: list[Block]) -> None:
        for block in chain:
            block.reference_count += 1
            self._cached.pop(block, None)

    def _release_blocks(self, chain: list[Block]) -> None:
        for block in reversed(chain):
            block.reference_count -= 1
            if block.reference_count == 0:
                self._cached[block] = None

    def _touch_chain(self, leaf: Block) -> None:
        chain = leaf.list_chain()
        self._acquire_blocks(chain)
        self._release_blocks(chain)

    def _free_erased_blocks(self, block: Block | None) -> None:
        while block and block.is_erased and block.child_count == 0 and block in self._cached:
            self._unlink_block(block)
            block = block.parent

    def _free_block(self, block: Block) -> None:
        self._unlink_block(block)
        self._free_erased_blocks(block.parent)

    def _unlink_block(self, block: Block) -> None:
        del self._cached[block]
        self.index.remove_block(block)
        tagged_blocks = self._blocks_by_tag[block.header.tag]
        tagged_blocks.remove(block)
        if not tagged_blocks:
            del self._blocks_by_tag[block.header.tag]
        if block.parent:
            block.parent.child_count -= 1
        if block.is_erased:
            self._erased_blocks.append((block.header.block, block.header.generation))
        if block in self._excess_blocks:
            del self._excess_blocks[block]
            self._excess_indices.append(block.header.block)
        else:
            self._free_indices.append(block.header.block)
        self._inventory.reset_block(block.header.block, 0)
