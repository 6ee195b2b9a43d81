"""Injects faults, at random or in a cycle, without exceeding redundancy by accident.

A redundancy set is a set of nodes that can replace each other: the copies of one shard, the
coordinators, the log nodes or the gateways. A fault locks the sets that it touches until the
status shows them restored, so faults overlap only across sets.
"""

import asyncio
import contextlib
import itertools
import logging
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from splitserve.bench.history import Fault, HistoryWriter
from splitserve.bench.monitor import HEALTHY_TIMEOUT_S, STATUS_TIMEOUT_S, Monitor, Status
from splitserve.bench.target import Target
from splitserve.cluster.faults import Action
from splitserve.errors import UserError

logger = logging.getLogger(__name__)

# The faults that apply to every role.
ACTIONS = tuple(action.value for action in Action if action not in (Action.HEAL, Action.SLOW_DISK))
ROLE_WEIGHTS = {"worker": 6, "coordinator": 1, "log": 1, "gateway": 1}
PEER_ROLES = {
    "worker": ("worker", "coordinator"),
    "coordinator": ("worker", "log", "gateway"),
    "log": ("log", "coordinator"),
    "gateway": ("coordinator",),
}
SHORT_DURATION_S = (1.0, 8.0)
LONG_DURATION_S = (16.0, 20.0)  # Beyond the default eviction timeout.
LONG_PROBABILITY = 0.15
OUTAGE_PROBABILITY = 0.25
CYCLE_DURATION_S = 5.0
CYCLE_DOWNTIME_S = 10.0  # Of a killed worker.
SETTLE_TIME_S = 1.0  # A status can predate the fault, so "restored" has to hold this long.
POLL_INTERVAL_S = 0.05
MAX_LAG_TOKENS = 1024  # A healthy copy under load always lags by the KV in flight.


@dataclass(frozen=True)
class FaultSettings:
    actions: tuple[str, ...]
    roles: tuple[str, ...]
    mean_interval_s: float
    max_concurrent_count: int = 1
    may_exceed_redundancy: bool = False
    is_cyclic: bool = False  # One fault at a time, so that each action hits each worker in turn.


@dataclass(frozen=True)
class RedundancySet:
    role: str
    shard_index: int = 0  # Into `Status.shards`.
    nodes: list[str] = field(default_factory=list, compare=False)
    group: int = 0
    is_ring: bool = False  # It has a whole group's workers, of which any one may fail.

    @property
    def is_redundant(self) -> bool:
        # Of a remote cluster's coordinators and log nodes, only the leaders are known by name.
        return len(self.nodes) > 1 or self.role in ("coordinator", "log")


