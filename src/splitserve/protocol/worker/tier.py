"""The commands of the disk tier. Each is safe to repeat, and is answered by a `TierReply`."""

from typing import Annotated

import msgspec

from splitserve.protocol.message import Message, Record, Unsigned
from splitserve.protocol.worker.blocks import BlockHeader

BLOCK_KEY_SIZE = 32


class KeyedBlock(Record, frozen=True):
    header: BlockHeader
    # A digest of all that determines the block's KV. It is opaque to the worker.
    key: Annotated[bytes, msgspec.Meta(min_length=BLOCK_KEY_SIZE, max_length=BLOCK_KEY_SIZE)]


class SaveChain(Message):
    """Store the full pages of `blocks` under their keys, until session `tag` is erased."""

    request_id: int
    tag: Unsigned
    blocks: list[KeyedBlock]


class LoadChain(Message):
    """Fill `blocks` with the stored pages, in order, up to the first key that is missing."""

    request_id: int
    blocks: list[KeyedBlock]


class EraseChains(Message):
    """Erase the blocks that only these sessions have saved. There is no reply if that fails."""

    request_id: int
    tags: list[int]
    lists_tags: bool = False


class TierReply(Message):
    request_id: int
    tags: list[int]  # Of all stored chains, for `lists_tags`.
    block_states: bytes  # BLOCK_STATE of the blocks of a `LoadChain`.
    inventory_version: int  # As in `Report`, at the time of `block_states`.
