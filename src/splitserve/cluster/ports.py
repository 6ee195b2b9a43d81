"""Port reservations that are safe against concurrent launchers and outlast a node's restart."""

import itertools
import random
import socket

from splitserve.errors import UserError

HOST = "127.0.0.1"
# Below Linux's ephemeral range, so no outgoing connection takes a port of a stopped cluster.
_PORT_RANGE = range(10_000, 32_768)


class PortReservations:
    """A reservation is a socket that is bound and does not listen.

    A server that sets SO_REUSEADDR, as every role does, can listen on a reserved port.
    """

    def __init__(self) -> None:
        self.sockets: dict[int, socket.socket] = {}
        # Consecutive ports make an overlap with a stopped cluster less likely than random ones.
        offset = random.SystemRandom().randrange(len(_PORT_RANGE))
        self._candidates = itertools.chain(_PORT_RANGE[offset:], _PORT_RANGE[:offset])

    def reserve_free_port(self) -> int:
        for port in self._candidates:
            try:
                self._bind_port(port, reuse_address=False)  # Fails on any other reservation.
            except OSError:
                continue
            return port
        raise UserError(f"no free port from {_PORT_RANGE[0]} to {_PORT_RANGE[-1]}")

    def reserve_port(self, port: int, node_name: str) -> None:
        try:
            self._bind_port(port, reuse_address=True)  # Tolerates connections in TIME_WAIT.
        except OSError as error:
            raise UserError(
                f"cannot use port {port} for {node_name}: {error.strerror}; "
                f"choose another port, or stop its owner (`ss -ltnp sport = :{port}`)"
            ) from error

    def close(self) -> None:
        for reservation in self.sockets.values():
            reservation.close()

    def _bind_port(self, port: int, *, reuse_address: bool) -> None:
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, reuse_address)
        try:
            reservation.bind((HOST, port))
        except OSError:
            reservation.close()
            raise
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        self.sockets[port] = reservation
