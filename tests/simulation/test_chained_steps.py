"""The direct link from a route's last worker to its first is used, and is optional."""

import pytest

from splitserve.coordinator.replication import Replication
from splitserve.worker.chained_steps import ChainedSteps
from tests.simulation.world import World


@pytest.mark.parametrize("is_link_cut", [False, True])
def test_steps_start_from_direct_results_unless_the_link_is_cut(monkeypatch, is_link_cut):
    def record_step(self, *arguments):
        started_steps.append(add_result(self, *arguments))
        return started_steps[-1]

    started_steps, add_result = [], ChainedSteps.add_result
    monkeypatch.setattr(ChainedSteps, "add_result", record_step)
    worlds = (World(seed, Replication.STREAM, (1,), (1,)) for seed in range(100))
    world = next(world for world in worlds if world.shard_count == 3)
    world.network.cut_link("worker-2", "worker-0", 1000 * is_link_cut)
    world.start_clients()
    world.engine.run_for(3)

    [group] = world.list_groups()
    assert group.counters["steps"] > 50
    assert any(started_steps) != is_link_cut
    assert group.counters["lost_steps"] == group.counters["health_changes"] == 0
    world.check_recovery()
