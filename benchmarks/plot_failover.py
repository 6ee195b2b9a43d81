"""Plots each token's arrival around one fault of a `splitserve bench` history. Needs matplotlib.

python -m benchmarks.plot_failover HISTORY ACTION OUTPUT.png
"""

import sys
from pathlib import Path

from matplotlib import pyplot

from splitserve.bench.history import read_history

BEFORE_S, AFTER_S = 0.6, 1.2


def main():
    history_file, action, output_file = sys.argv[1:]
    history = read_history(Path(history_file))
    faults = (fault for fault in history.faults if (fault.role, fault.action) == ("worker", action))
    fault = min(faults, key=lambda fault: fault.start_s)
    figure, axes = pyplot.subplots(figsize=(9, 3.5), layout="constrained")
    for turn in history.turns:
        times = turn.arrival_times - fault.start_s
        times = times[(times > -BEFORE_S) & (times < AFTER_S)]
        if len(times):
            axes.plot(1000 * times, [turn.client_index] * len(times), ".", color="C0", markersize=2)
    axes.axvline(0, color="C3")
    axes.set(xlabel=f"ms since the {action} of {fault.nodes[0]}", ylabel="session")
    figure.savefig(output_file, dpi=100)


if __name__ == "__main__":
    main()
