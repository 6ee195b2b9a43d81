"""A stub for any role: an HTTP server with a child process, as a log node has."""

import os
import socket
import subprocess
import sys

name, port = sys.argv[1:]
if name.partition("-")[0] == os.environ.get("FAILING_ROLE"):
    sys.exit("stub failure")
subprocess.Popen(["sleep", "600"])
with socket.create_server(("127.0.0.1", int(port))) as server:
    while True:
        with server.accept()[0] as connection:
            if connection.recv(4096):
                connection.sendall(
                    b'HTTP/1.0 200 OK\r\nContent-Type: application/json\r\n\r\n{"state": "healthy"}'
                )
