"""Injects each kind of node fault into one loaded cluster, and prints the clients' longest gaps.

python -m benchmarks.node_faults --output results
python -m benchmarks.node_faults --output results --rows coordinator-kill --forced-duration 0

A fault's gap is the longest of any session until the next fault, which waits for a healthy cluster.
The row `forced` hands the leadership over every 5 s, and `healthy` has one period per minute.
Every token is compared with the reference.

Clients stay with the gateway that they have moved to, so most gateway faults hit all of them.
In the rows that freeze a gateway, the sessions share one `splitserve.client` per first gateway.

The clients' process collects garbage only between periods. Each period records that process's
longest pause and the CPU time in it: a pause without CPU time is the host's.

--output gets periods.jsonl and table.md, which are updated after each fault, and the history.
"""

import asyncio
import contextlib
import functools
import gc
import json
import logging
import os
import resource
import signal
import statistics
import sys
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import psutil

from benchmarks import harness
from splitserve.bench.client import Client
from splitserve.bench.driver import LAG_INTERVAL_S
from splitserve.bench.history import Fault
from splitserve.client import AsyncClient, GatewayError
from splitserve.cluster.manifest import read_manifest
from splitserve.errors import UserError

FAULT_DURATION_S = 1.5  # Longer than any target, so that the end of a fault cannot hide a miss.
DOWNTIME_S = 0.5  # The start of the new process adds to it.
DURATIONS_S = {"kill": DOWNTIME_S, "wipe": DOWNTIME_S, "slow": 8.0, "delay": 8.0, "loss": 8.0}
HEALTHY_DURATION_S = 0.6  # Longer than the coordinator's interval between checks of the log.
SHADOW_START_S = 4.0  # The status does not show whether the active coordinator has its shadows.
RESTORE_TIMEOUT_S = 180.0
POLL_INTERVAL_S = 0.05
FORCED_INTERVAL_S = 5.0
CATCH_UP_S = 0.2  # After a garbage collection, for the clients to read what arrived during it.
MACHINE_ROLES = ("coordinator", "worker", "log", "gateway")
FROZEN_GATEWAY_ROWS = ("gateway-pause", "machine-pause")
DEFAULT_ROWS = (
    "coordinator-kill",
    "coordinator-pause",
    "coordinator-isolate",
    "coordinator-terminate",
    "scheduler-kill",
    "scheduler-pause",
    "log-kill",
    "log-pause",
    "log-isolate",
    "log-slow-disk",
    "log-full-disk",
    "log-terminate",
    "worker-kill",
    "worker-pause",
    "worker-terminate",
    "machine-kill",
    "gateway-kill",
    "gateway-terminate",
    *FROZEN_GATEWAY_ROWS,
)
OTHER_ROWS = ("log-wipe", "log-slow", "coordinator-slow", "coordinator-delay", "coordinator-loss")


class Period(NamedTuple):
    """What the clients observed between one fault and the next."""

    row: str
    start_s: float
    end_s: float
    gap_ms: int
    gap_start_s: float  # Relative to `start_s`.
    first_token_s: float  # The longest wait for one.
    refusal_count: int
    broken_stream_count: int
    has_takeover: bool
    client_pause_ms: int
    client_pause_cpu_ms: int


