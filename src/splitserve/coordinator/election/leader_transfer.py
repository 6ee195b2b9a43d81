"""Lets a standby replace an active coordinator that reaches the log, but serves badly.

The standby decides, because only it can tell a fault of the leader from one of the other nodes.
"""

import asyncio
import logging
import time
from itertools import compress
from typing import NoReturn

from splitserve.coordinator.election.evidence import TakeoverEvidence
from splitserve.coordinator.election.worker_probe import WorkerProbe
from splitserve.protocol.session import LeaderReport
from splitserve.timeouts import Timeouts

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 0.1


class LeaderTransferMonitor:
    """Feeds the gateways' reports and this coordinator's probes into `TakeoverEvidence`."""

    def __init__(self, probe: WorkerProbe, timeouts: Timeouts) -> None:
        self._probe = probe
        self._evidence = TakeoverEvidence(timeouts)
        self._is_active = False
        self._reached_address = ""

    def record_report(self, gateway_id: int, report: LeaderReport) -> None:
        self._evidence.record_report(time.monotonic(), gateway_id, report)

    def record_term_start(self) -> None:
        self._is_active = True
        self._probe.clear_samples()
        self._evidence.record_term_start()

    def record_term_end(self) -> None:
        self._is_active = False
        self._evidence.record_term_end(time.monotonic())

    def should_take_over(self) -> bool:
        if reason := self._evidence.find_takeover_reason(time.monotonic()):
            logger.warning("taking over, because %s", reason)
        return reason is not None

    async def run(self) -> NoReturn:
        evidence, probe = self._evidence, self._probe
        while True:
            if self._is_active:
                evidence.record_term_latencies(
                    probe.get_latencies(discounts_load=True),
                    probe.get_uncontended_latencies(discounts_load=True),
                )
            else:
                addresses = evidence.list_unreachable_workers(time.monotonic())
                reaches_workers = await self._can_reach_any(addresses)
                evidence.update_conditions(
                    time.monotonic(),
                    probe.estimate_leader_latencies(),
                    probe.get_uncontended_latencies(),
                    reaches_workers=reaches_workers,
                )
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _can_reach_any(self, addresses: list[str]) -> bool:
        # One answer is enough, so only the first check probes every worker.
        if self._reached_address in addresses:
            addresses = [self._reached_address]
        results = await asyncio.gather(*map(self._probe.can_reach, addresses))
        self._reached_address = next(compress(addresses, results), "")
        return any(results)
