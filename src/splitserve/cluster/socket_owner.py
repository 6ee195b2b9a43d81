"""Finds the node that opened a loopback connection, without that node's cooperation."""

import contextlib
import os
import socket
import struct
import sys
from collections.abc import Iterator
from pathlib import Path

from splitserve.cluster.link_state import LinkState

Address = tuple[str, int]

# See sock_diag(7).
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_ALL_STATES = _NO_COOKIE = 0xFFFFFFFF
_HEADER = struct.Struct("=IHHII")
_INODE_OFFSET = _HEADER.size + 68


class OwnerResolver:
    """Maps a connection to a socket inode, the inode to a process and the process to a node."""

    def __init__(self, links: LinkState) -> None:
        self._links = links
        self._last_pid = os.getpid()

    def find_node(self, client: Address, server: Address) -> int | None:
        """Return the index of the node at `client`, or None if it has closed the socket."""
        inode = find_inode(client, server)
        if not inode:
            return None
        nodes = {group: node for node, group in enumerate(self._links.process_groups) if group}
        for pid in self._list_pids():
            with contextlib.suppress(OSError):  # The process has exited.
                group = os.getpgid(pid)
                if group in nodes and _has_socket(pid, inode):
                    self._last_pid = pid
                    return nodes[group]
        return self._links.external_index if find_inode(client, server) else None

    def _list_pids(self) -> Iterator[int]:
        yield self._last_pid  # A node that reconnects does so repeatedly.
        with os.scandir("/proc") as entries:
            yield from (int(entry.name) for entry in entries if entry.name.isdigit())


def find_inode(local: Address, remote: Address) -> int:
    """Return the inode of an IPv4 TCP socket, or 0 if no process has it open."""
    try:
        return query_inode(local, remote)
    except OSError:
        return scan_inode(local, remote)


def query_inode(local: Address, remote: Address) -> int:
    """Look up one socket by netlink. Raise OSError if it is unknown or sock_diag is missing."""
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_STATES)
        + struct.pack("!HH", local[1], remote[1])
        + struct.pack("16s16s", socket.inet_aton(local[0]), socket.inet_aton(remote[0]))
        + struct.pack("=III", 0, _NO_COOKIE, _NO_COOKIE)
    )
    header = _HEADER.pack(_HEADER.size + len(request), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + request)
        reply = netlink.recv(4096)
    if _HEADER.unpack_from(reply)[1] != _SOCK_DIAG_BY_FAMILY:
        raise OSError(f"sock_diag has no socket from {local} to {remote}")
    return int(struct.unpack_from("=I", reply, _INODE_OFFSET)[0])


def scan_inode(local: Address, remote: Address) -> int:
    """Search the table of all TCP sockets, which takes milliseconds."""
    expected = [
        f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{port:04X}"
        for host, port in (local, remote)
    ]
    with Path("/proc/net/tcp").open() as table:
        return next((int(row[9]) for row in map(str.split, table) if row[1:3] == expected), 0)


def _has_socket(pid: int, inode: int) -> bool:
    target = f"socket:[{inode}]"
    with os.scandir(f"/proc/{pid}/fd") as entries:
        for entry in entries:
            with contextlib.suppress(FileNotFoundError):  # Closed since it was listed.
                if os.readlink(entry.path) == target:  # noqa: PTH115
                    return True
    return False
