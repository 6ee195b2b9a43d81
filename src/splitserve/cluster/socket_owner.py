"""Finds the node that opened a loopback connection, without that node's cooperation."""

import contextlib
import functools
import os
import socket
import stat
import struct
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psutil

from splitserve.cluster.link_state import LinkState
from splitserve.cluster.ports import HOST

Address = tuple[str, int]

_NO_PEER = ("0.0.0.0", 0)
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
        self._inodes: dict[int, set[int]] = {}  # The sockets of each process at its last scan.
        self._matched_at: dict[int, float] = {}  # When each process was last found to be an owner.

    def find_node(self, client: Address, server: Address) -> int | None:
        """Return the index of the node at `client`, or None if it has closed the socket."""
        inode = find_inode(client, server)
        if not inode:
            return None
        nodes = self._map_processes_to_nodes()
        # One scan resolves a whole burst of connections.
        self._inodes = {pid: self._inodes.get(pid, set()) for pid in nodes}
        for pid, inodes in self._inodes.items():
            if inode in inodes:
                return nodes[pid]
        # A node that reconnects does so repeatedly, so recent owners come first.
        for pid in sorted(nodes, key=lambda pid: -self._matched_at.get(pid, 0)):
            self._inodes[pid] = _list_socket_inodes(pid)
            if inode in self._inodes[pid]:
                self._matched_at[pid] = time.monotonic()
                return nodes[pid]
        return self._links.external_index if find_inode(client, server) else None

    def _map_processes_to_nodes(self) -> dict[int, int]:
        groups = {group: node for node, group in enumerate(self._links.process_groups) if group}
        return {pid: groups[group] for pid, group in list_processes() if group in groups}


def list_processes() -> Iterator[tuple[int, int]]:
    """Yield the pid and the process group of every process."""
    for pid in psutil.pids():
        try:
            yield pid, os.getpgid(pid)
        except ProcessLookupError:
            continue


def find_inode(local: Address, remote: Address) -> int:
    """Return the inode of an IPv4 TCP socket, or 0 if no process has it open."""
    return query_inode(local, remote) if _has_sock_diag() else scan_inode(local, remote)


def is_listening(address: Address) -> bool:
    return find_inode(address, _NO_PEER) != 0


def query_inode(local: Address, remote: Address) -> int:
    """Look up one socket by netlink, which takes microseconds."""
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
        return 0
    return int(struct.unpack_from("=I", reply, _INODE_OFFSET)[0])


def scan_inode(local: Address, remote: Address) -> int:
    """Search the table of all TCP sockets, which takes milliseconds."""
    expected = [
        f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{port:04X}"
        for host, port in (local, remote)
    ]
    with Path("/proc/net/tcp").open() as table:
        return next((int(row[9]) for row in map(str.split, table) if row[1:3] == expected), 0)


@functools.cache
def _has_sock_diag() -> bool:
    # A kernel without it gives the same reply as for an unknown socket, so query a known one.
    with contextlib.suppress(OSError), socket.create_server((HOST, 0)) as listener:
        return query_inode(listener.getsockname(), _NO_PEER) != 0
    return False


def _list_socket_inodes(pid: int) -> set[int]:
    inodes = set()
    # The process may exit, or close a descriptor, during the scan.
    with contextlib.suppress(OSError), os.scandir(f"/proc/{pid}/fd") as entries:
        for entry in entries:
            with contextlib.suppress(FileNotFoundError):
                if stat.S_ISSOCK(entry.stat().st_mode):
                    inodes.add(entry.stat().st_ino)
    return inodes
