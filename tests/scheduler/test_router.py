import math

from splitserve.placement.topology import ReplicaId
from splitserve.protocol.scheduler import Health
from splitserve.scheduler.router import HEALTH_COSTS, Candidate, ShortestPathRouter
from tests.scheduler.harness import create_route

SUSPECT_COST = HEALTH_COSTS[Health.SUSPECT]
UP_TO_DATE = dict.fromkeys(map(ReplicaId, range(6)), 8000)


def create_router(worker_costs=(), link_costs=()):
    """Workers 0 to 2 are replica 0 of three shards, and 3 to 5 are replica 1."""
    stages = [
        [Candidate(ReplicaId(i), i // 3, dict(worker_costs).get(i, 0)) for i in (shard, shard + 3)]
        for shard in range(3)
    ]
    return ShortestPathRouter(stages, dict(link_costs), replication_factor=2)


def test_each_replica_index_has_its_own_route():
    assert create_router().preferred_routes == [create_route(0, 1, 2), create_route(3, 4, 5)]


def test_suspect_is_avoided_only_if_the_other_replica_is_nearly_up_to_date():
    router = create_router({1: SUSPECT_COST})
    assert router.find_route(UP_TO_DATE | {ReplicaId(4): 7998}, preferred_index=0) == create_route(
        0, 4, 2
    )
    assert router.find_route(UP_TO_DATE | {ReplicaId(4): 4000}, preferred_index=0) == create_route(
        0, 1, 2
    )


def test_route_crosses_to_avoid_a_cut_link():
    assert create_router(link_costs={(0, 1): SUSPECT_COST}).preferred_routes[0] in [
        create_route(3, 1, 2),
        create_route(0, 4, 2),
    ]


def test_shards_without_a_working_link_are_an_outage():
    router = create_router(link_costs={(a, b): math.inf for a in (0, 3) for b in (1, 4)})
    assert router.find_route(UP_TO_DATE, preferred_index=0) is None
    assert router.describe_outage() == "no working links connect the shards"
