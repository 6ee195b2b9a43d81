"""Every read and write of one KV pool, under the block rules.

A valid position never changes, and no block changes while a submitted step has it pinned.
"""

import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator

import numpy as np
from xxhash import xxh3_64, xxh3_64_intdigest

from splitserve.protocol.peer import KV_RANGE, KvPayload
from splitserve.protocol.worker import BlockCopy, BlockHeader, pack_records
from splitserve.tensor.device import KvLayout
from splitserve.worker.interface import CHUNK_BYTES, KvStorage
from splitserve.worker.kv import block_rules
from splitserve.worker.kv.blocks import BlockTable, SealedBlock
from splitserve.worker.kv.step_plan import StepPlan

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
        self.token_bytes = layout.token_bytes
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
        return -(-byte_count // self.token_bytes)

    # Steps

    def can_pin(self, plan: StepPlan) -> bool:
        """Return whether `plan` is independent of the submitted steps and the deferred changes."""
        return not self._deferred_changes and not (
            self._plans
            and block_rules.has_conflict(self.table.blocks, plan.read_blocks, plan.new_extents)
        )

    def pin_blocks(self, plan: StepPlan) -> None:
        self._plans.append(plan)
        self._add_pins(plan, 1)

    def commit_step(self, plan: StepPlan) -> tuple[bytes, int]:
        """Return the packed ranges that became valid, and their token count."""
        for header in plan.new_headers.values():
            self.table.replace_header(header)  # Despite a new tombstone: the data is written.
        self.table.extend_blocks(plan.new_extents)
        ranges, token_count = block_rules.label_extents(self.table.blocks, plan.new_extents)
        return ranges.tobytes(), token_count

    def discard_step(self, plan: StepPlan) -> None:
        """Keep nothing of a step that ran. It has overwritten the blocks that it was to reset."""
        for block in plan.new_headers:
            self._drop_block(block)

    def unpin_blocks(self, plan: StepPlan) -> None:
        self._plans.remove(plan)
        self._add_pins(plan, -1)
        while self._deferred_changes and not self._plans:
            self._deferred_changes.popleft()()

    # Other changes

    def schedule_change(
        self, apply_change: Callable[[], None], blocks: list[int], ranges: bytes = b""
    ) -> None:
        """Apply a change once `blocks` and `ranges` are unpinned, and after all earlier changes.

        If a hung device fills the queue, the change is lost, as its message could have been.
        """
        if not (
            self._deferred_changes
            or any(map(self._is_pinned, blocks))
            or block_rules.has_pinned_range(self.table.blocks, ranges)
        ):
            apply_change()
        elif len(self._deferred_changes) < MAX_DEFERRED_CHANGES:
            self._deferred_changes.append(apply_change)

    def detach_storage(self) -> None:
        """Discard the deferred changes too, because they would modify the next pool."""
        self.is_attached = False
        self._deferred_changes.clear()

    def is_well_formed(self, payload: KvPayload) -> bool:
        token_count = block_rules.count_range_tokens(payload.ranges, self.layout.block_size)
        expected_size = token_count * self.token_bytes
        return payload.pool_id == self._pool_id and len(payload.data) == expected_size

    def write_payload(self, payload: KvPayload) -> None:
        """Append the part of each well-formed range that continues its block's valid positions."""
        for header in payload.headers:
            self.table.assign_header(header)
        extents, token_count = block_rules.select_appendable(self.table.blocks, payload.ranges)
        if not token_count:
            return
        data, size = payload.data, self.token_bytes
        if token_count * size < len(data):
            ends = np.frombuffer(payload.ranges, KV_RANGE)["token_count"].cumsum().tolist()
            parts = zip(ends, extents[:, 2].tolist(), strict=True)
            data = b"".join([data[(end - count) * size : end * size] for end, count in parts])
        self._storage.write_kv(extents, data)
        self.table.extend_blocks(extents)

    def copy_blocks(self, copies: Iterable[BlockCopy]) -> None:
        for copy in copies:
            target = copy.target
            if not self.table.is_in_range(target.block):
                continue
            valid_length = self.table.get_valid_length(copy.source, copy.source_generation)
            token_count = min(valid_length, copy.token_count)
            data = self._read_tokens(copy.source, 0, token_count) if token_count > 0 else b""
            self._write_tokens(target, 0, data)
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
            if self._is_pinned(block):
                continue
            end = self._unerased_ends[block]
            valid_length = self.table.get_valid_length(block, self.table.get_generation(block))
            start = max(valid_length, end - token_budget)
            if start < end:
                zeros = bytes((end - start) * self.token_bytes)
                self._storage.write_kv(np.array([(block, start, end - start)], np.int32), zeros)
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
            is_overwritten = self.table.blocks[block]["is_overwritten"]
            if not is_full or is_overwritten or not self.is_attached:
                raise BlockUnavailableError
            chunk = self._read_tokens(block, offset, token_count)
            hasher.update(chunk)
            if offset + token_count == block_size:
                self._apply_checksum(SealedBlock(header, hasher.intdigest()))
            yield chunk

    def restore_block(self, sealed: SealedBlock, data: bytes) -> Iterator[None]:
        """Write verified data as if a peer had sent it, yielding after each chunk."""
        header, token_bytes = sealed.header, self.token_bytes
        block, seals = header.block, self.table.seals
        for offset, token_count in self._split_block():
            is_dropped = header.generation <= self._dropped_generations.get(block, 0)
            if is_dropped or self._is_pinned(block) or not self.is_attached:
                return
            chunk = data[offset * token_bytes : (offset + token_count) * token_bytes]
            self._write_tokens(header, offset, chunk)
            if block in seals.pending_blocks and self.table.headers[block] == header:
                seals.seal_block(sealed)
            yield

    def finish_restore(self) -> None:
        self.is_restoring = False
        self._dropped_generations.clear()

    # Reads

    def read_payload(self, ranges: bytes, token_limit: int) -> tuple[KvPayload, int]:
        """Read the valid part of packed `ranges`, up to `token_limit` tokens.

        Also return the number of leading ranges that `token_limit` did not truncate.
        """
        blocks = self.table.blocks
        extents, has_start, range_count = block_rules.select_readable(blocks, ranges, token_limit)
        found, token_count = block_rules.label_extents(blocks, extents)
        headers = [
            self.table.headers[block]
            for block, offset, count in (extents.tolist() if has_start else ())
            if count and offset == 0
        ]
        data = self._storage.read_kv(extents) if token_count else b""
        return KvPayload(self._pool_id, headers, found.tobytes(), data), range_count

    def _read_tokens(self, block: int, offset: int, token_count: int) -> bytes:
        return self._storage.read_kv(np.array([(block, offset, token_count)], np.int32))

    def _write_tokens(self, header: BlockHeader, offset: int, data: bytes) -> None:
        self.table.assign_header(header)
        if self.table.get_generation(header.block) == header.generation:
            kv_range = header.block, header.generation, offset, len(data) // self.token_bytes
            ranges = pack_records([kv_range], KV_RANGE)
            self.write_payload(KvPayload(self._pool_id, [], ranges, data))

    def _add_pins(self, plan: StepPlan, amount: int) -> None:
        block_rules.add_pins(self.table.blocks, plan.read_blocks, amount)
        for block in plan.new_headers:
            self.table.blocks[block]["is_overwritten"] = amount > 0

    def _is_pinned(self, block: int) -> bool:
        return self.table.is_in_range(block) and self.table.blocks[block]["pin_count"] > 0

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
                if block in plan.read_blocks:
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
