"""Asks every worker, spares included, for its version, its clock and the state of its disk."""

import asyncio
import time
from collections.abc import Callable, Sequence
from typing import NoReturn

from splitserve.membership.cluster_state import WorkerRecord
from splitserve.protocol.nodes import DescribeNode, NodeStatus
from splitserve.rpc.connection import RemoteError
from splitserve.rpc.pool import PooledEndpoint
from splitserve.timeouts import DEFAULT_TIMEOUTS

SURVEY_INTERVAL_S = DEFAULT_TIMEOUTS.worker_survey_interval_s
REPLY_TIMEOUT_S = 0.5  # Also the largest error of a clock offset.
REQUEST_INTERVAL_S = 0.002  # A burst of replies from many workers would delay tokens.


class WorkerSurvey:
    def __init__(self, endpoint: PooledEndpoint) -> None:
        self._workers: Sequence[WorkerRecord] = ()
        self._endpoint = endpoint

    def set_workers(self, workers: Sequence[WorkerRecord]) -> None:
        self._workers = workers

    async def run(self, publish_nodes: Callable[[list[NodeStatus]], None]) -> NoReturn:
        while True:
            requests = []
            async with asyncio.TaskGroup() as tasks:
                for worker in self._workers:
                    requests.append(tasks.create_task(self._describe_worker(worker)))
                    await asyncio.sleep(REQUEST_INTERVAL_S)
            publish_nodes([node for request in requests if (node := request.result())])
            await asyncio.sleep(SURVEY_INTERVAL_S)

    async def _describe_worker(self, worker: WorkerRecord) -> NodeStatus | None:
        try:
            async with asyncio.timeout(REPLY_TIMEOUT_S):
                reply = await self._endpoint.send_request(worker.address, DescribeNode())
        except (OSError, RemoteError):
            return None  # The membership reports a worker that does not answer.
        return NodeStatus(
            worker.name,
            "worker",
            worker.address,
            "disk_error" if reply.disk_problem else "healthy",
            reply.disk_problem,
            reply.version,
            clock_offset_s=round(reply.unix_time - time.time()),
        )
