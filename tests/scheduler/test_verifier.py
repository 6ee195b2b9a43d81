import itertools

import pytest

from splitserve.scheduler.sequence import Output
from splitserve.scheduler.verifier import Verdict, Verifier
from tests.scheduler.harness import create_route, create_sequence

CORRECT = Output(token_id=5, replica_index=0, route=create_route(0, 1), digests=(8, 9))
WRONG = Output(token_id=6, replica_index=2, route=create_route(4, 5), digests=(1, 2))


def compare_twice(outputs):
    """Return the decision after a mismatch and a recomputation, and the wrong workers."""
    sequence, verifier = create_sequence([1]), Verifier(len(outputs))
    decisions = [verifier.add_output(sequence, output) for output in outputs * 2]
    assert decisions[len(outputs) - 1] is Verdict.MISMATCH
    return decisions[-1], list(verifier.take_defects())


@pytest.mark.parametrize("route", [create_route(2, 3), create_route(2, 1)])
def test_majority_decides_a_repeated_mismatch(route):
    for outputs in itertools.permutations(
        [CORRECT, CORRECT._replace(replica_index=1, route=route), WRONG]
    ):
        output, worker_ids = compare_twice(outputs)
        assert (output.token_id, worker_ids) == (5, [4])


@pytest.mark.parametrize(
    "others",
    [
        [],
        [WRONG._replace(replica_index=1, route=create_route(4, 3))],
        [Output(7, 1, create_route(2, 3), (3, 4))],
    ],
    ids=["two replicas", "one worker on two routes", "three results"],
)
def test_mismatch_continues_without_a_majority_of_workers(others):
    verdict, worker_ids = compare_twice([CORRECT, WRONG, *others])
    assert (verdict, worker_ids) == (Verdict.MISMATCH, [])