class SwitchingClient(Client):
    """Runs its next turns through `library_client` once that is set."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.library_client = None
        self.is_using_library = False
        self.recent_turns = []

    async def _record_stored_position(self, turn, session_path):
        """Resume with one request, as real clients do. It fails if the log lacks the position."""

    async def _complete_turn(self, turn, plan, data):
        self.recent_turns.append(turn)
        self.is_using_library = self.library_client is not None
        if not self.is_using_library:
            await super()._complete_turn(turn, plan, data)
            return
        try:
            stream = self.library_client.stream_completion(**msgspec.json.decode(data))
            async with contextlib.aclosing(stream):
                async for output in stream:
                    turn.session_id = output.session_id
                    for token_id in output.token_ids:
                        turn.append_token(token_id, self._history.get_time())
            turn.outcome = "completed"
        except GatewayError as error:
            self._record_event(turn, "failed", detail=f"{error.code}: {error}")
            turn.outcome = "failed"


class Injector:
    def __init__(self, target, slow_disk_directory):
        self._target = target
        self._slow_disk_directory = slow_disk_directory

    def get_process(self, name):
        nodes = read_manifest(self._target.directory)["nodes"]
        return psutil.Process(next(node["pid"] for node in nodes if node["name"] == name))

    def choose_node(self, status, role, index):
        if role in ("coordinator", "scheduler"):
            return status.coordinator
        nodes = self._target.nodes_by_role[role]
        return nodes[index % len(nodes)]

    async def apply_fault(self, role, action, node):
        """Return once the node runs again."""
        inject_fault = functools.partial(asyncio.to_thread, self._target.inject_fault)
        process = self.get_process(node)
        if role == "scheduler":
            children = await asyncio.to_thread(process.children)
            scheduler = min(children, key=psutil.Process.create_time)  # The others are shadows.
            scheduler.send_signal(signal.SIGKILL if action == "kill" else signal.SIGSTOP)
            await asyncio.sleep(SHADOW_START_S)
        elif action == "terminate":
            process.terminate()
            await asyncio.to_thread(process.wait, RESTORE_TIMEOUT_S)
            await inject_fault("restart", node, None, DOWNTIME_S)
        elif action == "full-disk":
            limits = process.rlimit(resource.RLIMIT_FSIZE)
            process.rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))  # Every write to a file fails.
            await asyncio.sleep(FAULT_DURATION_S)
            process.rlimit(resource.RLIMIT_FSIZE, limits)
        elif action == "slow-disk":
            await self._delay_syncs(process.pid)
        else:
            command = {"kill": "restart", "wipe": "wipe-restart"}.get(action, action)
            await inject_fault(command, node, None, DURATIONS_S.get(action, FAULT_DURATION_S))

    async def _delay_syncs(self, pid):
        path = self._slow_disk_directory / str(pid)
        path.touch()
        await asyncio.sleep(FAULT_DURATION_S)
        delay_count = path.stat().st_size
        path.unlink()
        if not delay_count:
            raise UserError(f"no sync of process {pid} was delayed")


class Scenario:
    def __init__(self, options, target, run):
        self.periods, self.errors = [], []
        self._options = options
        self._urls = target.urls
        self._injector = Injector(target, options.output)
        self._run = run
        self._get_time = run.history.get_time
        self._status = None  # The last healthy one.
        self._longest_pause = 0.0, 0.0  # Of this process in this period: duration and CPU time.

    async def run_rows(self):
        options, urls = self._options, self._urls
        counts = dict.fromkeys(options.rows, options.count)
        counts["forced"] = round(options.forced_duration / FORCED_INTERVAL_S)
        counts["healthy"] = options.healthy_minutes
        async with contextlib.AsyncExitStack() as stack:
            library_clients = [
                await stack.enter_async_context(AsyncClient(urls[index:] + urls[:index]))
                for index in range(len(urls))
            ]
            await stack.enter_async_context(self._run.apply_load(should_drain=False))
            stack.callback(asyncio.create_task(self._measure_pauses()).cancel)
            stack.callback(gc.enable)
            gc.disable()
            try:
                for row in sorted(counts, key=FROZEN_GATEWAY_ROWS.__contains__):
                    if row in FROZEN_GATEWAY_ROWS:
                        await self._switch_to_library(library_clients)
                    await self._run_row(row, counts[row])
            except TimeoutError as error:  # The tokens so far are still checked.
                self.errors.append(f"{row}: {error}")

    async def _run_row(self, row, count):
        if count and row.startswith(("scheduler", "forced")):
            await asyncio.sleep(SHADOW_START_S)
        await self._wait_until_restored()
        for index in range(count):
            gc.collect()
            await asyncio.sleep(CATCH_UP_S)
            self._longest_pause = 0.0, 0.0
            start_s, coordinator = self._get_time(), self._status.coordinator
            try:
                await self._run_period(row, index)
            except (UserError, psutil.Error) as error:
                logging.exception("%s, number %d, was not measured", row, index + 1)
                self.errors.append(f"{row}: {error}")
                await self._wait_until_restored()
            else:
                self.periods.append(self._measure_period(row, start_s, coordinator))
                await asyncio.to_thread(save_results, self._options.output, self.periods)

    async def _run_period(self, row, index):
        if row == "healthy":
            await asyncio.sleep(60 - HEALTHY_DURATION_S)
            await self._wait_until_restored()
        elif row == "forced":
            async with self._record_faults("handover", {"coordinator": self._status.coordinator}):
                self._injector.get_process(self._status.coordinator).send_signal(signal.SIGUSR1)
                await asyncio.sleep(FORCED_INTERVAL_S - HEALTHY_DURATION_S - CATCH_UP_S)
        else:
            subject, action = row.split("-", 1)
            roles = MACHINE_ROLES if subject == "machine" else [subject]
            nodes = {role: self._injector.choose_node(self._status, role, index) for role in roles}
            async with self._record_faults(action, nodes):
                await asyncio.gather(
                    *(self._injector.apply_fault(role, action, nodes[role]) for role in roles)
                )

    @contextlib.asynccontextmanager
    async def _record_faults(self, action, nodes):
        start_s = self._get_time()
        yield
        end_s = self._get_time()
        await self._wait_until_restored()
        for role, node in nodes.items():
            fault = Fault(action, role, [node], None, False, start_s, end_s, self._get_time())
            self._run.history.write_record(fault)

    async def _measure_pauses(self):
        while True:
            due_s, cpu_s = self._get_time() + LAG_INTERVAL_S, time.thread_time()
            await asyncio.sleep(LAG_INTERVAL_S)
            pause = self._get_time() - due_s, time.thread_time() - cpu_s
            self._longest_pause = max(self._longest_pause, pause)

    async def _switch_to_library(self, library_clients):
        for client in self._run.clients:
            client.library_client = library_clients[client.index % len(library_clients)]
        async with asyncio.timeout(RESTORE_TIMEOUT_S):
            while not all(client.is_using_library for client in self._run.clients):
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _wait_until_restored(self):
        """Wait until every gateway has reported `healthy` for `HEALTHY_DURATION_S`."""
        start_s = unhealthy_s = self._get_time()
        while (now := self._get_time()) < start_s + RESTORE_TIMEOUT_S:
            statuses = self._run.monitor.get_statuses(now - HEALTHY_DURATION_S)
            if [status.state for status in statuses] != ["healthy"] * len(self._urls):
                unhealthy_s = now
            elif now >= unhealthy_s + HEALTHY_DURATION_S:
                self._status = statuses[0]
                return
            await asyncio.sleep(POLL_INTERVAL_S)
        reasons = [status.reason for status in statuses]
        raise TimeoutError(f"the cluster is not healthy after {RESTORE_TIMEOUT_S:g} s: {reasons}")

    def _measure_period(self, row, start_s, coordinator):
        end_s, gaps, first_tokens_s, event_kinds = self._get_time(), [(0.0, start_s)], [0.0], []
        for client in self._run.clients:
            for turn in client.recent_turns:
                times = turn.arrival_times
                if turn is client.open_turn:  # Its current wait counts too.
                    times = np.append(times, end_s)
                if len(times) and times[0] >= start_s:
                    first_tokens_s.append(times[0] - turn.start_s)
                if len(gaps_s := np.diff(times) * (times[1:] >= start_s)):
                    gaps.append((gaps_s.max(), times[gaps_s.argmax()]))
                event_kinds += [
                    event.kind
                    for event in turn.events
                    if event.time_s >= start_s and (event.token_count or event.kind == "refused")
                ]
            del client.recent_turns[:-1]
        gap_s, gap_start_s = max(gaps)
        return Period(
            row,
            round(start_s, 3),
            round(end_s, 3),
            round(1000 * gap_s),
            round(gap_start_s - start_s, 3),
            round(max(first_tokens_s), 3),
            event_kinds.count("refused"),
            event_kinds.count("broken"),
            self._status.coordinator != coordinator,
            *(round(1000 * duration_s) for duration_s in self._longest_pause),
        )


def summarize_rows(all_periods):
    for row in dict.fromkeys(period.row for period in all_periods):
        periods = [period for period in all_periods if period.row == row]
        yield {
            "Fault": row,
            "Count": len(periods),
            "Median gap, ms": round(statistics.median(period.gap_ms for period in periods)),
            "Worst gap, ms": max(period.gap_ms for period in periods),
            "Worst client pause, ms": max(period.client_pause_ms for period in periods),
            "Worst first token, s": max(period.first_token_s for period in periods),
            "Refusals": sum(period.refusal_count for period in periods),
            "Broken streams": sum(period.broken_stream_count for period in periods),
            "Takeovers": sum(period.has_takeover for period in periods),
            "Duration, s": round(periods[-1].end_s - periods[0].start_s),
        }


def save_results(output_directory, periods):
    line = json.dumps(periods[-1]._asdict())
    logging.info("%s", line)
    with (output_directory / "periods.jsonl").open("a") as file:
        print(line, file=file)
    with (output_directory / "table.md").open("w") as file:
        harness.print_table(summarize_rows(periods), file)


def enable_slow_disks(trigger_directory):
    paths = [str(Path(__file__).with_name("slow_disk")), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    os.environ["SLOW_DISK_DIRECTORY"] = str(trigger_directory.absolute())


def main():
    async def run_scenario(run):
        scenario = Scenario(options, target, run)
        await scenario.run_rows()
        return scenario

    parser = harness.create_parser(__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument(
        "--rows", nargs="*", choices=DEFAULT_ROWS + OTHER_ROWS, default=DEFAULT_ROWS
    )
    parser.add_argument("--count", type=int, default=10, help="faults per row")
    parser.add_argument("--forced-duration", type=float, default=300, help="seconds")
    parser.add_argument("--healthy-minutes", type=int, default=0)
    parser.add_argument(
        "--defer-check", action="store_true", help="leave the history to `bench --check`"
    )
    with harness.parse_options(parser) as options:
        if options.output.exists():
            parser.error(f"--output {options.output} exists")
        options.output.mkdir(parents=True)
        enable_slow_disks(options.output)
        with harness.start_target(options) as target:
            history, scenario = harness.record_scenario(
                options,
                target,
                run_scenario,
                client_type=SwitchingClient,
                history_path=options.output / "history",
            )
    harness.print_table(summarize_rows(scenario.periods))
    for error in scenario.errors:
        print(f"Not measured: {error}")
    if not options.defer_check:
        harness.check_histories([history])
    sys.exit(1 if scenario.errors else 0)


if __name__ == "__main__":
    main()
