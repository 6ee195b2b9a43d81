"""Sessions expire after their retention and never before, whatever clocks and clusters do."""

import asyncio
import contextlib
import random
import time
from types import SimpleNamespace

import pytest

from splitserve.tokenlog import log, orphans, writer
from splitserve.tokenlog.entries import SessionFinished
from splitserve.tokenlog.orphans import OrphanCollector
from splitserve.tokenlog.reader import read_leader_record
from tests.tokenlog.harness import create_entry, create_tokens, run_coordinator, wait_until

HOUR_S = 3600


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(writer, "MAX_UNSTORED_LOG_TIME_S", 0.5)
    monkeypatch.setattr(orphans, "ORPHAN_TIMEOUT_S", 1.0)
    monkeypatch.setattr(orphans, "POLL_INTERVAL_S", 0.05)


@contextlib.asynccontextmanager
async def run_collector(store, retention_s):
    async with store.open_cluster_log("new") as own_log, asyncio.TaskGroup() as tasks:
        task = tasks.create_task(OrphanCollector(own_log, "node", retention_s).run())
        yield
        task.cancel()


async def wait_for_collector(coordinator, min_log_time=0.0):
    async def is_collecting():
        leader = await read_leader_record(coordinator.store)
        return leader.is_collector and leader.log_time >= min_log_time

    await wait_until(is_collecting)


@pytest.fixture
async def second_store(store):
    async with store.open_cluster_log(f"{store.cluster_name}-second") as second_store:
        yield second_store


@pytest.mark.parametrize("seed", range(3))
async def test_clock_jumps_and_takeovers_neither_shorten_nor_prevent_expiry(
    store, monkeypatch, seed
):
    """Every term is shorter than the retention, so age must accumulate across takeovers."""
    generator, retention_s, get_real_time = random.Random(seed), 1.5, time.time
    write_times, expiry_times = {}, {}

    def step_clock():
        offset_s = generator.choice([0, -2, 3, 24 * 365, -24 * 365]) * HOUR_S
        monkeypatch.setattr(time, "time", lambda: get_real_time() + offset_s)

    def record_expiry(tags):
        expiry_times.update(dict.fromkeys(tags, time.monotonic()))

    stored_count = None
    async with asyncio.timeout(60):
        while stored_count != 0:
            step_clock()
            async with run_coordinator(store, retention_s=retention_s) as coordinator:
                coordinator.handle_expiry = record_expiry
                for _ in range(generator.randint(4, 8)):
                    if (tag := len(write_times)) < 15:
                        write_times[tag] = time.monotonic()
                        entries = create_tokens(tag, 0, generator.randrange(3))
                        await coordinator.commit_entries(create_entry(tag, 10), *entries)
                    step_clock()
                    await asyncio.sleep(generator.uniform(0.1, 0.18))
                stored_count = (await coordinator.count_keys())["index"]
            oldest_retained_time = time.monotonic() - retention_s
            assert stored_count >= sum(t > oldest_retained_time for t in write_times.values())
    assert min(expiry_times[tag] - write_times[tag] for tag in expiry_times) >= retention_s


async def test_jump_of_the_monotonic_clock_does_not_age_sessions(store, monkeypatch):
    async with run_coordinator(store, retention_s=HOUR_S) as coordinator:
        await coordinator.commit_entries(create_entry(1))
        clock = SimpleNamespace(monotonic=lambda: time.monotonic() + 3 * HOUR_S)
        monkeypatch.setattr(log, "time", clock)
        await coordinator.commit_entries(create_entry(2))
        await coordinator.commit_entries(create_entry(3))
        assert await coordinator.load_tokens(1) == []


async def test_orphaned_clusters_expire_by_their_own_retention(store, second_store):
    async with run_coordinator(store, retention_s=HOUR_S) as long:
        await long.commit_entries(create_entry(1), *create_tokens(1, 0, 3))
    async with run_collector(store, retention_s=0.1), run_collector(store, retention_s=HOUR_S):
        await wait_for_collector(long)
        async with run_coordinator(second_store, retention_s=2) as short:
            write_time = time.monotonic()
            await short.commit_entries(create_entry(1), create_entry(2), SessionFinished(2, "stop"))

        async def has_expired_session():
            return (await short.count_keys())["index"] < 2

        await wait_until(has_expired_session)
        assert time.monotonic() - write_time >= 2
        await short.wait_for_key_counts(index=0, id=0, session=0, chunk=0, batch=0)
    async with run_coordinator(store) as long:
        assert await long.load_tokens(1) == [0, 1, 2]


async def test_returning_coordinator_replaces_a_collector_without_a_timeout(store):
    async with run_coordinator(store) as coordinator:
        await coordinator.commit_entries(create_entry(1), *create_tokens(1, 0, 3))
    async with run_collector(store, retention_s=0.1):
        await wait_for_collector(coordinator, min_log_time=2)
        async with run_coordinator(store) as coordinator:
            await asyncio.sleep(2 * orphans.ORPHAN_TIMEOUT_S)  # It is not deposed while it runs.
            await coordinator.commit_entries(*create_tokens(1, 3, 5))
            assert await coordinator.load_tokens(1) == list(range(5))
