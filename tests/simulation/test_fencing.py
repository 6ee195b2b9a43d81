"""P4 at its hardest: a worker is fenced while steps cross it.

Other faults first reset or silence the worker's connection, which leaves no step in flight.
"""

import pytest

from splitserve.coordinator.interface import Tick
from splitserve.membership.epochs import Epochs
from splitserve.placement.replication import Replication
from splitserve.scheduler.scheduler import Scheduler
from splitserve.scheduler.steps import SENT_STATES
from tests.simulation.engine import ViolationError
from tests.simulation.world import World

SEED_COUNT = 8


def evict_busy_workers(seed):
    world = World(seed, Replication.STREAM, copy_counts=(2, 3), group_counts=(1, 2))
    world.start_clients()
    membership = world.leader.core.membership
    for _ in range(10):
        world.engine.run_for(world.rng.uniform(0.1, 0.4))
        worker = world.rng.choice([w for w in membership.workers.values() if w.record.is_member])
        membership._evict_member(membership.find_member(worker), "the test chose it")
        world.leader.core._route_membership_effects()
        world.leader.dispatch_event(Tick())
    world.check_recovery()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_no_token_comes_through_a_fenced_worker(seed):
    evict_busy_workers(seed)


def remove_route_fencing(monkeypatch):
    def abandon_worker_and_keep_steps(self, worker_id):
        steps = self._steps.list_worker_steps(worker_id)
        self.abandon_steps(step for step in steps if step.state not in SENT_STATES)
        self._cursors.detach_worker(worker_id)

    monkeypatch.setattr(Scheduler, "abandon_worker", abandon_worker_and_keep_steps)


def remove_epoch_ordering(monkeypatch):
    propose_epoch = Epochs.propose_epoch
    monkeypatch.setattr(Epochs, "propose_epoch", lambda self, group=None: propose_epoch(self))


@pytest.mark.parametrize("remove_safeguard", [remove_route_fencing, remove_epoch_ordering])
def test_simulation_fails_without_a_safeguard(monkeypatch, remove_safeguard):
    remove_safeguard(monkeypatch)
    with pytest.raises(ViolationError, match="P4: "):
        for seed in range(SEED_COUNT):
            evict_busy_workers(seed)
