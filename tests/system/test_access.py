"""No node is reachable without credentials."""

import contextlib
import socket
import ssl

import psutil


def test_every_internal_port_requires_a_client_certificate(cluster):
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for name, node in cluster.list_nodes().items():
        if node["role"] == "gateway":
            continue
        process = psutil.Process(node["pid"])
        addresses = [
            connection.laddr
            for owner in (process, *process.children(recursive=True))
            for connection in owner.net_connections("tcp")
            if connection.status == psutil.CONN_LISTEN
        ]
        assert addresses, name
        for address in addresses:
            assert address.ip == "127.0.0.1", name
            # In TLS 1.3, the server rejects a client after the client's handshake has completed.
            # A server that had accepted it would await a request, and the read would time out.
            with (
                context.wrap_socket(socket.create_connection(address, timeout=3)) as connection,
                contextlib.suppress(ssl.SSLError, ConnectionResetError),
            ):
                assert connection.recv(1) == b"", name
