from types import SimpleNamespace

import pytest

from splitserve.cluster.affinity import plan_cores


@pytest.mark.parametrize(
    ("worker_count", "core_count", "relay_count"),
    [(6, 17, 1), (6, 32, 6), (10, 32, 5), (12, 32, 3)],
)
def test_spare_cores_add_relays_up_to_one_per_worker(worker_count, core_count, relay_count):
    workers = [SimpleNamespace(name=f"worker-{index}") for index in range(worker_count)]
    settings = SimpleNamespace(link_bits_per_second=40_000_000, threads=2)
    topology = SimpleNamespace(settings=settings, get_nodes=lambda role: workers)
    plan = plan_cores(topology, list(range(core_count)))
    assert len(plan.relays) == relay_count
    worker_cores = [core for cores in plan.workers.values() for core in cores]
    assert sorted([*worker_cores, *plan.relays, *plan.shared]) == list(range(core_count))
