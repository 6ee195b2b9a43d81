import pytest

from tests.tokenlog.quorum.model import InvariantError, Model

THREE_TERMS = (1, 1, 1), 0
ONE_RESTART = (1, 1), 1
BOUNDS_BY_RULE = {
    "promise": THREE_TERMS,
    "fencing": THREE_TERMS,
    "no gaps": THREE_TERMS,
    "election quorum": THREE_TERMS,
    "commit quorum": THREE_TERMS,
    "tail repair": THREE_TERMS,
    "newest proposal": THREE_TERMS,
    "recovery quorum": ONE_RESTART,
    "recovery of entries": ONE_RESTART,
    "recovery of the tail": ONE_RESTART,
    "recovery of promises": ONE_RESTART,
    "generations": ONE_RESTART,
}


@pytest.mark.parametrize("bounds", [THREE_TERMS, ONE_RESTART])
def test_no_reachable_state_loses_an_acknowledged_entry(bounds):
    assert Model(*bounds).explore_states() > 10_000


@pytest.mark.parametrize("rule", BOUNDS_BY_RULE)
def test_model_fails_without_rule(rule):
    with pytest.raises(InvariantError):
        Model(*BOUNDS_BY_RULE[rule], removed_rule=rule).explore_states()
