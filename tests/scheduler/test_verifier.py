import itertools

import pytest

from splitserve.scheduler.sequence import Output
from splitserve.scheduler.verifier import Outcome, compare_output
from tests.scheduler.test_block_manager import create_sequence

CORRECT = Output(token_id=5, lane=0, route=(0, 1), digests=(8, 9))
WRONG = Output(token_id=6, lane=2, route=(4, 5), digests=(1, 2))


def compare_twice(outputs):
    """Return the result of the recomputation that follows a dispute, and the convicted workers."""
    sequence, defects = create_sequence([1]), {}
    results = [compare_output(sequence, output, len(outputs), defects) for output in outputs * 2]
    assert results[len(outputs) - 1][0] is Outcome.DISPUTED
    return *results[-1], list(defects)


@pytest.mark.parametrize("route", [(2, 3), (2, 1)])
def test_majority_decides_a_repeated_dispute(route):
    for outputs in itertools.permutations([CORRECT, CORRECT._replace(lane=1, route=route), WRONG]):
        outcome, output, worker_ids = compare_twice(outputs)
        assert (outcome, output.token_id, worker_ids) == (Outcome.AGREED, 5, [4])


@pytest.mark.parametrize(
    "others",
    [[], [WRONG._replace(lane=1, route=(4, 3))], [Output(7, 1, (2, 3), (3, 4))]],
    ids=["two copies", "one worker on two routes", "three results"],
)
def test_dispute_continues_without_a_majority_of_workers(others):
    outcome, _, worker_ids = compare_twice([CORRECT, WRONG, *others])
    assert (outcome, worker_ids) == (Outcome.DISPUTED, [])
