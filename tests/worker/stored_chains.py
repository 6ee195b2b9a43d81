"""Small blocks, and direct access to the files of a disk tier."""

from splitserve.protocol.worker.tier import BLOCK_KEY_SIZE
from splitserve.worker.disk.monitor import DiskMonitor
from splitserve.worker.tier.store import ChainStore

PAGE_BYTES = 24
BLOCK_KEYS = [bytes([index]) * BLOCK_KEY_SIZE for index in range(4)]


def create_pages(key):
    return {layer: bytes([key[0], layer]) * (PAGE_BYTES // 2) for layer in (3, 70)}


def open_chain_store(directory, size_limit=2**20, handle="pool"):
    store = ChainStore(directory, size_limit, DiskMonitor())
    store.select_pool(handle, PAGE_BYTES)
    return store


def save_chain(store, tag, keys):
    for key, layers in zip(keys, store.add_chain(tag, keys), strict=True):
        if not layers:
            store.write_block(key, create_pages(key))
