"""Finds the etcd executable, and installs it if the machine has none."""

import asyncio
import fcntl
import logging
import os
import shutil
import subprocess
import sys
from pathlib import Path

from splitserve.errors import UserError
from splitserve.user_cache import get_cache_directory

logger = logging.getLogger(__name__)

ETCD_VERSION = "3.4.16"


def find_etcd() -> Path:
    """Return etcd from `PATH`, or else a pinned conda-forge build in the user's cache."""
    if executable := shutil.which("etcd"):
        return Path(executable)
    prefix = get_cache_directory() / f"etcd-{ETCD_VERSION}"
    completion_marker = prefix / ".complete"
    if not completion_marker.exists():
        prefix.parent.mkdir(parents=True, exist_ok=True)
        with (prefix.parent / "etcd.lock").open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if not completion_marker.exists():
                _run_installer(prefix)
                completion_marker.touch()
    return prefix / "bin" / "etcd"


def _run_installer(prefix: Path) -> None:
    """Install in a child process, so that the caller inherits none of rattler's threads."""
    logger.info("installing etcd %s from conda-forge in %s", ETCD_VERSION, prefix)
    shutil.rmtree(prefix, ignore_errors=True)
    result = subprocess.run(
        [sys.executable, "-m", __name__, str(prefix)], capture_output=True, text=True
    )
    if result.returncode != 0:
        reason = result.stderr.strip().rpartition("\n")[2]
        raise UserError(
            f"cannot install etcd {ETCD_VERSION} from conda-forge ({reason}); "
            "put etcd 3.4 or later on PATH"
        )


async def _install_package(prefix: Path) -> None:
    import rattler

    records = await rattler.solve(
        ["conda-forge"],
        [f"etcd =={ETCD_VERSION}"],
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, target_prefix=prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(_install_package(Path(sys.argv[1])))
    os._exit(0)  # Skip interpreter finalization, during which rattler's threads still run.
