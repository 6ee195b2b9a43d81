"""Steps that take their input tokens from the last worker of their route."""

import itertools
from array import array

import pytest
from msgspec.structs import replace

from splitserve.protocol.worker.steps import ChainedStep, StepResult
from splitserve.worker.execution.chained_steps import EXPIRY_S
from tests.worker.core_harness import FakeNetwork, compute_reference, create_chain, create_step

CHAIN = create_chain([0])
TOKEN_ID = 9
OUTPUTS = array("i", [TOKEN_ID]).tobytes()


def create_chainable_step(tokens, route=(0, 1)):
    step = create_step(CHAIN, tokens, len(tokens) - 1, route=route, step_id=len(tokens))
    return replace(step, is_chainable=True)


@pytest.fixture
def network():
    network = FakeNetwork(3)
    network.workers[0].run_step(create_chainable_step([5]))
    return network


def send_chained_step(network):
    step = ChainedStep(create_chainable_step([5, 0]), {1: {0: 0}})
    network.workers[0].send_command(step)


def send_complete_step(network):
    network.workers[0].send_command(create_chainable_step([5, TOKEN_ID]))


def send_result(network, sender_id=1, step_id=1, epoch=1, outputs=OUTPUTS):
    network.workers[sender_id].send_to_peer(0, StepResult(step_id, epoch, outputs))
    network.deliver_packet(network.packets.pop())


def collect_inputs(network):
    worker, token_ids = network.workers[0], []
    while worker.runs:
        token_ids += array("i", worker.runs[0][1].inputs)
        worker.finish_run()
    return token_ids


@pytest.mark.parametrize(
    "senders", list(itertools.permutations([send_chained_step, send_result, send_complete_step]))
)
def test_any_two_messages_start_the_step_once(network, senders):
    senders[0](network)
    senders[1](network)
    assert collect_inputs(network) == [TOKEN_ID]
    senders[2](network)
    assert collect_inputs(network) == []


@pytest.mark.parametrize(
    "fields", [{"sender_id": 2}, {"step_id": 7}, {"epoch": 2}, {"outputs": b""}, {"outputs": b"x"}]
)
def test_other_results_do_not_start_the_step(network, fields):
    send_chained_step(network)
    send_result(network, **fields)
    assert collect_inputs(network) == []
    send_complete_step(network)
    assert collect_inputs(network) == [TOKEN_ID]


@pytest.mark.parametrize("senders", list(itertools.permutations([send_chained_step, send_result])))
def test_result_of_a_fenced_worker_is_not_used(network, senders):
    senders[0](network)
    network.configure_worker(network.workers[0], [network.workers[0].member], epoch=2)
    senders[1](network)
    assert collect_inputs(network) == []


def test_unused_token_ids_expire(network):
    send_result(network)
    for _ in range(2):
        network.advance_time(EXPIRY_S / 2)
    send_chained_step(network)
    assert collect_inputs(network) == []


def test_recent_step_does_not_expire(network):
    send_chained_step(network)
    network.advance_time(0.1)
    send_result(network)
    assert collect_inputs(network) == [TOKEN_ID]


@pytest.mark.parametrize("source_ids", [(1, 7), (7, 1)])
def test_steps_wait_for_all_sources_and_start_in_order(network, source_ids):
    send_chained_step(network)
    step = ChainedStep(create_chainable_step([5, TOKEN_ID, 0]), {1: {}, 7: {0: 1}})
    network.workers[0].send_command(step)
    outputs = {1: OUTPUTS, 7: array("i", [3, 4]).tobytes()}
    for step_id in source_ids:
        send_result(network, step_id=step_id, outputs=outputs[step_id])
    assert collect_inputs(network) == [TOKEN_ID, 4]


def test_route_of_one_worker_chains_to_itself():
    worker = FakeNetwork(1).workers[0]
    worker.send_command(create_chainable_step([5], route=(0,)))
    worker.send_command(ChainedStep(create_chainable_step([5, 0], route=(0,)), {1: {0: 0}}))
    worker.finish_runs()
    [token_id] = array("i", compute_reference([5])[0])
    assert [event.outputs for event in worker.events] == compute_reference([5, token_id])
