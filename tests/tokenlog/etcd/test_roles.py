"""Which roles reach the two ports of a running log node."""

import contextlib
import shutil
import subprocess
import sys

import aiohttp

from splitserve.tokenlog.etcd.member.config import MemberConfig, parse_members
from splitserve.tokenlog.etcd.member.peers import Stopped, serve_state
from tests.rpc.roles import create_roles, create_unverifying_context
from tests.tokenlog.harness import reserve_port, wait_until


async def list_accepted_roles(port, roles):
    accepted_roles = set()
    async with aiohttp.ClientSession() as session:
        for role, credentials in roles.items():
            context = create_unverifying_context(credentials)
            with contextlib.suppress(aiohttp.ClientConnectionError):
                async with session.get(f"https://127.0.0.1:{port}/version", ssl=context):
                    accepted_roles.add(role)
    return accepted_roles


async def test_only_log_nodes_reach_the_peer_port(tmp_path):
    roles, directory = create_roles(tmp_path / "credentials"), tmp_path / "log"
    with contextlib.ExitStack() as stack:
        client_port, peer_port = ports = reserve_port(stack), reserve_port(stack)
        member = f"a=127.0.0.1:{client_port}:{peer_port}"
        members = parse_members([member], roles["log"])
        config = MemberConfig("a", directory, "127.0.0.1", *ports, members, roles["log"], 300, 3600)
        async with serve_state(config, Stopped(None)):  # The supervisor, while etcd is stopped.
            assert await list_accepted_roles(peer_port, roles) == {"log"}

        command = [sys.executable, "-m", "splitserve", "log", "--name=a", "--create"]
        command += [f"--dir={directory}", f"--credentials={roles['log'].directory}"]
        command += [f"--port={client_port}", f"--peer-port={peer_port}", f"--members={member}"]
        stack.callback(shutil.rmtree, directory)  # etcd preallocates 128 MB.
        stack.callback(stack.enter_context(subprocess.Popen(command)).terminate)
        await wait_until(lambda: list_accepted_roles(client_port, roles))
        assert await list_accepted_roles(client_port, roles) == {"log", "coordinator"}
        assert await list_accepted_roles(peer_port, roles) == {"log"}
