"""Finds the KV that a replica missed, and has it fetch that from another replica of its shard."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

import numpy as np

from splitserve.placement.replication import ReplicationPolicy
from splitserve.placement.topology import ReplicaId
from splitserve.protocol.worker import FetchBlocks
from splitserve.scheduler.cursors import CursorTable
from splitserve.scheduler.health.failure_detector import POLL_INTERVAL_S
from splitserve.scheduler.interface import SendToWorker
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.replicas import ReplicaTable
from splitserve.scheduler.sequence import Block

SCAN_INTERVAL_S = 2.5 * POLL_INTERVAL_S
MAX_FETCH_BLOCKS = 512


class ShardCatchUp:
    """Tracks the length that each block should have on every replica of one shard.

    KV counts as missed once another replica has held it for a whole scan interval. Newer KV may be
    in the live stream, or in a report that has yet to arrive.
    """

    def __init__(self, inventory: KvInventory) -> None:
        self._inventory = inventory
        self._sources: Sequence[ReplicaId] = ()
        self._generations = inventory.generations.copy()
        self._held_lengths = self._target_lengths = inventory.merge_lengths(())

    def update_targets(self, sources: Sequence[ReplicaId], exempt_blocks: list[int]) -> None:
        held_lengths = self._inventory.merge_lengths(sources)
        is_unchanged = self._generations == self._inventory.generations
        stable_lengths = np.minimum(held_lengths, self._held_lengths) * is_unchanged
        # What a source brings when it joins was never in the live stream.
        joined_lengths = self._inventory.merge_lengths(set(sources) - set(self._sources))
        self._target_lengths = np.maximum(stable_lengths, joined_lengths)
        self._target_lengths[exempt_blocks] = 0
        self._held_lengths = held_lengths
        self._generations = self._inventory.generations.copy()
        self._sources = sources

    def count_missed_tokens(self, replica_id: ReplicaId) -> int:
        return int((self._target_lengths - self._inventory.get_lengths(replica_id)).clip(0).sum())

    def plan_fetch(self, replica_id: ReplicaId, blocks_by_priority: Iterable[Block]) -> FetchBlocks:
        """Return the next blocks for a replica that lags, from the source that has the most."""
        lengths = self._inventory.get_lengths(replica_id)
        is_missed = self._target_lengths > lengths
        available_blocks = {
            source: np.flatnonzero(is_missed & (self._inventory.get_lengths(source) > lengths))
            for source in self._sources
        }
        source = max(available_blocks, key=lambda source: len(available_blocks[source]))
        remaining = dict.fromkeys(available_blocks[source].tolist(), True)
        block_count = min(len(remaining), MAX_FETCH_BLOCKS)
        blocks = (
            (block.header.block, block.header.generation)
            for block in blocks_by_priority
            if remaining.pop(block.header.block, False)  # Sequences may share a block.
        )
        return FetchBlocks(source.worker_id, list(islice(blocks, block_count)))


class KvRepair:
    """Measures the lag of each replica, and orders the fetches that remove it."""

    def __init__(
        self,
        policy: ReplicationPolicy,
        shard_count: int,
        inventory: KvInventory,
        blocks: BlockManager,
        replicas: ReplicaTable,
        cursors: CursorTable,
    ) -> None:
        self._policy = policy
        self._blocks = blocks
        self._replicas = replicas
        self._cursors = cursors
        self._catch_ups = [ShardCatchUp(inventory) for _ in range(shard_count)]

    def scan_replicas(self) -> list[SendToWorker]:
        """Record each replica's lag, and return the `FetchBlocks` for those that have any."""
        if self._policy.repairs_kv:  # Otherwise the targets stay 0, and no replica lags.
            self._update_targets()
        fetches = []
        for replica in self._replicas.list_replicas():
            if not replica.has_inventory:
                continue
            catch_up = self._catch_ups[replica.slot.shard]
            replica.record_lag(catch_up.count_missed_tokens(replica.replica_id))
            if replica.lag_tokens and not self._replicas.is_down(replica):
                blocks = self._iterate_blocks_by_priority(replica.slot.replica_index)
                fetch = catch_up.plan_fetch(replica.replica_id, blocks)
                fetches.append(SendToWorker(replica.worker_id, fetch))
        return fetches

    def _update_targets(self) -> None:
        # Mirrored routes drift apart during a long prompt, and each is to compute its own KV.
        exempt_blocks = self._list_prefilling_blocks() if self._policy.is_mirrored else []
        for shard, catch_up in enumerate(self._catch_ups):
            sources = [replica.replica_id for replica in self._replicas.list_kv_sources(shard)]
            catch_up.update_targets(sources, exempt_blocks)

    def _list_prefilling_blocks(self) -> list[int]:
        cursors = [cursor for cursor in self._cursors.list_cursors() if cursor.is_prefilling]
        return [block.header.block for cursor in cursors for block in cursor.sequence.blocks]

    def _iterate_blocks_by_priority(self, replica_index: int) -> Iterator[Block]:
        """Yield whole sequences, and then the cache.

        Those that prefer `replica_index` come first, because each one unloads another replica.
        """
        is_preferred = self._cursors.prefers_replica_index
        for sequence in sorted(
            self._cursors.sequences,
            key=lambda sequence: (not is_preferred(sequence, replica_index), sequence.tag),
        ):
            yield from sequence.blocks
        yield from self._blocks.list_cached_blocks()
