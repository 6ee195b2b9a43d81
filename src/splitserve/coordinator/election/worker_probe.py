"""Measures how well this coordinator reaches the workers, whether it is active or not."""

import asyncio
import contextlib
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple, NoReturn

from splitserve.protocol.worker.connection import CheckLiveness
from splitserve.rpc.connection import RemoteError
from splitserve.rpc.pool import PooledEndpoint

PROBE_INTERVAL_S = 0.25
PROBE_TIMEOUT_S = 0.15  # Below TCP's retransmission timeout, so a lost packet counts as this.
FINAL_POLL_S = 0.002  # Above the event loop's timer resolution.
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
    uncontended_latency_s: float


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
        return self._average_samples(lambda sample: sample.latency_s, discounts_load)

    def get_uncontended_latencies(self, *, discounts_load: bool = False) -> dict[str, float]:
        """Like `get_latencies`, but without this process's time in a run queue."""
        return self._average_samples(lambda sample: sample.uncontended_latency_s, discounts_load)

    def estimate_leader_latencies(self) -> dict[str, float]:
        """Return the mean seconds that this standby's probes could take under a leader's load."""
        return self._average_samples(
            lambda sample: sample.latency_s + LEADER_RUN_DELAY_RATIO * sample.run_delay_s
        )

    def _average_samples(
        self, get_latency: Callable[[_Sample], float], discounts_load: bool = False
    ) -> dict[str, float]:
        return {
            address: statistics.fmean(
                0.0 if discounts_load and sample.is_busy else get_latency(sample)
                for sample in self._samples[address]
            )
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
        sent_run_delay_s = read_run_delay()
        try:
            is_answered = await self._send_probe(address)
        except (OSError, RemoteError):
            self._samples[address].clear()
            return
        lateness_s = max(sent_at - due_at - (sent_cpu_s - idle_cpu_s), 0.0)
        round_trip_s = max(time.monotonic() - sent_at - (time.process_time() - sent_cpu_s), 0.0)
        elapsed_s = time.monotonic() - due_at + delay_s
        is_busy = time.process_time() - idle_cpu_s > BUSY_CPU_SHARE * elapsed_s
        latency_s = min(lateness_s + round_trip_s, PROBE_TIMEOUT_S)
        sleep_run_delay_s = max(sent_run_delay_s - initial_run_delay_s, 0.0)
        reply_run_delay_s = max(read_run_delay() - sent_run_delay_s, 0.0)
        uncontended_s = PROBE_TIMEOUT_S  # A free core would not have made a missing reply arrive.
        if is_answered:
            uncontended_s = max(lateness_s - sleep_run_delay_s, 0.0)
            uncontended_s += max(round_trip_s - reply_run_delay_s, 0.0)
        run_delay_s = sleep_run_delay_s + reply_run_delay_s
        sample = _Sample(latency_s, is_busy, run_delay_s, min(uncontended_s, latency_s))
        self._samples[address].append(sample)

    async def _send_probe(self, address: str) -> bool:
        """Return False if the socket has no reply after `PROBE_TIMEOUT_S`.

        The event loop polls between two timers, so a reply that waited for this process counts.
        """
        loop = asyncio.get_running_loop()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                timer = loop.call_later(
                    PROBE_TIMEOUT_S, lambda: timeout.reschedule(loop.time() + FINAL_POLL_S)
                )
                try:
                    await self._endpoint.send_request(address, CheckLiveness())
                finally:
                    timer.cancel()
                return True
        return False
