"""`python -m splitserve.tokenlog.install PREFIX` installs conda-forge's etcd in PREFIX."""

import asyncio
import os
import sys
from pathlib import Path

import rattler

from splitserve.tokenlog.etcd.executable import ETCD_VERSION


async def _install_package(prefix: Path) -> None:
    records = await rattler.solve(
        ["conda-forge"],
        [f"etcd =={ETCD_VERSION}"],
        virtual_packages=rattler.VirtualPackage.detect(),
    )
    await rattler.install(records, target_prefix=prefix, show_progress=False)


if __name__ == "__main__":
    asyncio.run(_install_package(Path(sys.argv[1])))
    os._exit(0)  # Skip interpreter finalization, during which rattler's threads still run.
