"""The resources that a run used, from its samples."""

import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from splitserve.bench.history import CounterSample, ProcessSample

Period = tuple[float, float]
Series = list[tuple[float, float]]  # The times and values of a cumulative counter.


@dataclass(frozen=True)
class CounterSummary:
    total: float
    per_second: float
    without_fault: float  # The part of `total` in sample intervals that no fault overlaps.


@dataclass(frozen=True)
class MemorySummary:
    peak_mib: float
    final_mib: float
    trend_mib_per_minute: float | None


def summarize_counters(
    samples: list[CounterSample], period: Period, fault_periods: Sequence[Period]
) -> dict[str, CounterSummary]:
    series_by_name: dict[str, Series] = defaultdict(list)
    for sample in samples:
        if period[0] <= sample.time_s <= period[1]:
            for name, value in sample.values.items():
                series_by_name[name].append((sample.time_s, value))
    summaries = {}
    for name, series in series_by_name.items():
        total = without_fault = 0.0
        for (start_s, end_s), increment in _list_increments(series):
            total += increment
            if not any(first <= end_s and start_s <= last for first, last in fault_periods):
                without_fault += increment
        summaries[name] = CounterSummary(total, _compute_rate(series), without_fault)
    return summaries


def summarize_cpu(samples: list[ProcessSample], period: Period) -> dict[str, float]:
    """Return the mean number of busy cores by role."""
    series_by_node: dict[tuple[str, str], Series] = defaultdict(list)
    for sample in samples:
        if period[0] <= sample.time_s <= period[1]:
            series_by_node[sample.role, sample.node].append((sample.time_s, sample.cpu_s))
    cores: dict[str, float] = defaultdict(float)
    for (role, _), series in series_by_node.items():
        cores[role] += _compute_rate(series)
    return dict(cores)


def summarize_memory(samples: list[ProcessSample]) -> dict[str, MemorySummary]:
    """The trend covers the last third of the node's longest-lived process."""
    rows_by_node = defaultdict(list)
    for sample in samples:
        rows_by_node[sample.node].append((sample.time_s, sample.pid, sample.resident_bytes / 2**20))
    summaries = {}
    for node, rows in rows_by_node.items():
        times, pids, sizes = np.array(rows).T
        indices = max((np.flatnonzero(pids == pid) for pid in np.unique(pids)), key=len)
        indices = indices[2 * len(indices) // 3 :]
        trend = None
        if len(indices) >= 3:
            trend = float(np.polyfit(times[indices] / 60, sizes[indices], 1)[0])
        summaries[node] = MemorySummary(float(sizes.max()), float(sizes[-1]), trend)
    return summaries


def _list_increments(series: Series) -> Iterator[tuple[Period, float]]:
    """An interval in which the counter was reset counts as zero."""
    for (start_s, old_value), (end_s, new_value) in itertools.pairwise(series):
        yield (start_s, end_s), max(new_value - old_value, 0)


def _compute_rate(series: Series) -> float:
    total = sum(increment for _, increment in _list_increments(series))
    return total / (series[-1][0] - series[0][0]) if total else 0.0
