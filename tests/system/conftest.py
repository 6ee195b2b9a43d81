import contextlib

import pytest

from splitserve.cluster.ports import PortReservations
from tests.system.harness import SMALL_CLUSTER, open_cluster


class SharedCluster(contextlib.ExitStack):
    """A small cluster that starts on demand, also after `close`."""

    def __init__(self, tmp_path_factory):
        super().__init__()
        self._tmp_path_factory = tmp_path_factory
        self._cluster = None

    def get_cluster(self):
        if self._cluster is None:
            directory = self._tmp_path_factory.mktemp("cluster")
            self._cluster = self.enter_context(open_cluster(directory, *SMALL_CLUSTER))
            self.callback(setattr, self, "_cluster", None)
        return self._cluster


@pytest.fixture(scope="package")
def shared_cluster(tmp_path_factory):
    with SharedCluster(tmp_path_factory) as shared:
        yield shared


@pytest.fixture
def cluster(shared_cluster, request):
    """The shared cluster. A test restarts what it kills, and the cluster must then heal itself."""
    cluster = shared_cluster.get_cluster()
    print(f"cluster directory: {cluster.directory}")
    failure_count = request.session.testsfailed
    yield cluster
    with contextlib.ExitStack() as on_failure:
        on_failure.callback(shared_cluster.close)
        if request.session.testsfailed == failure_count:
            assert cluster.list_exited_nodes() == []
            cluster.wait_for_state("healthy")
            on_failure.pop_all()


@pytest.fixture
def create_cluster(shared_cluster, tmp_path):
    """Start a cluster for one test, with the given `cluster up` arguments."""
    shared_cluster.close()  # Two clusters at once would overload a two-core machine.
    directory = tmp_path / "cluster"
    print(f"cluster directory: {directory}")
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(open_cluster(directory, *arguments))


@pytest.fixture
def reserve_port():
    with contextlib.closing(PortReservations()) as reservations:
        yield reservations.reserve_free_port
