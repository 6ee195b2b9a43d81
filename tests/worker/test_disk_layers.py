"""Backups that do not fit in memory, on real sockets, kernels and files.

The primary serves all six layers. The backup has memory for three, and hosts the others on disk.
"""

import asyncio
import errno
import os
import random
import threading
from dataclasses import dataclass
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from splitserve.model.reference import Reference
from splitserve.protocol.worker.blocks import BlockCopy, CopyBlocks, DropBlocks, FetchBlocks
from splitserve.protocol.worker.layers import AssignLayers, Residency
from splitserve.protocol.worker.steps import RejectionCode, StepResult
from splitserve.protocol.worker.tier import LoadChain, SaveChain
from splitserve.worker.block_store import pager, write_back
from splitserve.worker.block_store import store as block_store
from splitserve.worker.block_store.file import BlockFile
from splitserve.worker.disk import monitor as disk_monitor
from splitserve.worker.layers import disk_scrub
from splitserve.worker.layers.weights import LayerWeights
from splitserve.worker.weights.blob_store import BLOB_DIRECTORY
from tests.helpers import TIMEOUT_S, flip_bit, wait_until
from tests.worker.core_harness import create_chain, create_step, decode_states, list_keys
from tests.worker.helpers import add_block_keys, send_tier_command
from tests.worker.socket_harness import MODEL, MODEL_LAYOUT, WorkerClient
from tests.worker.stored_blocks import count_stored_pages, read_pages

LAYOUT = replace(MODEL_LAYOUT, block_count=64, tail_block_count=8)
FIRST, LAST = [0, 1, 2], [3, 4, 5]
LAST_SHARD = MODEL.build_shard(range(3, 6), LAYOUT.block_count, LAYOUT.block_size)
MEMORY_LIMIT = LAST_SHARD.weight_bytes + 3 * (LAYOUT.layer_bytes + LAYOUT.tail_bytes)
CHAIN = create_chain([5, 2, 7, 0])
PROMPT = list(range(100, 140))


@dataclass
class WorkerPair:
    primary: WorkerClient
    backup: WorkerClient

    @property
    def pages(self):
        return self.backup.get_cache().table.pages

    async def run_step(self, route, tokens, start, chain=CHAIN):
        self.primary.send_message(create_step(chain, tokens, start, route=route, block_size=16))
        return await (self.primary, self.backup)[route[-1]].get_event()

    async def generate_tokens(self, route, tokens, start, token_count, chain=CHAIN):
        for _ in range(token_count):
            result = await self.run_step(route, tokens, start, chain)
            assert isinstance(result, StepResult), result
            start, tokens = len(tokens), tokens + np.frombuffer(result.outputs, np.int32).tolist()
        return tokens

    async def wait_until_replicated(self):
        await self.backup.wait_for_states(await self.primary.get_states())

    async def wait_until_absent(self, *blocks):
        await wait_until(lambda: self.pages.absent_lengths[3:, blocks].all())

    async def fetch_all_blocks(self):
        expected = await self.primary.get_states()
        keys = [(block, generation) for block, (generation, _) in expected.items()]
        async with asyncio.timeout(TIMEOUT_S):
            while await self.backup.get_states() != expected:
                self.backup.send_message(FetchBlocks(0, keys, (0, 6)))
                await asyncio.sleep(0.05)

    async def wait_for_problem(self, cause):
        await self.backup.wait_for_report(lambda report: cause in (report.disk_problem or ""))


@pytest.fixture(scope="module")
def expected_tokens():
    body = {"prompt": PROMPT, "max_tokens": 12, "temperature": 0, "ignore_eos": True}
    return PROMPT + Reference(MODEL.name, 1).complete_request(body)["token_ids"]


