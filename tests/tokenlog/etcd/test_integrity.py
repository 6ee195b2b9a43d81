"""The comparison of database hashes, with faults that a bit flip produces only by chance."""

import asyncio
import contextlib
import signal

import pytest

from splitserve.tokenlog.etcd.client import create_http_session
from splitserve.tokenlog.etcd.member import integrity
from splitserve.tokenlog.etcd.member.administration import MemberAdministrator
from splitserve.tokenlog.etcd.member.config import MemberConfig, parse_members
from splitserve.tokenlog.etcd.messages import Response
from tests.tokenlog.harness import NAMES, read_health, wait_until


@pytest.fixture
async def checker(shared_cluster, client, tmp_path):
    """A second checker for log-0, whose result stops nothing."""
    credentials = shared_cluster.credentials
    items = [f"{name}=127.0.0.1:{a}:{b}" for name, (a, b) in shared_cluster.ports.items()]
    members = parse_members(items, credentials)
    config = MemberConfig("log-0", tmp_path, "127.0.0.1", 1, 2, members, credentials, 300, 3600)
    async with contextlib.AsyncExitStack() as stack:
        enter_context = stack.enter_async_context
        clients = {name: await enter_context(shared_cluster.create_client(name)) for name in NAMES}
        session = await enter_context(create_http_session(credentials))
        administrator = MemberAdministrator(config, client, clients["log-0"])
        yield integrity.IntegrityChecker(config, administrator, client, clients, session)


async def test_hash_that_hangs_counts_as_damage(checker, monkeypatch):
    async def hang_on_own_member(name, revision):
        return await (asyncio.Future() if name == "log-0" else read_hash(name, revision))

    read_hash = checker._read_hash
    monkeypatch.setattr(checker, "_read_hash", hang_on_own_member)
    monkeypatch.setattr(integrity, "MISMATCH_LIMIT", 1)
    async with asyncio.timeout(integrity.HASH_TIMEOUT_S / 2):
        await checker.wait_for_damage(lambda: pytest.fail("the member counts as verified"))


async def test_idle_log_is_verified_after_its_last_revision_was_compacted(checker, client):
    response = await client.send_request("kv/put", {"key": b"/key"}, Response)
    await client.send_request("kv/compaction", {"revision": response.header.revision}, Response)
    assert await checker.verify_peers()


async def test_status_has_a_report_until_the_node_is_verified(shared_cluster, checker, store):
    async def describe_problem():
        return (await read_health(store)).describe_problem()

    supervisor = shared_cluster.processes["log-0"]
    supervisor.send_signal(signal.SIGSTOP)
    try:
        await checker.report_damage("the database of log-0 is damaged")
        assert "log-0 is damaged" in await wait_until(describe_problem)
    finally:
        supervisor.send_signal(signal.SIGCONT)

    async def has_no_problem():
        return await describe_problem() is None

    await wait_until(has_no_problem)
