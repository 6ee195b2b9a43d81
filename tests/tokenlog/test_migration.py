"""A log on etcd migrates to the journal unaided, whatever happens to one directory or any process.

MIGRATION_SEED_COUNT=N runs N crash schedules.
"""

import itertools
import os
import random
import zlib
from functools import partial

import msgspec
import pytest

from splitserve.tokenlog import records
from splitserve.tokenlog.connection import run_with_store
from splitserve.tokenlog.entries import EpochAdvanced
from splitserve.tokenlog.etcd.messages import Response
from splitserve.tokenlog.etcd.reads import read_current_keys
from splitserve.tokenlog.etcd.terms import SEAL_KEY
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.reader import read_current_range
from splitserve.tokenlog.store import KeyRange, LeadershipLostError
from splitserve.tokenlog.store_kind import StoreKind
from splitserve.tokenlog.waiting import retry_operation, wait_for_first
from tests.tokenlog import bit_flips
from tests.tokenlog.harness import NAMES, create_entry, create_tokens, run_coordinator, wait_until

CLUSTER_NAMES = ("test", "second")
SECRET = "confidential"
# Each of these appears in a node's directory when it reaches a phase of the migration.
PHASE_PATHS = ("journal.import", "journal", "format-v2")


@pytest.fixture(scope="module")
def store_kind():
    return StoreKind.ETCD


async def read_logs(cluster):
    contents = {}
    for name in CLUSTER_NAMES:
        async with cluster.create_store(cluster_name=name) as store:
            items = await read_current_range(store, KeyRange.from_prefix(KeySpace(name).root))
        contents |= {item.key: item.value for item in items}
    return contents


async def populate_logs(cluster):
    for name, session_count in zip(CLUSTER_NAMES, (200, 2), strict=True):
        tags = range(session_count)
        async with (
            cluster.create_store(cluster_name=name) as store,
            run_coordinator(store) as coordinator,
        ):
            await coordinator.commit_entries(
                EpochAdvanced(2, b"state"),
                *(create_entry(tag, 1500, session_id=f"{SECRET}-{tag}.") for tag in tags),
                *(entry for tag in tags for entry in create_tokens(tag, 0, 3)),
            )
    return await read_logs(cluster)


def start_upgraded_nodes(cluster, *names):
    cluster.store_kind = StoreKind.JOURNAL
    for name in names:
        cluster.start_node(name)


def hash_etcd_files(cluster, name):
    paths = (cluster.directory / name / "etcd").rglob("*")
    checksums = {path: zlib.crc32(path.read_bytes()) for path in paths if path.is_file()}
    assert checksums
    return checksums


async def assert_migration_completes(cluster, expected_contents):
    def list_file_names():
        return {path.name for name in NAMES for path in (cluster.directory / name).iterdir()}

    await cluster.wait_until_healthy()
    assert await read_logs(cluster) == expected_contents
    await wait_until(lambda: list_file_names() == {"format-v2", "journal"})
    for name in NAMES:
        assert bit_flips.find_pattern(cluster.directory / name, f"{SECRET}-7.".encode())


@pytest.mark.parametrize("fault", ["old", "empty", "damaged"])
async def test_migration_with_one_bad_directory(cluster, fault):
    def find_record():
        return bit_flips.find_pattern(cluster.directory / "log-2", rf"{SECRET}-7\.".encode())

    if fault == "old":
        await cluster.back_up_directory("log-2")
    expected_contents = await populate_logs(cluster)
    await wait_until(find_record)
    cluster.kill_nodes(*NAMES)
    match fault:
        case "old":
            cluster.restore_directory("log-2")
        case "empty":
            cluster.wipe_directory("log-2")
        case "damaged":
            bit_flips.flip_bit(find_record(), random.Random(0))
    start_upgraded_nodes(cluster, *reversed(NAMES))
    await assert_migration_completes(cluster, expected_contents)


@pytest.mark.parametrize("seed", range(int(os.environ.get("MIGRATION_SEED_COUNT", "2"))))
async def test_migration_survives_a_crash_in_every_phase(cluster, seed):
    generator, expected_contents = random.Random(seed), await populate_logs(cluster)
    cluster.kill_nodes(*NAMES)
    start_upgraded_nodes(cluster, *NAMES)
    for index in range(len(PHASE_PATHS)):
        victims = generator.sample(NAMES, generator.randint(1, 3)) if seed else NAMES
        paths = [
            cluster.directory / name / item for name in victims for item in PHASE_PATHS[index:]
        ]
        await wait_until(lambda paths=paths: any(path.exists() for path in paths))
        cluster.kill_nodes(*victims)
        start_upgraded_nodes(cluster, *victims)
    await assert_migration_completes(cluster, expected_contents)