@pytest.fixture
async def pair(start_worker, monkeypatch):
    """Return the workers once the prompt's two full blocks are only on the backup's disk."""
    monkeypatch.setattr(block_store, "WRITE_INTERVAL_S", 0.01)
    primary, backup = await start_worker(), await start_worker(memory_limit=MEMORY_LIMIT)
    await asyncio.gather(primary.define_layers(LAYOUT), backup.define_layers(LAYOUT))
    await asyncio.gather(primary.assign_layers(FIRST + LAST), backup.assign_layers(FIRST, LAST))
    await backup.configure_worker([primary, backup], successors=[0])
    await primary.configure_worker([primary, backup], replicas=[1])
    await primary.wait_for_link(backup)
    await backup.wait_for_link(primary)
    expected_residency = bytes(3 * [Residency.MEMORY] + 3 * [Residency.DISK])
    await backup.wait_for_report(lambda report: report.residency == expected_residency)

    pair = WorkerPair(primary, backup)
    await pair.run_step((0,), PROMPT, 0)
    await add_tails(pair, range(10, 16))
    await pair.wait_until_absent(5, 2)
    return pair


async def add_tails(pair, blocks):
    for block in blocks:
        await pair.run_step((0,), [block], 0, create_chain([block], 100))
        await pair.wait_until_replicated()
        await wait_until(lambda: len(pair.pages.list_resident_blocks(5)) < LAYOUT.tail_block_count)


async def continue_on_backup(pair):
    await pair.backup.assign_layers(LAST, FIRST)
    return await pair.generate_tokens((0, 1), PROMPT, len(PROMPT) - 1, 12)


async def test_promotion_needs_no_download_and_no_recomputation(pair, expected_tokens):
    rejection = await pair.run_step((0, 1), PROMPT, len(PROMPT) - 1)
    assert rejection.code == RejectionCode.LAYER_NOT_IN_MEMORY
    assert not pair.pages.absent_lengths[:, 7].any()
    served_bytes = pair.backup.served_bytes
    assert await continue_on_backup(pair) == expected_tokens
    report = await pair.backup.get_report()
    assert report.residency == bytes(3 * [Residency.DISK] + 3 * [Residency.MEMORY])
    assert (report.disk_problem, pair.backup.served_bytes) == (None, served_bytes)
    assert min(report.disk.read_rate, report.disk.written_bytes) > 0
    assert pair.backup.device.memory_used == MEMORY_LIMIT


async def test_evicted_layer_is_reported_with_its_assignment(pair):
    pair.backup.send_message(AssignLayers(2, LAST, [0]))
    pair.backup.send_message(AssignLayers(1, FIRST, LAST))
    report = await pair.backup.get_report()
    assert (report.assignment_version, report.served_layers) == (2, LAST)
    assert list(report.residency[:3]) == [Residency.DISK, Residency.NONE, Residency.NONE]


async def test_eviction_does_not_restart_a_running_load(pair, monkeypatch):
    started_layers, may_finish, load_layer = [], asyncio.Event(), pager.Pager.load_layer

    async def load_layer_slowly(self, layer):
        started_layers.append(layer)
        await may_finish.wait()
        await load_layer(self, layer)

    monkeypatch.setattr(pager.Pager, "load_layer", load_layer_slowly)
    pair.backup.send_message(AssignLayers(10, [1, 2, 3], [4, 5, 0]))
    await wait_until(lambda: started_layers)
    pair.backup.send_message(AssignLayers(11, [2, 3, 4], [5, 0, 1]))
    await wait_until(lambda: 4 in started_layers)
    may_finish.set()
    await pair.backup.wait_for_report(lambda report: report.residency[4] == Residency.MEMORY)
    assert started_layers == [3, 4]


