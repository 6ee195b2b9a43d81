"""Has the workers fill a new sequence's blocks from the disk tier, instead of computing them.

The scheduler keeps no index of the tier. It asks for every long prefix that the pool lacks, so a
takeover or a replaced disk needs no recovery. Each replica reads its own disk. If only replicas
off the route had the KV, as a ring's backups may, the sequence then waits for `KvRepair`.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from splitserve.clock import Clock
from splitserve.protocol.worker.tier import LoadChain
from splitserve.scheduler.cursors import CursorTable
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.replicas import ReplicaTable
from splitserve.scheduler.sequence import Block, LoadPhase, Sequence
from splitserve.scheduler.tier.client import TRANSFER_TIMEOUT_S, TierClient

MIN_LOADED_BLOCKS = 2  # One is often just a new question that crosses the end of a block.


@dataclass(slots=True, eq=False)
class _Load:
    sequence: Sequence
    chain: list[Block]
    start: int  # The index of the first block of `chain` that is loaded.
    handle_end: Callable[[bool], None]
    missing_count: int = 0  # These two are as of the repair's latest progress.
    deadline: float = 0.0

    @property
    def is_running(self) -> bool:
        return self.chain[-1] in self.sequence.blocks

    def set_phase(self, phase: LoadPhase | None) -> None:
        for block in self.chain[self.start :]:
            block.set_load_phase(phase)


class ChainLoader:
    def __init__(
        self,
        clock: Clock,
        blocks: BlockManager,
        inventory: KvInventory,
        replicas: ReplicaTable,
        cursors: CursorTable,
        client: TierClient,
    ) -> None:
        self.running_count = 0
        self._clock = clock
        self._blocks = blocks
        self._inventory = inventory
        self._replicas = replicas
        self._cursors = cursors
        self._client = client
        self._repairs: list[_Load] = []

    def start_load(
        self, sequence: Sequence, matched_count: int, handle_end: Callable[[bool], None]
    ) -> bool:
        """Load the blocks after `matched_count` tokens. Return False if too few are full.

        `handle_end` gets whether the sequence still uses these blocks.
        """
        block_size = self._inventory.block_size
        chain, token_count = list(sequence.blocks), len(sequence.tokens) - 1
        start = matched_count // block_size
        if token_count // block_size - start < MIN_LOADED_BLOCKS or not self._client.has_workers:
            return False
        load = _Load(sequence, chain, start, handle_end)
        load.set_phase(LoadPhase.READ)
        self.running_count += 1
        blocks = self._blocks.compute_keys(sequence.cache_scope, chain, token_count)[start:]
        self._client.broadcast_request(
            partial(LoadChain, blocks=blocks), self.running_count, partial(self._finish_read, load)
        )
        return True

    def handle_tick(self) -> None:
        for load in list(self._repairs):
            missing_count = self._count_missing_tokens(load)
            if missing_count < load.missing_count:
                self._record_progress(load, missing_count)
            if not missing_count or self._clock.now >= load.deadline:
                self._repairs.remove(load)
                self._finish_load(load)

    def _finish_read(self, load: _Load) -> None:
        missing_count = self._count_missing_tokens(load)
        if missing_count < MIN_LOADED_BLOCKS * self._inventory.block_size:
            self._finish_load(load)
            return
        load.set_phase(LoadPhase.REPAIR)
        self._record_progress(load, missing_count)
        self._repairs.append(load)

    def _finish_load(self, load: _Load) -> None:
        self.running_count -= 1
        load.set_phase(None)
        load.handle_end(load.is_running)

    def _record_progress(self, load: _Load, missing_count: int) -> None:
        load.missing_count, load.deadline = missing_count, self._clock.now + TRANSFER_TIMEOUT_S

    def _count_missing_tokens(self, load: _Load) -> int:
        """Return by how many tokens a repair could advance the start of the load's sequence."""
        if not load.is_running:
            return 0
        counts = self._inventory.count_computed_tokens(load.chain)
        route = self._cursors.router.find_route(counts, preferred_index=0)
        if route is None:
            return 0
        sources = map(self._replicas.list_serving_replicas, range(len(route)))
        fetchable_count = min(
            max((counts[source.replica_id] for source in replicas), default=0)
            for replicas in sources
        )
        return max(fetchable_count - min(counts[replica_id] for replica_id in route), 0)
