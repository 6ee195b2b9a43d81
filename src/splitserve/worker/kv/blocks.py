"""The header and the valid length of each KV block, and the record of their changes."""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from splitserve.protocol.worker import BLOCK_STATE, NO_BLOCK, BlockHeader, Record
from splitserve.worker.kv import block_rules
from splitserve.worker.kv.block_rules import BLOCK, Indices
from splitserve.worker.kv.tombstones import Tombstones

MAX_BLOCK_SIZE = 2**15 - 1
MAX_GENERATION = 2**63 - 1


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
        self.tombstones = Tombstones()
        self.blocks = np.zeros(block_count, BLOCK)
        self._valid_lengths = self.blocks["valid_length"]
        self._changed_at = np.full(block_count, change_count)  # A new pool changes every block.

    def get_generation(self, block: int) -> int:
        header = self.headers.get(block)
        return header.generation if header else 0

    def get_valid_length(self, block: int, generation: int) -> int:
        """Return 0 unless `block` has this generation."""
        is_current = 0 < generation == self.get_generation(block)
        return int(self._valid_lengths[block]) if is_current else 0

    def is_in_range(self, block: int) -> bool:
        return 0 <= block < self.block_count

    def can_assign(self, header: BlockHeader, frame_epoch: int | None = None) -> bool:
        """Return whether `header` is well formed, and newer than the header and the tombstone."""
        return (
            self.is_in_range(header.block)
            and (header.parent == NO_BLOCK or self.is_in_range(header.parent))
            and self.get_generation(header.block) < header.generation <= MAX_GENERATION
            and not self.tombstones.is_dropped(header, frame_epoch)
            and 0 <= header.parent_generation <= MAX_GENERATION
        )

    def assign_header(self, header: BlockHeader) -> None:
        """Start a new, empty use of a block, unless `can_assign` refuses the header."""
        if self.can_assign(header):
            self.replace_header(header)

    def replace_header(self, header: BlockHeader) -> None:
        self.clear_block(header.block)
        self.headers[header.block] = header
        self._write_header(header)

    def add_tombstones(self, blocks: Iterable[tuple[int, int]]) -> None:
        """Make each (block, generation) pair refuse that generation and all older ones."""
        for block, generation in blocks:
            if self.is_in_range(block):
                self.tombstones.record_drop(block, generation)

    def preview_headers(self, headers: dict[int, BlockHeader]) -> list[tuple[int, np.void]]:
        """Show `headers` to the compiled rules, until `restore_states` gets the result."""
        previous_states = []
        for block, header in headers.items():
            previous_states.append((block, self.blocks[block].copy()))
            self._write_header(header)
        return previous_states

    def restore_states(self, states: list[tuple[int, np.void]]) -> None:
        for block, state in states:
            self.blocks[block] = state

    def clear_block(self, block: int) -> None:
        self.headers.pop(block, None)
        self.seals.unseal_block(block)
        self.blocks[block]["generation"] = self._valid_lengths[block] = 0
        self.mark_changed(block)

    def extend_blocks(self, extents: Indices) -> None:
        self.change_count += 1
        self.seals.pending_blocks.update(
            block_rules.extend_blocks(
                self.blocks, extents, self.block_size, self._changed_at, self.change_count
            )
        )

    def mark_changed(self, block: int) -> None:
        self.change_count += 1
        self._changed_at[block] = self.change_count

    def list_changed_blocks(self, since: int) -> NDArray[np.intp]:
        """For `since` 0, return the blocks in use."""
        return (self._changed_at > since if since else self.blocks["generation"]).nonzero()[0]

    def encode_states(self, blocks: Sequence[int] | NDArray[np.intp]) -> bytes:
        states = np.empty(len(blocks), BLOCK_STATE)
        states["block"] = blocks
        states["generation"] = self.blocks["generation"][states["block"]]
        states["valid_length"] = self._valid_lengths[states["block"]]
        return states.tobytes()

    def _write_header(self, header: BlockHeader) -> None:
        state = self.blocks[header.block]
        state["generation"], state["valid_length"] = header.generation, 0
        state["parent"], state["parent_generation"] = header.parent, header.parent_generation