async def test_new_served_layers_do_not_restart_a_running_load(pair, monkeypatch):
    started_layers, started_handles, may_finish = [], [], asyncio.Event()
    load_layer, load_buffer = pager.Pager.load_layer, LayerWeights.load_buffer

    async def load_layer_slowly(self, layer):
        started_layers.append(layer)
        await may_finish.wait()
        await load_layer(self, layer)

    async def load_buffer_slowly(self, buffer, peers):
        started_handles.append(buffer.handle)
        await may_finish.wait()
        await load_buffer(self, buffer, peers)

    monkeypatch.setattr(pager.Pager, "load_layer", load_layer_slowly)
    monkeypatch.setattr(LayerWeights, "load_buffer", load_buffer_slowly)
    pair.backup.send_message(AssignLayers(10, [5], [3, 4, *FIRST]))
    await wait_until(lambda: started_layers and started_handles)
    pair.backup.send_message(AssignLayers(11, LAST, FIRST))
    await pair.backup.wait_for_report(lambda report: report.assignment_version == 11)
    await pair.backup.get_report()
    may_finish.set()
    await pair.backup.wait_for_report(lambda report: min(report.residency[3:]) == Residency.MEMORY)
    assert started_layers == [5, 3, 4]
    assert len(started_handles) == len(set(started_handles))


async def test_copy_of_an_absent_page_is_completed_from_the_disk(pair, expected_tokens):
    fork = [CHAIN[0], *create_chain([30, 31, 32], 200, parent=CHAIN[0])]
    for client in (pair.primary, pair.backup):
        client.send_message(CopyBlocks([BlockCopy(2, 2, 9, fork[1])]))
        client.send_message(DropBlocks(list_keys(CHAIN[1:])))
        await client.get_report()
    await pair.run_step((0,), PROMPT, 16 + 9, fork)
    await pair.wait_until_replicated()
    await pair.backup.assign_layers(LAST, FIRST)
    assert await pair.generate_tokens((0, 1), PROMPT, 39, 12, fork) == expected_tokens


async def test_tail_beyond_the_limit_goes_to_disk_and_can_grow(pair, expected_tokens):
    await add_tails(pair, range(16, 20))
    await pair.wait_until_absent(7)
    tokens = await pair.generate_tokens((0,), PROMPT, len(PROMPT) - 1, 4)
    await pair.wait_until_replicated()
    await pair.backup.assign_layers(LAST, FIRST)
    assert await pair.generate_tokens((0, 1), tokens, len(tokens) - 1, 8) == expected_tokens


async def test_dropped_blocks_leave_the_disk_and_the_reused_memory(pair):
    pages = [page for block in (5, 2) for page in read_pages(pair.primary.device, LAYOUT, block)]
    path = pair.backup.checkpoint_path
    assert count_stored_pages(path.read_bytes(), pages) == len(pages)
    pair.backup.send_message(AssignLayers(0, LAST, FIRST))
    pair.backup.send_message(DropBlocks(list_keys(CHAIN)))
    await pair.backup.assign_layers(LAST, FIRST)
    await wait_until(lambda: not count_stored_pages(path.read_bytes(), pages))
    assert not any(b"".join(read_pages(pair.backup.device, LAYOUT, 5)))


@pytest.mark.parametrize("is_scrubbed", [True, False])
async def test_damaged_page_is_reported_and_fetched_again(
    pair, expected_tokens, monkeypatch, is_scrubbed
):
    page = read_pages(pair.primary.device, LAYOUT, 2)[4]
    with pair.backup.checkpoint_path.open("r+b") as file:
        os.pwrite(file.fileno(), flip_bit(page, 77), file.read().index(page))
    if is_scrubbed:
        monkeypatch.setattr(disk_scrub, "MIN_PAUSE_S", 0.01)
    else:
        await pair.backup.assign_layers(LAST, FIRST)
        rejection = await pair.run_step((0, 1), PROMPT, len(PROMPT) - 1)
        assert decode_states(rejection.block_states) == {2: (2, 0)}
    await pair.wait_for_problem("KV on the disk was damaged")
    assert [(await pair.backup.get_states(layer))[2][1] for layer in LAST] == [16, 0, 16]
    await pair.fetch_all_blocks()
    assert await continue_on_backup(pair) == expected_tokens


