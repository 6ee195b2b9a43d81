import pytest

from splitserve.sessions.session import InvalidTransitionError, Session, SessionState
from splitserve.tokenlog.entries import SessionFinished, StoredSession
from tests.sessions.harness import create_request, create_session

TRANSITIONS = {
    "open": lambda session: session.complete_opening(0),
    "stop": Session.stop_generation,
    "resume": Session.resume_generation,
    "finish": lambda session: session.begin_finish("stop"),
    "commit": lambda session: session.commit_finish(SessionFinished(session.tag, "stop")),
    "delete": Session.begin_deletion,
}


def apply_transitions(names):
    session = create_session()
    for name in names:
        TRANSITIONS[name](session)
    return session


@pytest.mark.parametrize(
    ("history", "state", "allowed_names"),
    [
        ([], SessionState.OPENING, {"open"}),
        (["open"], SessionState.SUBMITTED, {"stop", "finish", "delete"}),
        (["open", "stop"], SessionState.STOPPED, {"resume", "finish", "delete"}),
        (["open", "finish"], SessionState.FINISHING, {"commit", "delete"}),
        (["open", "finish", "commit"], SessionState.FINISHED, {"delete"}),
        (["open", "finish", "delete"], SessionState.DELETED, {"commit"}),
    ],
)
def test_each_state_allows_only_its_transitions(history, state, allowed_names):
    assert apply_transitions(history).state is state
    for name in allowed_names:
        apply_transitions([*history, name])
    for name in TRANSITIONS.keys() - allowed_names:
        with pytest.raises(InvalidTransitionError, match=f"from {state.name}"):
            apply_transitions([*history, name])


def test_finish_reason_is_visible_only_after_its_commit():
    assert apply_transitions(["open", "finish"]).finish_reason is None
    assert apply_transitions(["open", "finish", "commit"]).finish_reason == "stop"


def test_commit_of_a_finish_does_not_undo_a_deletion():
    assert apply_transitions(["open", "finish", "delete", "commit"]).state is SessionState.DELETED


@pytest.mark.parametrize(
    ("token_ids", "expected"), [([], None), ([5], None), ([0], "stop"), ([5, 5], "length")]
)
def test_finish_reason_follows_from_the_answer_and_not_the_prompt(token_ids, expected):
    request = create_request(prompt=[1, 0], max_tokens=2)
    session = Session.from_stored(StoredSession(1, request, 0, token_ids, None))
    assert session.state is SessionState.STOPPED
    assert session.find_token_finish_reason() == expected
