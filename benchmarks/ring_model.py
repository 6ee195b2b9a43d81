"""Compares the backup layouts of `roverlake` rings in virtual time, on the production cores.

python -m benchmarks.ring_model --workers 7 8 --layouts mixed neighbours scatter

Links, devices and disks are modelled. A layer takes as long to load as with a full KV pool. The
worker in the middle is frozen for `--downtime`, and later drained.
"""

import argparse
import itertools
import logging
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.harness import print_table
from splitserve.placement.topology import BackupLayout, Ring
from tests.simulation import roverlake
from tests.simulation.timed_ring import PROFILE, TimedRingWorld


def measure_ring(options, ring):
    logging.basicConfig(
        level=logging.INFO if options.verbose else logging.ERROR, format="%(message)s"
    )
    world = TimedRingWorld(ring, options.seed, options.overhead, options.disk_speed)
    world.wait_until_healthy()
    users = roverlake.Users(world, session_count=170 if ring.worker_count == 6 else 200)
    world.clients = [users]
    world.engine.run_for(2 * roverlake.WARM_UP_S)
    healthy = users.measure_load(5)
    victim = world.workers[ring.worker_count // 2]
    victim.pause_for(options.downtime)
    failover = users.measure_load(options.downtime - 2)
    down = users.measure_load(2)
    returned_at, rejoin = world.engine.now, []
    while not rejoin or world.get_status().state != "healthy":
        rejoin.append(users.measure_load(1))
    restored_s = world.engine.now - returned_at
    world.change_worker("drain", victim.name)
    return {
        "Workers": f"{ring.worker_count} {ring.backup_layout}",
        "Stall, s": failover.max_gap_s,
        "Healthy, tokens/s": healthy.mean_rate,
        "One down": down.mean_rate,
        "Rejoin stall, s": max(figures.max_gap_s for figures in rejoin),
        "Restored, s": restored_s,
        "Drain stall, s": users.measure_load(4).max_gap_s,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", nargs="+", type=int, default=[6, 7, 8, 10])
    parser.add_argument("--layouts", nargs="+", type=BackupLayout, default=list(BackupLayout))
    parser.add_argument("--disk-speed", type=float, default=2, help="GB/s, at full scale")
    parser.add_argument("--overhead", type=float, default=0.5, help="ms per message")
    parser.add_argument("--downtime", type=float, default=9, help="seconds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--verbose", action="store_true")
    options = parser.parse_args()
    shapes = itertools.product(options.workers, options.layouts)
    rings = [Ring(count, PROFILE.session_count, layout) for count, layout in shapes]
    with ProcessPoolExecutor(options.jobs) as executor:
        print_table(executor.map(partial(measure_ring, options), rings))


if __name__ == "__main__":
    main()
