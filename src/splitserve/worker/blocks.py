"""The header and the valid length of each KV block, and the record of their changes."""

import struct
from collections.abc import Iterable
from itertools import takewhile

from splitserve.rpc.worker_messages import NO_BLOCK, BlockHeader, Record

MAX_BLOCK_SIZE = 2**15 - 1
_MAX_GENERATION = 2**63 - 1
_BLOCK_STATE = struct.Struct("<iqh")  # One element of `BLOCK_STATE`.


class SealedBlock(Record, frozen=True):
    """A full block, with the checksum that was taken when it filled."""

    header: BlockHeader
    checksum: int  # XXH3-64 of the data, in the format of `Device.read_kv`.


class SealTable:
    def __init__(self) -> None:
        self.pending_blocks: set[int] = set()  # Full, and without a checksum so far.
        self.sealed_blocks: dict[int, SealedBlock] = {}
        self.changed_blocks: set[int] = set()  # Sealed or unsealed; the checkpointer empties it.

    def seal_block(self, sealed: SealedBlock) -> None:
        block = sealed.header.block
        self.pending_blocks.remove(block)
        self.sealed_blocks[block] = sealed
        self.changed_blocks.add(block)

    def unseal_block(self, block: int) -> None:
        self.pending_blocks.discard(block)
        if self.sealed_blocks.pop(block, None):
            self.changed_blocks.add(block)


class BlockTable:
    def __init__(self, block_count: int, block_size: int, change_count: int) -> None:
        self.block_count = block_count
        self.block_size = block_size
        self.change_count = change_count
        self.headers: dict[int, BlockHeader] = {}  # Of the blocks in use.
        self.seals = SealTable()
        self._valid_lengths = [0] * block_count
        self._full_generations = [0] * block_count  # 0 unless the block is full.
        self._ancestors: dict[int, tuple[list[int], list[int]]] = {}  # Blocks and generations.
        self._initial_change_count = change_count
        self._changed_at: dict[int, int] = {}  # In ascending order of the change count.

    def get_generation(self, block: int) -> int:
        header = self.headers.get(block)
        return header.generation if header else 0

    def get_valid_length(self, block: int, generation: int) -> int:
        """Return 0 unless `block` has this generation."""
        header = self.headers.get(block)
        return self._valid_lengths[block] if header and header.generation == generation else 0

    def is_in_range(self, block: int) -> bool:
        return 0 <= block < self.block_count

    def can_assign(self, header: BlockHeader) -> bool:
        """Return whether `header` is well formed and newer than its block's header."""
        return (
            self.is_in_range(header.block)
            and (header.parent == NO_BLOCK or self.is_in_range(header.parent))
            and self.get_generation(header.block) < header.generation <= _MAX_GENERATION
        )

    def assign_header(self, header: BlockHeader) -> None:
        """Start a new, empty use of a block, unless `can_assign` refuses the header."""
        if self.can_assign(header):
            self.clear_block(header.block)
            self.headers[header.block] = header

    def clear_block(self, block: int) -> None:
        self.headers.pop(block, None)
        self.seals.unseal_block(block)
        self._ancestors.pop(block, None)
        self._valid_lengths[block] = self._full_generations[block] = 0
        self.mark_changed(block)

    def raise_valid_length(self, block: int, valid_length: int) -> None:
        self._valid_lengths[block] = valid_length
        if valid_length == self.block_size:
            self._full_generations[block] = self.headers[block].generation
            self.seals.pending_blocks.add(block)
            self._ancestors.pop(block, None)
        self.mark_changed(block)

    def cache_ancestors(self, block: int, ancestors: list[int]) -> None:
        """Remember a chain. Headers are immutable, so it holds for this whole use of `block`."""
        self._ancestors[block] = ancestors, list(map(self.get_generation, ancestors))

    def get_full_ancestors(self, block: int) -> list[int] | None:
        """Return the cached ancestors if each is still full and has its expected generation."""
        if cached := self._ancestors.get(block):
            ancestors, generations = cached
            full_generations = self._full_generations
            if [full_generations[ancestor] for ancestor in ancestors] == generations:
                return ancestors
        return None

    def mark_changed(self, block: int) -> None:
        self.change_count += 1
        self._changed_at.pop(block, None)
        self._changed_at[block] = self.change_count

    def list_changed_blocks(self, since: int) -> Iterable[int]:
        if since == 0:
            return self.headers
        if since < self._initial_change_count:  # Replacing the pool changed every block.
            return range(self.block_count)
        return takewhile(lambda block: self._changed_at[block] > since, reversed(self._changed_at))

    def encode_states(self, blocks: Iterable[int]) -> bytes:
        return b"".join(
            _BLOCK_STATE.pack(block, self.get_generation(block), self._valid_lengths[block])
            for block in blocks
        )
