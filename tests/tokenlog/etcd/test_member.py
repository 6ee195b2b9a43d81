"""The `log` command, the supervisor's decisions, and an etcd that has no supervisor."""

import asyncio
import contextlib
import ssl
import subprocess
import sys

import aiohttp
import psutil
import pytest

from splitserve.errors import UserError
from splitserve.rpc.tls import create_credentials
from splitserve.tokenlog.entries import SessionDeleted
from splitserve.tokenlog.etcd.client import EtcdClient
from splitserve.tokenlog.etcd.executable import find_etcd
from splitserve.tokenlog.etcd.member.config import MemberConfig, parse_members
from splitserve.tokenlog.etcd.member.directory import LogPosition
from splitserve.tokenlog.etcd.member.peers import (
    Running,
    Stopped,
    select_resuming_members,
    serve_state,
)
from splitserve.tokenlog.etcd.messages import RangeResponse, Response
from splitserve.tokenlog.node.directory import lock_directory
from splitserve.tokenlog.store_kind import StoreKind
from tests.tokenlog.harness import (
    TIMEOUT_S,
    LogCluster,
    create_entry,
    create_store,
    create_tokens,
    reserve_port,
    run_coordinator,
    wait_until,
)

RUNNING = Running(has_history=True)
EMPTY = Stopped(None)
OLD = Stopped(LogPosition(term=2, entry_index=900))
NEW = Stopped(LogPosition(term=3, entry_index=800))


@pytest.mark.parametrize(
    ("states", "expected_names"),
    [
        ([NEW, OLD, NEW], "ac"),
        ([NEW, NEW, NEW], "bc"),
        ([NEW, OLD, EMPTY], "ab"),
        ([RUNNING, NEW, OLD], "b"),
        ([RUNNING, OLD, EMPTY], "b"),
        ([RUNNING, RUNNING, NEW], ""),
        ([RUNNING, EMPTY, EMPTY], ""),
        ([None, NEW, NEW], ""),
        ([NEW], "a"),
    ],
)
def test_selection_of_resuming_members(states, expected_names):
    assert select_resuming_members(dict(zip("abc", states, strict=False))) == set(expected_names)


