"""The text form of a report."""

from collections import Counter
from collections.abc import Sequence

from rich import box
from rich.console import Console
from rich.table import Table

from splitserve.bench.checker import Violation
from splitserve.bench.report import BenchReport, Distribution, TrafficSummary

MAX_PRINTED_VIOLATIONS = 20
LINE_WIDTH = 120


def print_report(report: BenchReport) -> None:
    traffic_by_label = {"": report.traffic}
    traffic_by_label |= {
        f"key {i + 1}: ": traffic for i, traffic in enumerate(report.traffic_by_key)
    }
    _print_distributions(report, traffic_by_label)
    _print_faults(report)
    _print_usage(report)
    print(f"Workload: {report.workload}, {report.session_count} sessions, seed {report.seed}")
    print(f"Measured period: {format_number(report.measured_s)} s")
    comparison = "all compared" if report.has_token_check else "NOT compared"
    print(f"Tokens: {report.token_count}, {comparison} with the reference")
    for label, traffic in traffic_by_label.items():
        rate, refusals = format_number(traffic.total_tokens_per_s), traffic.refusal_counts
        print(f"Throughput: {label}{rate} tokens/s; refusals: {_format_counts(refusals)}")
    print(f"Turns: {_format_counts(report.turn_counts)}; {report.paused_turn_count} had a pause")
    print(f"Evictions: {report.eviction_count}")
    print(f"Longest driver lag: {format_number(report.max_driver_lag_s)} s")
    print_violations(report.violations)


def print_violations(violations: Sequence[Violation]) -> None:
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        session = f" (session {violation.session_id})" if violation.session_id else ""
        print(f"{violation.promise} at {violation.time_s:.1f} s: {violation.message}{session}")
    counts = Counter(violation.promise for violation in violations)
    print(f"FAIL: violations: {_format_counts(counts)}" if counts else "PASS: no violation")


def _print_distributions(report: BenchReport, traffic_by_label: dict[str, TrafficSummary]) -> None:
    distributions = {"token gap, s": report.token_gap_s}
    for label, traffic in traffic_by_label.items():
        distributions[f"{label}tokens/s per session"] = traffic.session_tokens_per_s
        for kind, distribution in traffic.first_token_s.items():
            distributions[f"{label}first token ({kind}), s"] = distribution
    statistics = ("p1", "median", "p95", "p99", "maximum")
    _print_table(
        ("metric", *statistics),
        {name: _get_statistics(value, *statistics) for name, value in distributions.items()},
    )


def _print_faults(report: BenchReport) -> None:
    headers = ["fault", "tokens/s\nper session", "worst\nstall, s", "median\nstall, s"]
    headers += ["worst\nrestoration, s", "median\nrestoration, s", "count", "nodes", "evictions"]
    rows = {"none": [report.session_tokens_per_s_without_fault, report.stall_without_fault_s]}
    for kind, summary in report.faults.items():
        rows[kind] = [
            *_get_statistics(summary.session_tokens_per_s, "median"),
            *_get_statistics(summary.stall_s, "maximum", "median"),
            *_get_statistics(summary.restoration_s, "maximum", "median"),
            summary.count,
            summary.node_count,
            summary.eviction_count,
        ]
    _print_table(headers, rows if report.faults else {})


def _print_usage(report: BenchReport) -> None:
    _print_table(
        ("node", "peak MiB", "final MiB", "trend, MiB/min"),
        {
            node: [summary.peak_mib, summary.final_mib, summary.trend_mib_per_minute]
            for node, summary in report.memory.items()
        },
    )
    _print_table(("role", "CPU cores"), {role: [cores] for role, cores in report.cpu_cores.items()})
    _print_table(
        ("counter", "total", "per second", "without a fault"),
        {
            name: [summary.total, summary.per_second, summary.without_fault]
            for name, summary in sorted(report.counters.items())
        },
    )
    if (steps := report.counters.get("device_steps")) and steps.total:
        share = report.counters["device_overruns"].total / steps.total
        print(f"Steps that overran the emulated step time: {share:.2%}")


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
        table.add_row(name, *map(format_number, values))
    Console(markup=False, width=LINE_WIDTH).print(table)


def format_number(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 3):z.3g}"


def _format_counts(counts: dict[str, int]) -> str:
    return ", ".join(f"{count} {name}" for name, count in counts.items()) or "none"
