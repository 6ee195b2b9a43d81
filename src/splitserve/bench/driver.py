"""Runs a workload against a cluster: preload, load with faults, then drain."""

import asyncio
import contextlib
import logging
from collections.abc import Iterator
from dataclasses import dataclass

import aiohttp

from splitserve.bench.client import HTTP_TIMEOUT, Client
from splitserve.bench.fault_scheduler import FaultScheduler, FaultSettings
from splitserve.bench.history import HistoryWriter, RunEnd, RunStart
from splitserve.bench.monitor import Monitor
from splitserve.bench.target import Target
from splitserve.bench.workload import TurnPlan, TurnPlanner, Workload
from splitserve.errors import UserError, get_first_error

logger = logging.getLogger(__name__)

PRELOAD_CONCURRENCY = 16
START_INTERVAL_S = 0.02  # Between the first requests of consecutive clients.
TURN_TIMEOUT_S = 600.0  # For a preload, and for the turns that are open when the load ends.


@dataclass(frozen=True)
class RunSettings:
    workload: Workload
    session_count: int
    duration_s: float
    seed: int
    faults: FaultSettings | None = None
    has_external_faults: bool = False


async def run_workload(
    target: Target, settings: RunSettings, vocab_size: int, history: HistoryWriter
) -> None:
    history.write_record(
        RunStart(
            target.model,
            settings.workload.name,
            settings.seed,
            settings.session_count,
            settings.has_external_faults,
        )
    )
    planner = TurnPlanner(settings.workload, settings.seed, vocab_size)
    http = aiohttp.ClientSession(
        # Without connection reuse, a keep-alive race cannot be mistaken for a broken stream.
        connector=aiohttp.TCPConnector(limit=0, force_close=True),
        timeout=HTTP_TIMEOUT,
        headers={"Authorization": f"Bearer {target.api_key}"} if target.api_key else {},
    )
    clients = {
        Client(index, target.urls, http, history): planner.generate_plans(index)
        for index in range(settings.session_count)
    }
    monitor = Monitor(target, http, history)
    try:
        async with http, asyncio.TaskGroup() as tasks:
            monitor_task = tasks.create_task(monitor.run())
            logger.info("waiting for the cluster to be healthy")
            await monitor.wait_until_healthy()
            if settings.workload.is_preloaded:
                await _preload_contexts(clients)
                await monitor.wait_until_healthy()
            await _run_load(clients, target, settings, monitor, history)
            monitor_task.cancel()
    except* UserError as group:
        raise get_first_error(group) from None


async def _preload_contexts(clients: dict[Client, Iterator[TurnPlan]]) -> None:
    logger.info("preloading %d contexts", len(clients))
    pending_clients = iter(clients.items())

    async def preload_pending() -> None:
        for client, plans in pending_clients:
            try:
                turn = await asyncio.wait_for(client.run_turn(next(plans)), TURN_TIMEOUT_S)
            except TimeoutError:
                raise UserError(f"a preload did not finish in {TURN_TIMEOUT_S:g} s") from None
            if turn.outcome == "failed":
                raise UserError(f"a preload failed: {turn.events[-1].detail}")

    async with asyncio.TaskGroup() as tasks:
        for _ in range(PRELOAD_CONCURRENCY):
            tasks.create_task(preload_pending())


async def _run_load(
    clients: dict[Client, Iterator[TurnPlan]],
    target: Target,
    settings: RunSettings,
    monitor: Monitor,
    history: HistoryWriter,
) -> None:
    stop_event = asyncio.Event()

    async def run_client(client: Client, delay_s: float) -> None:
        for plan in clients[client]:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop_event.wait(), delay_s)
            if stop_event.is_set():
                return
            await client.run_turn(plan)
            delay_s = plan.think_time_s

    logger.info("running %d sessions for %g s", len(clients), settings.duration_s)
    start_s, monitor.max_lag_s = history.get_time(), 0.0
    async with asyncio.TaskGroup() as tasks:
        client_tasks = [
            tasks.create_task(run_client(client, index * START_INTERVAL_S))
            for index, client in enumerate(clients)
        ]
        if settings.faults is None:
            await asyncio.sleep(settings.duration_s)
        else:
            scheduler = FaultScheduler(settings.faults, settings.seed, target, monitor, history)
            await scheduler.run(settings.duration_s)
        end_s = history.get_time()
        stop_event.set()
        logger.info("waiting for the open turns to finish")
        _, unfinished_tasks = await asyncio.wait(client_tasks, timeout=TURN_TIMEOUT_S)
        for task in unfinished_tasks:
            task.cancel()
    history.write_record(RunEnd(start_s, end_s, monitor.max_lag_s))
