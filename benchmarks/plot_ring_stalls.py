"""Plots the worst stall against workers, from `ring_failover --output` files. Needs matplotlib.

python -m benchmarks.plot_ring_stalls docs/ring-stalls.png benchmarks/results/ring-*.json
"""

import json
import sys
from collections import defaultdict
from pathlib import Path

from matplotlib import pyplot

from splitserve.placement.ring import MAX_STALL_S


def read_worst_trials(paths):
    """Return the trial with the longest stall, by disk speed and worker count."""
    worst_trials = defaultdict(dict)
    for path in paths:
        results = json.loads(Path(path).read_text())
        for trial in results["trials"]:
            by_count = worst_trials[trial["Disk, GB/s"]]
            previous = by_count.get(results["workers"], trial)
            by_count[results["workers"]] = max(previous, trial, key=lambda item: item["Stall, s"])
    return worst_trials


def main():
    output_file, *result_files = sys.argv[1:]
    figure, axes = pyplot.subplots(figsize=(7, 4), layout="constrained")
    for index, (speed, trials) in enumerate(sorted(read_worst_trials(result_files).items())):
        counts = sorted(trials)
        for column, style, label in (("Stall, s", "o-", "measured"), ("Plan, s", "x:", "plan")):
            stalls = [trials[count][column] for count in counts]
            axes.plot(counts, stalls, style, color=f"C{index}", label=f"{speed:g} GB/s, {label}")
        axes.set_xticks(counts)
    axes.axhline(MAX_STALL_S, color="C3", linewidth=1, label="promise")
    axes.set(xlabel="workers", ylabel="worst stall, s", ylim=(0, None))
    axes.legend()
    figure.savefig(output_file, dpi=100)


if __name__ == "__main__":
    main()
