"""Gives each emulated machine its own cores. See journal/token-time.md.

A kernel that packs mostly idle threads onto few cores makes workers wait for each other, which
separate machines never do.
"""

import contextlib
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from splitserve.cluster.topology import LocalTopology

_WORKERS_PER_RELAY = 4
_MIN_SHARED_CORES = 4


@dataclass(frozen=True)
class CorePlan:
    shared: list[int]  # For every process that has no cores of its own.
    relays: Sequence[int | None]  # The core of each relay, or None if it shares.
    workers: dict[str, list[int]] = field(default_factory=dict)


def plan_cores(topology: LocalTopology, cores: list[int]) -> CorePlan:
    """Divide `cores` only for capped links, so that other clusters can share a machine."""
    is_capped = bool(topology.settings.link_bits_per_second)
    workers, thread_count = topology.get_nodes("worker"), topology.settings.threads
    relay_start = len(workers) * thread_count
    # A relay that is busy with one node's data delivers another's late, so spare cores add relays.
    spare_relay_count = min((len(cores) - relay_start) // 2 - 1, len(workers))
    shared_start = relay_start + max(len(workers) // _WORKERS_PER_RELAY, spare_relay_count, 1)
    if is_capped and len(cores) >= shared_start + _MIN_SHARED_CORES:
        worker_cores = {
            worker.name: cores[index * thread_count : (index + 1) * thread_count]
            for index, worker in enumerate(workers)
        }
        return CorePlan(cores[shared_start:], cores[relay_start:shared_start], worker_cores)
    # Queueing inside a relay would distort the timing of capped links, so they get more relays.
    cores_per_relay = 4 if is_capped else 8
    relay_count = min(max(len(cores) // cores_per_relay, 1), len(topology.nodes))
    return CorePlan(cores, [None] * relay_count)


@contextlib.contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """Restrict this thread, and permanently the processes that it starts meanwhile."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)
