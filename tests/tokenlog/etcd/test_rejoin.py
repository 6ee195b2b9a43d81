"""A restarting log node deletes nothing before it has a verified replacement."""

import contextlib
import os

import pytest

from splitserve.errors import UserError
from splitserve.tokenlog.etcd import executable as install
from splitserve.tokenlog.etcd.client import EtcdError, create_http_session
from splitserve.tokenlog.etcd.executable import (
    EtcdVersion,
    check_server_versions,
    read_supported_version,
)
from splitserve.tokenlog.etcd.member.config import MemberConfig, parse_members
from splitserve.tokenlog.etcd.member.peers import check_cluster_version
from splitserve.tokenlog.etcd.member.process import build_environment
from splitserve.tokenlog.node.directory import lock_directory
from tests.tokenlog.harness import NAMES, create_entry, run_coordinator, wait_until


def create_fake_etcd(directory, version):
    executable = directory / "etcd"
    executable.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    executable.chmod(0o700)
    return executable


@pytest.mark.parametrize("version", ["3.4.16", "3.5.7", "3.5.10", "3.7.0"])
def test_supported_version_is_accepted(tmp_path, version):
    assert str(read_supported_version(create_fake_etcd(tmp_path, version))) == version


@pytest.mark.parametrize("version", ["3.3.27", "3.4.9", "3.5.0", "3.5.6", "unknown"])
def test_unsupported_version_is_refused(tmp_path, version):
    with pytest.raises(UserError, match=version):
        read_supported_version(create_fake_etcd(tmp_path, version))


@pytest.mark.parametrize(("minor", "prefix"), [(5, "ETCD_EXPERIMENTAL_"), (7, "ETCD_")])
def test_peer_option_has_the_name_that_the_version_reads(minor, prefix):
    names = [name for name in build_environment(EtcdVersion(3, minor, 9)) if "_SAN_" in name]
    assert names == [prefix + "PEER_SKIP_CLIENT_SAN_VERIFICATION"]


async def test_version_of_a_running_server_is_checked(client, monkeypatch):
    await check_server_versions(client)
    monkeypatch.setattr(install, "MIN_SERVER_VERSION", EtcdVersion(9, 0, 0))
    with pytest.raises(UserError, match="a member of --etcd is etcd 3"):
        await wait_until(lambda: check_server_versions(client))


async def test_node_with_an_older_version_than_the_cluster_is_refused(shared_cluster, tmp_path):
    await shared_cluster.wait_until_healthy()
    credentials = shared_cluster.credentials
    items = [f"{name}=127.0.0.1:{a}:{b}" for name, (a, b) in shared_cluster.ports.items()]
    members = parse_members(items, credentials)
    config = MemberConfig("log-0", tmp_path, "127.0.0.1", 1, 2, members, credentials, 300, 3600)

    async def check_version():
        with contextlib.suppress(EtcdError):  # A new cluster has not decided its version yet.
            await check_cluster_version(session, config, EtcdVersion(3, 3, 27))

    async with create_http_session(credentials) as session:
        with pytest.raises(UserError, match=r"but this node has 3\.3\.27"):
            await wait_until(check_version)


async def test_unsupported_version_leaves_the_directory_unchanged(cluster, tmp_path, monkeypatch):
    def list_files():
        return {path: path.stat().st_size for path in (tmp_path / "log-0").rglob("*")}

    await cluster.pause_node("log-0")
    cluster.kill_nodes("log-0")
    expected_files = list_files()
    monkeypatch.setenv("PATH", str(create_fake_etcd(tmp_path, "3.5.4").parent), prepend=os.pathsep)
    cluster.start_node("log-0")
    assert await wait_until(cluster.processes["log-0"].poll) == 1
    assert "is etcd 3.5.4" in cluster.read_output("log-0")
    assert list_files() == expected_files


async def test_previous_data_outlives_interrupted_rejoins(cluster):
    async with cluster.create_store() as store, run_coordinator(store) as coordinator:
        await coordinator.commit_entries(create_entry(1))
        cluster.kill_nodes("log-0")
        cluster.start_node("log-0")
        await wait_until(lambda: "is a voter" in cluster.read_output("log-0"))
        await wait_until(lambda: not (cluster.directory / "log-0/etcd.previous").exists())
        await coordinator.commit_entries(create_entry(2))
    cluster.kill_nodes(*NAMES)
    with lock_directory(cluster.directory / "log-0") as directory:
        for _ in range(2):
            directory.etcd.reset_as_learner()
            directory.etcd.data_path.mkdir()  # A partial copy.
    for name in ("log-1", "log-2"):
        cluster.wipe_directory(name)
        cluster.start_node(name)
    cluster.start_node("log-0", "--force-new-cluster")
    await cluster.wait_until_healthy()
    async with cluster.create_store() as store, run_coordinator(store) as coordinator:
        assert list(await coordinator.log.load_sessions(["session-1"])) == ["session-1"]
