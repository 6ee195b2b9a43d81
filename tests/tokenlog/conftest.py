import pytest

from splitserve.tokenlog import writer
from splitserve.tokenlog.etcd_messages import Response, select_prefix
from tests.tokenlog.harness import LogCluster


@pytest.fixture(autouse=True)
def shorten_checkpoint_interval(monkeypatch):
    monkeypatch.setattr(writer, "CHECKPOINT_INTERVAL_S", 0.2)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with LogCluster(tmp_path_factory.mktemp("log")) as cluster:
        yield cluster


@pytest.fixture
async def client(shared_cluster):
    """A client of an empty log, for tests that inject no fault into etcd."""
    await shared_cluster.wait_until_healthy()
    async with shared_cluster.create_client() as client:
        # A hedged copy of this request could arrive late and delete the test's keys.
        await client.send_request(
            "kv/deleterange", select_prefix(b"/"), Response, timeout_s=30, hedge_delay_s=30
        )
        yield client


@pytest.fixture
async def cluster(tmp_path):
    with LogCluster(tmp_path) as cluster:
        await cluster.wait_until_healthy()
        yield cluster
