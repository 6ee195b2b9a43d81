import pytest
from msgspec.structs import replace

from splitserve.protocol.message import pack_records
from splitserve.protocol.worker.blocks import BlockCopy, CopyBlocks, DropBlocks
from splitserve.protocol.worker.steps import SEGMENT, StepRejected
from splitserve.tensor.device import DeviceError, KvLayout
from splitserve.worker.execution.step_queue import MAX_SUBMITTED_STEPS, MAX_WAITING_STEPS
from splitserve.worker.interface import RunResult
from tests.worker.core_harness import (
    FakeNetwork,
    compute_reference,
    create_chain,
    create_step,
    decode_states,
    list_keys,
)

TOKENS = list(range(10, 22))
CHAIN = create_chain([3, 1, 2])


@pytest.fixture
def worker():
    return FakeNetwork(1).workers[0]


def merge_steps(first, second):
    fields = ("headers", "segments", "sampling", "inputs")
    return replace(first, **{name: getattr(first, name) + getattr(second, name) for name in fields})


def test_segments_depend_on_earlier_segments(worker):
    assert worker.run_step(create_step(CHAIN, TOKENS[:10])).outputs == compute_reference(TOKENS)[9]
    assert worker.get_states() == {3: (1, 4), 1: (2, 4), 2: (3, 2)}
    assert worker.get_report().headers == sorted(CHAIN, key=lambda header: header.block)


def test_step_is_checked_when_it_executes(worker):
    worker.send_command(create_step(CHAIN, TOKENS[:5], step_id=1))
    worker.send_command(create_step(CHAIN, TOKENS[:9], 5, step_id=2))
    assert worker.get_states() == {}
    worker.finish_runs()
    assert worker.events[1].outputs == compute_reference(TOKENS)[8]


def test_valid_position_never_changes(worker):
    worker.run_step(create_step(CHAIN, TOKENS[:6]))
    pool = worker.device.pool.copy()
    worker.run_step(create_step(CHAIN, [99] * 6))
    assert (worker.device.pool == pool).all()


def test_newer_generation_resets_and_older_is_rejected(worker):
    worker.run_step(create_step(CHAIN, TOKENS[:4]))
    worker.run_step(create_step(create_chain([3], 9), [1]))
    rejection = worker.run_step(create_step(CHAIN, TOKENS[:4]))
    assert decode_states(rejection.block_states) == {3: (9, 1)}


def test_rejection_lists_every_failed_block_and_changes_nothing(worker):
    other_chain = create_chain([7], 20)
    worker.run_step(create_step(other_chain, [1]))
    worker.run_step(create_step(CHAIN, TOKENS[:9]))
    worker.run_step(create_step(CHAIN, TOKENS[:10], 9))  # Caches the chain.
    worker.send_command(DropBlocks([(3, 1)]))
    inventory_version = worker.get_report().inventory_version
    step = merge_steps(create_step(CHAIN, TOKENS, 10), create_step(other_chain, [1, 2, 3], 2))
    rejection = worker.run_step(merge_steps(create_step(create_chain([9], 30), [1]), step))
    assert decode_states(rejection.block_states) == {3: (0, 0), 7: (20, 1)}
    assert worker.get_report().inventory_version == inventory_version


def test_step_cannot_read_a_block_that_it_resets(worker):
    worker.run_step(create_step(CHAIN, TOKENS[:5]))
    worker.run_step(create_step(CHAIN, TOKENS[:6], 5))
    step = merge_steps(create_step(CHAIN, TOKENS[:7], 6), create_step(create_chain([3], 9), [1]))
    assert isinstance(worker.run_step(step), StepRejected)


