"""Seeded full blocks, and direct access to checkpoint files."""

import contextlib
import random

import numpy as np
from xxhash import xxh3_64_intdigest

from splitserve.worker.checkpoint.file import CheckpointStore
from splitserve.worker.kv.blocks import SealedBlock
from tests.helpers import flip_bit


def create_blocks(chain, layout):
    """Return a `SealedBlock` and its data for each header."""
    size = layout.block_size * layout.token_bytes
    contents = {header: random.Random(header.generation).randbytes(size) for header in chain}
    return [(SealedBlock(h, xxh3_64_intdigest(data)), data) for h, data in contents.items()]


@contextlib.contextmanager
def open_checkpoint(directory, layout, handle="pool"):
    with contextlib.closing(CheckpointStore(directory)) as store:
        yield store.open_file(handle, layout)


def write_checkpoint(directory, layout, blocks):
    with open_checkpoint(directory, layout) as file:
        file.write_blocks([(sealed, [data]) for sealed, data in blocks])
        file.sync_changes()


def read_checkpoint(directory, layout, handle="pool"):
    with open_checkpoint(directory, layout, handle) as file:
        return file.read_blocks(file.recover_index())


def read_block(device, layout, block):
    return device.read_kv(np.array([[block, 0, layout.block_size]], np.int32))


def flip_kv_bit(device, layout, block, bit_index=0):
    altered = flip_bit(read_block(device, layout, block), bit_index)
    device.write_kv(np.array([[block, 0, layout.block_size]], np.int32), altered)


def flip_weight_bit(device, handle, bit_index):
    offset, bit_index = divmod(bit_index, 8)
    device.write_buffer(handle, offset, flip_bit(device.read_buffer(handle, offset, 1), bit_index))