async def test_start_on_empty_directories_does_not_prevent_the_migration(cluster):
    """The first start has no volumes mounted, and the operator corrects one node at a time."""
    expected_contents = await populate_logs(cluster)
    cluster.kill_nodes(*NAMES)
    for name in NAMES:
        (cluster.directory / name).rename(cluster.directory / f"{name}.volume")
        (cluster.directory / f"{name}.log").unlink()
    start_upgraded_nodes(cluster, *NAMES)
    await wait_until(lambda: all("with --create" in cluster.read_output(name) for name in NAMES))
    for name in NAMES:
        cluster.kill_nodes(name)
        cluster.wipe_directory(name)
        (cluster.directory / f"{name}.volume").rename(cluster.directory / name)
        (cluster.directory / f"{name}.log").unlink()
        start_upgraded_nodes(cluster, name)
        await wait_until(partial(cluster.read_output, name))
    await assert_migration_completes(cluster, expected_contents)


async def test_journal_created_on_empty_directories_does_not_replace_etcd_data(cluster):
    def restore_volume(name):
        cluster.kill_nodes(name)
        cluster.wipe_directory(name)
        (cluster.directory / f"{name}.volume").rename(cluster.directory / name)

    expected_contents = await populate_logs(cluster)
    cluster.kill_nodes(*NAMES)
    cluster.store_kind = StoreKind.JOURNAL
    for name in NAMES:
        (cluster.directory / name).rename(cluster.directory / f"{name}.volume")
        cluster.start_node(name, "--create")
    await cluster.wait_until_healthy()
    for name in NAMES[:-1]:
        restore_volume(name)
        expected_checksums = hash_etcd_files(cluster, name)
        cluster.start_node(name)
        assert await wait_until(cluster.processes[name].poll) == 1
        assert "--create started without it" in cluster.read_output(name)
        assert hash_etcd_files(cluster, name) == expected_checksums
    restore_volume(NAMES[-1])
    start_upgraded_nodes(cluster, *NAMES)
    await assert_migration_completes(cluster, expected_contents)


async def test_directory_from_before_the_migration_joins_the_journal(cluster):
    await cluster.back_up_directory("log-0")
    expected_contents = await populate_logs(cluster)
    cluster.kill_nodes(*NAMES)
    start_upgraded_nodes(cluster, *NAMES)
    await assert_migration_completes(cluster, expected_contents)

    cluster.kill_nodes("log-0")
    cluster.store_kind = StoreKind.ETCD
    cluster.start_node("log-0")
    assert await wait_until(cluster.processes["log-0"].poll) == 1
    assert "cannot return to etcd" in cluster.read_output("log-0")

    cluster.restore_directory("log-0")
    expected_checksums = hash_etcd_files(cluster, "log-0")
    start_upgraded_nodes(cluster, "log-0")
    await cluster.wait_until_healthy()
    assert await read_logs(cluster) == expected_contents
    assert bit_flips.find_pattern(cluster.directory / "log-0", f"{SECRET}-7.".encode())
    # Nothing proves that the journal descends from these files.
    assert "etcd's files are kept" in cluster.read_output("log-0")
    assert hash_etcd_files(cluster, "log-0") == expected_checksums


async def test_running_coordinator_follows_a_rolling_migration(cluster):
    async def append_tokens(store):
        nonlocal committed_count
        store_names.append(type(store).__name__)
        while True:
            with pytest.raises(LeadershipLostError):
                async with run_coordinator(store) as coordinator:
                    if not await coordinator.log.load_tagged_sessions([1]):
                        await coordinator.commit_entries(create_entry(1))
                    token_ids = await coordinator.load_tokens(1)
                    assert token_ids[:committed_count] == list(range(committed_count))
                    for position in itertools.count(len(token_ids)):
                        await coordinator.commit_entries(*create_tokens(1, position, position + 1))
                        committed_count = position + 1

    async def wait_for_progress():
        target_count = committed_count + 5
        await wait_until(lambda: committed_count >= target_count)

    async def upgrade_nodes():
        for name in NAMES:
            await wait_for_progress()
            assert store_names == ["EtcdStore"]
            cluster.kill_nodes(name)
            start_upgraded_nodes(cluster, name)
            expected_text = "has migrated" if name == NAMES[-1] else "is a voter"
            await wait_until(lambda n=name, text=expected_text: text in cluster.read_output(n))
        await wait_for_progress()
        assert store_names == ["EtcdStore", "QuorumStore"]

    committed_count, store_names = 0, []
    coordinator = run_with_store(
        cluster.list_endpoints(), "test", cluster.credentials, append_tokens
    )
    await wait_for_first(coordinator, upgrade_nodes())


async def test_migration_waits_for_a_coordinator_of_release_0_1_0(cluster):
    async def write_heartbeat():
        request = {"key": key, "value": value}
        await retry_operation(lambda: client.send_request("kv/put", request, Response))
        return all("0.1.0 have stopped" in cluster.read_output(name) for name in NAMES)

    key, leader = KeySpace("test").leader, records.LeaderRecord("id", "node", 0, 7, 0)
    body = msgspec.msgpack.encode(msgspec.structs.astuple(leader)[:5])
    value = records._PREFIX.pack(1, records._compute_checksum(key, body, 1)) + body
    async with cluster.create_client() as client:
        await write_heartbeat()
        cluster.kill_nodes(*NAMES)
        start_upgraded_nodes(cluster, *NAMES)
        await wait_until(write_heartbeat)
        assert await read_current_keys(client, SEAL_KEY) == [None]
    await cluster.wait_until_healthy()
    assert await read_logs(cluster) == {key: records.encode_record(key, leader)}
