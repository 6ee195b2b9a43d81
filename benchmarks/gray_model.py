"""Compares a degraded worker or link with a dead worker, on `roverlake` in virtual time.

python -m benchmarks.gray_model --sessions 200 dead slow:3 delay:20:50 loss:5 all-loss:1
"""

import argparse
import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.simulation.gray_faults import SETTLING_S, heal_gray_faults, inject_gray_fault
from tests.simulation.roverlake import start_full_load

MEASUREMENT_S = 4


def run_model(arguments, fault):
    logging.disable()
    world, users = start_full_load(1, arguments.overhead_ms / 1000, arguments.sessions)
    inject_gray_fault(world, arguments.worker, fault)
    onset = users.measure_load(SETTLING_S)
    steady = users.measure_load(MEASUREMENT_S)
    reason = world.leader.core.get_status().reason
    heal_gray_faults(world)
    healed_at = world.engine.now
    if fault != "dead":
        world.wait_until_healthy()
    return (
        f"{fault}: slowest session {steady.min_rate:.1f} tokens/s, mean {steady.mean_rate:.1f}; "
        f"longest gap {1000 * max(onset.max_gap_s, steady.max_gap_s):.0f} ms; "
        f"healthy {world.engine.now - healed_at:.1f} s after the fault; status: {reason}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("faults", nargs="+", help="See tests/simulation/gray_faults.py.")
    parser.add_argument("--overhead-ms", type=float, default=0.5, help="Mean per message.")
    parser.add_argument("--sessions", type=int, default=200)
    parser.add_argument("--worker", type=int, default=2, help="The index of the degraded worker.")
    parser.add_argument("--processes", type=int, default=3)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(arguments.processes) as executor:
        for line in executor.map(partial(run_model, arguments), arguments.faults):
            print(line, flush=True)


if __name__ == "__main__":
    main()
