import pytest

from splitserve.scheduler.batching.pipeline import (
    MAX_OVERTAKING_CREDIT,
    MAX_STEP_ROWS,
    Cursor,
    PendingOutput,
    Pipeline,
)
from tests.scheduler.harness import BLOCK_SIZE, create_route, create_sequence

TOKEN_BUDGET = 32


@pytest.fixture
def pipeline():
    return Pipeline(create_route(0, 1))


def add_cursor(pipeline, token_count, **fields):
    cursor = Cursor(create_sequence([1] * token_count), replica_index=0, **fields)
    pipeline.add_cursor(cursor)
    return cursor


def take_row_ranges(pipeline):
    return [(chunk.cursor, chunk.start, chunk.end) for chunk in pipeline.take_batch(TOKEN_BUDGET)]


def test_decode_rows_are_divided_evenly_among_the_steps(pipeline):
    pipeline.set_depth(3)
    for _ in range(11):
        add_cursor(pipeline, 1)
    assert [len(take_row_ranges(pipeline)) for _ in range(3)] == [4, 4, 3]
    assert not pipeline.has_rows


def test_step_has_at_most_max_step_rows(pipeline):
    for _ in range(MAX_STEP_ROWS):
        add_cursor(pipeline, 2)
    assert len(take_row_ranges(pipeline)) == MAX_STEP_ROWS // 2


def test_prefill_takes_the_budget_that_decode_leaves(pipeline):
    prefilling, decoding = add_cursor(pipeline, 40), add_cursor(pipeline, 1)
    assert take_row_ranges(pipeline) == [(decoding, 0, 1), (prefilling, 0, 31)]
    assert take_row_ranges(pipeline) == [(prefilling, 31, 40)]


def test_prompts_run_in_priority_order(pipeline):
    second, first = add_cursor(pipeline, 20, priority=2), add_cursor(pipeline, 20, priority=1)
    assert take_row_ranges(pipeline) == [(first, 0, 20), (second, 0, 12)]


def test_short_prompt_overtakes_a_backlog_of_long_ones(pipeline):
    long_cursors = [add_cursor(pipeline, 1000 - index, priority=index) for index in range(3)]
    short = add_cursor(pipeline, 20, priority=100)
    assert take_row_ranges(pipeline) == [(short, 0, 20), (long_cursors[0], 0, 12)]
    assert take_row_ranges(pipeline) == [(long_cursors[0], 12, 44)]


def test_long_prompt_keeps_half_of_the_rows_among_short_ones(pipeline):
    long = add_cursor(pipeline, 2000, priority=0)
    step_count = 100
    for priority in range(1, step_count + 1):
        add_cursor(pipeline, TOKEN_BUDGET, priority=priority)
        take_row_ranges(pipeline)
    assert long.scheduled_count == (step_count * TOKEN_BUDGET - MAX_OVERTAKING_CREDIT) // 2


def test_short_prompt_does_not_overtake_the_repair_of_an_answer(pipeline):
    answer = add_cursor(pipeline, 99, priority=0)
    answer.sequence.append_token(1)
    add_cursor(pipeline, 20, priority=1)
    assert take_row_ranges(pipeline) == [(answer, 0, TOKEN_BUDGET)]


def test_isolated_cursor_shares_no_step(pipeline):
    add_cursor(pipeline, 1)
    isolated = add_cursor(pipeline, 2, isolated_end=2)
    assert take_row_ranges(pipeline) == [(isolated, 0, 2)]


@pytest.mark.parametrize(("token_count", "isolated_end"), [(1, 0), (40, 0), (40, 5)])
def test_removed_cursor_leaves_no_rows(pipeline, token_count, isolated_end):
    pipeline.remove_cursor(add_cursor(pipeline, token_count, isolated_end=isolated_end))
    assert (pipeline.has_rows, pipeline.cursor_count, pipeline.decode_count) == (False, 0, 0)


@pytest.mark.parametrize(
    ("token_count", "fields", "is_chained"),
    [
        (3, {}, True),
        (3, {"max_tokens": 1}, False),
        (3, {"frequency_penalty": 1}, False),
        (BLOCK_SIZE, {}, False),  # The next row has no block yet.
    ],
)
def test_row_is_chained_only_if_its_token_is_all_that_is_unknown(
    pipeline, token_count, fields, is_chained
):
    sequence = create_sequence([1] * token_count, **fields)
    sequence.blocks = [object()]
    pipeline.add_cursor(Cursor(sequence, replica_index=0))
    chunks = pipeline.take_batch(TOKEN_BUDGET)
    assert pipeline.queue_chained_rows(7, chunks, BLOCK_SIZE) == is_chained
    sources = [chunk.source for chunk in pipeline.take_batch(TOKEN_BUDGET)]
    assert sources == ([PendingOutput(7, 0)] if is_chained else [])


def test_prompt_limit_does_not_delay_the_recomputation_of_an_answer(pipeline):
    add_cursor(pipeline, 40, priority=1)
    assert pipeline.take_batch(TOKEN_BUDGET, max_prompt_rows=0) == []
    answer = add_cursor(pipeline, 19, priority=2)
    answer.sequence.append_token(1)
    (chunk,) = pipeline.take_batch(TOKEN_BUDGET, max_prompt_rows=0)
    assert (chunk.cursor, chunk.end) == (answer, 20)