async def test_connection_that_outlives_the_state_server_gets_no_state(tmp_path):
    credentials = create_credentials(tmp_path)
    with contextlib.ExitStack() as stack:
        port = reserve_port(stack)
        members = parse_members([f"a=127.0.0.1:1:{port}"], credentials)
        config = MemberConfig("a", tmp_path, "127.0.0.1", 1, port, members, credentials, 300, 3600)
        async with serve_state(config, NEW):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.sleep(0.1)  # The server accepts, and waits for the TLS handshake.
        await writer.start_tls(credentials.create_client_context())
        writer.write(b"GET /splitserve/v1/members/a HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert b"503" in await reader.readline()
        writer.close()


async def test_log_position_matches_etcd(cluster):
    leader = await cluster.wait_until_healthy()
    async with cluster.create_client(leader) as client:
        for size in range(150):
            await client.send_request("kv/put", {"key": b"key", "value": bytes(size)}, Response)
        (status,) = await wait_until(client.get_statuses)
    cluster.kill_nodes(leader)
    with lock_directory(cluster.directory / leader) as directory:
        assert directory.etcd.read_position() == (status.raft_term, status.raft_index)


async def test_etcd_is_restarted_and_exits_with_its_supervisor(cluster):
    cluster.find_etcd_process("log-0").kill()
    await wait_until(lambda: "etcd exited" in cluster.read_output("log-0"))
    await cluster.wait_until_healthy()
    etcd = cluster.find_etcd_process("log-0")
    cluster.processes["log-0"].kill()
    with contextlib.suppress(psutil.NoSuchProcess):
        await wait_until(lambda: etcd.status() == psutil.STATUS_ZOMBIE)


async def test_defragmentation_erases_a_deleted_session_from_the_database(tmp_path):
    def count_files_with_session():
        paths = tmp_path.glob("*/etcd/member/snap/db")
        return sum(b"confidential" in path.read_bytes() for path in paths)

    with LogCluster(tmp_path, "--defragment-interval=2", store_kind=StoreKind.ETCD) as cluster:
        async with cluster.create_store() as store, run_coordinator(store) as coordinator:
            await coordinator.commit_entries(create_entry(1, session_id="confidential" * 10_000))
            await wait_until(lambda: count_files_with_session() == 3)
            await coordinator.commit_entries(SessionDeleted(1))
            # Automatic compaction would take up to 20 s.
            response = await store.client.send_request("kv/put", {"key": b"key"}, Response)
            await store.client.send_request(
                "kv/compaction", {"revision": response.header.revision}, Response
            )
            await wait_until(lambda: count_files_with_session() == 0)
            await coordinator.commit_entries(create_entry(2))


async def test_ports_require_a_certificate_and_files_are_private(shared_cluster):
    await shared_cluster.wait_until_healthy()
    context = ssl.create_default_context(cafile=shared_cluster.credentials.ca_file)
    async with aiohttp.ClientSession() as session:
        for port in shared_cluster.ports["log-0"]:
            with pytest.raises(aiohttp.ClientConnectionError) as error:
                await session.get(f"https://127.0.0.1:{port}/version", ssl=context)
            assert not isinstance(error.value, ssl.SSLCertVerificationError)
    for path in (shared_cluster.directory / "log-0").rglob("*"):
        assert path.stat().st_mode & 0o077 == 0


@pytest.mark.parametrize(
    ("argument", "expected_error"),
    [
        ("--host=0.0.0.0", "--credentials is required"),
        ("--name=other", "--name 'other' is not in --members"),
        ("--members=a=127.0.0.1", "is not NAME=HOST:CLIENT_PORT:PEER_PORT"),
        ("--quota=0", "must be at least 1MiB"),
        ("--trust-directory", "has no log to resume from"),
    ],
)
@pytest.mark.parametrize("kind", list(StoreKind), ids=str)
def test_invalid_arguments_are_reported(tmp_path, kind, argument, expected_error):
    with contextlib.ExitStack() as stack:
        port, peer_port = reserve_port(stack), reserve_port(stack)
        command = [sys.executable, "-m", "splitserve", "log", "--name=a", f"--dir={tmp_path}"]
        command += [f"--port={port}", f"--peer-port={peer_port}"]
        command += [f"--members=a=127.0.0.1:{port}:{peer_port}", f"--store={kind}", argument]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert result.returncode == 1
    assert expected_error in result.stderr


def test_certificate_must_name_the_advertised_host(tmp_path):
    credentials = create_credentials(tmp_path, ["named.invalid"])

    def create_config(host):
        members = parse_members([f"a={host}:1:2"], credentials)
        return MemberConfig("a", tmp_path, "127.0.0.1", 1, 2, members, credentials, 300, 3600)

    create_config("named.invalid")
    with pytest.raises(UserError, match="is not valid for 'other"):
        create_config("other.invalid")


def test_remote_endpoint_requires_credentials_or_an_explicit_scheme():
    """The constructor opens no connection."""
    with pytest.raises(UserError, match="--credentials is required"):
        EtcdClient(["etcd.invalid:2379"], None)
    EtcdClient(["http://etcd.invalid:2379"], None)


@pytest.fixture
def plain_etcd_url(tmp_path):
    """A single etcd member with default settings."""
    with contextlib.ExitStack() as stack:
        url, peer_url = (f"http://127.0.0.1:{reserve_port(stack)}" for _ in range(2))
        command = [find_etcd(), f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
        command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        command += [f"--initial-cluster=default={peer_url}"]
        process = stack.enter_context(subprocess.Popen(command, cwd=tmp_path))
        stack.callback(process.kill)
        yield url


async def test_plain_etcd_takes_bursts_and_keeps_its_history(plain_etcd_url):
    opened = [create_entry(0, 600_000), *(create_entry(tag, 10) for tag in range(1, 300))]
    tokens = [entry for tag in range(300) for entry in create_tokens(tag, 0, 20)]
    async with (
        create_store([plain_etcd_url], kind=StoreKind.ETCD) as store,
        run_coordinator(store) as coordinator,
    ):
        client = store.client
        assert await wait_until(client.get_leader_name) == "default"
        await coordinator.commit_entries(*opened, *tokens)
        sessions = await coordinator.log.load_tagged_sessions(range(300))
        assert [session.request for session in sessions] == [entry.request for entry in opened]
        assert all(session.token_ids == list(range(20)) for session in sessions)
        await coordinator.commit_entries(*map(SessionDeleted, range(300)))
        await coordinator.wait_for_key_counts(chunk=0, batch=0, session=0)
        await client.send_request("kv/range", {"key": b"key", "revision": 1}, RangeResponse)
