"""The commands of the disk tier. Each is safe to repeat, and is answered by a `TierReply`."""

from typing import Annotated

import msgspec

from splitserve.protocol.message import Message, Record, Unsigned
from splitserve.protocol.worker.blocks import BlockHeader

BLOCK_KEY_SIZE = 32

BlockKey = Annotated[bytes, msgspec.Meta(min_length=BLOCK_KEY_SIZE, max_length=BLOCK_KEY_SIZE)]


class KeyedBlock(Record, frozen=True):
    header: BlockHeader
    # By a count of leading tokens: a digest of all that determines their KV, opaque to the worker.
    keys: Annotated[dict[Annotated[int, msgspec.Meta(gt=0)], BlockKey], msgspec.Meta(min_length=1)]


class SaveChain(Message):
    """Store the longest keyed prefix of each of `blocks`, until session `tag` is erased."""

    request_id: int
    tag: Unsigned
    blocks: list[KeyedBlock]


class LoadChain(Message):
    """Give each of `blocks` its longest stored prefix, up to the first that is not full."""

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
