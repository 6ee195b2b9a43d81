"""How much of each page is valid, and where it is. A page is one layer of one KV block."""

import numpy as np
from numpy.typing import ArrayLike

from splitserve.tensor.device import Blocks


class PageTable:
    """Every array is indexed by [layer, block], and every length counts leading tokens."""

    def __init__(self, layer_count: int, block_count: int) -> None:
        shape = layer_count, block_count
        self.valid_lengths = np.zeros(shape, np.int16)
        self.sealed_checksums = np.zeros(shape, np.uint64)  # Taken when a page fills; else 0.
        self.stored_lengths = np.zeros(shape, np.int16)  # In the page's slot of the block store.
        self.absent_lengths = np.zeros(shape, np.int16)  # Valid, but not in memory.
        # The slot with the stored or absent tokens, and its checksum. It is the page's own, except
        # for the copy of an absent page, which shares its source's until it has been read.
        self.slots = np.zeros(shape, np.int32)
        self.slot_checksums = np.zeros(shape, np.uint64)
        self.is_restored = np.zeros(shape, np.bool_)  # An earlier process wrote the slot.

    def clear_pages(self, layers: int | slice, blocks: int | slice | Blocks) -> None:
        for values in (self.valid_lengths, self.stored_lengths, self.absent_lengths):
            values[layers, blocks] = 0
        self.sealed_checksums[layers, blocks] = 0

    def truncate_pages(self, layers: range, block: int, length: int) -> None:
        """Invalidate the positions from `length` on. The layers must be in memory."""
        for layer in layers:
            if self.valid_lengths[layer, block] > length:
                self.clear_pages(layer, block)
                self.valid_lengths[layer, block] = length

    def record_slot(
        self, layer: int | Blocks, block: int, length: ArrayLike, checksum: ArrayLike
    ) -> None:
        """Record what the slots of `block` hold, for one layer or an array of them."""
        self.stored_lengths[layer, block] = length
        self.is_restored[layer, block] = False
        self.slots[layer, block] = block
        self.slot_checksums[layer, block] = checksum

    def share_slots(self, layers: Blocks, source: int, target: int) -> None:
        """Let `target`, a new copy of `source`, find its absent tokens in the source's slots."""
        self.absent_lengths[layers, target] = np.minimum(
            self.absent_lengths[layers, source], self.valid_lengths[layers, target]
        )
        self.slots[layers, target] = self.slots[layers, source]
        self.slot_checksums[layers, target] = self.slot_checksums[layers, source]

    def list_resident_blocks(self, layer: int) -> Blocks:
        """Return the blocks that have tokens of `layer` in memory."""
        return np.flatnonzero(self.valid_lengths[layer] > self.absent_lengths[layer])

    def count_resident_blocks(self, layer: int) -> int:
        return int(np.count_nonzero(self.valid_lengths[layer] > self.absent_lengths[layer]))

    def list_absent_blocks(self, layer: int) -> Blocks:
        return self.absent_lengths[layer, :].nonzero()[0]

    def list_split_blocks(self, layer: int) -> Blocks:
        """Return the blocks whose page in `layer` is whole neither in memory nor in its slot."""
        is_dirty = self.valid_lengths[layer] > self.stored_lengths[layer]
        return np.flatnonzero(is_dirty & (self.absent_lengths[layer] > 0))
