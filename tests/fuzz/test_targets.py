import pytest

from tests.fuzz.targets import TARGETS


@pytest.mark.parametrize("name", TARGETS)
def test_seeds_are_accepted_and_their_truncations_refused(name):
    run_target, list_seeds = TARGETS[name]
    for seed in list_seeds():
        assert run_target(seed)
        assert not any(run_target(seed[:length]) for length in range(len(seed)))
