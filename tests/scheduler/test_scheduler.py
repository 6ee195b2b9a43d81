"""The scheduler's core, from commands and worker replies to steps and tokens."""

from array import array

import pytest

from splitserve.placement.replication import Replication
from splitserve.placement.topology import ReplicaId, Slot
from splitserve.protocol.scheduler import (
    CommandBatch,
    RemoveMember,
    RenewLease,
    StartSequence,
    StopSequence,
)
from splitserve.protocol.validation import InvalidMessageError
from splitserve.protocol.worker.blocks import Scrub
from splitserve.protocol.worker.steps import ChainedStep, RejectionCode, StepRejected
from splitserve.scheduler.interface import WorkerDisconnected
from tests.scheduler.harness import (
    BLOCK_COUNT,
    BLOCK_SIZE,
    TAGS,
    SchedulerHarness,
    create_request,
    create_sequence,
    get_first_position,
)


@pytest.fixture
def harness():
    return SchedulerHarness()


def test_sequence_runs_to_its_length_and_releases_its_blocks(harness):
    assignment_id = harness.start_sequence([1, 2, 3], max_tokens=3)
    for expected_inputs, token_id in (([1, 2, 3], 7), ([7], 8), ([8], 9)):
        [step] = harness.take_steps()
        assert array("i", step.inputs).tolist() == expected_inputs
        harness.finish_step(step, token_id)
    harness.advance_time()
    assert harness.tokens[assignment_id] == [7, 8, 9]
    assert harness.finish_reasons == {assignment_id: "length"}
    assert not harness.core.steps.get_steps()
    assert harness.core.kv.blocks.available_count == BLOCK_COUNT


def test_next_step_is_chained_before_the_result(harness):
    harness.start_sequence()
    [step] = harness.take_steps()
    [chained] = harness.take_messages(ChainedStep)
    assert chained.sources == {step.step_id: {0: 0}}
    harness.finish_step(chained.step, 8)  # Its source has no result yet.
    assert harness.core.counters["stale_replies"] == 1
    harness.finish_step(step, 7)
    assert [step.step_id for step in harness.take_steps()] == [chained.step.step_id]


def test_answers_that_resume_in_parts_are_all_sent_before_the_first_result():
    harness = SchedulerHarness(hosts=((0, 1),), depth=2)
    for first_id in (0, 4, 8):
        ids = range(first_id, first_id + 4)
        starts = [StartSequence(i, next(TAGS), create_request([i], 10), [7]) for i in ids]
        harness.dispatch_event(CommandBatch(starts))
    assert [len(step.sampling) for step in harness.take_steps()] == [4, 4, 4]
    assert not harness.take_messages(ChainedStep)


def test_no_step_starts_without_a_lease(harness):
    harness.send_command(RenewLease(0))
    harness.start_sequence()
    assert not harness.take_steps()
    harness.send_command(RenewLease(1))
    assert harness.take_steps()


def test_sequence_that_does_not_fit_is_declined(harness):
    harness.start_sequence(max_tokens=(BLOCK_COUNT - 1) * BLOCK_SIZE)
    assignment_id = harness.start_sequence()
    assert harness.declined_ids == [assignment_id]


def test_stopped_sequence_gets_no_token(harness):
    assignment_id = harness.start_sequence()
    [step] = harness.take_steps()
    harness.send_command(StopSequence(assignment_id))
    harness.finish_step(step, 7)
    harness.advance_time()
    assert not harness.tokens


def test_invalid_result_leaves_the_step_in_flight(harness):
    assignment_id = harness.start_sequence()
    [step] = harness.take_steps()
    with pytest.raises(InvalidMessageError, match="2 outputs, expected 1"):
        harness.finish_step(step, 5, 6)
    harness.finish_step(step, 7)
    harness.advance_time()
    assert harness.tokens[assignment_id] == [7]


def test_rejection_abandons_the_chained_step_too(harness):
    harness.start_sequence()
    [step] = harness.take_steps()
    rejection = StepRejected(step.step_id, step.epoch, RejectionCode.QUEUE_FULL, "", b"")
    harness.send_worker_message(0, rejection)
    assert not harness.core.steps.get_steps()
    harness.advance_time()
    [retry] = harness.take_steps()
    assert (retry.route, retry.inputs) == (step.route, step.inputs)


def test_failover_starts_at_the_lowest_computed_count(harness):
    assignment_id = harness.start_sequence([1, 2, 3])
    harness.finish_step(*harness.take_steps(), 7)
    [abandoned] = harness.take_steps()
    harness.dispatch_event(WorkerDisconnected(0, "connection reset"))
    harness.finish_step(abandoned, 99)
    harness.advance_time()
    [step] = harness.take_steps()
    assert step.route == (2, 1)
    assert array("i", step.inputs).tolist() == [1, 2, 3, 7]  # Worker 2 has reported no KV.
    assert harness.tokens[assignment_id] == [7]


def test_shared_prefix_is_computed_once():
    harness = SchedulerHarness([(0, 1)])
    prefix = list(range(2 * BLOCK_SIZE))
    harness.start_sequence([*prefix, 50], max_tokens=1)
    harness.start_sequence([*prefix, 60], max_tokens=1)
    harness.finish_step(*harness.take_steps(), 7)
    harness.advance_time(0.3)
    assert {get_first_position(step) for step in harness.take_steps()} == {len(prefix)}


