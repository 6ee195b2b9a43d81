"""Gives each emulated machine its own cores. See journal/token-time.md.

A kernel that packs mostly idle threads onto few cores makes workers wait for each other, which
separate machines never do.
"""

import contextlib
import os
from collections.abc import Iterator
from dataclasses import dataclass, field

_WORKERS_PER_RELAY = 4
_MIN_SHARED_CORES = 4


@dataclass(frozen=True)
class CorePlan:
    shared: list[int]  # For every process that has no cores of its own.
    workers: dict[str, list[int]] = field(default_factory=dict)
    relays: list[int] = field(default_factory=list)  # One each.


def plan_cores(cores: list[int], worker_names: list[str], thread_count: int) -> CorePlan:
    """Divide `cores`, or share all of them if they are too few."""
    relay_start = len(worker_names) * thread_count
    shared_start = relay_start + max(len(worker_names) // _WORKERS_PER_RELAY, 1)
    if len(cores) < shared_start + _MIN_SHARED_CORES:
        return CorePlan(cores)
    workers = {
        name: cores[index * thread_count : (index + 1) * thread_count]
        for index, name in enumerate(worker_names)
    }
    return CorePlan(cores[shared_start:], workers, cores[relay_start:shared_start])


@contextlib.contextmanager
def use_cores(cores: list[int]) -> Iterator[None]:
    """Restrict this thread, and permanently the processes that it starts meanwhile."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)
