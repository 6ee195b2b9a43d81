"""A standby's cache saves reads, and never changes what a new leader loads."""

import time

from splitserve.tokenlog.entries import SessionDeleted, SessionFinished, StoredSession
from splitserve.tokenlog.prefetch import SessionPrefetcher
from tests.tokenlog.harness import create_entry, create_tokens, run_coordinator

SESSION_IDS = [f"session-{tag}" for tag in range(1, 5)]


def set_checkpoint_interval(monkeypatch, interval_s):
    monkeypatch.setattr("splitserve.tokenlog.writer.CHECKPOINT_INTERVAL_S", interval_s)


async def run_checkpoint(leader, monkeypatch):
    set_checkpoint_interval(monkeypatch, 0)
    await leader.wait_for_key_counts(batch=0)
    set_checkpoint_interval(monkeypatch, float("inf"))


async def test_commits_after_the_last_fetch_are_not_missed(store, monkeypatch):
    prefetcher, entries = SessionPrefetcher(store), list(map(create_entry, range(1, 5)))
    async with run_coordinator(store) as leader:
        await leader.commit_entries(*entries, *create_tokens(1, 0, 3))
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(
            *create_tokens(1, 3, 5), *create_tokens(2, 0, 5), *create_tokens(3, 0, 5)
        )
        await prefetcher.fetch_sessions()
        await leader.commit_entries(
            *create_tokens(1, 5, 9),
            SessionFinished(2, "stop"),
            SessionDeleted(3),
            *create_tokens(4, 0, 2),
        )
    async with run_coordinator(store, prefetcher=prefetcher) as leader:
        await run_checkpoint(leader, monkeypatch)
        assert await leader.log.load_prefetched_sessions(SESSION_IDS) == {
            "session-1": StoredSession(1, entries[0].request, 7, list(range(9)), None),
            "session-2": StoredSession(2, entries[1].request, 7, list(range(5)), "stop"),
        }
        assert not await leader.log.load_prefetched_sessions(SESSION_IDS)
        assert await leader.load_tokens(4) == [0, 1]


async def test_checkpoint_of_unfetched_tokens_makes_the_leader_read(store, monkeypatch):
    lagging, current = (SessionPrefetcher(store) for _ in range(2))
    async with run_coordinator(store) as leader:
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(create_entry(1), *create_tokens(1, 0, 3))
        await lagging.fetch_sessions()
        await current.fetch_sessions()
        await leader.commit_entries(*create_tokens(1, 3, 6))
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(*create_tokens(1, 6, 9))
        await current.fetch_sessions()
    assert current.cache.sessions[1].output.token_ids == list(range(9))
    async with run_coordinator(store, prefetcher=lagging) as leader:
        assert not await leader.log.load_prefetched_sessions(SESSION_IDS)
        assert await leader.load_tokens(1) == list(range(9))


async def test_cache_survives_only_the_next_election(store, monkeypatch):
    winner, loser = (SessionPrefetcher(store) for _ in range(2))
    async with run_coordinator(store) as leader:
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(create_entry(1), create_entry(2), *create_tokens(1, 0, 5))
        await winner.fetch_sessions()
        await loser.fetch_sessions()
    async with run_coordinator(store) as leader:
        await winner.fetch_sessions()
    cache = winner.take_cache(leader.leadership.previous_nonce)
    assert (list(cache.sessions), len(cache.chunks)) == ([1], 3)
    cache.evict_items(seen_before=time.monotonic())
    assert not (cache.sessions or cache.chunks or cache.records)
    async with run_coordinator(store, prefetcher=loser) as leader:
        assert not await leader.log.load_prefetched_sessions(SESSION_IDS)
