"""The launcher's side of the emulated network: starts the proxy and changes the link state."""

import contextlib
import json
import os
import resource
import socket
import subprocess
import sys
import tempfile
from collections.abc import Collection, Sequence

from splitserve.cluster.acceptor import Route
from splitserve.cluster.link_state import LinkState
from splitserve.errors import UserError

_LISTEN_BACKLOG = 1024


class Network:
    """The proxy is one acceptor process, and one relay process per entry of `relay_cores`.

    A relay whose entry is not None polls on that core while it holds data, and so delivers on time.
    """

    def __init__(
        self, node_count: int, routes: Sequence[Route], relay_cores: Sequence[int | None]
    ) -> None:
        self._node_count = node_count
        # Python builds for an old glibc, such as conda's, have no `os.memfd_create`.
        with tempfile.TemporaryFile(dir="/dev/shm") as shared_file:
            self._links = LinkState(os.dup(shared_file.fileno()), node_count)
        self._channels: dict[subprocess.Popen[bytes], socket.socket] = {}
        for route in routes:
            route.listener.listen(_LISTEN_BACKLOG)
        relays = [self._start_relay(core).fileno() for core in relay_cores]
        listeners = [route.listener.fileno() for route in routes]
        rows = [(route.listener.fileno(), route.node, route.target_port) for route in routes]
        self._start_process("acceptor", arguments=[relays, rows], descriptors=relays + listeners)

    def get_sent_bytes(self, node: int) -> int:
        return self._links.sent_bytes[node]

    def set_link_rate(self, node: int, bits_per_second: float) -> None:
        self._links.bytes_per_second[node] = bits_per_second / 8

    def set_link_delay(self, node: int, min_ms: float, max_ms: float) -> None:
        self._links.min_delays_s[node] = min_ms / 1000
        self._links.max_delays_s[node] = max_ms / 1000

    def set_impairment(self, node: int, delay_ms: tuple[float, float], loss_percent: float) -> None:
        """Add a delay in the range `delay_ms`, and packet loss, to what `node` sends."""
        self._links.min_fault_delays_s[node] = delay_ms[0] / 1000
        self._links.max_fault_delays_s[node] = delay_ms[1] / 1000
        self._links.loss_probabilities[node] = loss_percent / 100

    def set_process_group(self, node: int, process_group: int) -> None:
        """Attribute the sockets of `process_group` to `node`. Zero closes its connections."""
        self._links.process_groups[node] = process_group
        self._notify_processes()

    def set_faults(
        self,
        isolated: Collection[int] = (),
        cut_links: Collection[tuple[int, int]] = (),
        corrupted: Collection[int] = (),
    ) -> None:
        self._links.set_faults(isolated, cut_links, corrupted)
        self._notify_processes()

    def check_processes(self) -> None:
        for process in self._channels:
            if (exit_code := process.poll()) is not None:
                raise UserError(f"proxy process {process.pid} exited with code {exit_code}")

    def close(self) -> None:
        for process, channel in reversed(self._channels.items()):  # The acceptor needs the relays.
            process.kill()
            process.wait()
            channel.close()
        os.close(self._links.descriptor)

    def _start_relay(self, core: int | None) -> socket.socket:
        process = self._start_process("relay", arguments=[core is not None])
        if core is not None:
            os.sched_setaffinity(process.pid, [core])
        return self._channels[process]

    def _start_process(
        self, module: str, arguments: Sequence[object], descriptors: Sequence[int] = ()
    ) -> subprocess.Popen[bytes]:
        """The new process exits when its channel closes."""
        configuration = json.dumps([self._links.descriptor, self._node_count, *arguments])
        channel, child_channel = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with child_channel:
            process = subprocess.Popen(
                [sys.executable, "-m", f"{__package__}.{module}", configuration],
                stdin=child_channel.fileno(),
                stdout=subprocess.DEVNULL,
                pass_fds=[self._links.descriptor, *descriptors],
                start_new_session=True,
            )
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
        self._channels[process] = channel
        return process

    def _notify_processes(self) -> None:
        for channel in self._channels.values():
            with contextlib.suppress(ConnectionError):  # `check_processes` reports the exit.
                channel.send(b"\n")
