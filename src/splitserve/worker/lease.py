"""Reserves a worker for its cluster while no coordinator of that cluster is connected.

Without it, a second cluster that lists the worker by mistake would take it during every takeover
and after every reboot.
"""

import logging
import math
from pathlib import Path

from xxhash import xxh3_64_hexdigest

from splitserve.timeouts import DEFAULT_TIMEOUTS
from splitserve.worker.interface import CommandError

logger = logging.getLogger(__name__)

LEASE_FILE = "lease-v1"  # The cluster's id and its checksum. The name carries the format version.
LEASE_DURATION_S = DEFAULT_TIMEOUTS.worker_lease_s  # A renamed cluster waits this long.


class ClusterLease:
    """The cluster that last gave the worker a role, and the end of its exclusive claim."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / LEASE_FILE
        self._expires_at = -math.inf
        try:
            text = self._path.read_text(errors="replace")
        except OSError:
            text = ""
        cluster_id = text.rpartition(" ")[0]
        self._cluster_id = cluster_id if text == _append_checksum(cluster_id) else ""

    def check_cluster(self, cluster_id: str, now: float) -> None:
        """Raise `CommandError` if a cluster other than `cluster_id` holds the lease."""
        if self._cluster_id not in ("", cluster_id) and now < self._expires_at:
            raise CommandError(
                f"cluster_id is {cluster_id!r}, but the worker is in use by cluster "
                f"{self._cluster_id!r} until that has had no coordinator for {LEASE_DURATION_S:g} s"
            )

    def is_held_by(self, cluster_id: str) -> bool:
        return cluster_id == self._cluster_id

    def extend_from(self, now: float) -> None:
        self._expires_at = now + LEASE_DURATION_S

    def grant_to(self, cluster_id: str) -> bool:
        """Return whether the holder has changed. The caller then runs `store_holder`."""
        previous, self._cluster_id = self._cluster_id, cluster_id
        return previous != cluster_id

    def store_holder(self) -> None:
        """Write the holder's id, which blocks. A lost or damaged file reserves nothing."""
        try:
            self._path.touch(mode=0o600)
            self._path.write_text(_append_checksum(self._cluster_id))
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error.strerror)


def _append_checksum(cluster_id: str) -> str:
    return f"{cluster_id} {xxh3_64_hexdigest(cluster_id.encode())}"