@pytest.mark.parametrize("is_scrubbed", [True, False])
async def test_damaged_weights_are_reported_and_downloaded_again(
    pair, expected_tokens, monkeypatch, tmp_path, is_scrubbed
):
    (blob,) = LAST_SHARD.buffers[0].blobs
    path, served_bytes = (
        tmp_path / "1" / BLOB_DIRECTORY / blob.get_digest(),
        pair.backup.served_bytes,
    )
    path.write_bytes(flip_bit(blob.read_data(), 30))
    if is_scrubbed:
        monkeypatch.setattr(disk_scrub, "MIN_PAUSE_S", 0.01)
        await wait_until(lambda: pair.backup.served_bytes == served_bytes + blob.size)
        await pair.backup.wait_for_report(lambda report: report.residency[3] == Residency.DISK)
    assert await continue_on_backup(pair) == expected_tokens
    await pair.wait_for_problem("weights on the disk could not be read")
    assert pair.backup.served_bytes == served_bytes + blob.size


async def test_first_damage_has_all_layers_verified_before_the_problem_ends(
    pair, monkeypatch, tmp_path
):
    monkeypatch.setattr(disk_monitor, "PROBLEM_DURATION_S", 0)
    blobs = {blob.get_digest(): blob for buffer in LAST_SHARD.buffers for blob in buffer.blobs}
    for digest, blob in blobs.items():
        (tmp_path / "1" / BLOB_DIRECTORY / digest).write_bytes(flip_bit(blob.read_data(), 30))
    expected_bytes = pair.backup.served_bytes + sum(blob.size for blob in blobs.values())
    monkeypatch.setattr(disk_scrub, "MIN_PAUSE_S", 0.2)
    await pair.wait_for_problem("weights on the disk could not be read")
    await pair.backup.wait_for_report(lambda report: not report.disk_problem)
    monkeypatch.setattr(disk_scrub, "MIN_PAUSE_S", 3600)
    await wait_until(lambda: pair.backup.served_bytes == expected_bytes)


async def test_damage_to_a_restored_page_is_reported_once_it_was_verified(pair, monkeypatch):
    pair.pages.is_restored[4, 2] = True
    monkeypatch.setattr(disk_scrub, "MIN_PAUSE_S", 0.01)
    await wait_until(lambda: not pair.pages.is_restored[4, 2])
    page = read_pages(pair.primary.device, LAYOUT, 2)[4]
    with pair.backup.checkpoint_path.open("r+b") as file:
        os.pwrite(file.fileno(), flip_bit(page, 77), file.read().index(page))
    await pair.wait_for_problem("KV on the disk was damaged")


async def test_read_that_hangs_cannot_write_to_the_layer_later(pair, expected_tokens, monkeypatch):
    released, started, finished = threading.Event(), [], []

    def fill_when_released(descriptor, targets, offset):
        started.append(offset)
        released.wait(TIMEOUT_S)
        targets[0][:] = b"\x55" * len(targets[0])
        finished.append(offset)

    monkeypatch.setattr(disk_monitor, "HANG_TIMEOUT_S", 0.2)
    monkeypatch.setattr(os, "preadv", fill_when_released)
    try:
        await pair.backup.assign_layers(LAST, FIRST)
        assert (await pair.backup.get_report()).disk_problem
        await pair.fetch_all_blocks()
    finally:
        released.set()
    await wait_until(lambda: len(finished) == len(started))
    assert await continue_on_backup(pair) == expected_tokens


async def test_full_disk_loses_only_the_backup_until_it_recovers(
    pair, expected_tokens, monkeypatch
):
    monkeypatch.setattr(block_store, "MAX_RETRY_DELAY_S", 0.01)
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch.object(os, "pwrite", side_effect=error):
        await pair.run_step((0,), PROMPT[:16], 0, create_chain([40], 300))
        await pair.wait_for_problem("No space left")
        assert [(await pair.backup.get_states(layer))[5][1] for layer in (2, 3)] == [16, 0]
    await pair.backup.wait_for_report(lambda report: report.disk_problem is None)
    await pair.fetch_all_blocks()
    assert await continue_on_backup(pair) == expected_tokens