@pytest.mark.parametrize(
    ("block", "generation", "position", "row_count"),
    [
        (1, 2, 1, 1),
        (1, 2, 9, 1),
        (-1, 1, 0, 1),
        (16, 1, 0, 1),
        (3, 1, -4, 1),
        (3, 1, 2, 3),
        (3, 1, 0, 0),
        (5, 0, 0, 1),
    ],
)
def test_invalid_segment_is_rejected(worker, block, generation, position, row_count):
    step = create_step(CHAIN, TOKENS[:6])
    worker.run_step(step)
    segments = pack_records([(block, generation, position, row_count, False)], SEGMENT)
    assert isinstance(worker.run_step(replace(step, segments=segments)), StepRejected)


def test_device_refusal_changes_nothing(worker):
    worker.run_step(create_step(CHAIN, TOKENS[:3]))
    worker.send_command(create_step(create_chain([3], 9), [1]))
    worker.dispatch_event(RunResult(DeviceError("no graph"), 0.0))
    assert worker.events.pop().reason == "no graph"
    assert worker.get_states() == {3: (1, 3)}


def test_changes_wait_for_pins_and_precede_later_steps(worker):
    fork = [CHAIN[0], *create_chain([8], 9, parent=CHAIN[0])]
    worker.send_command(create_step(CHAIN, TOKENS[:7]))
    worker.send_command(CopyBlocks([BlockCopy(1, 2, 2, fork[1])]))
    worker.send_command(DropBlocks([(1, 2)]))
    result = worker.run_step(create_step(fork, [*TOKENS[:6], 99], 6))
    assert worker.events.pop().outputs == compute_reference(TOKENS)[6]
    assert result.outputs == compute_reference([*TOKENS[:6], 99])[-1]
    assert worker.get_states() == {3: (1, 4), 8: (9, 3)}
    assert not worker.device.pool[1].any()


def test_copy_without_a_source_still_reports_its_target(worker):
    for _ in range(2):
        since = worker.get_report().inventory_version
        worker.send_command(CopyBlocks([BlockCopy(5, 5, 2, CHAIN[0])]))
        assert worker.get_states(since) == {3: (1, 0)}


def test_drop_needs_the_exact_generation(worker):
    worker.run_step(create_step(CHAIN, TOKENS[:5]))
    since = worker.get_report().inventory_version
    worker.send_command(DropBlocks([(3, 2), (1, 2), (99, 1), (-1, 0)]))
    assert worker.get_states(since) == {1: (0, 0)}


def test_large_drop_is_erased_in_batches_without_touching_new_data():
    network = FakeNetwork(1, KvLayout(4, 4, 2, 1, 50_000))
    worker = network.workers[0]
    worker.run_step(create_step(CHAIN, TOKENS))
    worker.send_command(DropBlocks(list_keys(CHAIN)))
    worker.run_step(create_step(create_chain([2], 9), [1]))
    for _ in range(10):
        network.advance_time(0.02)
    assert worker.device.pool.any(axis=(2, 3)).sum() == 1
    assert worker.device.pool[2, 0].any()


def test_report_follows_a_step(worker):
    worker.send_command(create_step(CHAIN, TOKENS[:3], step_id=7))
    worker.network.advance_time(0.01)
    report = worker.get_report()
    assert (report.pending_steps, report.running_us, report.running_row_count) == ([7], 10_000, 3)
    worker.finish_runs()
    worker.network.advance_time(0.002)
    (step,) = worker.get_report().finished_steps
    assert (step.step_id, step.row_count, step.duration_us, step.age_us) == (7, 3, 4000, 2000)
    assert worker.get_report().finished_steps == []


def test_replacing_the_pool_reports_the_lost_blocks(worker):
    worker.run_step(create_step(CHAIN, TOKENS[:3]))
    since = worker.get_report().inventory_version
    worker.attach_pool("other")
    assert worker.get_states(since)[3] == (0, 0)


def test_step_queue_is_bounded(worker):
    for _ in range(MAX_SUBMITTED_STEPS + MAX_WAITING_STEPS + 1):
        worker.send_command(create_step(CHAIN, TOKENS[:1]))
    assert "queue is full" in worker.events[-1].reason
