"""The entry point of a coordinator's child process. Standard input is its socket to the parent."""

import socket
import sys
from pathlib import Path

from splitserve.cli.options import configure_logging, load_credentials, run_node
from splitserve.scheduler.server import GroupServer

if __name__ == "__main__":
    configure_logging()
    server = GroupServer(load_credentials(Path(sys.argv[1]) if sys.argv[1:] else None))
    run_node(server.run(socket.fromfd(sys.stdin.fileno(), socket.AF_UNIX, socket.SOCK_STREAM)))
