"""A step's metadata precedes its inputs, and the receiver checks the step in between."""

import pytest

from splitserve.protocol.peer import StepMetadata
from splitserve.protocol.worker.blocks import DropBlocks
from splitserve.protocol.worker.steps import RejectionCode, Step
from splitserve.worker.execution.step_metadata import EXPIRY_S
from splitserve.worker.interface import PeerUnreachable
from splitserve.worker.kv import step_plan
from tests.worker.core_harness import (
    FakeNetwork,
    compute_reference,
    create_chain,
    create_step,
    list_keys,
)

CHAIN = create_chain([3, 5])
PROMPT = [11, 12, 13, 14, 15]


class Hop:
    """Two workers that both have the KV of `PROMPT`."""

    def __init__(self):
        self.network = FakeNetwork()
        self.sender, self.receiver = self.network.workers
        self.sender.run_step(create_step(CHAIN, PROMPT))
        self.network.deliver_packets()

    def start_step(self, *tokens):
        """Start the step of the last token, and return its metadata packet."""
        tokens = [*PROMPT, *tokens]
        self.sender.send_command(create_step(CHAIN, tokens, len(tokens) - 1, route=(0, 1)))
        return self._take_packet(StepMetadata)

    def finish_step(self):
        self.sender.finish_run()
        return self._take_packet(Step)

    def deliver_inputs(self, packet):
        """Return the receiver's messages to the coordinator."""
        self.network.deliver_packet(packet)
        self.receiver.finish_runs()
        return self.receiver.events

    def _take_packet(self, message_type):
        [packet] = (item for item in self.network.packets if isinstance(item[1], message_type))
        self.network.packets.clear()
        return packet


@pytest.fixture
def hop():
    return Hop()


def compute_output(*packets):
    inputs = [int.from_bytes(step.inputs, "little", signed=True) for _, step, _ in packets]
    return compute_reference(PROMPT + inputs)[-1]


def test_inputs_travel_alone_and_use_the_prepared_plan(hop, monkeypatch):
    hop.network.deliver_packet(hop.start_step(16))
    _, step, _ = packet = hop.finish_step()
    monkeypatch.delattr(step_plan, "plan_step")

    [result] = hop.deliver_inputs(packet)
    assert (step.segments, step.sampling) == (b"", [])
    assert result.outputs == compute_output(packet)


def test_dependent_step_is_planned_when_its_predecessor_finishes(hop, monkeypatch):
    hop.network.deliver_packet(hop.start_step(16))
    hop.network.deliver_packet(first := hop.finish_step())
    hop.network.deliver_packet(hop.start_step(16, 17))
    second = hop.finish_step()
    hop.receiver.finish_run()
    monkeypatch.delattr(step_plan, "plan_step")

    assert hop.deliver_inputs(second)[-1].outputs == compute_output(first, second)


@pytest.mark.parametrize("header", CHAIN)
def test_block_dropped_after_the_check_rejects_the_step(hop, header):
    hop.network.deliver_packet(hop.start_step(16))
    hop.receiver.send_command(DropBlocks(list_keys([header])))

    [rejection] = hop.deliver_inputs(hop.finish_step())
    assert rejection.code == RejectionCode.MISSING_KV


@pytest.mark.parametrize("is_finished", [False, True])
def test_block_reused_after_the_check_rejects_the_step(hop, is_finished):
    hop.network.deliver_packet(hop.start_step(16))
    other_chain = create_chain([CHAIN[0].block], first_generation=9)
    hop.receiver.send_command(create_step(other_chain, [1, 2, 3, 4], route=(1,), step_id=2))
    if is_finished:
        hop.receiver.finish_run()

    assert hop.deliver_inputs(hop.finish_step())[-1].code == RejectionCode.MISSING_KV


def test_sender_fenced_after_its_metadata_starts_no_step(hop):
    hop.network.deliver_packet(hop.start_step(16))
    hop.network.configure_worker(hop.receiver, [hop.receiver.member], epoch=2)

    assert hop.deliver_inputs(hop.finish_step()) == []


def test_inputs_never_use_the_metadata_of_another_run_of_their_step(hop):
    hop.network.deliver_packet(hop.start_step(16))
    hop.finish_step()
    hop.start_step(16, 17)

    [rejection] = hop.deliver_inputs(hop.finish_step())
    assert rejection.code == RejectionCode.UNKNOWN_RECORD


def test_metadata_expires(hop):
    hop.network.deliver_packet(hop.start_step(16))
    packet = hop.finish_step()
    hop.network.advance_time(EXPIRY_S + 1)

    [rejection] = hop.deliver_inputs(packet)
    assert rejection.code == RejectionCode.UNKNOWN_RECORD


@pytest.mark.parametrize("cause", ["unreachable", "slow device"])
def test_step_is_forwarded_whole_if_the_receiver_may_lack_its_metadata(hop, cause):
    hop.start_step(16)
    if cause == "unreachable":
        hop.sender.dispatch_event(PeerUnreachable(1))
    else:
        hop.network.advance_time(EXPIRY_S)
    packet = hop.finish_step()

    [result] = hop.deliver_inputs(packet)
    assert result.outputs == compute_output(packet)
