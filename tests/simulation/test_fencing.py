"""P4 at its hardest: a worker is fenced while steps cross it.

Other faults first reset or silence the worker's connection, which leaves no step in flight.
"""

import pytest

from splitserve.coordinator.interface import Tick
from splitserve.membership.epochs import Epochs
from splitserve.placement.replication import Replication
from splitserve.protocol.worker.steps import StepResult
from splitserve.scheduler.scheduler import Scheduler
from splitserve.scheduler.steps import SENT_STATES
from tests.simulation.engine import ViolationError
from tests.simulation.harness import RecordingGateway
from tests.simulation.model import generate_reference
from tests.simulation.world import World

SEED_COUNT = 8


def evict_worker(world, worker):
    membership = world.leader.core.membership
    membership._evict_member(membership.find_member(worker), "the test chose it")
    world.leader.core._route_membership_effects()
    world.leader.dispatch_event(Tick())


def evict_busy_workers(seed):
    world = World(seed, Replication.STREAM, copy_counts=(2, 3), group_counts=(1, 2))
    world.start_clients()
    membership = world.leader.core.membership
    for _ in range(10):
        world.engine.run_for(world.rng.uniform(0.1, 0.4))
        worker = world.rng.choice([w for w in membership.workers.values() if w.record.is_member])
        evict_worker(world, worker)
    world.check_recovery()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_token_comes_through_a_fenced_worker(seed):
    evict_busy_workers(seed)


def start_six_shards(seed):
    world = World(seed, Replication.STREAM, copy_counts=(2,), group_counts=(1,), has_defaults=True)
    gateway = RecordingGateway(world)
    gateway.open_session(0)
    world.wait_until(lambda: gateway.token_times, "no token")
    return world


def withhold_message(world, receiver, method_name, predicate):
    """Run until `receiver` gets a message that matches `predicate`, and return its arguments."""

    def receive_or_withhold(*arguments):
        if predicate(*arguments):
            withheld.extend(arguments)
            delattr(receiver, method_name)
        else:
            receive_message(*arguments)

    withheld, receive_message = [], getattr(receiver, method_name)
    setattr(receiver, method_name, receive_or_withhold)
    run_events_until(world, lambda: withheld)
    return withheld


def run_events_until(world, condition):
    deadline = world.engine.now + 1
    while not condition():
        assert world.engine.now < deadline, "the race was not reached within 1 s"
        world.engine.run_next_event()


def finish_session(world):
    admission = world.leader.core.sessions.admission
    world.wait_until(lambda: not admission.running, "the session is stuck")
    world.engine.run_for(0.5)
    stored = world.log.find_session("0")
    assert list(stored.token_ids) == generate_reference(stored.request, world.shard_count)


def deliver_result_after_eviction(seed):
    """The scheduler fences a step's first worker before the last one's result arrives."""
    world = start_six_shards(seed)
    group = world.leader.groups[0]
    connection, result, origin = withhold_message(
        world, group, "receive_worker_message", lambda _, item, __: isinstance(item, StepResult)
    )
    worker_id = group._routes[result.step_id][0]
    evict_worker(world, world.leader.core.membership.workers[worker_id])
    run_events_until(world, lambda: worker_id not in group._join_epochs)
    group.receive_worker_message(connection, result, origin)
    finish_session(world)


def deliver_token_after_eviction(seed):
    """The coordinator evicts a worker while the scheduler's output has one of its tokens."""
    world = start_six_shards(seed)
    group, output, hops = withhold_message(
        world, world.leader, "receive_group_message", lambda _, __, hops: hops
    )
    worker_id, _ = min(hops)
    evict_worker(world, world.leader.core.membership.workers[worker_id])
    world.leader.receive_group_message(group, output, hops)
    finish_session(world)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("run_race", [deliver_result_after_eviction, deliver_token_after_eviction])
def test_message_that_crosses_an_eviction_breaks_no_promise(run_race, seed):
    run_race(seed)


def remove_route_fencing(monkeypatch):
    def abandon_worker_and_keep_steps(self, worker_id):
        steps = self._steps.list_worker_steps(worker_id)
        self.abandon_steps(step for step in steps if step.state not in SENT_STATES)
        self._cursors.detach_worker(worker_id)

    monkeypatch.setattr(Scheduler, "abandon_worker", abandon_worker_and_keep_steps)


def remove_epoch_ordering(monkeypatch):
    propose_epoch = Epochs.propose_epoch
    monkeypatch.setattr(Epochs, "propose_epoch", lambda self, group=None: propose_epoch(self))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize(
    ("remove_safeguard", "run_race", "violation"),
    [
        (remove_route_fencing, deliver_result_after_eviction, "P4: a token came through"),
        (remove_epoch_ordering, deliver_token_after_eviction, "P4: a token followed the epoch"),
    ],
)
def test_race_fails_without_its_safeguard(monkeypatch, remove_safeguard, run_race, violation, seed):
    remove_safeguard(monkeypatch)
    with pytest.raises(ViolationError, match=violation):
        run_race(seed)
