"""Finds the KV that a replica missed, and has it fetch that from another replica of its shard."""

import logging
from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from splitserve.placement.replication import ReplicationPolicy
from splitserve.placement.topology import ReplicaId
from splitserve.protocol.worker.blocks import FetchBlocks
from splitserve.scheduler.cursors import CursorTable
from splitserve.scheduler.interface import SendToWorker
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.replicas import Replica, ReplicaTable
from splitserve.scheduler.sequence import Block, LoadPhase

logger = logging.getLogger(__name__)

MAX_FETCH_BLOCKS = 512


class ShardCatchUp:
    """Tracks the length that each block should have on every replica of one shard.

    KV counts as missed once another replica has held it for a whole scan interval. Newer KV may be
    in the live stream, or in a report that has yet to arrive.
    """

    def __init__(self, inventory: KvInventory) -> None:
        self._inventory = inventory
        self._sources: Sequence[ReplicaId] = ()
        self._live_ids: set[ReplicaId] = set()
        self._generations = inventory.generations.copy()
        self._held_lengths = self._target_lengths = inventory.merge_lengths(())

    def update_targets(self, live_replicas: Sequence[Replica], exempt_blocks: list[int]) -> None:
        sources = [replica.replica_id for replica in live_replicas if replica.is_loaded]
        held_lengths = self._inventory.merge_lengths(sources)
        is_unchanged = self._generations == self._inventory.generations
        self._target_lengths = np.minimum(held_lengths, self._held_lengths) * is_unchanged
        # What a source brings when it joins was never in the live stream, unless the block grows.
        if joined_ids := set(sources) - self._live_ids:
            known_lengths = self._inventory.merge_lengths(set(sources) - joined_ids)
            is_idle = known_lengths <= self._target_lengths
            joined_lengths = self._inventory.merge_lengths(joined_ids) * is_idle
            self._target_lengths = np.maximum(self._target_lengths, joined_lengths)
        self._target_lengths[exempt_blocks] = 0
        self._held_lengths = held_lengths
        self._generations = self._inventory.generations.copy()
        self._sources = sources
        self._live_ids = {replica.replica_id for replica in live_replicas}

    def count_missed_tokens(self, replica_id: ReplicaId) -> int:
        lengths = self._inventory.get_lengths(replica_id)
        return int(np.maximum(self._target_lengths - lengths, 0).sum())

    def find_source(self, replica_id: ReplicaId) -> tuple[int, NDArray[np.bool_]]:
        """Return the worker that has the most of a replica's missed blocks, and a mask of those."""
        lengths = self._inventory.get_lengths(replica_id)
        is_missed = self._target_lengths > lengths
        offers = [
            (source.worker_id, is_missed & (self._inventory.get_lengths(source) > lengths))
            for source in self._sources
        ]
        return max(offers, key=lambda offer: np.count_nonzero(offer[1]))


