from splitserve.sessions.admission.backfill import BackfillBudget
from splitserve.sessions.admission.queue import AdmissionQueue, QueueEntry
from tests.sessions.harness import create_session


def create_entry(tenant="a", block_count=1, has_priority=False):
    return QueueEntry(create_session(tenant=tenant), [], block_count, has_priority)


def create_queue(entries):
    queue = AdmissionQueue()
    for entry in entries:
        queue.add_entry(entry, at_front=False)
    return queue


def drain_queue(queue, running_counts):
    entries = []
    while head := queue.get_head(running_counts):
        queue.discard_session(head.session)
        entries.append(head)
    return entries


def test_priority_precedes_the_tenant_with_the_fewest_running_sessions():
    entries = [create_entry("a"), create_entry("b"), create_entry("a", has_priority=True)]
    queue = create_queue(entries)
    assert queue.count_tenant_entries("a") == 1
    assert drain_queue(queue, {"a": 5, "b": 4}) == entries[::-1]


def test_tenants_with_equal_loads_alternate():
    queue = create_queue(map(create_entry, "aaabb"))
    assert [entry.session.tenant for entry in drain_queue(queue, {})] == list("ababa")


def test_deferred_entries_count_as_queued_and_keep_their_order():
    entries = [create_entry() for _ in range(4)]
    queue = create_queue(entries)
    for entry in entries[:3]:
        queue.defer_entry(entry)
    queue.discard_session(entries.pop(1).session)
    assert (len(queue), queue.count_tenant_entries("a")) == (3, 3)
    assert queue.get_head({}) is entries[-1]
    queue.restore_entries()
    assert drain_queue(queue, {}) == entries


def test_backfill_candidates_are_each_tenants_oldest_smallest_entry():
    entries = [create_entry(*fields) for fields in [("a", 9), ("a", 2), ("a", 2), ("b", 5)]]
    assert create_queue(entries).list_backfill_candidates({"a": 1}) == [entries[3], entries[1]]


def test_backfill_candidates_end_at_the_first_started_answer():
    fields = [("a", 9), ("a", 3), ("b", 7), ("b", 6), ("b", 1), ("c", 1)]
    entries = [create_entry(*item) for item in fields]
    entries[3].session.tokens.append(1)
    candidates = create_queue(entries).list_backfill_candidates({"b": 1, "c": 2})
    assert candidates == [entries[1], entries[3]]


def test_backfill_in_a_group_is_limited_to_the_size_of_the_head():
    budget, head = BackfillBudget(100), create_entry(block_count=10)
    first, second = create_entry(block_count=6), create_entry(block_count=6)
    budget.record_backfill(first, head, group_index=0)
    assert not budget.can_backfill(second, head, group_index=0)
    assert budget.can_backfill(second, head, group_index=1)
    budget.release_blocks(first.session)
    assert budget.can_backfill(second, head, group_index=0)


def test_backfill_leaves_enough_of_a_small_pool_for_the_head():
    budget, head = BackfillBudget(12), create_entry(block_count=10)
    assert budget.can_backfill(create_entry(block_count=2), head, group_index=0)
    assert not budget.can_backfill(create_entry(block_count=3), head, group_index=0)


def test_only_the_start_of_the_blocked_head_renews_the_budget():
    budget, head = BackfillBudget(100), create_entry(block_count=10)
    first, second = create_entry(block_count=6), create_entry(block_count=6)
    budget.record_backfill(first, head, group_index=0)
    budget.record_start(first.session)
    assert not budget.can_backfill(second, head, group_index=0)
    budget.record_start(head.session)
    assert budget.can_backfill(second, create_entry(block_count=10), group_index=0)
