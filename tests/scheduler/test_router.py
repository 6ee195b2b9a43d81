import math

from splitserve.protocol.scheduler import Health
from splitserve.scheduler.router import HEALTH_COSTS, Candidate, Router

SUSPECT_COST = HEALTH_COSTS[Health.SUSPECT]
UP_TO_DATE = dict.fromkeys(range(6), 8000)


def create_router(worker_costs=(), link_costs=()):
    """Workers 0 to 2 are copy 0 of three shards, and 3 to 5 are copy 1."""
    stages = [
        [Candidate(i, i // 3, dict(worker_costs).get(i, 0)) for i in (shard, shard + 3)]
        for shard in range(3)
    ]
    return Router(stages, dict(link_costs), lane_count=2)


def test_each_lane_uses_its_own_copies():
    assert create_router().lane_routes == [(0, 1, 2), (3, 4, 5)]


def test_suspect_is_avoided_only_if_the_other_copy_is_nearly_up_to_date():
    router = create_router({1: SUSPECT_COST})
    assert router.find_route(UP_TO_DATE | {4: 7998}, lane=0) == (0, 4, 2)
    assert router.find_route(UP_TO_DATE | {4: 4000}, lane=0) == (0, 1, 2)


def test_route_crosses_to_avoid_a_cut_link():
    assert create_router(link_costs={(0, 1): SUSPECT_COST}).lane_routes[0] in [(3, 1, 2), (0, 4, 2)]


def test_shards_without_a_working_link_are_an_outage():
    router = create_router(link_costs={(a, b): math.inf for a in (0, 3) for b in (1, 4)})
    assert router.find_route(UP_TO_DATE, lane=0) is None
    assert router.describe_outage() == "no working links connect the shards"
