"""Measures the disk from the worker's own transfers, and detects a hung or damaged one."""

import contextlib
import logging
import statistics
import threading
import time
from collections import deque
from collections.abc import Iterator

from splitserve.protocol.worker.reports import DiskStatus
from splitserve.timeouts import DEFAULT_TIMEOUTS
from splitserve.worker.disk.throttle import DiskThrottle

logger = logging.getLogger(__name__)

HANG_TIMEOUT_S = 10.0
PROBLEM_DURATION_S = DEFAULT_TIMEOUTS.disk_problem_s
MIN_MEASURED_BYTES = 128 * 2**10  # The time of a smaller read is mostly latency.
# A sample of the read rate ends with a burst of this size, or after this much time spent reading.
SAMPLE_BYTES = 4 * 2**20
SAMPLE_DURATION_S = 0.5
SAMPLE_COUNT = 3


class DiskMonitor:
    """Thread-safe. The `track` methods enclose blocking calls."""

    def __init__(self, throttle: DiskThrottle | None = None) -> None:
        # Emulated workers share one real disk, which must not be their limit.
        self.uses_page_cache = throttle is not None
        self.read_bytes = 0
        self._throttle = throttle
        self._lock = threading.Lock()
        self._start_times: list[float] = []  # Of the running transfers, oldest first.
        self._written_bytes = 0
        self._running_read_count = 0
        self._measured_at = 0.0
        self._read_rates: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._measured_bytes = 0
        self._measured_s = 0.0
        self._problem: str | None = None
        self._problem_expiry = 0.0
        self._damaged_at: float | None = None

    @property
    def has_damage(self) -> bool:
        """Whether damage was found, and some layer on disk has not been verified since."""
        return self._damaged_at is not None

    @property
    def is_hung(self) -> bool:
        return any(time.monotonic() - start > HANG_TIMEOUT_S for start in self._start_times[:1])

    @property
    def problem(self) -> str | None:
        if self.is_hung:
            return f"the disk has not completed a request for {HANG_TIMEOUT_S:g} s"
        is_current = self.has_damage or time.monotonic() < self._problem_expiry
        return self._problem if is_current else None

    def get_status(self) -> DiskStatus:
        with self._lock:
            read_rate = statistics.median_low(self._read_rates or [0])
            return DiskStatus(round(read_rate), self._written_bytes)

    def record_problem(self, problem: str) -> None:
        if problem != self.problem:
            logger.warning(problem)
        self._problem, self._problem_expiry = problem, time.monotonic() + PROBLEM_DURATION_S

    def record_damage(self, problem: str) -> None:
        """Report `problem` at least until all layers on disk have been verified."""
        self.record_problem(problem)
        self._damaged_at = time.monotonic()

    def clear_damage_before(self, verified_at: float) -> None:
        """Record that all layers on disk have been verified since the time `verified_at`."""
        if self._damaged_at is not None and self._damaged_at < verified_at:
            self._damaged_at = None

    @contextlib.contextmanager
    def track_read(self, byte_count: int, *, is_sequential: bool = True) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            if is_sequential and byte_count >= MIN_MEASURED_BYTES:
                stack.enter_context(self._measure_read(byte_count))
            stack.enter_context(self._track_transfer(byte_count, is_write=False))
            yield

    @contextlib.contextmanager
    def track_write(self, byte_count: int = 0) -> Iterator[None]:
        with self._track_transfer(byte_count, is_write=True):
            yield
        with self._lock:
            self._written_bytes += byte_count

    @contextlib.contextmanager
    def _track_transfer(self, byte_count: int, *, is_write: bool) -> Iterator[None]:
        with self._lock:
            self._start_times.append(started_at := time.monotonic())
        try:
            throttle = self._throttle
            ends_at = throttle.reserve_transfer(byte_count, is_write=is_write) if throttle else 0
            yield
            if (remaining_s := ends_at - time.monotonic()) > 0:
                time.sleep(remaining_s)
        finally:
            with self._lock:
                self._start_times.remove(started_at)

    @contextlib.contextmanager
    def _measure_read(self, byte_count: int) -> Iterator[None]:
        """Divide the bytes of concurrent reads by the time during which any of them runs."""
        with self._lock:
            if not self._running_read_count:
                self._measured_at = time.monotonic()
            self._running_read_count += 1
        try:
            yield
        except BaseException:
            byte_count = 0
            raise
        finally:
            with self._lock:
                self._running_read_count -= 1
                self._record_read(byte_count)

    def _record_read(self, byte_count: int) -> None:
        elapsed_s = time.monotonic() - self._measured_at
        self._measured_at += elapsed_s
        self._measured_s += elapsed_s
        self._measured_bytes += byte_count
        self.read_bytes += byte_count
        is_large = self._measured_bytes >= (SAMPLE_BYTES if self._read_rates else 1)
        if (is_large and not self._running_read_count) or self._measured_s >= SAMPLE_DURATION_S:
            self._read_rates.append(self._measured_bytes / self._measured_s)
            self._measured_bytes, self._measured_s = 0, 0.0
