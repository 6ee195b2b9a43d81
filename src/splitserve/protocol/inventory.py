"""The request with which a shadow scheduler follows a worker's KV blocks.

It changes nothing, so it needs a coordinator's certificate but no `Hello`.
"""

from splitserve.protocol.message import Message, Unsigned
from splitserve.protocol.worker.blocks import BlockHeader

# A whole inventory in one frame would block the worker's link for longer than a token takes.
MAX_LISTED_BLOCKS = 256


class ListBlocks(Message):
    """The reply is `BlockList`."""

    since: Unsigned  # As in `Poll`. For 0, the reply has at most `MAX_LISTED_BLOCKS` blocks.
    start_block: Unsigned = 0  # Blocks with a lower index are omitted.


class BlockList(Message):
    incarnation: int
    kv_pool: str  # Empty, with no block listed, while the worker has no pool or restores it.
    inventory_version: Unsigned
    block_states: bytes  # As in `Report`.
    headers: list[BlockHeader]  # Of the listed blocks whose header was assigned after `since`.
    next_block: Unsigned = 0  # The `start_block` of the next page, or 0 after the last page.
