"""Chooses one copy of each shard for a sequence."""

import math
from collections.abc import Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

from splitserve.protocol.scheduler import Health
from splitserve.protocol.worker import Route

# Costs are in tokens to recompute. A whole lane moves at once, so each costs a hundred rows.
OTHER_LANE_COST = 1
FREE_LAG = 7  # A copy that is up to date appears this far behind between two reports.
DRAINING_COST = 8
FAILURE_COST = 1e9  # Outweighs any recomputation: the alternative is to end the session.
HEALTH_COSTS = {
    Health.HEALTHY: 0.0,
    Health.SUSPECT: 10.0,
    Health.STALLED: 256.0,
    Health.DOWN: math.inf,
}


class Candidate(NamedTuple):
    worker_id: int
    copy: int
    cost: float


class Router:
    """Shortest paths over a snapshot of the usable workers and links.

    A sequence's lane is the copy that it prefers in every shard. Lanes spread the load.
    """

    def __init__(
        self,
        stages: Sequence[Sequence[Candidate]],
        link_costs: Mapping[tuple[int, int], float],
        lane_count: int,
    ) -> None:
        self._stages = stages
        self._link_costs = link_costs
        self._worker_costs = {worker_id: cost for stage in stages for worker_id, _, cost in stage}
        no_lag = dict.fromkeys(self._worker_costs, 0)
        self.lane_routes = [self.find_route(no_lag, lane) for lane in range(lane_count)]

    def describe_outage(self) -> str | None:
        for shard, stage in enumerate(self._stages):
            if not stage:
                return f"shard {shard} has no live copy"
        return None if self.lane_routes[0] else "no working links connect the shards"

    def get_penalty(self, route: Route) -> float:
        """Return 0 for a route with no suspect or draining part, and infinity for a broken one."""
        worker_cost = sum(self._worker_costs.get(worker_id, math.inf) for worker_id in route)
        return worker_cost + sum(self._link_costs.get(link, 0) for link in pairwise(route))

    def find_route(
        self,
        computed_counts: Mapping[int, int],
        lane: int,
        failure_counts: Mapping[int, int] | None = None,
    ) -> Route | None:
        """Return the cheapest route, given a sequence's tokens and failed steps on each worker."""
        if not all(self._stages):
            return None
        # Tokens that a whole shard lacks are recomputed on any route, so they are not lag.
        best_start = min(
            max(computed_counts[candidate.worker_id] for candidate in stage)
            for stage in self._stages
        )
        paths: list[tuple[float, Route]] = [(0.0, ())]
        for stage in self._stages:
            extended_paths = []
            for worker_id, copy, cost in stage:
                lag = best_start - computed_counts[worker_id]
                cost += (lag if lag > FREE_LAG else 0) + (copy != lane) * OTHER_LANE_COST
                if failure_counts:
                    cost += failure_counts.get(worker_id, 0) * FAILURE_COST
                path_cost, path = min(
                    (total + self._get_link_cost(path, worker_id), path) for total, path in paths
                )
                extended_paths.append((path_cost + cost, (*path, worker_id)))
            paths = extended_paths
        total, route = min(paths)
        return route if total < math.inf else None

    def _get_link_cost(self, path: Route, worker_id: int) -> float:
        return self._link_costs.get((path[-1], worker_id), 0) if path else 0