@pytest.mark.parametrize(
    ("replication", "expected_routes"),
    [
        (Replication.STREAM, [(0, 1), (2, 3)]),
        (Replication.REPLAY, [(0, 1), (2, 3)]),
        (Replication.STANDBY, [(0, 1), (0, 1)]),
        (Replication.MIRROR, [(0, 1), (2, 3)] * 2),
        (Replication.VERIFY, [(0, 1), (2, 3)] * 2),
    ],
)
def test_policy_chooses_the_routes_of_two_sequences(replication, expected_routes):
    harness = SchedulerHarness(replication=replication)
    harness.start_sequence([1])
    harness.start_sequence([2])
    cursors = harness.core.cursors.list_cursors()
    assert [cursor.pipeline.worker_ids for cursor in cursors] == expected_routes


def test_mirror_takes_the_first_result():
    harness = SchedulerHarness(replication=Replication.MIRROR)
    assignment_id = harness.start_sequence()
    first, second = harness.take_steps()
    harness.finish_step(second, 7)
    harness.finish_step(first, 8)
    harness.advance_time()
    assert harness.tokens[assignment_id] == [7]


def test_verify_recomputes_a_mismatch_and_fences_the_wrong_worker():
    harness = SchedulerHarness(replication=Replication.VERIFY)
    assignment_id = harness.start_sequence()
    for token_ids, expected in (((7, 8), []), ((7, 7), [7])):
        for step, token_id in zip(harness.take_steps(), token_ids, strict=True):
            harness.finish_step(step, token_id)
        harness.advance_time()
        assert harness.tokens[assignment_id] == expected
    assert len(harness.take_messages(Scrub)) == 4
    assert list(harness.status.members) == [0, 1, 2]


def test_route_visits_a_worker_twice_and_loses_both_replicas_with_it():
    harness = SchedulerHarness([(0, 1, 0), (2, 3, 4)])
    harness.start_sequence()
    assert [step.route for step in harness.take_steps()] == [(0, 1, 0)]
    harness.send_command(RemoveMember(0, is_fenced=True))
    harness.advance_time()
    assert [step.route for step in harness.take_steps()] == [(2, 1, 4)]


def test_connected_worker_takes_a_second_replica():
    harness = SchedulerHarness([(0, 1)])
    harness.send_command(RemoveMember(1, is_fenced=True))
    assert harness.core.outage
    harness.add_replica(ReplicaId(0, 1), Slot(0, 1, 0))
    harness.start_sequence()
    assert [step.route for step in harness.take_steps()] == [(0, 0)]


@pytest.mark.parametrize(("is_fenced", "expected_count"), [(False, 3), (True, 0)])
def test_kv_of_a_fenced_worker_is_no_cache_hit(is_fenced, expected_count):
    harness = SchedulerHarness([(0,), (1,)])
    harness.start_sequence([1, 2, 3], max_tokens=1)
    harness.finish_step(*harness.take_steps(), 7)
    harness.send_command(RemoveMember(0, is_fenced))
    match = harness.core.kv.blocks.index.match_prefix(create_sequence([1, 2, 3, 4]))
    assert match.length == expected_count
    # The other replica lacks this KV in both cases, so the sequence computes it.
    assignment_id = harness.start_sequence([1, 2, 3, 4])
    harness.advance_time(0.05)
    assert harness.cached_counts[assignment_id] == get_first_position(harness.take_steps()[0]) == 0


@pytest.mark.parametrize(
    ("first_outputs", "second_outputs", "is_waiting"),
    [([], [], True), ([7], [], True), ([7], [7], True), ([], [7], False)],
)
def test_interrupted_answer_does_not_wait_for_a_prompt_with_its_prefix(
    harness, first_outputs, second_outputs, is_waiting
):
    request = create_request([1] * 5 * BLOCK_SIZE + [2], max_tokens=10)
    for assignment_id, outputs in enumerate((first_outputs, second_outputs), start=1):
        harness.send_command(StartSequence(assignment_id, next(TAGS), request, outputs))
    first, second = harness.core.cursors.list_cursors()
    assert first.sequence.blocks[0] is second.sequence.blocks[0]
    assert (second.prefill_owner is first) == is_waiting
    assert (second.scheduled_count == 0) == is_waiting


def reroute_cursor(harness, cursor):
    cursors = harness.core.cursors
    cursors.detach_cursor(cursor)
    cursors.request_reroute(0)
    cursors.reroute_if_due()


def get_next_sequence(harness):
    (pipeline,) = harness.core.cursors.pipelines
    return pipeline.take_batch(token_budget=1)[0].cursor.sequence


def test_rerouted_prompt_keeps_its_position_in_the_queue():
    harness = SchedulerHarness([(0, 1)])
    harness.send_command(RenewLease(0))
    for token_id in (1, 2):
        harness.start_sequence([token_id] * BLOCK_SIZE)
        harness.advance_time()
    older, _ = harness.core.cursors.list_cursors()
    reroute_cursor(harness, older)
    assert get_next_sequence(harness) is older.sequence


def test_rerouted_prompt_overtakes_the_others_once_its_old_step_yields_a_token():
    harness = SchedulerHarness([(0, 1)])
    harness.start_sequence([1] * 2 * BLOCK_SIZE)
    (late_step,), (cursor,) = harness.take_steps(), harness.core.cursors.list_cursors()
    harness.send_command(RenewLease(0))
    harness.start_sequence([2] * BLOCK_SIZE)
    reroute_cursor(harness, cursor)
    harness.finish_step(late_step, 7)
    assert cursor.sequence.output_count == 1
    assert get_next_sequence(harness) is cursor.sequence
