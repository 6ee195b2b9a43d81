"""The disk tier's files, and its commands on real sockets and kernels."""

import errno
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from splitserve.protocol.worker.blocks import DropBlocks
from splitserve.protocol.worker.layers import SetKvPool
from splitserve.protocol.worker.tier import (
    BLOCK_KEY_SIZE,
    EraseChains,
    KeyedBlock,
    LoadChain,
    SaveChain,
)
from splitserve.worker.tier.store import MIN_FREE_BYTES, TIER_DIRECTORY
from tests.helpers import flip_bit, wait_until
from tests.worker.core_harness import create_chain, decode_states, list_keys
from tests.worker.helpers import CHAIN, add_block_keys, prepare_worker, run_step, send_tier_command
from tests.worker.stored_chains import (
    BLOCK_KEYS,
    PAGE_BYTES,
    create_pages,
    open_chain_store,
    save_chain,
)

BLOCK_BYTES = 2 * (PAGE_BYTES + 8)
NEW_CHAIN = create_chain([0, 3, 4, 6], first_generation=10)


def list_files(directory):
    return sorted((directory / TIER_DIRECTORY).glob("*/*"))


def test_shared_blocks_are_erased_with_their_last_chain_after_a_restart(tmp_path):
    store = open_chain_store(tmp_path)
    save_chain(store, 1, BLOCK_KEYS[:3])
    save_chain(store, 2, BLOCK_KEYS[:2])
    store = open_chain_store(tmp_path)
    store.erase_chains([1])
    assert store.read_blocks(BLOCK_KEYS) == list(map(create_pages, BLOCK_KEYS[:2]))
    store.erase_chains([2])
    save_chain(store, 2, BLOCK_KEYS)  # A late command.
    assert list_files(tmp_path) == []


def test_saving_a_prefix_does_not_shorten_the_chain(tmp_path):
    store = open_chain_store(tmp_path)
    save_chain(store, 1, BLOCK_KEYS)
    save_chain(store, 1, BLOCK_KEYS[:2])
    assert store.read_blocks(BLOCK_KEYS) == list(map(create_pages, BLOCK_KEYS))


def test_oldest_chain_is_evicted_at_the_size_limit(tmp_path):
    store = open_chain_store(tmp_path, size_limit=3 * BLOCK_BYTES)
    for tag, key in enumerate(BLOCK_KEYS):
        save_chain(store, tag, [key])
    assert store.list_tags() == [1, 2, 3]
    assert len(list_files(tmp_path)) == 6


def test_nearly_full_disk_gets_no_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=MIN_FREE_BYTES))
    save_chain(open_chain_store(tmp_path), 1, BLOCK_KEYS)
    assert list_files(tmp_path) == []


@pytest.mark.parametrize("file_kind", ["new chain", "existing chain", "block"])
def test_failed_write_changes_no_file(tmp_path, monkeypatch, file_kind):
    store, write_bytes = open_chain_store(tmp_path), Path.write_bytes
    store.add_chain(1, BLOCK_KEYS[:2])
    expected_files = {path: path.read_bytes() for path in list_files(tmp_path)}

    def write_prefix(path, data):
        write_bytes(path, data[:5])
        raise OSError(errno.ENOSPC, "No space left on device")

    writes = {
        "new chain": lambda: store.add_chain(2, BLOCK_KEYS),
        "existing chain": lambda: store.add_chain(1, BLOCK_KEYS),
        "block": lambda: store.write_block(BLOCK_KEYS[0], create_pages(BLOCK_KEYS[0])),
    }
    monkeypatch.setattr(Path, "write_bytes", write_prefix)
    with pytest.raises(OSError, match="No space left"):
        writes[file_kind]()
    assert {path: path.read_bytes() for path in list_files(tmp_path)} == expected_files


def test_files_of_another_pool_are_deleted(tmp_path):
    save_chain(open_chain_store(tmp_path), 1, BLOCK_KEYS)
    assert open_chain_store(tmp_path, handle="other").read_blocks(BLOCK_KEYS) == []
    assert list_files(tmp_path) == []


