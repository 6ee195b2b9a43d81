"""A follower saves reads, and never changes what a new leader loads."""

import asyncio
import contextlib

from splitserve.tokenlog.election import win_election
from splitserve.tokenlog.entries import SessionDeleted, SessionFinished, StoredSession
from splitserve.tokenlog.follower import LogFollower
from splitserve.tokenlog.records import LeaderRecord
from tests.tokenlog.harness import Coordinator, create_entry, create_tokens, run_coordinator


@contextlib.asynccontextmanager
async def run_successor(store, follower):
    leader = Coordinator(store, await win_election(store, "successor"), 3600, follower)
    try:
        yield leader
    finally:
        leader.task.cancel()
        await asyncio.wait([leader.task])


def set_checkpoint_interval(monkeypatch, interval_s):
    monkeypatch.setattr("splitserve.tokenlog.writer.CHECKPOINT_INTERVAL_S", interval_s)


async def run_checkpoint(leader, monkeypatch):
    set_checkpoint_interval(monkeypatch, 0)
    await leader.wait_for_key_counts(batch=0)
    set_checkpoint_interval(monkeypatch, float("inf"))


async def test_commits_after_the_last_fetch_are_not_missed(store, monkeypatch):
    follower, entries = LogFollower(store), list(map(create_entry, range(1, 5)))
    async with run_coordinator(store) as leader:
        await leader.commit_entries(*entries, *create_tokens(1, 0, 3))
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(
            *create_tokens(1, 3, 5), *create_tokens(2, 0, 5), *create_tokens(3, 0, 5)
        )
        await follower.fetch_commits()
        await leader.commit_entries(
            *create_tokens(1, 5, 9),
            SessionFinished(2, "stop"),
            SessionDeleted(3),
            *create_tokens(4, 0, 2),
        )
    async with run_successor(store, follower) as leader:
        await run_checkpoint(leader, monkeypatch)
        assert await leader.log.take_interrupted_sessions() == [
            StoredSession(1, entries[0].request, 7, list(range(9)), None),
            StoredSession(4, entries[3].request, 7, [0, 1], None),
        ]
        assert await leader.log.load_tagged_sessions([2, 3]) == [
            StoredSession(2, entries[1].request, 7, list(range(5)), "stop")
        ]
        assert await leader.log.find_absent_tags([1, 2, 3, 4]) == [3]
        assert not await leader.log.take_interrupted_sessions()
        assert await leader.load_tokens(4) == [0, 1]


async def test_each_fetch_appends_only_the_new_tokens_and_the_finish_reason(store, monkeypatch):
    follower = LogFollower(store)
    async with run_coordinator(store) as leader:
        await run_checkpoint(leader, monkeypatch)
        for entries in (
            [create_entry(1), *create_tokens(1, 0, 3)],
            create_tokens(1, 3, 5),
            [SessionFinished(1, "stop")],
        ):
            await leader.commit_entries(*entries)
            await follower.fetch_commits()
        await leader.commit_entries(create_entry(2))  # A fetch may lack the last commit.
        await follower.fetch_commits()
    output = follower.sessions[1].output
    assert (output.token_ids, output.finish_reason) == (list(range(5)), "stop")


async def test_checkpoint_of_unfetched_tokens_makes_the_leader_read(store, monkeypatch):
    lagging, current = (LogFollower(store) for _ in range(2))
    async with run_coordinator(store) as leader:
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(create_entry(1), *create_tokens(1, 0, 3))
        await lagging.fetch_commits()
        await current.fetch_commits()
        await leader.commit_entries(*create_tokens(1, 3, 6))
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(*create_tokens(1, 6, 9))
        await current.fetch_commits()
    assert current.sessions[1].output.token_ids == list(range(9))
    async with run_successor(store, lagging) as leader:
        [interrupted] = await leader.log.take_interrupted_sessions()
        assert interrupted.token_ids == list(range(9))


async def test_follower_is_valid_across_each_election_that_it_has_seen(store, monkeypatch):
    current, lagging = (LogFollower(store) for _ in range(2))
    async with run_coordinator(store) as leader:
        await run_checkpoint(leader, monkeypatch)
        await leader.commit_entries(create_entry(1), create_entry(2), *create_tokens(1, 0, 5))
        await current.fetch_commits()
        await lagging.fetch_commits()
    session = current.sessions[1]
    async with run_coordinator(store) as leader:
        await leader.commit_entries(*create_tokens(1, 5, 7))
        await current.fetch_commits()
    assert current.sessions[1] is session
    async with run_successor(store, current) as leader:
        [interrupted] = await leader.log.take_interrupted_sessions()
        assert interrupted.request.prompt is session.prompt
        assert interrupted.token_ids == list(range(7))
        await leader.commit_entries(*create_tokens(1, 7, 8))
    async with run_successor(store, lagging) as leader:
        assert not lagging.is_same_history(leader.leadership.record)
        assert await leader.load_tokens(1) == list(range(8))


def test_leader_of_a_rolled_back_log_is_no_descendant_of_the_lost_records():
    leader = LeaderRecord("id", "b", nonce=2, epoch=5, sequence=120, predecessor=(1, 90))
    assert leader.is_descendant_of(LeaderRecord("id", "a", nonce=1, epoch=4, sequence=90))
    assert not leader.is_descendant_of(LeaderRecord("id", "a", nonce=1, epoch=4, sequence=91))
    assert not leader.is_descendant_of(LeaderRecord("id", "b", nonce=3, epoch=5, sequence=91))