async def test_disk_that_falls_behind_is_reported_and_memory_stays_bounded(pair, monkeypatch):
    monkeypatch.setattr(pager, "CONGESTION_TIMEOUT_S", 0.1)
    released, write_blocks = threading.Event(), BlockFile.write_blocks

    def write_when_released(*arguments):
        released.wait(TIMEOUT_S)
        write_blocks(*arguments)

    with mock.patch.object(BlockFile, "write_blocks", write_when_released):
        try:
            await pair.run_step((0,), [1] * 16 * 20, 0, create_chain(range(40, 60), 300))
            await pair.wait_for_problem("too slow")
            await wait_until(lambda: len(pair.pages.list_resident_blocks(3)) <= 8)
        finally:
            released.set()
    await pair.fetch_all_blocks()


async def test_slow_sync_loses_no_kv(pair):
    released = threading.Event()
    with mock.patch.object(os, "fdatasync", side_effect=lambda _: released.wait(TIMEOUT_S)) as sync:
        try:
            await pair.run_step((0,), [1] * 16, 0, create_chain([39], 300))
            await wait_until(lambda: sync.call_count == 2)  # Both workers.
            await add_tails(pair, range(40, 40 + 2 * LAYOUT.tail_block_count))
            assert sync.call_count == 2
        finally:
            released.set()


@pytest.mark.parametrize("seed", range(4))
async def test_valid_kv_is_correct_while_layers_move(pair, monkeypatch, seed):
    """Sequences grow, fork and end, and no command waits for a move or for the disk."""
    monkeypatch.setattr(write_back, "IDLE_TIMEOUT_S", 0.02)
    generator, sequences = random.Random(seed), {}
    for generation in range(1000, 1400):
        block, source = generator.sample(range(20, 20 + 4 + 4 * seed), 2)
        (kind,) = generator.choices(["grow", "fork", "drop", "move"], [20, 3, 1, 2])
        chain, tokens = sequences.get(block, (create_chain([block], generation), []))
        commands = []
        if kind == "move":
            layers = generator.sample(range(6), 6)
            pair.backup.send_message(AssignLayers(0, layers[:2], layers[2:]))
        elif kind == "drop" and sequences.pop(block, None):
            commands = [DropBlocks(list_keys(chain))]
        elif kind == "fork" and source in sequences:
            (header,), tokens = sequences[source]
            chain, tokens = create_chain([block], generation), tokens[: generator.randint(1, 15)]
            commands = [CopyBlocks([BlockCopy(source, header.generation, len(tokens), *chain)])]
            sequences[block] = chain, tokens
        elif len(tokens) < 16:
            sequences[block] = chain, (tokens + generator.sample(range(999), 3))[:16]
            await pair.run_step((0,), sequences[block][1], len(tokens), chain)
        for command in commands:
            pair.primary.send_message(command)
            pair.backup.send_message(command)
        await asyncio.sleep(0.002)
        assert pair.backup.device.memory_used <= MEMORY_LIMIT

    assert "damaged" not in ((await pair.backup.get_report()).disk_problem or "")
    await pair.fetch_all_blocks()
    for served, backups in ((FIRST, LAST), (LAST, FIRST)):
        await pair.backup.assign_layers(served, backups)
        await pair.fetch_all_blocks()
        layers = range(served[0], served[-1] + 1)
        for block, (_, length) in (await pair.primary.get_states()).items():
            ranges = np.array([[block, 0, length]], np.int32)
            expected = pair.primary.device.read_kv(ranges, layers)
            assert pair.backup.device.read_kv(ranges, layers) == expected


async def test_disk_tier_saves_and_loads_the_layers_on_disk(pair, expected_tokens):
    new_chain = create_chain([20, 21, 22, 23], first_generation=200)
    for client in (pair.primary, pair.backup):
        await send_tier_command(client, SaveChain(1, 7, add_block_keys(CHAIN[:2])))
        client.send_message(DropBlocks(list_keys(CHAIN)))
        await send_tier_command(client, LoadChain(2, add_block_keys(new_chain[:2])))
    await pair.backup.assign_layers(LAST, FIRST)
    assert await pair.generate_tokens((0, 1), PROMPT, 32, 12, new_chain) == expected_tokens
