"""The figures of a run, and their text form."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from rich import box
from rich.console import Console
from rich.table import Table

from splitserve.bench.checker import Violation, get_fault_window
from splitserve.bench.history import Fault, History, MemorySample

MIN_RATE_TOKEN_COUNT = 32  # Shorter answers give no meaningful rate.
REJOIN_MARGIN_S = 1.0  # Traffic returns to a node just after it is restored.
MAX_PRINTED_VIOLATIONS = 20

Times = NDArray[np.float64]


@dataclass(frozen=True)
class Distribution:
    p1: float
    median: float
    p95: float
    p99: float
    maximum: float


@dataclass(frozen=True)
class FaultSummary:
    count: int
    stall_s: Distribution | None  # Of each fault's longest token gap.
    restoration_s: Distribution | None


@dataclass(frozen=True)
class MemorySummary:
    peak_mib: float
    final_mib: float
    trend_mib_per_minute: float | None


@dataclass(frozen=True)
class Report:
    workload: str
    seed: int
    session_count: int
    token_count: int
    turn_counts: dict[str, int]
    refusal_counts: dict[str, int]
    paused_turn_count: int
    eviction_count: int
    total_tokens_per_s: float | None
    max_driver_lag_s: float | None
    session_tokens_per_s: Distribution | None
    token_gap_s: Distribution | None
    first_token_s: dict[str, Distribution | None]  # By the kind of turn.
    faults: dict[str, FaultSummary]
    memory: dict[str, MemorySummary]
    violations: list[Violation]


def build_report(history: History, violations: Iterable[Violation]) -> Report:
    turns, end = history.turns, history.end
    arrivals = [turn.arrival_times for turn in turns]
    gap_starts = np.concatenate([np.empty(0), *(times[:-1] for times in arrivals)])
    gap_ends = np.concatenate([np.empty(0), *(times[1:] for times in arrivals)])
    rates = [
        (len(times) - 1) / (times[-1] - times[0])
        for times in arrivals
        if len(times) >= MIN_RATE_TOKEN_COUNT and times[-1] > times[0]
    ]
    first_token_s: dict[str, list[float]] = defaultdict(list)
    for turn, times in zip(turns, arrivals, strict=True):
        first_token_s[turn.request.kind].extend(times[:1] - turn.start_s)
    total_rate = None
    if end is not None:
        masks = ((times >= end.load_start_s) & (times <= end.load_end_s) for times in arrivals)
        total_rate = sum(int(mask.sum()) for mask in masks) / (end.load_end_s - end.load_start_s)
    events = [event for turn in turns for event in turn.events]
    eviction_counts = [sample.eviction_count for sample in history.statuses if sample.coordinator]
    return Report(
        workload=history.start.workload,
        seed=history.start.seed,
        session_count=history.start.session_count,
        token_count=sum(turn.token_count for turn in turns),
        turn_counts=dict(Counter(turn.outcome for turn in turns)),
        refusal_counts=dict(Counter(event.detail for event in events if event.kind == "refused")),
        paused_turn_count=sum("paused" in (event.kind for event in turn.events) for turn in turns),
        eviction_count=max(eviction_counts, default=0) - min(eviction_counts, default=0),
        total_tokens_per_s=total_rate,
        max_driver_lag_s=end.max_driver_lag_s if end else None,
        session_tokens_per_s=_summarize_values(rates),
        token_gap_s=_summarize_values(gap_ends - gap_starts),
        first_token_s={kind: _summarize_values(values) for kind, values in first_token_s.items()},
        faults=_summarize_faults(history.faults, gap_starts, gap_ends),
        memory=_summarize_memory(history.memory_samples),
        violations=sorted(violations, key=lambda violation: (violation.promise, violation.time_s)),
    )


def _summarize_values(values: Sequence[float] | Times) -> Distribution | None:
    if len(values) == 0:
        return None
    return Distribution(*np.percentile(values, [1, 50, 95, 99, 100]).round(4).tolist())


def _summarize_faults(
    faults: list[Fault], gap_starts: Times, gap_ends: Times
) -> dict[str, FaultSummary]:
    counts: Counter[str] = Counter()
    stalls, restorations = defaultdict(list), defaultdict(list)
    for fault in faults:
        role = f"{fault.role} leader" if fault.is_on_leader else fault.role
        kind = f"{role} {fault.action}" + (" (outage)" if fault.exceeds_redundancy else "")
        counts[kind] += 1
        start_s, end_s = get_fault_window(fault)
        mask = (gap_ends >= start_s) & (gap_starts <= end_s + REJOIN_MARGIN_S)
        # The gap that the next fault causes begins with the last token before that fault.
        next_start_s = min((f.start_s for f in faults if f.start_s > end_s), default=np.inf)
        mask &= (gap_starts <= end_s) | (gap_ends < next_start_s)
        if mask.any():
            stalls[kind].append(float((gap_ends[mask] - gap_starts[mask]).max()))
        if fault.end_s is not None and fault.restored_s is not None:
            restorations[kind].append(fault.restored_s - fault.end_s)
    return {
        kind: FaultSummary(
            count, _summarize_values(stalls[kind]), _summarize_values(restorations[kind])
        )
        for kind, count in sorted(counts.items())
    }


def _summarize_memory(samples: list[MemorySample]) -> dict[str, MemorySummary]:
    """The trend covers the second half of the node's longest-lived process, after its warm-up."""
    summaries = {}
    for node in sorted({sample.node for sample in samples}):
        rows = [(s.time_s, s.pid, s.resident_bytes / 2**20) for s in samples if s.node == node]
        times, pids, sizes = np.array(rows).T
        [(pid, sample_count)] = Counter(map(int, pids)).most_common(1)
        indices = np.flatnonzero(pids == pid)[sample_count // 2 :]
        trend = None
        if len(indices) >= 3:
            trend = float(np.polyfit(times[indices] / 60, sizes[indices], 1)[0])
        summaries[node] = MemorySummary(float(sizes.max()), float(sizes[-1]), trend)
    return summaries


def print_report(report: Report) -> None:
    distributions = {
        "tokens/s per session": report.session_tokens_per_s,
        "token gap, s": report.token_gap_s,
        **{f"first token ({kind}), s": value for kind, value in report.first_token_s.items()},
    }
    statistics = ("p1", "median", "p95", "p99", "maximum")
    _print_table(
        ("metric", *statistics),
        {name: _get_statistics(value, *statistics) for name, value in distributions.items()},
    )
    _print_table(
        ("fault", "count", "median stall, s", "worst", "median restoration, s", "worst"),
        {
            kind: [
                summary.count,
                *_get_statistics(summary.stall_s, "median", "maximum"),
                *_get_statistics(summary.restoration_s, "median", "maximum"),
            ]
            for kind, summary in report.faults.items()
        },
    )
    _print_table(
        ("node", "peak MiB", "final MiB", "trend, MiB/min"),
        {
            node: [summary.peak_mib, summary.final_mib, summary.trend_mib_per_minute]
            for node, summary in report.memory.items()
        },
    )
    print(f"Workload: {report.workload}, {report.session_count} sessions, seed {report.seed}")
    print(f"Tokens: {report.token_count}, {_format_number(report.total_tokens_per_s)} per second")
    print(f"Turns: {_format_counts(report.turn_counts)}; {report.paused_turn_count} had a pause")
    print(f"Refusals: {_format_counts(report.refusal_counts)}")
    print(f"Evictions: {report.eviction_count}")
    print(f"Longest driver lag: {_format_number(report.max_driver_lag_s)} s")
    for violation in report.violations[:MAX_PRINTED_VIOLATIONS]:
        session = f" (session {violation.session_id})" if violation.session_id else ""
        print(f"{violation.promise} at {violation.time_s:.1f} s: {violation.message}{session}")
    counts = Counter(violation.promise for violation in report.violations)
    print(f"FAIL: violations: {_format_counts(counts)}" if counts else "PASS: no violation")


def _get_statistics(distribution: Distribution | None, *names: str) -> list[float | None]:
    return [getattr(distribution, name, None) for name in names]


def _print_table(headers: Sequence[str], rows: dict[str, list[float | None]]) -> None:
    if not rows:
        return
    table = Table(box=box.SIMPLE_HEAD, pad_edge=False, collapse_padding=True)
    table.add_column(headers[0], no_wrap=True)
    for header in headers[1:]:
        table.add_column(header, justify="right")
    for name, values in rows.items():
        table.add_row(name, *map(_format_number, values))
    Console(markup=False).print(table)


def _format_number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 3):z.3g}"


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.items()) or "none"
