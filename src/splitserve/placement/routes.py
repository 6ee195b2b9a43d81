"""Chooses the worker that runs each shard, where workers hold more shards than fit in memory."""

from collections.abc import Iterator, Mapping, Sequence, Set
from functools import cache
from itertools import groupby
from typing import NamedTuple

WorkerRoute = tuple[int, ...]  # One worker id per shard.
_Cost = tuple[int, int]

# A sum of high powers is least where the largest term is, and can be minimized stage by stage.
_COST_EXPONENT = 16
_EXTRA_HOP_FACTOR = 0.9  # A route with more hops must lower the time to this share.
_WRAP_COST = 0.5  # In shards. A range that wraps around is two stages, each with its own overhead.


class Host(NamedTuple):
    """One worker's offer."""

    shards: Set[int]  # Those that it may run.
    loaded_shards: Set[int]  # Those that need no read from its disk.
    served_shards: Set[int]  # Those that it runs now.
    memory_bytes: int
    speed: float = 1.0
    read_rate: float = 1.0  # Only the ratios between hosts matter, as for `speed`.


def list_stages(route: Sequence[int]) -> Iterator[tuple[int, range]]:
    """Yield each run of consecutive shards on one worker."""
    start = 0
    for worker_id, run in groupby(route):
        stop = start + len(list(run))
        yield worker_id, range(start, stop)
        start = stop


def list_shards(route: Sequence[int], worker_id: int) -> list[int]:
    return [shard for shard, owner in enumerate(route) if owner == worker_id]


def list_extra_shards(route: Sequence[int], worker_id: int) -> list[int]:
    """Return the worker's shards outside its longest range, which may wrap around."""
    ranges = [list(shards) for owner, shards in list_stages(route) if owner == worker_id]
    if len(ranges) > 1 and route[0] == route[-1] == worker_id:
        ranges[0] += ranges.pop()
    return [shard for shards in sorted(ranges, key=len)[:-1] for shard in shards]


def has_extra_shards(route: Sequence[int]) -> bool:
    return any(list_extra_shards(route, worker_id) for worker_id in set(route))


