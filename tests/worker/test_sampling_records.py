"""The cache of long sampling records on the last worker of a route."""

import zlib

import pytest
from msgspec.structs import replace

from splitserve.protocol.worker.steps import RejectionCode, SamplingDelta, StepRejected
from splitserve.worker.execution import sampling_records
from tests.worker.core_harness import FakeNetwork, create_chain, create_step


@pytest.fixture
def worker():
    return FakeNetwork(1).workers[0]


def send_delta(worker, *fields):
    """Return the record that reaches the device, or the rejection."""
    step = create_step(create_chain([0]), [5])
    worker.send_command(replace(step, sampling=[SamplingDelta(*fields)]))
    if not worker.runs:
        return worker.events.pop()
    [record] = worker.runs[0][1].sampling
    worker.finish_runs()
    return record


def test_delta_extends_and_replaces_its_base(worker):
    assert send_delta(worker, 1, None, zlib.compress(b"base")) == b"base"
    assert send_delta(worker, 2, 1, b"+1") == b"base+1"
    assert send_delta(worker, 3, 2, b"") == b"base+1"
    assert send_delta(worker, 2, 1, b"+1").code == RejectionCode.UNKNOWN_RECORD


def test_unused_record_expires(worker):
    send_delta(worker, 1, None, zlib.compress(b"base"))
    worker.network.advance_time(sampling_records.EXPIRY_S)
    assert send_delta(worker, 2, 1, b"").code == RejectionCode.UNKNOWN_RECORD


def test_full_cache_evicts_its_oldest_record(worker, monkeypatch):
    monkeypatch.setattr(sampling_records, "MAX_TOTAL_BYTES", 25)
    for key in (1, 2, 2, 3):
        send_delta(worker, key, None, zlib.compress(bytes(10)))
    assert send_delta(worker, 4, 1, b"").code == RejectionCode.UNKNOWN_RECORD
    assert send_delta(worker, 5, 2, b"") == bytes(10)


@pytest.mark.parametrize(
    "data",
    [
        b"not zlib",
        zlib.compress(b"base")[:-2],
        zlib.compress(bytes(sampling_records.MAX_RECORD_BYTES + 1)),
    ],
    ids=["malformed", "truncated", "oversized"],
)
def test_invalid_record_is_rejected(worker, data):
    rejection = send_delta(worker, 1, None, data)
    assert isinstance(rejection, StepRejected)
    assert rejection.code == RejectionCode.INVALID_STEP
