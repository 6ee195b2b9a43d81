"""The writer and the commit queue without a store: priorities, limits and idle writes."""

import random
from collections import defaultdict

import pytest

from splitserve.clock import Clock
from splitserve.tokenlog.catalog import Catalog
from splitserve.tokenlog.commit_queue import CommitQueue
from splitserve.tokenlog.entries import SessionDeleted, SessionFinished, TokensAppended
from splitserve.tokenlog.etcd.messages import MAX_OPERATION_COUNT
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.records import LeaderRecord
from splitserve.tokenlog.store import Put
from splitserve.tokenlog.writer import MAX_TOKEN_COUNT, MAX_UNSTORED_LOG_TIME_S, LogWriter
from tests.tokenlog.harness import create_entry, create_tokens

KEYS = KeySpace("test")


class Log:
    """Checks that each token and finish reason is delivered in order, and after its commit."""

    def __init__(self):
        catalog = Catalog(3600)
        catalog.mark_complete()
        self.writer = LogWriter(KEYS, LeaderRecord("id", "node", 0, 1, 0), catalog)
        self.writer.finish_recovery()
        self.commits = CommitQueue(Clock(0.0))
        self.entry_count = 0
        self.stored_keys = set()
        self.stored_positions, self.delivered_positions = defaultdict(int), defaultdict(int)
        self.stored_finishes, self.delivered_finishes = set(), set()

    def append_tokens(self, *entries):
        for entry in entries:
            self.commits.append_tokens(entry, self.deliver_tokens)

    def deliver_tokens(self, entry):
        for tag, position, _, _ in entry.iterate_rows():
            assert KEYS.get_header_key(tag) in self.stored_keys
            assert self.delivered_positions[tag] + 1 == position <= self.stored_positions[tag]
            assert tag not in self.delivered_finishes
            self.delivered_positions[tag] = position

    def finish_session(self, tag):
        def deliver_finish():
            assert tag in self.stored_finishes
            self.delivered_finishes.add(tag)

        self.commits.append_entry(SessionFinished(tag, "stop"), deliver_finish)

    def commit_batch(self, elapsed_s=0.01):
        self.writer.enqueue_entries(self.commits.take_entries())
        batch = self.writer.build_batch(elapsed_s, lambda tag: True)
        assert len(batch.operations) < MAX_OPERATION_COUNT
        self.stored_keys |= {item.key for item in batch.operations if isinstance(item, Put)}
        self.stored_positions.update(zip(batch.tokens.tags, batch.tokens.positions, strict=True))
        self.stored_finishes |= batch.finishes.keys()
        self.writer.complete_batch(batch)
        self.entry_count += batch.entry_count
        self.commits.record_commit(self.entry_count, batch.deferred_tags)
        self.commits.run_due_actions()
        return batch


def test_tokens_overtake_bursts_of_openings_and_deletions():
    log, tags = Log(), range(1, 200)
    log.commits.append_entry(create_entry(0))
    log.commit_batch()
    for burst in (map(create_entry, tags), map(SessionDeleted, tags)):
        for entry in burst:
            log.commits.append_entry(entry)
        batch_count, has_backlog = 0, True
        while has_backlog:
            position = log.delivered_positions[0]
            log.append_tokens(*create_tokens(0, position, position + 1))
            batch_count, has_backlog = batch_count + 1, log.commit_batch().has_backlog
            assert log.delivered_positions[0] == position + 1
        assert batch_count > 10


def test_backlog_of_tokens_does_not_starve_an_opening():
    log = Log()
    log.commits.append_entry(create_entry(0))
    log.commit_batch()
    log.commits.append_entry(create_entry(1))
    log.append_tokens(*create_tokens(1, 0, 1))
    for start in range(1, 3 * MAX_TOKEN_COUNT, 100):
        log.append_tokens(TokensAppended([0] * 100, list(range(start, start + 100)), [7] * 100))
    assert log.commit_batch().has_backlog
    assert log.delivered_positions[1] == 1


@pytest.mark.parametrize("seed", range(5))
def test_deferred_sessions_are_delivered_whole_and_only_after_their_commits(seed):
    generator, log = random.Random(seed), Log()
    positions, running_tags, deferred_count = {}, [], 0
    for _ in range(60):
        for _ in range(generator.choice([0, 0, 0, 1, 30])):
            running_tags.append(tag := len(positions))
            positions[tag] = 0
            log.commits.append_entry(create_entry(tag, generator.choice([5, 2500])))
        tags = generator.sample(running_tags, len(running_tags) // 2)
        positions |= {tag: positions[tag] + 1 for tag in tags}
        log.append_tokens(TokensAppended(tags, [positions[tag] for tag in tags], tags))
        if running_tags:
            log.finish_session(running_tags.pop())
        deferred_count += len(log.commit_batch().deferred_tags)
    while log.commit_batch().has_backlog:
        pass
    assert deferred_count
    assert {tag: log.delivered_positions[tag] for tag in positions} == positions
    assert log.delivered_finishes == positions.keys() - running_tags


def test_idle_log_writes_only_to_store_its_log_time():
    log = Log()
    batches = [log.commit_batch(elapsed_s=0.125) for _ in range(8 * 3600)]
    assert sum(len(batch.operations) for batch in batches) == 3600 / MAX_UNSTORED_LOG_TIME_S
