"""Has the workers fill a new sequence's blocks from the disk tier, instead of computing them.

The scheduler keeps no index of the tier. It asks for every long prefix that the pool lacks, so a
takeover or a replaced disk needs no recovery.
"""

from collections.abc import Callable
from functools import partial

from splitserve.protocol.worker.tier import LoadChain
from splitserve.scheduler.kv.block_manager import BlockManager
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.sequence import Sequence
from splitserve.scheduler.tier.client import TierClient

MIN_LOADED_BLOCKS = 2  # One is often just a new question that crosses the end of a block.


class ChainLoader:
    def __init__(self, blocks: BlockManager, inventory: KvInventory, client: TierClient) -> None:
        self.running_count = 0
        self._blocks = blocks
        self._inventory = inventory
        self._client = client

    def start_load(
        self, sequence: Sequence, matched_count: int, handle_end: Callable[[bool], None]
    ) -> bool:
        """Load the blocks after `matched_count` tokens. Return False if too few are full.

        `handle_end` gets whether the sequence still uses these blocks.
        """

        def finish_load() -> None:
            self.running_count -= 1
            for block in chain[start:]:
                block.set_loading(False)
            handle_end(chain[-1] in sequence.blocks)

        block_size = self._inventory.block_size
        chain, token_count = list(sequence.blocks), len(sequence.tokens) - 1
        start = matched_count // block_size
        if token_count // block_size - start < MIN_LOADED_BLOCKS or not self._client.has_workers:
            return False
        for block in chain[start:]:
            block.set_loading(True)
        self.running_count += 1
        blocks = self._blocks.compute_keys(sequence.cache_scope, chain, token_count)[start:]
        build_command = partial(LoadChain, blocks=blocks)
        self._client.broadcast_request(build_command, self.running_count, finish_load)
        return True
