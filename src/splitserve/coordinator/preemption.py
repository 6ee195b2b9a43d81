"""Lets a standby replace an active coordinator that reaches the log but not the other nodes.

The standby decides, because only it can tell such a partial partition from a failure of the nodes.
"""

import asyncio
import math
import time
from contextlib import closing
from typing import NoReturn

from splitserve.rpc.connection import RemoteError, RepliesOnly
from splitserve.rpc.endpoint import Endpoint
from splitserve.rpc.session_messages import OutageReport
from splitserve.rpc.worker_messages import GetTensor

REPORT_TIMEOUT_S = 0.5
CHECK_INTERVAL_S = 0.25
EVIDENCE_DURATION_S = 1.5  # Longer than the active coordinator takes to reconnect to a node.
# If neither coordinator reaches every node, each still gets to serve for a while.
MIN_STANDBY_S = 10.0


class PreemptionMonitor:
    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._report = OutageReport([])
        self._reported_at = -math.inf
        self._evidence_since = math.inf
        self._allowed_at = -math.inf

    def record_report(self, report: OutageReport) -> None:
        self._report, self._reported_at = report, time.monotonic()

    def record_term_end(self) -> None:
        self._allowed_at = time.monotonic() + MIN_STANDBY_S

    def should_preempt(self) -> bool:
        now = time.monotonic()
        is_due = now > max(self._evidence_since + EVIDENCE_DURATION_S, self._allowed_at)
        return is_due and now - self._reported_at < REPORT_TIMEOUT_S

    async def run(self) -> NoReturn:
        while True:
            is_reported = time.monotonic() - self._reported_at < REPORT_TIMEOUT_S
            if is_reported and await self._can_help(self._report):
                self._evidence_since = min(self._evidence_since, time.monotonic())
            else:
                self._evidence_since = math.inf
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _can_help(self, report: OutageReport) -> bool:
        addresses = report.unreachable_workers
        return not addresses or any(await asyncio.gather(*map(self._can_reach, addresses)))

    async def _can_reach(self, address: str) -> bool:
        """A frozen worker accepts connections too, so only an answer counts."""
        try:
            async with asyncio.timeout(REPORT_TIMEOUT_S):
                connection = await self._endpoint.connect(address, RepliesOnly())
                with closing(connection):
                    await connection.send_request(GetTensor("", 0, 0))
        except OSError:
            return False
        except RemoteError:
            pass  # The expected answer to a command without a `Hello`.
        return True
