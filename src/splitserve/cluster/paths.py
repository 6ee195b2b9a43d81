"""The files of a cluster directory."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path


class ClusterPaths:
    def __init__(self, directory: Path) -> None:
        self.root = directory.resolve()
        self.manifest_file = self.root / "cluster.json"
        self.topology_file = self.root / "topology.json"
        self.control_socket = self.root / "control.sock"
        self.credentials = self.root / "credentials"
        self.nodes = self.root / "nodes"
        self.logs = self.root / "logs"
        self.disks = self.root / "disks"

    def get_log_file(self, node_name: str) -> Path:
        return self.logs / f"{node_name}.log"

    def get_disk_rates_file(self, node_name: str) -> Path:
        return self.disks / f"{node_name}.json"

    @contextlib.contextmanager
    def open_root(self) -> Iterator[int]:
        descriptor = os.open(self.root, os.O_RDONLY | os.O_DIRECTORY)
        try:
            yield descriptor
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def open_control_address(self) -> Iterator[str]:
        """Yield an alias of `control_socket` that fits the 108 bytes of a Unix socket address."""
        with self.open_root() as descriptor:
            yield f"/proc/self/fd/{descriptor}/{self.control_socket.name}"
