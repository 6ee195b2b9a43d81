"""Sets the rates of the workers' emulated disks, through a file that each worker follows."""

import shutil

from splitserve.cluster.directory import write_json
from splitserve.cluster.paths import ClusterPaths
from splitserve.cluster.profiles import NVME_RATES, PROFILES
from splitserve.cluster.topology import LocalTopology

SLOW_DISK_DIVISOR = 10


class Disks:
    """No disk has a limit until `set_rates` is called for its worker."""

    def __init__(self, paths: ClusterPaths, topology: LocalTopology) -> None:
        self.worker_names = [node.name for node in topology.get_nodes("worker")]
        self._paths = paths
        profile_name = topology.settings.profile
        self._rates = PROFILES[profile_name].disk_rates if profile_name else None
        shutil.rmtree(paths.disks, ignore_errors=True)
        paths.disks.mkdir(mode=0o700)

    def set_rates(self, worker_name: str, *, is_slow: bool = False) -> None:
        path, rates = self._paths.get_disk_rates_file(worker_name), self._rates
        if is_slow:
            rates = (rates or NVME_RATES).divide_by(SLOW_DISK_DIVISOR)
        if rates:
            write_json(path, rates, durable=False)
        else:
            path.unlink(missing_ok=True)
