"""The emulated disks, from the launcher's files to a worker's queue."""

from unittest import mock

import pytest
from msgspec.structs import replace

from splitserve.cluster.disks import Disks
from splitserve.cluster.paths import ClusterPaths
from splitserve.worker.disk import throttle
from tests.formats.contents import TOPOLOGY


def measure_queue(paths):
    """Return when a read and then a write of 80 MB end, if both start now."""
    disk = throttle.DiskThrottle(paths.get_disk_rates_file("worker-0"))
    with mock.patch.object(throttle, "time", mock.Mock(monotonic=lambda: 0.0)):
        return [disk.reserve_transfer(80_000_000, is_write=is_write) for is_write in (False, True)]


@pytest.mark.parametrize(
    ("profile", "normal_s", "slow_s"),
    [("roverlake", [1, 3], [10, 30]), ("large-kv", [1, 3], [10, 30]), ("demo", [0, 0], [0.4, 1.2])],
)
def test_reads_and_writes_share_one_queue(tmp_path, profile, normal_s, slow_s):
    paths = ClusterPaths(tmp_path)
    topology = replace(TOPOLOGY, settings=replace(TOPOLOGY.settings, profile=profile))
    disks = Disks(paths, topology)
    for is_slow in (True, False, True):
        disks.set_rates("worker-0", is_slow=is_slow)
        assert measure_queue(paths) == pytest.approx(slow_s if is_slow else normal_s)
    Disks(paths, topology)  # A resumed cluster starts without limits.
    assert measure_queue(paths) == [0, 0]
