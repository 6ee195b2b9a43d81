"""Finds or installs the etcd executable, and checks etcd versions."""

import logging
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import filelock

from splitserve.errors import UserError
from splitserve.tokenlog.etcd.client import EtcdClient
from splitserve.user_cache import get_cache_directory

logger = logging.getLogger(__name__)

ETCD_VERSION = "3.4.16"


class EtcdVersion(NamedTuple):
    major: int
    minor: int
    patch: int

    def __str__(self) -> str:
        return ".".join(map(str, self))


MIN_SERVER_VERSION = EtcdVersion(3, 4, 0)
MIN_MEMBER_VERSION = EtcdVersion(3, 4, 16)  # Log nodes also need database hashes on the peer port.


def parse_version(text: str) -> EtcdVersion | None:
    match = re.search(r"(\d+)\.(\d+)\.(\d+)", text)
    return EtcdVersion(*map(int, match.groups())) if match else None


def check_version(version: EtcdVersion, source: object, min_version: EtcdVersion) -> None:
    """3.5.0 to 3.5.6 can crash when a read is cancelled, as hedged reads are."""
    if version < min_version or (3, 5, 0) <= version <= (3, 5, 6):
        raise UserError(
            f"{source} is etcd {version}, but the token log needs {min_version} or later, "
            "except 3.5.0 to 3.5.6"
        )


async def check_server_versions(client: EtcdClient) -> None:
    """Raise `UserError` if a member that responds has an unsupported version."""
    for status in await client.get_statuses():
        if version := parse_version(status.version):
            check_version(version, "a member of --etcd", MIN_SERVER_VERSION)


def read_supported_version(executable: Path) -> EtcdVersion:
    """Return the version of `executable`, or raise `UserError` if the log cannot use it."""
    try:
        # etcd rejects some inherited ETCD_* variables, such as an ETCD_VERSION that is no boolean.
        output = subprocess.check_output([executable, "--version"], env={}, text=True)
    except (OSError, subprocess.CalledProcessError) as error:
        raise UserError(f"cannot run `{executable} --version`: {error}") from error
    version = parse_version(output)
    if version is None:
        raise UserError(f"`{executable} --version` printed no version: {output[:100]!r}")
    check_version(version, executable, MIN_MEMBER_VERSION)
    return version


def find_etcd() -> Path:
    """Return etcd from `PATH`, or else a pinned conda-forge build in the user's cache."""
    if executable := shutil.which("etcd"):
        return Path(executable)
    prefix = get_cache_directory() / f"etcd-{ETCD_VERSION}"
    completion_marker = prefix / ".complete"
    if not completion_marker.exists():
        prefix.parent.mkdir(parents=True, exist_ok=True)
        with filelock.FileLock(prefix.parent / "etcd.lock"):
            if not completion_marker.exists():
                _run_installer(prefix)
                completion_marker.touch()
    return prefix / "bin" / "etcd"


def _run_installer(prefix: Path) -> None:
    """Install in a child process, so that the caller inherits none of rattler's threads."""
    logger.info("installing etcd %s from conda-forge in %s", ETCD_VERSION, prefix)
    shutil.rmtree(prefix, ignore_errors=True)
    result = subprocess.run(
        [sys.executable, "-m", "splitserve.tokenlog.install", str(prefix)],
        capture_output=True,
        text=True,
    )
    if result.returncode != 0:
        reason = result.stderr.strip().rpartition("\n")[2]
        raise UserError(
            f"cannot install etcd {ETCD_VERSION} from conda-forge ({reason}); "
            f"put etcd {MIN_MEMBER_VERSION} or later on PATH"
        )
