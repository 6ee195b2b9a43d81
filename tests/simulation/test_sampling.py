"""The loss of cached sampling records, and the checks of log probabilities."""

import struct
from array import array

import pytest

from splitserve.placement.replication import Replication
from splitserve.protocol.session import OpenSession, SessionRequest
from splitserve.protocol.validation import (
    InvalidMessageError,
    ModelLimits,
    find_request_error,
    validate_logprobs,
)
from splitserve.scheduler.sequence import Output, Sequence
from splitserve.scheduler.verifier import Verdict, Verifier
from splitserve.tensor.sampling import SamplingParams
from splitserve.worker.execution import sampling_records
from tests.scheduler.harness import create_route
from tests.simulation.harness import RecordingGateway
from tests.simulation.model import generate_reference
from tests.simulation.world import World

LIMITS = ModelLimits(vocab_size=16, context_length=128)


def create_request(session_id="0", **fields):
    prompt = array("i", [1, 2, 3]).tobytes()
    return SessionRequest(session_id, "tenant", prompt, SamplingParams(**fields), 20, (), b"")


@pytest.mark.parametrize("is_cached", [True, False])
@pytest.mark.parametrize("replication", [Replication.STREAM, Replication.VERIFY])
def test_only_a_lost_record_costs_a_retry(monkeypatch, replication, is_cached):
    if not is_cached:
        monkeypatch.setattr(sampling_records, "MAX_RECORD_COUNT", 0)
    world = World(0, replication, (2,))
    gateway = RecordingGateway(world)
    change_count = sum(group.counters["health_changes"] for group in world.list_groups())
    requests = [create_request(str(channel), frequency_penalty=1) for channel in range(3)]
    for channel, request in enumerate(requests):
        gateway.send_command(OpenSession(channel, request))
    world.engine.run_for(8)
    for request in requests:
        expected = generate_reference(request, world.shard_count)
        assert world.log.find_session(request.session_id).token_ids == expected
    assert any(group.counters["rejected_steps"] for group in world.list_groups()) != is_cached
    assert sum(group.counters["health_changes"] for group in world.list_groups()) == change_count


def test_verifier_finds_the_worker_with_wrong_logprobs():
    sequence, verifier = Sequence(1, create_request(top_logprobs=0)), Verifier(route_count=2)
    correct = Output(5, 0, create_route(0, 1), (8, 9), b"good")
    for logprobs, expected in ((b"bad!", Verdict.MISMATCH), (b"good", correct)):
        verifier.add_output(sequence, correct)
        output = Output(5, 1, create_route(2, 3), (8, 9), logprobs)
        assert verifier.add_output(sequence, output) is expected
    assert list(verifier.take_defects()) == [3]


@pytest.mark.parametrize("token_id", [16, -1])
def test_alternative_outside_the_vocabulary_is_invalid(token_id):
    validate_logprobs(struct.pack("<fif", -1, 15, -1), LIMITS.vocab_size)
    with pytest.raises(InvalidMessageError, match="token id"):
        validate_logprobs(struct.pack("<fif", -1, token_id, -1), LIMITS.vocab_size)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("min_p", 2),
        ("presence_penalty", float("nan")),
        ("frequency_penalty", 1e39),
        ("repetition_penalty", 1e-50),
        ("logit_bias", ((16, 1),)),
        ("top_logprobs", 17),
    ],
)
def test_request_that_a_worker_would_reject_is_refused(field, value):
    assert find_request_error(create_request(**{field: value}), LIMITS).startswith(field)
