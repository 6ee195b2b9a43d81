"""Lets a standby replace an active coordinator that reaches the log but not the other nodes.

The standby decides, because only it can tell such a partial partition from a failure of the nodes.
"""

import asyncio
import math
import time
from contextlib import closing
from itertools import compress
from typing import NoReturn

from splitserve.protocol.session import OutageReport
from splitserve.protocol.worker import CheckLiveness, FromWorker
from splitserve.rpc.connection import RemoteError, RepliesOnly
from splitserve.rpc.endpoint import CONNECT_TIMEOUT_S, Endpoint
from splitserve.rpc.tls import Credentials

REPORT_TIMEOUT_S = 0.5  # A longer gap between two reports ends the outage.
PROBE_TIMEOUT_S = 0.5
CHECK_INTERVAL_S = 0.1
# Longer than the news of a worker's answer takes to arrive from the active coordinator.
EVIDENCE_DURATION_S = 0.5
# If the standby could not reach the workers either, the active coordinator gets time to reconnect.
RECOVERY_DURATION_S = CONNECT_TIMEOUT_S + EVIDENCE_DURATION_S
GATEWAY_DURATION_S = 1.5  # Longer than a gateway takes to reconnect to the active coordinator.
# If neither coordinator reaches every node, each still gets to serve for a while.
MIN_STANDBY_S = 10.0


class OutageEvidence:
    """Decides from reports and probe results, without I/O."""

    def __init__(self) -> None:
        self._reported_at = -math.inf
        self._confirmed_at = math.inf
        self._required_s = EVIDENCE_DURATION_S
        self._allowed_at = -math.inf

    def is_reported(self, now: float) -> bool:
        return now - self._reported_at < REPORT_TIMEOUT_S

    def record_report(self, now: float, report: OutageReport) -> None:
        if not self.is_reported(now):
            self._confirmed_at = math.inf
            self._required_s = (
                EVIDENCE_DURATION_S if report.unreachable_workers else GATEWAY_DURATION_S
            )
        self._reported_at = now

    def record_probe(self, now: float, *, has_succeeded: bool) -> None:
        if has_succeeded:
            self._confirmed_at = min(self._confirmed_at, now + self._required_s)
        else:
            self._confirmed_at, self._required_s = math.inf, RECOVERY_DURATION_S

    def record_term_end(self, now: float) -> None:
        self._allowed_at = now + MIN_STANDBY_S

    def should_take_over(self, now: float) -> bool:
        is_due = self._reported_at > max(self._confirmed_at, self._allowed_at)
        return is_due and self.is_reported(now)


class LeaderTransferMonitor:
    """Probes the workers that gateways report as unreachable from the active coordinator."""

    def __init__(self, credentials: Credentials | None) -> None:
        self._endpoint = Endpoint(FromWorker, credentials)
        self._report = OutageReport([])
        self._evidence = OutageEvidence()
        self._reached_address = ""

    def record_report(self, report: OutageReport) -> None:
        self._report = report
        self._evidence.record_report(time.monotonic(), report)

    def record_term_end(self) -> None:
        self._evidence.record_term_end(time.monotonic())

    def should_take_over(self) -> bool:
        return self._evidence.should_take_over(time.monotonic())

    async def run(self) -> NoReturn:
        while True:
            if self._evidence.is_reported(time.monotonic()):
                can_help = await self._can_help(self._report)
                self._evidence.record_probe(time.monotonic(), has_succeeded=can_help)
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _can_help(self, report: OutageReport) -> bool:
        addresses = report.unreachable_workers
        # One answer is enough, so only the first probe connects to every worker.
        if self._reached_address in addresses:
            addresses = [self._reached_address]
        results = await asyncio.gather(*map(self._can_reach, addresses))
        self._reached_address = next(compress(addresses, results), "")
        return not addresses or any(results)

    async def _can_reach(self, address: str) -> bool:
        """A frozen worker accepts connections too, so only an answer counts."""
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                connection = await self._endpoint.connect(address, RepliesOnly())
                with closing(connection):
                    await connection.send_request(CheckLiveness())
        except (OSError, RemoteError):
            return False
        return True