@pytest.mark.parametrize("damage", ["flipped", "truncated", "misplaced"])
def test_damaged_block_ends_the_read_and_is_saved_again(tmp_path, damage):
    store = open_chain_store(tmp_path)
    save_chain(store, 1, BLOCK_KEYS)
    *_, path, other_path = list_files(tmp_path)
    contents = {
        "flipped": flip_bit(path.read_bytes(), 400),
        "truncated": path.read_bytes()[: BLOCK_BYTES // 2],
        "misplaced": other_path.read_bytes(),
    }
    path.write_bytes(contents[damage])
    assert store.read_blocks(BLOCK_KEYS) == list(map(create_pages, BLOCK_KEYS[:2]))
    assert "damaged" in store.monitor.problem
    save_chain(store, 2, BLOCK_KEYS)
    assert store.read_blocks(BLOCK_KEYS) == list(map(create_pages, BLOCK_KEYS))


async def test_loaded_blocks_give_the_same_token_at_other_indices(start_worker):
    client = await prepare_worker(await start_worker())
    expected = await run_step(client)
    await send_tier_command(client, SaveChain(1, 7, add_block_keys(CHAIN)))
    client.send_message(DropBlocks(list_keys(CHAIN)))
    reply = await send_tier_command(client, LoadChain(2, add_block_keys(NEW_CHAIN)))
    lengths = [decode_states(reply.block_states)[header.block][1] for header in NEW_CHAIN]
    assert lengths == [16, 16, 16, 0]
    assert await run_step(client, NEW_CHAIN, start=48) == expected
    assert (await send_tier_command(client, EraseChains(3, [], lists_tags=True))).tags == [7]


@pytest.mark.parametrize(("saved_count", "expected_count"), [(6, 6), (10, 0)])
async def test_partial_block_is_loaded_up_to_its_key(start_worker, saved_count, expected_count):
    def add_prefix_keys(chain, token_count):
        keys = {count: bytes([count]) * BLOCK_KEY_SIZE for count in range(2, token_count + 1, 2)}
        return [*add_block_keys(chain[:3]), KeyedBlock(chain[3], keys)]

    client = await prepare_worker(await start_worker())
    expected = await run_step(client)  # The last block has 8 tokens.
    await send_tier_command(client, SaveChain(1, 7, add_prefix_keys(CHAIN, saved_count)))
    client.send_message(DropBlocks(list_keys(CHAIN)))
    reply = await send_tier_command(client, LoadChain(2, add_prefix_keys(NEW_CHAIN, 16)))
    assert decode_states(reply.block_states)[NEW_CHAIN[3].block][1] == expected_count
    assert await run_step(client, NEW_CHAIN, start=48 + expected_count) == expected


async def test_block_with_another_header_is_not_saved(start_worker):
    client = await prepare_worker(await start_worker())
    await run_step(client)
    other_chain = create_chain([header.block for header in CHAIN], first_generation=20)
    await send_tier_command(client, SaveChain(1, 7, add_block_keys(other_chain)))
    reply = await send_tier_command(client, LoadChain(2, add_block_keys(NEW_CHAIN)))
    assert set(decode_states(reply.block_states).values()) == {(0, 0)}


async def test_freeing_the_pool_deletes_the_tier(start_worker, tmp_path):
    client = await prepare_worker(await start_worker(tmp_path))
    await run_step(client)
    await send_tier_command(client, SaveChain(1, 7, add_block_keys(CHAIN)))
    assert len(list_files(tmp_path)) == 4
    await client.send_request(SetKvPool("", None))
    await wait_until(lambda: not (tmp_path / TIER_DIRECTORY).exists())


async def test_write_error_is_reported_and_the_save_is_answered(start_worker, monkeypatch):
    def raise_error(*arguments):
        raise OSError(errno.EIO, "input/output error")

    client = await prepare_worker(await start_worker())
    await run_step(client)
    monkeypatch.setattr(Path, "write_bytes", raise_error)
    await send_tier_command(client, SaveChain(1, 7, add_block_keys(CHAIN)))
    assert "disk tier has failed" in (await client.get_report()).disk_problem
