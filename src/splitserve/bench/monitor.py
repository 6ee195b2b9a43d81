"""Samples the cluster's status."""

import asyncio
from typing import NoReturn

import aiohttp
import msgspec

from splitserve.bench.history import HistoryWriter, StatusSample
from splitserve.bench.target import Target
from splitserve.errors import UserError
from splitserve.protocol.session import ShardStatus, WorkerStatus

STATUS_INTERVAL_S = 0.25
STATUS_TIMEOUT_S = 2.0
HEALTHY_TIMEOUT_S = 600.0


class Status(msgspec.Struct):
    """The fields in use of GET /status."""

    state: str
    epoch: int
    eviction_count: int
    coordinator: str | None
    log_leader: str | None
    shards: list[ShardStatus]
    workers: list[WorkerStatus]
    reason: str | None = None
    degraded_roles: tuple[str, ...] = ()


class Monitor:
    def __init__(self, target: Target, http: aiohttp.ClientSession, history: HistoryWriter) -> None:
        self._target = target
        self._http = http
        self._history = history
        self._responses: dict[str, tuple[float, Status]] = {}  # By URL: request time, status.
        self._errors: dict[str, str] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for index, url in enumerate(self._target.urls):
                tasks.create_task(self._poll_status(index, url))

    def get_statuses(self, since_s: float) -> list[Status]:
        """Return the last status of each gateway that answered since `since_s`, newest first."""
        responses = sorted(self._responses.values(), key=lambda response: -response[0])
        return [status for time_s, status in responses if time_s >= since_s]

    async def wait_until_healthy(self) -> Status:
        start_s = self._history.get_time()
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S / 5)
            statuses = self.get_statuses(start_s)
            if statuses and statuses[0].state == "healthy":
                return statuses[0]
            if not self._responses and self._errors.keys() == set(self._target.urls):
                raise UserError(f"no gateway answers: {'; '.join(self._errors.values())}")
            if self._history.get_time() - start_s > HEALTHY_TIMEOUT_S:
                reason = statuses[0].reason if statuses else "no gateway answers"
                raise UserError(f"cluster is not healthy after {HEALTHY_TIMEOUT_S:g} s: {reason}")

    async def fetch_body(self, url: str) -> bytes:
        async with self._http.get(
            url,
            headers=self._target.build_headers(),
            timeout=aiohttp.ClientTimeout(total=STATUS_TIMEOUT_S),
            raise_for_status=True,
        ) as response:
            return await response.read()

    async def _poll_status(self, gateway_index: int, url: str) -> NoReturn:
        while True:
            time_s = self._history.get_time()
            try:
                body = await self.fetch_body(f"{url}/status")
                status = msgspec.json.decode(body, type=Status)
            except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
                self._errors[url] = f"GET {url}/status: {str(error) or 'timed out'}"
            else:
                self._responses[url] = time_s, status
                self._history.write_record(_summarize_status(time_s, gateway_index, status))
            await asyncio.sleep(STATUS_INTERVAL_S)


def _summarize_status(time_s: float, gateway_index: int, status: Status) -> StatusSample:
    return StatusSample(
        time_s,
        gateway_index,
        status.state,
        status.epoch,
        status.eviction_count,
        status.coordinator,
        status.log_leader,
        {worker.name: worker.state for worker in status.workers if worker.state != "healthy"},
    )
