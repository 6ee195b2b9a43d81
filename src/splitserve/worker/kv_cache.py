"""Every read and write of one KV pool, under the block rules.

A valid position never changes, and no block changes while a submitted step has it pinned.
"""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64, xxh3_64_intdigest

from splitserve.rpc.worker_messages import BlockCopy, BlockHeader
from splitserve.tensor.device import KvLayout
from splitserve.worker.blocks import BlockTable, SealedBlock
from splitserve.worker.interface import CHUNK_BYTES, KvStorage
from splitserve.worker.peer_messages import KvPayload, KvRange
from splitserve.worker.step_plan import StepPlan

logger = logging.getLogger(__name__)

MAX_DEFERRED_CHANGES = 1024
ERASE_BATCH_BYTES = 2**20  # Zeroing thousands of blocks at once would delay polls.


class BlockUnavailableError(Exception):
    """A full block was dropped or replaced while it was being read."""


class KvCache:
    def __init__(
        self, storage: KvStorage, handle: str, layout: KvLayout, change_count: int
    ) -> None:
        self.handle = handle
        self.layout = layout
        self.table = BlockTable(layout.block_count, layout.block_size, change_count)
        self.is_attached = True  # Otherwise the storage may hold another pool.
        self.is_restoring = False
        self._storage = storage
        self._pool_id = xxh3_64_intdigest(handle.encode())
        self._plans: list[StepPlan] = []  # Of the submitted steps.
        self._deferred_changes: deque[Callable[[], None]] = deque()
        self._unerased_ends: dict[int, int] = {}  # By block: where its dropped data ends.
        self._dropped_generations: dict[int, int] = {}  # By block, the newest; while restoring.

    def count_tokens(self, byte_count: int) -> int:
        """Convert bytes to tokens, rounding up."""
        return -(-byte_count // self.layout.token_bytes)

    # Steps

    def can_pin(self, plan: StepPlan) -> bool:
        """Return whether `plan` is independent of the submitted steps and the deferred changes."""
        return not self._deferred_changes and all(
            other.pinned_blocks.isdisjoint([new.block for new in plan.new_ranges])
            and plan.pinned_blocks.isdisjoint(other.new_headers)
            for other in self._plans
        )

    def pin_blocks(self, plan: StepPlan) -> None:
        self._plans.append(plan)

    def commit_step(self, plan: StepPlan) -> None:
        for header in plan.new_headers.values():
            self.table.assign_header(header)
        for new in plan.new_ranges:
            self.table.raise_valid_length(new.block, new.offset + new.token_count)

    def discard_step(self, plan: StepPlan) -> None:
        """Keep nothing of a step that ran. It has overwritten the blocks that it was to reset."""
        for block in plan.new_headers:
            self._drop_block(block)

    def unpin_blocks(self, plan: StepPlan) -> None:
        self._plans.remove(plan)
        while self._deferred_changes and not self._plans:
            self._deferred_changes.popleft()()

    # Other changes

    def schedule_change(self, blocks: list[int], apply_change: Callable[[], None]) -> None:
        """Apply a change to `blocks` once they are unpinned, and after all earlier changes.

        If a hung device fills the queue, the change is lost, as its message could have been.
        """
        if not self._deferred_changes and not self._is_pinned(blocks):
            apply_change()
        elif len(self._deferred_changes) < MAX_DEFERRED_CHANGES:
            self._deferred_changes.append(apply_change)

    def detach_storage(self) -> None:
        """Discard the deferred changes too, because they would land in the next pool."""
        self.is_attached = False
        self._deferred_changes.clear()

    def write_payload(self, payload: KvPayload) -> None:
        """Append the part of each range that continues its block's valid positions."""
        if not self._is_well_formed(payload):
            return
        table, token_bytes = self.table, self.layout.token_bytes
        for header in payload.headers:
            table.assign_header(header)
        data, data_end = memoryview(payload.data), 0
        new_lengths: dict[int, int] = {}
        new_ranges, parts = [], []
        for kv_range in payload.ranges:
            block, generation = kv_range.block, kv_range.generation
            data_end += kv_range.token_count * token_bytes
            length = new_lengths.get(block) or table.get_valid_length(block, generation)
            end = kv_range.offset + kv_range.token_count
            if 0 < generation == table.get_generation(block) and kv_range.offset <= length < end:
                new_ranges.append((block, length, end - length))
                parts.append(data[data_end - (end - length) * token_bytes : data_end])
                new_lengths[block] = end
        if new_ranges:
            self._storage.write_kv(_pack_ranges(new_ranges), b"".join(parts))
        for block, length in new_lengths.items():
            table.raise_valid_length(block, length)

    def copy_blocks(self, copies: Iterable[BlockCopy]) -> None:
        for copy in copies:
            target = copy.target
            if not self.table.is_in_range(target.block):
                continue
            source = KvRange(copy.source, copy.source_generation, 0, copy.token_count)
            data = self.read_payload([source], self.layout.block_size)[0].data
            token_count = len(data) // self.layout.token_bytes
            copied = KvRange(target.block, target.generation, 0, token_count)
            self.write_payload(KvPayload(self._pool_id, [target], [copied], data))
            # The coordinator assumes an outcome, so the next report must state the real one.
            self.table.mark_changed(target.block)

    def drop_blocks(self, blocks: Iterable[tuple[int, int]]) -> None:
        for block, generation in blocks:
            if 0 < generation == self.table.get_generation(block):
                self._drop_block(block)
            else:
                self._record_drop(block, generation)
        self.erase_dropped_data()

    def erase_dropped_data(self) -> None:
        """Zero one batch of dropped positions, except those that have become valid again."""
        token_budget = self.count_tokens(ERASE_BATCH_BYTES)
        for block in list(self._unerased_ends):
            if self._is_pinned([block]):
                continue
            end = self._unerased_ends[block]
            valid_length = self.table.get_valid_length(block, self.table.get_generation(block))
            start = max(valid_length, end - token_budget)
            if start < end:
                zeros = bytes((end - start) * self.layout.token_bytes)
                self._storage.write_kv(_pack_ranges([(block, start, end - start)]), zeros)
                token_budget -= end - start
            if start > valid_length:
                self._unerased_ends[block] = start
                return
            del self._unerased_ends[block]

    # Checksums and checkpoints. Any other method may be called while a generator is suspended.

    def verify_block(self, header: BlockHeader) -> Iterator[bytes]:
        """Yield a full block in chunks. Then seal it, or compare it with its checksum.

        Raises `BlockUnavailableError`, also after dropping a block that does not match.
        """
        block, block_size, hasher = header.block, self.layout.block_size, xxh3_64()
        for offset, token_count in self._split_block():
            is_full = self.table.get_valid_length(block, header.generation) == block_size
            is_overwritten = any(block in plan.new_headers for plan in self._plans)
            if not is_full or is_overwritten or not self.is_attached:
                raise BlockUnavailableError
            chunk = self._storage.read_kv(_pack_ranges([(block, offset, token_count)]))
            hasher.update(chunk)
            if offset + token_count == block_size:
                self._apply_checksum(SealedBlock(header, hasher.intdigest()))
            yield chunk

    def restore_block(self, sealed: SealedBlock, data: bytes) -> Iterator[None]:
        """Write verified data as if a peer had sent it, yielding after each chunk."""
        header, token_bytes = sealed.header, self.layout.token_bytes
        block, seals = header.block, self.table.seals
        for offset, token_count in self._split_block():
            is_dropped = header.generation <= self._dropped_generations.get(block, 0)
            if is_dropped or self._is_pinned([block]) or not self.is_attached:
                return
            chunk = data[offset * token_bytes : (offset + token_count) * token_bytes]
            kv_range = KvRange(block, header.generation, offset, token_count)
            self.write_payload(KvPayload(self._pool_id, [header], [kv_range], chunk))
            if block in seals.pending_blocks and self.table.headers[block] == header:
                seals.seal_block(sealed)
            yield

    def finish_restore(self) -> None:
        self.is_restoring = False
        self._dropped_generations.clear()

    # Reads

    def read_payload(self, ranges: Iterable[KvRange], token_limit: int) -> tuple[KvPayload, int]:
        """Read the valid part of `ranges`, up to `token_limit` tokens.

        Also return the number of leading ranges that `token_limit` did not truncate.
        """
        headers, found, finished_count = [], [], 0
        overwritten_blocks = {block for plan in self._plans for block in plan.new_headers}
        for kv_range in ranges:
            block, generation, offset = kv_range.block, kv_range.generation, kv_range.offset
            valid_length = self.table.get_valid_length(block, generation)
            available = min(valid_length - offset, kv_range.token_count)
            if available > 0 and offset >= 0 and block not in overwritten_blocks:
                if token_limit > 0:
                    found.append(KvRange(block, generation, offset, min(available, token_limit)))
                    if offset == 0:
                        headers.append(self.table.headers[block])
                token_limit -= available
                if token_limit < 0:
                    break
            finished_count += 1
        rows = [(kv_range.block, kv_range.offset, kv_range.token_count) for kv_range in found]
        data = self._storage.read_kv(_pack_ranges(rows)) if rows else b""
        return KvPayload(self._pool_id, headers, found, data), finished_count

    def _is_pinned(self, blocks: list[int]) -> bool:
        return any(not plan.pinned_blocks.isdisjoint(blocks) for plan in self._plans)

    def _split_block(self) -> Iterator[tuple[int, int]]:
        """Yield the offset and the token count of each chunk of a block."""
        block_size, chunk_size = self.layout.block_size, self.count_tokens(CHUNK_BYTES)
        for offset in range(0, block_size, chunk_size):
            yield offset, min(chunk_size, block_size - offset)

    def _apply_checksum(self, actual: SealedBlock) -> None:
        block, seals = actual.header.block, self.table.seals
        if block in seals.pending_blocks:
            seals.seal_block(actual)
        elif actual.checksum != seals.sealed_blocks[block].checksum:
            logger.warning("dropping KV block %d: it is damaged in memory", block)
            # The drop cannot wait for the steps that read the block. It changes no pinned data.
            self._drop_block(block)
            for plan in self._plans:
                if block in plan.pinned_blocks:
                    plan.damaged_blocks.append(block)
            raise BlockUnavailableError

    def _record_drop(self, block: int, generation: int) -> None:
        if self.is_restoring and self.table.is_in_range(block):
            previous = self._dropped_generations.get(block, 0)
            self._dropped_generations[block] = max(previous, generation)

    def _drop_block(self, block: int) -> None:
        self._record_drop(block, self.table.get_generation(block))
        self.table.clear_block(block)
        self._unerased_ends[block] = self.layout.block_size

    def _is_well_formed(self, payload: KvPayload) -> bool:
        token_count = 0
        for kv_range in payload.ranges:
            end = kv_range.offset + kv_range.token_count
            if not 0 <= kv_range.offset <= end <= self.layout.block_size:
                return False
            token_count += kv_range.token_count
        expected_size = token_count * self.layout.token_bytes
        return payload.pool_id == self._pool_id and len(payload.data) == expected_size


def _pack_ranges(ranges: list[tuple[int, int, int]]) -> NDArray[np.int32]:
    return np.array(ranges, np.int32)
