"""Measures how well this coordinator reaches the workers, whether it is active or not."""

import asyncio
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, NoReturn

from splitserve.protocol.worker.connection import CheckLiveness
from splitserve.rpc.connection import RemoteError
from splitserve.rpc.pool import PooledEndpoint

PROBE_INTERVAL_S = 0.25
PROBE_TIMEOUT_S = 0.15  # Below TCP's retransmission timeout, so a lost packet counts as this.
PROBED_WORKER_COUNT = 5
SAMPLE_COUNT = 6
# A process that gets this share of a core is not starved, and would wait for its core on any host.
BUSY_CPU_SHARE = 0.6
# On a host without a free core, a leader waits for one about this many times longer than a standby.
LEADER_RUN_DELAY_RATIO = 3.0
SCHEDULER_STATISTICS_PATH = Path("/proc/thread-self/schedstat")


def read_run_delay() -> float:
    """Return this thread's total seconds in a run queue, or 0 if the kernel does not count them."""
    try:
        return int(SCHEDULER_STATISTICS_PATH.read_bytes().split()[1]) / 1e9
    except OSError:
        return 0.0


class _Sample(NamedTuple):
    latency_s: float
    is_busy: bool
    run_delay_s: float


class WorkerProbe:
    """Every coordinator probes the same workers, so their latencies are comparable."""

    def __init__(self, endpoint: PooledEndpoint) -> None:
        self._endpoint = endpoint
        self._addresses: Sequence[str] = ()
        self._samples = defaultdict[str, deque[_Sample]](lambda: deque(maxlen=SAMPLE_COUNT))

    def set_workers(self, addresses: Sequence[str]) -> None:
        stride = max(len(addresses) // PROBED_WORKER_COUNT, 1)
        self._addresses = addresses[::stride][:PROBED_WORKER_COUNT]

    def clear_samples(self) -> None:
        self._samples.clear()

    def get_latencies(self, *, discounts_load: bool = False) -> dict[str, float]:
        """Return the mean seconds of the recent probes, by address.

        With `discounts_load`, a probe counts as 0 if this process was busy. That lower bound suits
        a judgement of this coordinator. As a baseline, it would make healthy nodes look slow.
        """
        return {
            address: statistics.fmean(
                0.0 if discounts_load and sample.is_busy else sample.latency_s for sample in samples
            )
            for address, samples in self._get_full_windows().items()
        }

    def estimate_leader_latencies(self) -> dict[str, float]:
        """Return the mean seconds that this standby's probes could take under a leader's load."""
        return {
            address: statistics.fmean(
                sample.latency_s + LEADER_RUN_DELAY_RATIO * sample.run_delay_s for sample in samples
            )
            for address, samples in self._get_full_windows().items()
        }

    def _get_full_windows(self) -> dict[str, deque[_Sample]]:
        return {
            address: self._samples[address]
            for address in self._addresses
            if len(self._samples[address]) == SAMPLE_COUNT
        }

    async def can_reach(self, address: str) -> bool:
        """Return whether the worker answers in time. A frozen one keeps its connections."""
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                await self._endpoint.send_request(address, CheckLiveness())
        except (OSError, RemoteError):
            return False
        return True

    async def run(self) -> NoReturn:
        while True:
            probes = map(self._measure_latency, self._addresses)
            await asyncio.gather(asyncio.sleep(PROBE_INTERVAL_S), *probes)

    async def _measure_latency(self, address: str) -> None:
        """Time a probe from when it is due, so that a host that starves this process counts.

        The process's own work does not count, because it would move with the leadership.
        """
        delay_s = PROBE_INTERVAL_S - PROBE_TIMEOUT_S
        initial_run_delay_s = read_run_delay()
        due_at, idle_cpu_s = time.monotonic() + delay_s, time.process_time()
        await asyncio.sleep(delay_s)
        sent_at, sent_cpu_s = time.monotonic(), time.process_time()
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_S):
                await self._endpoint.send_request(address, CheckLiveness())
        except TimeoutError:
            pass
        except (OSError, RemoteError):
            self._samples[address].clear()
            return
        lateness_s = max(sent_at - due_at - (sent_cpu_s - idle_cpu_s), 0.0)
        round_trip_s = max(time.monotonic() - sent_at - (time.process_time() - sent_cpu_s), 0.0)
        elapsed_s = time.monotonic() - due_at + delay_s
        is_busy = time.process_time() - idle_cpu_s > BUSY_CPU_SHARE * elapsed_s
        latency_s = min(lateness_s + round_trip_s, PROBE_TIMEOUT_S)
        run_delay_s = max(read_run_delay() - initial_run_delay_s, 0.0)
        self._samples[address].append(_Sample(latency_s, is_busy, run_delay_s))
