import pytest

from splitserve.tokenlog.quorum import directory
from splitserve.tokenlog.quorum.config import StartMode
from tests.tokenlog.quorum.harness import QuorumCluster, wait_until_healthy


@pytest.fixture(autouse=True)
def shrink_reserve(monkeypatch):
    monkeypatch.setattr(directory, "RESERVE_BYTES", 2**20)


@pytest.fixture
async def cluster(tmp_path):
    async with QuorumCluster(tmp_path) as cluster:
        cluster.start_nodes(mode=StartMode.CREATE)
        yield cluster


@pytest.fixture
async def store(cluster):
    store = await cluster.connect_client()
    await wait_until_healthy(store)
    return store