class RoutePlanner:
    """Plans routes that fit the memory of `hosts`, which are by worker id and in ring order."""

    def __init__(self, shard_bytes: Sequence[int], hosts: Mapping[int, Host]) -> None:
        self._shard_bytes = shard_bytes
        self._shard_count = len(shard_bytes)
        self._hosts = {worker_id: host for worker_id, host in hosts.items() if host.shards}
        self._holders: list[list[int]] = [[] for _ in shard_bytes]
        for worker_id, host in self._hosts.items():
            for shard in host.shards:
                self._holders[shard].append(worker_id)

    def plan_balanced_route(self, start: int | None = None) -> WorkerRoute | None:
        """Return the fastest route on which each worker has one range, which may wrap around.

        Each worker then sends and receives a token's activations once. With `start`, the range of
        the first host begins at that shard.
        """
        route = self._plan_ranges(start, is_urgent=False)
        if route is None or start is not None or route[0] != route[-1]:
            return route
        unwrapped = self._plan_ranges(None, is_urgent=False, may_wrap=False) or route
        max_time = self._estimate_step_time(route) / _EXTRA_HOP_FACTOR
        return unwrapped if self._estimate_step_time(unwrapped) <= max_time else route

    def plan_failover_route(self) -> WorkerRoute | None:
        """Return the route that is in memory soonest."""
        contiguous = self._plan_ranges(None, is_urgent=True)
        scattered = self.plan_scattered_route()
        if contiguous is None or scattered is None:
            return contiguous or scattered
        max_time = _EXTRA_HOP_FACTOR * self._estimate_load_time(contiguous)
        return scattered if self._estimate_load_time(scattered) < max_time else contiguous

    def plan_consolidation(self, route: WorkerRoute) -> WorkerRoute | None:
        """Return the route with one range per worker that the disks reach soonest from `route`.

        Each range fits beside the worker's extra shards, which it gives away last.
        """
        hosts = {}
        for worker_id, host in self._hosts.items():
            extra_bytes = self._count_bytes(list_extra_shards(route, worker_id))
            hosts[worker_id] = host._replace(
                loaded_shards=host.loaded_shards | set(list_shards(route, worker_id)),
                memory_bytes=host.memory_bytes - extra_bytes,
            )
        planner = RoutePlanner(self._shard_bytes, hosts)
        routes = planner.plan_balanced_route(), planner._plan_ranges(None, is_urgent=True)
        return min(filter(None, routes), key=planner._estimate_load_time, default=None)

    def shift_boundaries(self, route: WorkerRoute, target: WorkerRoute) -> WorkerRoute:
        """Return `route` with all moves towards `target` that need no read and add no hop."""
        for shard, worker_id in enumerate(target):
            neighbours = route[shard - 1], route[(shard + 1) % len(route)]
            is_adjacent = worker_id != route[shard] and worker_id in neighbours
            if is_adjacent and shard in self._hosts[worker_id].loaded_shards:
                shifted = (*route[:shard], worker_id, *route[shard + 1 :])
                if self.can_run(shifted):
                    return self.shift_boundaries(shifted, target)
        return route

    def plan_scattered_route(self) -> WorkerRoute | None:
        """Return a route that divides the shards which are in no memory among all their holders."""
        if not all(self._holders):
            return None
        owners: dict[int, int] = {}
        read_bytes = dict.fromkeys(self._hosts, 0)
        unloaded = self._list_unloaded_shards()
        choice_counts = {i: len(host.shards & unloaded) for i, host in self._hosts.items()}
        min_time = self._estimate_min_load_time(unloaded)

        def rank_shard(shard: int) -> tuple[bool, int]:
            return shard in unloaded, len(self._holders[shard])

        def rank_holder(worker_id: int, shard: int) -> tuple[float, int, bool, int]:
            adds_hop = worker_id not in (owners.get(shard - 1), owners.get(shard + 1))
            if not (byte_count := self._count_read_bytes(worker_id, shard)):
                return 0, shard not in self._hosts[worker_id].served_shards, adds_hop, worker_id
            time = (read_bytes[worker_id] + byte_count) / self._hosts[worker_id].read_rate
            return max(time, min_time), choice_counts[worker_id], adds_hop, worker_id

        for shard in sorted(range(self._shard_count), key=rank_shard):
            ranks = sorted(rank_holder(worker_id, shard) for worker_id in self._holders[shard])
            holders = [worker_id for *_, worker_id in ranks]
            holders.sort(key=lambda worker_id: self._count_excess(owners, worker_id, shard) > 0)
            visited: set[int] = set()
            if not any(self._insert_shard(owners, shard, other, visited) for other in holders):
                return None
            read_bytes[owners[shard]] += self._count_read_bytes(owners[shard], shard)
        return tuple(owners[shard] for shard in range(self._shard_count))

    def plan_detour(self, route: WorkerRoute, target: WorkerRoute) -> WorkerRoute | None:
        """Return a route between the two, for when full workers wait for each other's shards.

        One of them passes a shard to a worker with room, and takes a shard of `target` instead.
        """
        for shard, worker_id in enumerate(target):
            owners = dict(enumerate(route))
            if worker_id != route[shard]:
                visited = {route[shard]}  # It keeps the shard until the move has ended.
                if self._insert_shard(owners, shard, worker_id, visited):
                    return tuple(owners.values())
        return None

    def can_run(self, route: Sequence[int]) -> bool:
        if any(worker_id not in self._holders[shard] for shard, worker_id in enumerate(route)):
            return False
        return all(
            self._count_bytes(list_shards(route, worker_id)) <= host.memory_bytes
            for worker_id, host in self._hosts.items()
        )

    def _count_bytes(self, shards: list[int]) -> int:
        return sum(self._shard_bytes[shard] for shard in shards)

    def _list_unloaded_shards(self) -> set[int]:
        loaded = (host.shards & host.loaded_shards for host in self._hosts.values())
        return set(range(self._shard_count)).difference(*loaded)

    def _estimate_min_load_time(self, shards: set[int]) -> float:
        """Return when `shards` would be loaded if all of their holders read in parallel."""
        byte_count = max((self._shard_bytes[shard] for shard in shards), default=0)
        times = sorted(
            (index + 1) * byte_count / host.read_rate
            for host in self._hosts.values()
            for index in range(len(host.shards & shards))
        )
        return times[len(shards) - 1] if shards else 0.0

    def _count_read_bytes(self, worker_id: int, shard: int) -> int:
        return 0 if shard in self._hosts[worker_id].loaded_shards else self._shard_bytes[shard]

    def _estimate_load_time(self, route: WorkerRoute) -> float:
        times = dict.fromkeys(route, 0.0)
        for shard, owner in enumerate(route):
            times[owner] += self._count_read_bytes(owner, shard) / self._hosts[owner].read_rate
        return max(times.values())

    def _estimate_step_time(self, route: WorkerRoute) -> float:
        return max(route.count(worker_id) / host.speed for worker_id, host in self._hosts.items())

    def _count_excess(self, owners: Mapping[int, int], worker_id: int, shard: int) -> int:
        """Return by how many bytes `shard` would overfill the worker."""
        used_bytes = sum(self._shard_bytes[i] for i, owner in owners.items() if owner == worker_id)
        return used_bytes + self._shard_bytes[shard] - self._hosts[worker_id].memory_bytes

    def _insert_shard(
        self, owners: dict[int, int], shard: int, worker_id: int, visited: set[int]
    ) -> bool:
        """Give `shard` to a worker, displacing other shards along an augmenting path."""
        if worker_id in visited:
            return False
        visited.add(worker_id)
        excess_bytes = self._count_excess(owners, worker_id, shard)
        if excess_bytes <= 0 or any(
            self._insert_shard(owners, displaced, holder, visited)
            for displaced, holder in self._list_displacements(owners, worker_id, excess_bytes)
        ):
            owners[shard] = worker_id
            return True
        return False

    def _list_displacements(
        self, owners: Mapping[int, int], worker_id: int, min_bytes: int
    ) -> list[tuple[int, int]]:
        """Return the (shard, new holder) pairs that free `min_bytes`, boundary shifts first."""

        def rank_move(move: tuple[int, int]) -> tuple[bool, int]:
            shard, holder = move
            neighbours = [owners.get((shard + step) % self._shard_count) for step in (-1, 1)]
            return holder not in neighbours, self._count_read_bytes(holder, shard)

        moves = [
            (shard, holder)
            for shard, owner in owners.items()
            if owner == worker_id and self._shard_bytes[shard] >= min_bytes
            for holder in self._holders[shard]
            if holder != worker_id
        ]
        return sorted(moves, key=rank_move)

    def _plan_ranges(
        self, start: int | None, *, is_urgent: bool, may_wrap: bool = True
    ) -> WorkerRoute | None:
        """Find the cheapest boundaries by dynamic programming around the ring."""
        if not all(self._holders):
            return None
        count, min_bytes = self._shard_count, min(self._shard_bytes)
        capacities = {i: max(host.memory_bytes // min_bytes, 0) for i, host in self._hosts.items()}

        @cache
        def list_costs(worker_id: int, first_shard: int) -> list[_Cost]:
            costs = self._list_range_costs(worker_id, first_shard)
            if not may_wrap:
                del costs[count - first_shard + 1 :]
            return [(load, step) if is_urgent else (step, load) for load, step in costs]

        results = []
        for origin in self._list_origins() if start is None else [start]:
            paths: dict[int, tuple[_Cost, tuple[int, ...]]] = {0: ((0, 0), ())}  # By total length.
            for worker_id, min_total in self._list_min_totals(origin, capacities):
                previous_paths, paths = paths, {}
                for total, (cost, lengths) in previous_paths.items():
                    costs = list_costs(worker_id, (origin + total) % count)[: count - total + 1]
                    for length in range(max(min_total - total, 0), len(costs)):
                        new_cost = cost[0] + costs[length][0], cost[1] + costs[length][1]
                        if total + length not in paths or new_cost < paths[total + length][0]:
                            paths[total + length] = new_cost, (*lengths, length)
            if count in paths:
                results.append((*paths[count], origin))
        if not results:
            return None
        _, lengths, origin = min(results)
        owners = [w for w, length in zip(self._hosts, lengths, strict=True) for _ in range(length)]
        return tuple(owners[count - origin :] + owners[: count - origin])

    def _list_origins(self) -> list[int]:
        """Return the shards at which the first host can follow another one."""
        worker_id, host = next(iter(self._hosts.items()))
        origins = [
            shard for shard in sorted(host.shards) if self._holders[shard - 1] != [worker_id]
        ]
        return origins or [0]

    def _list_min_totals(self, origin: int, capacities: Mapping[int, int]) -> list[tuple[int, int]]:
        """Return where each host's range must end for the later ones to cover the rest."""
        min_totals, total = [], self._shard_count
        for worker_id in reversed(self._hosts):
            min_totals.append((worker_id, total))
            shards, limit = self._hosts[worker_id].shards, max(total - capacities[worker_id], 0)
            while total > limit and (origin + total - 1) % self._shard_count in shards:
                total -= 1
        return min_totals[::-1]

    def _list_range_costs(self, worker_id: int, first_shard: int) -> list[_Cost]:
        """Return the costs of loading and of running each range from `first_shard`, by length."""
        host, costs = self._hosts[worker_id], [(0, 0)]
        max_read_rate = max(other.read_rate for other in self._hosts.values())
        total_bytes = read_bytes = 0
        for length in range(1, self._shard_count + 1):
            shard = (first_shard + length - 1) % self._shard_count
            total_bytes += self._shard_bytes[shard]
            if shard not in host.shards or total_bytes > host.memory_bytes:
                break
            read_bytes += self._count_read_bytes(worker_id, shard)
            load_time = round(read_bytes * max_read_rate / host.read_rate)
            is_wrapped = first_shard + length > self._shard_count
            step_time = round(100 * (length + _WRAP_COST * is_wrapped) / host.speed)
            costs.append((load_time**_COST_EXPONENT, length * step_time**_COST_EXPONENT))
        return costs
