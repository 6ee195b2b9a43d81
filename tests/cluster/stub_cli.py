"""The `splitserve` command, with stub nodes in place of the roles."""

import sys
from pathlib import Path

from splitserve.cli.main import main
from splitserve.cluster import launcher


def build_command(topology, paths, node):
    script = Path(__file__).with_name("stub_node.py")
    return [sys.executable, "-S", str(script), node.name, str(node.ports[0].listen)]


launcher.build_command = build_command
launcher._WARM_UP_CODE = "pass"
main()
