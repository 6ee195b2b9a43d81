"""Compares scheduling and failure-detection choices on the `roverlake` profile in virtual time.

python -m benchmarks.scheduler_model --overhead-ms 0.5 --fault pause
"""

import argparse
import logging

import numpy as np

from splitserve.placement.replication import Replication
from tests.simulation.roverlake import start_full_load

HEALTHY_S, FAULT_S, RECOVERY_S = 4, 4, 6
FAILOVER_S = 0.5


def run_model(seed, overhead_s, fault, **settings):
    world, users = start_full_load(seed, overhead_s, **settings)
    world.engine.run_for(1)
    users.first_token_delays.clear()
    healthy = users.measure_load(HEALTHY_S)
    worker = world.workers[seed % 12]
    worker.pause_for(FAULT_S)
    if fault == "disconnect":
        worker.connection.reset()
    failover = users.measure_load(FAILOVER_S)
    one_down = users.measure_load(FAULT_S - FAILOVER_S)
    restoration_s = rejoin_gap_s = 0
    for _ in range(RECOVERY_S * 10):
        rejoin_gap_s = max(rejoin_gap_s, users.measure_load(0.1).max_gap_s)
        restoration_s += 0.1 * (world.leader.core.get_status().state != "healthy")
    return {
        "healthy tokens/s": healthy.mean_rate,
        "one down": one_down.mean_rate,
        "stall ms": 1000 * max(failover.max_gap_s, one_down.max_gap_s),
        "rejoin stall ms": 1000 * rejoin_gap_s,
        "restoration s": restoration_s,
        "first token p95 ms": 1000 * np.percentile(users.first_token_delays, 95),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--overhead-ms", type=float, default=0.5, help="Mean per message.")
    parser.add_argument("--fault", choices=["pause", "disconnect"], default="pause")
    parser.add_argument("--pipeline-depth", type=int)
    parser.add_argument("--replication", type=Replication, default=Replication.STREAM)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 3, 5], help="Worker indices.")
    arguments = parser.parse_args()
    logging.disable()
    settings = {"pipeline_depth": arguments.pipeline_depth, "replication": arguments.replication}
    for seed in arguments.seeds:
        figures = run_model(seed, arguments.overhead_ms / 1000, arguments.fault, **settings)
        print(", ".join(f"{name} {value:.1f}" for name, value in figures.items()))


if __name__ == "__main__":
    main()
