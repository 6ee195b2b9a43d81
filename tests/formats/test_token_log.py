"""The committed backup restores as the runbook describes, and another version is left unchanged."""

import math
import shutil
import tarfile

import msgspec
import pytest

from splitserve.errors import UserError
from splitserve.gateway.sessions.metadata import get_metadata
from splitserve.membership.cluster_state import decode_cluster_record, encode_cluster_record
from splitserve.tokenlog import election
from splitserve.tokenlog.etcd_messages import RangeResponse, Response, select_key
from splitserve.tokenlog.keys import KeySpace
from splitserve.tokenlog.member.directory import lock_directory
from tests.formats import log_sample
from tests.formats.contents import SAMPLE_DIRECTORY
from tests.tokenlog.harness import run_coordinator, wait_until


@pytest.fixture
def directory(tmp_path):
    archive = SAMPLE_DIRECTORY / "log-v1.1.1.1.tar.xz"
    with tarfile.open(archive) as backup:
        backup.extractall(tmp_path, filter="tar")
    yield tmp_path / "log"
    shutil.rmtree(tmp_path / "log")  # etcd preallocates 128 MB, and pytest keeps old directories.


async def test_backup_restores_every_record(directory):
    expected = {session.request.session_id: session for session in log_sample.SESSIONS}
    async with (
        log_sample.start_log_node(directory, "--force-new-cluster") as client,
        run_coordinator(client, retention_s=math.inf) as coordinator,
    ):
        assert coordinator.leadership.epoch == 3
        record = decode_cluster_record(coordinator.leadership.cluster_state)
        assert record == log_sample.CLUSTER_RECORD
        sessions = await coordinator.log.load_sessions([*expected, "deleted"])
        assert sessions == expected
        assert get_metadata(sessions["running"].request) == log_sample.METADATA


def test_directory_of_another_version_is_refused(directory):
    (directory / "format-v1").rename(directory / "format-v99")
    paths = set(directory.rglob("*"))
    with pytest.raises(UserError, match="has format version 99"), lock_directory(directory):
        pass
    assert set(directory.rglob("*")) == paths


async def test_standby_refuses_records_of_another_version_before_it_writes(directory, monkeypatch):
    async def read_leader_key():
        return (await client.send_request("kv/range", select_key(key), RangeResponse)).kvs[0].value

    monkeypatch.setattr(election, "TAKEOVER_TIMEOUT_S", math.inf)  # As if the leader were alive.
    key = KeySpace("test").leader
    async with log_sample.start_log_node(directory, "--force-new-cluster") as client:
        await wait_until(client.get_leader_name)
        value = bytes([99]) + (await read_leader_key())[1:]
        await client.send_request("kv/put", {"key": key, "value": value}, Response, timeout_s=30)
        with pytest.raises(UserError, match="leader has format version 99"):
            await election.win_election(client, "test", "standby")
        assert await read_leader_key() == value


def test_cluster_state_of_another_version_is_refused():
    with pytest.raises(UserError, match="cluster state has format version 99"):
        decode_cluster_record(bytes([99]) + encode_cluster_record(log_sample.CLUSTER_RECORD)[1:])


def test_gateway_metadata_of_another_version_is_refused():
    metadata = msgspec.msgpack.encode(msgspec.structs.replace(log_sample.METADATA, version=99))
    with pytest.raises(msgspec.ValidationError, match=r"99 - at `\$.version`"):
        get_metadata(msgspec.structs.replace(log_sample.RUNNING_SESSION.request, metadata=metadata))
