"""Runs a workload against a cluster: preload, ramp-up, measured load with faults, then drain."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import dataclass
from typing import NoReturn

import aiohttp

from splitserve.bench.client import HTTP_TIMEOUT, Client
from splitserve.bench.fault_scheduler import FaultScheduler, FaultSettings
from splitserve.bench.history import HistoryWriter, RunEnd, RunStart
from splitserve.bench.monitor import Monitor
from splitserve.bench.target import Target
from splitserve.bench.trace import Trace, TracePlanner
from splitserve.bench.usage import poll_counters, poll_local_nodes
from splitserve.bench.workload import Planner, TurnPlan, TurnPlanner, Workload
from splitserve.errors import UserError, get_first_error
from splitserve.tensor.cache_types import FLOAT16_CACHE, CacheTypes

logger = logging.getLogger(__name__)

CLIENTS_PER_PRELOAD = 13  # So 200 clients run 16 preloads at a time.
MIN_PRELOAD_CONCURRENCY = 4
TURN_TIMEOUT_S = 600.0  # For a preload, and for the turns that are open when the load ends.
LAG_INTERVAL_S = 0.01


@dataclass(frozen=True)
class Part:
    """One of `count` equal ranges of a run's clients."""

    index: int = 0
    count: int = 1

    def get_bounds(self, client_count: int) -> tuple[int, int]:
        start, stop = (client_count * index // self.count for index in (self.index, self.index + 1))
        return start, stop

    def split_range(self, count: int) -> list["Part"]:
        return [Part(self.index * count + index, self.count * count) for index in range(count)]


@dataclass(frozen=True)
class RunSettings:
    workload: Workload | Trace
    session_count: int  # Of all parts.
    duration_s: float
    seed: int
    faults: FaultSettings | None = None
    has_external_faults: bool = False
    part: Part = Part()  # The first part observes the cluster and injects the faults.
    unix_start_time: float = 0.0  # The ramp-up starts no earlier.
    # Added to each prompt token but the preloaded ones. Runs with the same seed and different
    # offsets have the same load, and find only their preloaded contexts in the prefix cache.
    token_offset: int = 0
    cache_types: CacheTypes = FLOAT16_CACHE  # The cluster's, which the token check needs.


class Run:
    """The clients of one process."""

    def __init__(
        self,
        planner: Planner,
        clients: list[Client],
        http: aiohttp.ClientSession,
        monitor: Monitor,
        history: HistoryWriter,
    ) -> None:
        self.clients = clients
        self.http = http
        self.monitor = monitor
        self.history = history
        self._planner = planner
        self._plans = {client: planner.generate_plans(client.index) for client in clients}
        self._stop_event = asyncio.Event()
        self._max_lag_s = 0.0

    async def preload_contexts(self) -> None:
        logger.info("preloading %d contexts", len(self.clients))
        pending_clients = iter(self._plans.items())
        concurrency = max(len(self.clients) // CLIENTS_PER_PRELOAD + 1, MIN_PRELOAD_CONCURRENCY)
        async with asyncio.TaskGroup() as tasks:
            for _ in range(concurrency):
                tasks.create_task(_preload_clients(pending_clients))

    @contextlib.asynccontextmanager
    async def apply_load(self, *, should_drain: bool = True) -> AsyncIterator[None]:
        """The body of the `with` statement is the measured period."""
        async with asyncio.TaskGroup() as tasks:
            client_tasks = [tasks.create_task(self._run_client(client)) for client in self.clients]
            await asyncio.sleep(self._planner.ramp_up_s)
            lag_task = tasks.create_task(self._measure_lag())
            start_s = self.history.get_time()
            yield
            end_s = self.history.get_time()
            self._stop_event.set()
            if should_drain:
                logger.info("waiting for the open turns to finish")
                await asyncio.wait(client_tasks, timeout=TURN_TIMEOUT_S)
            else:
                for turn in filter(None, (client.open_turn for client in self.clients)):
                    if turn.outcome == "unfinished":
                        turn.outcome = "abandoned"
            for task in (*client_tasks, lag_task):
                task.cancel()
        self.history.write_record(RunEnd(start_s, end_s, self._max_lag_s))

    async def _run_client(self, client: Client) -> None:
        await self._sleep_unless_stopped(self._planner.get_start_delay(client.index))
        while not self._stop_event.is_set() and (plan := next(self._plans[client], None)):
            await client.run_turn(plan)
            await self._sleep_unless_stopped(plan.think_time_s)

    async def _sleep_unless_stopped(self, delay_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(delay_s):
                await self._stop_event.wait()

    async def _measure_lag(self) -> NoReturn:
        while True:
            due_s = self.history.get_time() + LAG_INTERVAL_S
            await asyncio.sleep(LAG_INTERVAL_S)
            self._max_lag_s = max(self._max_lag_s, self.history.get_time() - due_s)


@contextlib.asynccontextmanager
async def open_run(
    target: Target,
    settings: RunSettings,
    vocab_size: int,
    history: HistoryWriter,
    client_type: type[Client] = Client,
) -> AsyncIterator[Run]:
    """Yield once the cluster is healthy and holds the preloaded contexts."""
    bounds = settings.part.get_bounds(settings.session_count)
    history.write_record(
        RunStart(
            target.model,
            settings.workload.name,
            settings.seed,
            settings.session_count,
            settings.has_external_faults,
            bounds,
            history.unix_start_time,
            settings.cache_types,
        )
    )
    planner = _create_planner(settings, vocab_size)
    # Without connection reuse, a keep-alive race cannot be mistaken for a broken stream.
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    http = aiohttp.ClientSession(connector=connector, timeout=HTTP_TIMEOUT)
    clients = [client_type(index, target, http, history) for index in range(*bounds)]
    monitor = Monitor(target, http, history)
    run, is_observer = Run(planner, clients, http, monitor, history), settings.part.index == 0
    try:
        async with http, asyncio.TaskGroup() as tasks:
            pollers = [tasks.create_task(monitor.run())]
            logger.info("waiting for the cluster to be healthy")
            await monitor.wait_until_healthy()
            if not is_observer:
                pollers.pop().cancel()
            if planner.is_preloaded:
                await run.preload_contexts()
            if is_observer:
                pollers.append(tasks.create_task(poll_counters(target, monitor, history)))
                if target.directory is not None:
                    pollers.append(tasks.create_task(poll_local_nodes(target.directory, history)))
                await monitor.wait_until_healthy()
            yield run
            for poller in pollers:
                poller.cancel()
    except* UserError as group:
        raise get_first_error(group) from None


async def run_workload(
    target: Target,
    settings: RunSettings,
    vocab_size: int,
    history: HistoryWriter,
    wait_for_processes: Callable[[], object] = lambda: None,
) -> None:
    """`wait_for_processes` is a blocking barrier, passed before the ramp-up and the drain."""
    async with open_run(target, settings, vocab_size, history) as run:
        await asyncio.to_thread(wait_for_processes)
        if (delay_s := settings.unix_start_time - time.time()) > 0:
            await asyncio.sleep(delay_s)
        elif settings.unix_start_time:
            logger.warning("the load starts %.1f s after --start-at", -delay_s)
        logger.info("running %d clients for %g s", len(run.clients), settings.duration_s)
        async with run.apply_load():
            if settings.faults is None or settings.part.index > 0:
                await asyncio.sleep(settings.duration_s)
            else:
                faults = FaultScheduler(
                    settings.faults, settings.seed, target, run.monitor, history
                )
                await faults.run(settings.duration_s)
            await asyncio.to_thread(wait_for_processes)


def _create_planner(settings: RunSettings, vocab_size: int) -> Planner:
    if isinstance(settings.workload, Trace):
        return TracePlanner(settings.workload, settings.seed, vocab_size)
    return TurnPlanner(
        settings.workload, settings.seed, vocab_size, settings.session_count, settings.token_offset
    )


async def _preload_clients(clients: Iterator[tuple[Client, Iterator[TurnPlan]]]) -> None:
    for client, plans in clients:
        try:
            turn = await asyncio.wait_for(client.run_turn(next(plans)), TURN_TIMEOUT_S)
        except TimeoutError:
            raise UserError(f"a preload did not finish in {TURN_TIMEOUT_S:g} s") from None
        if turn.outcome == "failed":
            raise UserError(f"a preload failed: {turn.events[-1].detail}")
