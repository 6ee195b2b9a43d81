"""The etcd child process."""

import asyncio
import contextlib
import ctypes
import errno
import os
import signal
import socket
import sys
import time
from collections.abc import AsyncIterator, Mapping
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

from splitserve.errors import UserError
from splitserve.rpc.address import create_listen_error, format_address
from splitserve.rpc.tls import Credentials
from splitserve.tokenlog.etcd.executable import EtcdVersion
from splitserve.tokenlog.etcd.member.browser_filter import serve_filtered_port
from splitserve.tokenlog.etcd.member.config import MemberConfig
from splitserve.tokenlog.etcd.member.directory import PEER_CA_NAME

STOP_TIMEOUT_S = 1.0
PORT_RELEASE_TIMEOUT_S = 2.0
# Sessions may use 80%. A log that filled an earlier release's 8 GiB becomes writable again.
DEFAULT_QUOTA_BYTES = 10 * 2**30
_PR_SET_PDEATHSIG = 1

Flags = Mapping[str, object]

_FIXED_FLAGS: Flags = {
    "pre-vote": "true",
    # The check delays a rejoin by up to 5 s. The supervisor commits a write as its own check.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "10s",
    # These bound etcd's memory, and how long deleted prompts remain in the write-ahead log.
    "snapshot-count": 5000,
    "max-wals": 1,
    "logger": "zap",
    "log-level": "error",
}


async def wait_for_ports(config: MemberConfig) -> None:
    """Wait until both ports can be bound. A killed etcd holds them until it has exited."""
    deadline = time.monotonic() + PORT_RELEASE_TIMEOUT_S
    family, ip_address = _resolve_host(config.host)
    for port in (config.client_port, config.peer_port):
        while True:
            try:
                socket.create_server((ip_address, port), family=family).close()
                break
            except OSError as error:
                if error.errno != errno.EADDRINUSE or time.monotonic() > deadline:
                    raise create_listen_error(config.host, port, error) from error
            await asyncio.sleep(0.05)


@contextlib.asynccontextmanager
async def run_etcd(
    executable: Path, version: EtcdVersion, config: MemberConfig, start_flags: Flags
) -> AsyncIterator[asyncio.subprocess.Process]:
    flags = {**_FIXED_FLAGS, **_build_member_flags(config), **start_flags}
    _, ip_address = _resolve_host(config.host)  # etcd does not listen on host names.
    ports = {"client": config.client_port, "peer": config.peer_port}
    async with contextlib.AsyncExitStack() as stack:
        socket_directory = None
        if config.credentials:
            for kind, port in ports.items():
                flags[f"listen-{kind}-urls"] = f"https://{format_address(ip_address, port)}"
        else:
            # Not in --dir, whose path can exceed the limit for a Unix socket.
            socket_directory = Path(stack.enter_context(TemporaryDirectory(prefix="splitserve-")))
            for kind, port in ports.items():
                socket_name = f"{kind}:0"  # etcd requires this form, in its working directory.
                flags[f"listen-{kind}-urls"] = f"unix://{socket_name}"
                await stack.enter_async_context(
                    serve_filtered_port(ip_address, port, socket_directory / socket_name)
                )
        process = await asyncio.create_subprocess_exec(
            executable.absolute(),
            *(f"--{name}={value}" for name, value in flags.items()),
            stdin=asyncio.subprocess.DEVNULL,
            cwd=socket_directory,
            env=build_environment(version),
            preexec_fn=partial(_exit_with_parent, os.getpid()) if sys.platform == "linux" else None,
        )
        stack.push_async_callback(_stop_process, process)
        yield process


def build_environment(version: EtcdVersion) -> dict[str, str]:
    """Return etcd's whole environment: inherited ETCD_* and proxy variables would reconfigure it.

    These options differ between versions. etcd rejects an unknown flag, but not such a variable.
    """
    prefix = "ETCD_" if version >= (3, 6) else "ETCD_EXPERIMENTAL_"
    return {
        # Behind a proxy, a peer's source address is not in its certificate. The CA is checked.
        f"{prefix}PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
        "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE": "map",
    }


async def _stop_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.terminate()  # A leader transfers its leadership before it exits.
        try:
            await asyncio.wait_for(process.wait(), STOP_TIMEOUT_S)
        except TimeoutError:
            process.kill()
            await process.wait()


def _build_member_flags(config: MemberConfig) -> Flags:
    flags: dict[str, object] = {
        "name": config.name,
        "advertise-client-urls": config.address.client_url,
        "initial-advertise-peer-urls": config.address.peer_url,
        "quota-backend-bytes": config.quota_bytes or DEFAULT_QUOTA_BYTES,
        "election-timeout": config.election_timeout_ms,
        "heartbeat-interval": config.election_timeout_ms // 10,
    }
    if config.credentials:
        for prefix in ("", "peer-"):
            flags[f"{prefix}cert-file"] = config.credentials.certificate_file
            flags[f"{prefix}key-file"] = config.credentials.key_file
            flags[f"{prefix}client-cert-auth"] = "true"
        flags["trusted-ca-file"] = config.credentials.client_ca_file
        flags["peer-trusted-ca-file"] = _write_peer_ca_file(config.directory, config.credentials)
    return flags


def _write_peer_ca_file(directory: Path, credentials: Credentials) -> Path:
    """Return a file with only the log's CA. With `ca.pem`, a coordinator could act as a member."""
    path = directory.absolute() / PEER_CA_NAME
    certificate = credentials.read_ca_certificate("log").encode()
    if not path.exists() or path.read_bytes() != certificate:  # A restart needs no free space.
        path.write_bytes(certificate)
    return path


def _resolve_host(host: str) -> tuple[socket.AddressFamily, str]:
    try:
        results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except socket.gaierror as error:
        raise UserError(f"cannot resolve --host {host!r}: {error.strerror}") from error
    return min((family, str(address[0])) for family, _, _, _, address in results)  # IPv4 first.


def _exit_with_parent(parent_pid: int) -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
    if os.getppid() != parent_pid:  # The parent exited before the call above.
        os._exit(1)
