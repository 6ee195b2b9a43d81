"""Orders workers so that no two replicas of a shard share a failure domain."""

from collections import Counter
from collections.abc import Sequence

from splitserve.errors import UserError
from splitserve.placement.resources import WorkerSpec
from splitserve.placement.topology import Topology


def list_domains(workers: Sequence[WorkerSpec]) -> list[str]:
    """Return each worker's domain. Workers that all share one are a trial, and get one each."""
    domains = [worker.failure_domain or str(index) for index, worker in enumerate(workers)]
    return domains if len(set(domains)) > 1 else list(map(str, range(len(workers))))


def has_separate_neighbours(workers: Sequence[WorkerSpec]) -> bool:
    domains = list_domains(workers)
    return all(domain != domains[index - 1] for index, domain in enumerate(domains))


def order_workers(topology: Topology, workers: Sequence[WorkerSpec]) -> list[WorkerSpec]:
    """Return `workers` in slot order. A group whose given order is safe keeps it."""
    ordered = []
    for start in range(0, topology.slot_count, topology.group_size):
        group = workers[start : start + topology.group_size]
        ordered += _order_ring(group) if topology.ring else _order_lanes(group, topology)
    return ordered


def _order_ring(workers: Sequence[WorkerSpec]) -> list[WorkerSpec]:
    ordered = list(workers)
    if not has_separate_neighbours(workers):
        by_domain = _sort_by_domain(workers, max_size=len(workers) // 2)
        even_count = (len(workers) + 1) // 2
        ordered[::2], ordered[1::2] = by_domain[:even_count], by_domain[even_count:]
    return ordered


def _order_lanes(workers: Sequence[WorkerSpec], topology: Topology) -> list[WorkerSpec]:
    shard_count, domains = topology.shard_count, list_domains(workers)
    if all(len(set(domains[i::shard_count])) == topology.lane_count for i in range(shard_count)):
        return list(workers)
    return _sort_by_domain(workers, max_size=shard_count)


def _sort_by_domain(workers: Sequence[WorkerSpec], max_size: int) -> list[WorkerSpec]:
    """Return the workers domain by domain, the largest first."""
    domains = list_domains(workers)
    sizes = Counter(domains)
    domain, size = sizes.most_common(1)[0]
    if size > max_size:
        raise UserError(
            f"{size} of a group's {len(workers)} workers are in the failure domain {domain!r}, "
            f"so it would hold two replicas of a layer; at most {max_size} may be. Move workers "
            "to other hosts, or give them different values of --failure-domain"
        )
    indices = sorted(range(len(workers)), key=lambda i: (-sizes[domains[i]], domains[i]))
    return [workers[index] for index in indices]
