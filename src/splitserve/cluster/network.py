"""The launcher's side of the emulated network: starts the proxies and changes the link state."""

import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Collection, Sequence

from splitserve.cluster.link_state import LinkState
from splitserve.cluster.proxy import Route
from splitserve.errors import UserError

_LISTEN_BACKLOG = 1024


class Network:
    def __init__(self, node_count: int, routes: Sequence[Route], process_count: int) -> None:
        """Divide `routes` among at most `process_count` proxy processes."""
        self._links = LinkState(os.memfd_create("splitserve-links"), node_count)
        self._proxies = [
            self._start_proxy(node_count, routes[index::process_count])
            for index in range(min(process_count, len(routes)))
        ]

    def set_link_rate(self, node: int, bits_per_second: float) -> None:
        self._links.bytes_per_second[node] = bits_per_second / 8

    def set_process_group(self, node: int, process_group: int) -> None:
        """Attribute the sockets of `process_group` to `node`. Zero closes its connections."""
        self._links.process_groups[node] = process_group
        self._notify_proxies()

    def set_faults(
        self,
        isolated: Collection[int] = (),
        cut_links: Collection[tuple[int, int]] = (),
        corrupted: Collection[int] = (),
    ) -> None:
        self._links.set_faults(isolated, cut_links, corrupted)
        self._notify_proxies()

    def check_proxies(self) -> None:
        for proxy in self._proxies:
            if proxy.poll() is not None:
                raise UserError(f"proxy process {proxy.pid} exited with code {proxy.returncode}")

    def close(self) -> None:
        for proxy in self._proxies:
            proxy.kill()
        for proxy in self._proxies:
            proxy.communicate()
        os.close(self._links.descriptor)

    def _start_proxy(self, node_count: int, routes: Sequence[Route]) -> subprocess.Popen[bytes]:
        for route in routes:
            route.listener.listen(_LISTEN_BACKLOG)
        rows = [(route.listener.fileno(), route.node, route.target_port) for route in routes]
        configuration = json.dumps([self._links.descriptor, node_count, rows])
        return subprocess.Popen(
            [sys.executable, "-m", "splitserve.cluster.proxy", configuration],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            bufsize=0,
            pass_fds=[self._links.descriptor, *(route.listener.fileno() for route in routes)],
            start_new_session=True,
        )

    def _notify_proxies(self) -> None:
        for proxy in self._proxies:
            assert proxy.stdin is not None
            with contextlib.suppress(BrokenPipeError):  # `check_proxies` reports the exit.
                proxy.stdin.write(b"\n")
