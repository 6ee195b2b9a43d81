"""A log node without credentials serves programs on its machine, but no web page."""

import contextlib
import shutil
import subprocess
import sys

import aiohttp
import pytest

from splitserve.tokenlog.etcd.member.config import MemberConfig, parse_members
from splitserve.tokenlog.etcd.member.peers import Stopped, serve_state
from splitserve.tokenlog.store_kind import StoreKind
from tests.tokenlog.harness import create_entry, create_store, reserve_port, run_coordinator

BROWSER_HEADERS = [
    {"Origin": "https://page.invalid"},
    {"Origin": "null"},
    {"Host": "rebound.invalid:2379"},
    {"Host": "127.0.0.1.rebound.invalid"},
    {"Host": "[malformed"},
    {"Sec-Fetch-Site": "cross-site"},
    {"User-Agent": "Mozilla/5.0"},
]
DELETE_ALL_KEYS = '{"key": "AA==", "range_end": "AA=="}'


async def assert_browsers_are_refused(port):
    requests = [("GET", "/version", None), ("POST", "/v3/kv/deleterange", DELETE_ALL_KEYS)]
    async with aiohttp.ClientSession(f"http://127.0.0.1:{port}") as session:
        for headers in BROWSER_HEADERS:
            for method, path, body in requests:
                async with session.request(method, path, data=body, headers=headers) as response:
                    assert response.status == 403, headers


@pytest.fixture
def keyless_node_ports(tmp_path):
    with contextlib.ExitStack() as stack:
        port, peer_port = reserve_port(stack), reserve_port(stack)
        command = [sys.executable, "-m", "splitserve", "log", "--name=a", "--dir=log", "--create"]
        command += [f"--port={port}", f"--peer-port={peer_port}"]
        command += [f"--members=a=127.0.0.1:{port}:{peer_port}"]
        stack.callback(shutil.rmtree, tmp_path / "log")
        process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path))
        stack.callback(process.terminate)
        yield port, peer_port


async def test_running_node_refuses_browsers_on_both_ports(keyless_node_ports):
    async with (
        create_store([f"127.0.0.1:{keyless_node_ports[0]}"], kind=StoreKind.ETCD) as store,
        run_coordinator(store) as coordinator,
    ):
        await coordinator.commit_entries(create_entry(1))
        for port in keyless_node_ports:
            await assert_browsers_are_refused(port)
        await coordinator.commit_entries(create_entry(2))
        assert len(await coordinator.log.load_tagged_sessions([1, 2])) == 2


async def test_waiting_node_refuses_browsers(tmp_path):
    with contextlib.ExitStack() as stack:
        port = reserve_port(stack)
        members = parse_members([f"a=127.0.0.1:1:{port}"], None)
        config = MemberConfig("a", tmp_path, "127.0.0.1", 1, port, members, None, 300, 3600)
        async with serve_state(config, Stopped(None)):
            await assert_browsers_are_refused(port)