class FaultScheduler:
    """Injects a run's faults, heals them, and records both in its history."""

    def __init__(
        self,
        settings: FaultSettings,
        seed: int,
        target: Target,
        monitor: Monitor,
        history: HistoryWriter,
    ) -> None:
        self._settings = settings
        self._target = target
        self._monitor = monitor
        self._history = history
        # Node choice depends on timing. With its own generator, it cannot shift the other draws.
        self._schedule_rng = random.Random(f"{seed}/faults")
        self._node_rng = random.Random(f"{seed}/nodes")
        self._active: dict[frozenset[RedundancySet], Fault] = {}
        self._executor = ThreadPoolExecutor(max_workers=64)

    async def run(self, duration_s: float) -> None:
        """Start faults for `duration_s`, and return once all of them are over."""
        self._require_redundancy(await self._monitor.wait_until_healthy())
        with self._executor:  # Joined also on cancellation, so that no node stays killed.
            async with asyncio.TaskGroup() as tasks:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(duration_s):
                        for index in itertools.count():
                            if self._settings.is_cyclic:
                                await self._run_cyclic_fault(tasks, index)
                            else:
                                await self._start_random_fault(tasks)

    def _require_redundancy(self, status: Status) -> None:
        for node_set in self._list_sets(status):
            is_allowed = node_set.is_redundant or self._settings.may_exceed_redundancy
            if node_set.role in self._settings.roles and not is_allowed:
                raise UserError(
                    f"{node_set.role} {node_set.nodes[0]} has no replica; pass "
                    f"--exceed-redundancy, or omit {node_set.role} from --fault-roles"
                )

    async def _run_cyclic_fault(self, tasks: asyncio.TaskGroup, index: int) -> None:
        await asyncio.sleep(self._settings.mean_interval_s * self._schedule_rng.uniform(0.5, 1.5))
        status = await self._monitor.wait_until_healthy()
        actions = self._settings.actions
        workers = list(dict.fromkeys(name for shard in status.shards for name in shard.workers))
        round_index, action_index = divmod(index, len(actions))
        # The offsets spread each round over the shards.
        worker = workers[(round_index + action_index * len(workers) // len(actions)) % len(workers)]
        fault = create_worker_fault(status, actions[action_index], worker, self._history.get_time())
        node_sets = frozenset(
            node_set
            for node_set in self._list_sets(status)
            if worker in node_set.nodes or fault.peer in node_set.nodes
        )
        self._active[node_sets] = fault
        duration_s = CYCLE_DOWNTIME_S if fault.action == "kill" else CYCLE_DURATION_S
        # Unlike awaiting the task, `wait` leaves it running when the run's duration ends.
        await asyncio.wait([tasks.create_task(self._run_fault(node_sets, fault, duration_s))])

    async def _start_random_fault(self, tasks: asyncio.TaskGroup) -> None:
        settings, rng = self._settings, self._schedule_rng
        action = rng.choice(settings.actions)
        [role] = rng.choices(settings.roles, [ROLE_WEIGHTS[role] for role in settings.roles])
        is_long = rng.random() < LONG_PROBABILITY
        duration_s = round(rng.uniform(*(LONG_DURATION_S if is_long else SHORT_DURATION_S)), 2)
        is_outage = rng.random() < OUTAGE_PROBABILITY and settings.may_exceed_redundancy
        await asyncio.sleep(settings.mean_interval_s * rng.uniform(0.5, 1.5))
        while (choice := self._choose_fault(action, role, is_outage)) is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        node_sets, fault = choice
        self._active[node_sets] = fault
        tasks.create_task(self._run_fault(node_sets, fault, duration_s))

    def _choose_fault(
        self, action: str, role: str, is_outage: bool
    ) -> tuple[frozenset[RedundancySet], Fault] | None:
        """Return None if no node of `role` can take the fault now."""
        rng, now = self._node_rng, self._history.get_time()
        statuses = self._get_statuses(since_s=0)
        available_sets = self._list_available_sets(statuses)
        pairs = [
            (source, destination)
            for source in available_sets
            for destination in available_sets
            if source.role == role
            and (_has_link(source, destination) if action == "cut-link" else source == destination)
        ]
        if not pairs:
            return None
        source, destination = rng.choice(pairs)
        nodes, peer = [rng.choice(source.nodes)], None
        if action == "cut-link":
            peer = rng.choice([node for node in destination.nodes if node not in nodes])
        elif is_outage and (action, role) != ("wipe-restart", "log"):  # That would erase the log.
            nodes = source.nodes
        exceeds = len(nodes) > 1 or not (source.is_redundant and destination.is_redundant)
        is_on_leader = nodes in ([statuses[0].coordinator], [statuses[0].log_leader])
        fault = Fault(action, role, nodes, peer, exceeds, now, is_on_leader=is_on_leader)
        return frozenset((source, destination)), fault

    def _list_available_sets(self, statuses: list[Status]) -> list[RedundancySet]:
        if (
            not statuses
            or len(self._active) >= self._settings.max_concurrent_count
            or any(fault.exceeds_redundancy for fault in self._active.values())
        ):
            return []
        return [
            node_set
            for node_set in self._list_sets(statuses[0])
            if node_set.nodes
            and not any(node_set in locked_sets for locked_sets in self._active)
            and (node_set.role != "worker" or self._is_restored(node_set, statuses))
        ]

    def _list_sets(self, status: Status) -> list[RedundancySet]:
        nodes_by_role = self._target.nodes_by_role or {
            "coordinator": [status.coordinator] if status.coordinator else [],
            "log": [status.log_leader] if status.log_leader else [],
            "gateway": self._target.urls,
        }
        return _list_worker_sets(status) + [
            RedundancySet(role, nodes=nodes_by_role[role])
            for role in ("coordinator", "log", "gateway")
        ]

    def _get_statuses(self, since_s: float) -> list[Status]:
        """Return the recent statuses of the gateways that reach a coordinator, newest first."""
        since_s = max(since_s, self._history.get_time() - STATUS_TIMEOUT_S)
        return [status for status in self._monitor.get_statuses(since_s) if status.coordinator]

    def _is_restored(self, node_set: RedundancySet, statuses: list[Status]) -> bool:
        if not statuses:
            return False
        status = statuses[0]
        if node_set.role == "gateway":
            return len(statuses) == len(self._target.urls)
        if status.state != "degraded" or self._settings.is_cyclic:
            return status.state == "healthy"
        if node_set.role != "worker" or node_set.is_ring:
            return node_set.role not in status.degraded_roles
        current_workers = {
            worker.name
            for worker in status.workers
            if worker.state == "healthy" and worker.lag_tokens <= MAX_LAG_TOKENS
        }
        copy_count = max(len(node_set.nodes), *(len(shard.workers) for shard in status.shards))
        return len(current_workers & set(status.shards[node_set.shard_index].workers)) >= copy_count

    async def _run_fault(
        self, node_sets: frozenset[RedundancySet], fault: Fault, duration_s: float
    ) -> None:
        loop = asyncio.get_running_loop()
        subject = ", ".join(fault.nodes) + (f" to {fault.peer}" if fault.peer else "")
        logger.info("at %.1f s: %s %s", fault.start_s, fault.action, subject)
        try:
            await asyncio.gather(
                *(
                    loop.run_in_executor(self._executor, self._apply_fault, fault, node, duration_s)
                    for node in fault.nodes
                )
            )
            fault.end_s = self._history.get_time()
            fault.restored_s = await self._wait_until_restored(node_sets, fault.end_s)
        finally:
            self._history.write_record(fault)
        if fault.restored_s is not None:
            del self._active[node_sets]

    def _apply_fault(self, fault: Fault, node: str, duration_s: float) -> None:
        if fault.action == "kill":
            self._target.inject_fault("kill", node)
            time.sleep(duration_s)
            self._target.inject_fault("restart", node)
        elif fault.action in ("restart", "wipe-restart"):
            self._target.inject_fault(fault.action, node)
        else:
            self._target.inject_fault(fault.action, node, fault.peer, duration_s)

    async def _wait_until_restored(
        self, node_sets: frozenset[RedundancySet], end_s: float
    ) -> float | None:
        """Return the time of restoration, or None after `HEALTHY_TIMEOUT_S`."""
        restored_s = end_s
        while (now := self._history.get_time()) < end_s + HEALTHY_TIMEOUT_S:
            statuses = self._get_statuses(end_s)
            if not all(self._is_restored(node_set, statuses) for node_set in node_sets):
                restored_s = now
            elif now - restored_s >= SETTLE_TIME_S:
                return restored_s
            await asyncio.sleep(POLL_INTERVAL_S)
        return None


def _is_ring(status: Status) -> bool:
    names = [name for shard in status.shards for name in shard.workers]
    return len(set(names)) < len(names)


def _list_worker_sets(status: Status) -> list[RedundancySet]:
    if not _is_ring(status):
        shards = enumerate(status.shards)
        return [RedundancySet("worker", index, item.workers, item.group) for index, item in shards]
    rings = []
    for group, ranges in itertools.groupby(status.shards, key=lambda shard: shard.group):
        names = sorted({name for shard in ranges for name in shard.workers})
        rings.append(RedundancySet("worker", nodes=names, group=group, is_ring=True))
    return rings


def create_worker_fault(status: Status, action: str, worker: str, start_s: float) -> Fault:
    """A cut link is the one that carries the worker's outputs in a healthy cluster."""
    shard = next(shard for shard in status.shards if worker in shard.workers)
    peer = None
    if action == "cut-link":
        copy = 0 if _is_ring(status) else shard.workers.index(worker)
        route = [other.workers[copy] for other in status.shards if other.group == shard.group]
        route = list(dict.fromkeys(route))
        peer = [*route, status.coordinator][route.index(worker) + 1]
    return Fault(action, "worker", [worker], peer, len(shard.workers) == 1, start_s)


def _has_link(source: RedundancySet, destination: RedundancySet) -> bool:
    """Whether cutting a link between the sets affects traffic and risks no more than `source`."""
    if destination.role not in PEER_ROLES[source.role]:
        return False
    if source == destination:
        return len(source.nodes) > 1
    if source.is_redundant and not destination.is_redundant:
        return False
    is_next = (destination.group, destination.shard_index) == (source.group, source.shard_index + 1)
    return source.role != destination.role or is_next