class KvRepair:
    """Measures the lag of each replica, and orders the fetches that remove it."""

    def __init__(
        self,
        policy: ReplicationPolicy,
        layer_ranges: Sequence[tuple[int, int]],
        inventory: KvInventory,
        blocks: BlockManager,
        replicas: ReplicaTable,
        cursors: CursorTable,
    ) -> None:
        self._policy = policy
        self._inventory = inventory
        self._blocks = blocks
        self._replicas = replicas
        self._cursors = cursors
        self._catch_ups = [ShardCatchUp(inventory) for _ in layer_ranges]
        self._layer_ranges = layer_ranges
        self._was_settled = False  # At the last scan, with no restoration that could change that.

    def scan_replicas(self, *, is_route_settled: bool) -> list[SendToWorker]:
        """Record each replica's lag, and return the `FetchBlocks` for those that have any.

        KV that only a replica on disk has cannot be fetched, so it is no lag. A replica that lacks
        it stays out of sync, which makes a ring's route prefer the one on disk. If the route
        settles without that one, nothing will load its KV, and the others stop waiting for it.
        """
        if self._policy.repairs_kv:  # Otherwise the targets stay 0, and no replica lags.
            self._update_targets()
        list_blocks = cache(self._list_blocks_by_priority)
        fetches = []
        awaits_stored_kv = not (is_route_settled and self._was_settled)
        for worker_id in filter(self._replicas.has_inventory, self._replicas.list_worker_ids()):
            replicas = self._replicas.list_hosted_replicas(worker_id)
            self._record_lag(replicas, awaits_stored_kv=awaits_stored_kv)
            lagging = [r for r in replicas if r.lag_tokens and not self._replicas.is_down(r)]
            for fetch in self._plan_fetches(lagging, list_blocks):
                fetches.append(SendToWorker(worker_id, fetch))
        self._was_settled = is_route_settled and not self._replicas.has_pending_fetches()
        return fetches

    def _record_lag(self, replicas: list[Replica], *, awaits_stored_kv: bool) -> None:
        was_in_sync = all(replica.is_in_sync for replica in replicas)
        for replica in replicas:
            has_most_kv = (
                replica.is_in_sync
                or not (awaits_stored_kv and self._policy.repairs_kv)
                or all(
                    other.is_loaded for other in self._replicas.list_live_replicas(replica.shard)
                )
                or self._replicas.has_most_kv(replica)
            )
            lag_tokens = self._catch_ups[replica.shard].count_missed_tokens(replica.replica_id)
            replica.record_lag(lag_tokens, has_most_kv=has_most_kv)
        if was_in_sync != all(replica.is_in_sync for replica in replicas):
            verb = "lags behind" if was_in_sync else "has caught up with"
            logger.info("%s %s the KV of its layers", replicas[0].worker_name, verb)

    def _plan_fetches(
        self, replicas: list[Replica], list_blocks: Callable[[int], NDArray[np.intp]]
    ) -> Iterator[FetchBlocks]:
        """Yield one command for each run of a worker's consecutive shards with the same source."""
        offers = {r.shard: self._catch_ups[r.shard].find_source(r.replica_id) for r in replicas}
        run_keys = {shard: (offers[shard][0], shard - i) for i, shard in enumerate(sorted(offers))}
        for (source, _), run in groupby(run_keys, key=run_keys.__getitem__):
            shards = list(run)
            is_offered = np.logical_or.reduce([offers[shard][1] for shard in shards])
            indices = list_blocks(replicas[0].replica_index)
            indices = indices[is_offered[indices]][:MAX_FETCH_BLOCKS]
            generations = self._inventory.generations[indices]
            blocks = list(zip(indices.tolist(), generations.tolist(), strict=True))
            layers = self._layer_ranges[shards[0]][0], self._layer_ranges[shards[-1]][1]
            yield FetchBlocks(source, blocks, layers)

    def _update_targets(self) -> None:
        exempt_blocks = [block.header.block for block in self._blocks.list_idle_excess_blocks()]
        # Each replica loads these from its own disk.
        for cursor in self._cursors.list_unrouted_cursors():
            blocks = cursor.sequence.blocks
            exempt_blocks += [b.header.block for b in blocks if b.load_phase is LoadPhase.READ]
        if self._policy.is_mirrored:
            # Mirrored routes drift apart during a long prompt, and each is to compute its own KV.
            exempt_blocks += self._list_prefilling_blocks()
        for shard, catch_up in enumerate(self._catch_ups):
            catch_up.update_targets(self._replicas.list_live_replicas(shard), exempt_blocks)

    def _list_blocks_by_priority(self, replica_index: int) -> NDArray[np.intp]:
        blocks = self._iterate_blocks_by_priority(replica_index)
        indices = np.array(list(dict.fromkeys(block.header.block for block in blocks)), np.intp)
        # A worker with a smaller pool skips the excess blocks, so they must not fill its queue.
        return indices[np.argsort(indices >= self._blocks.block_limit, kind="stable")]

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
