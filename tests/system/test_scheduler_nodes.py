"""Two groups whose schedulers run on two scheduler nodes."""

import psutil
import pytest

from tests.system.harness import open_cluster, run_command, wait_until
from tests.system.streams import run_load

NODES = ["scheduler-0", "scheduler-1"]


@pytest.fixture(scope="module")
def cluster(shared_cluster, tmp_path_factory):
    """Group `i` has workers `2i` and `2i + 1`."""
    shared_cluster.close()
    arguments = "--groups=2", "--shards=1", "--schedulers=2"
    with open_cluster(tmp_path_factory.mktemp("schedulers") / "cluster", *arguments) as cluster:
        yield cluster


def list_hosts(status):
    return [group["scheduler"] for group in status["groups"]]


def find_node(status, name):
    return next(node for node in status["nodes"] if node["name"] == name)


def wait_for_hosts(cluster, expected, state="healthy"):
    return cluster.wait_for_status(
        lambda status: (list_hosts(status), status["state"]) == (expected, state),
        f"the schedulers run on {expected}, and the cluster is {state}",
    )


def test_groups_leave_failed_nodes_for_the_coordinator_and_return(cluster):
    wait_for_hosts(cluster, NODES)
    assert "scheduler-1: group 1" in run_command("status", "--url", cluster.gateways[0]).stdout
    with run_load(cluster) as load:
        cluster.inject_fault("kill", "scheduler-0")
        status = wait_for_hosts(cluster, ["scheduler-1"] * 2, "degraded")
        cluster.wait_for_status(lambda s: "scheduler-0 is down" in s["reason"], "it is named")
        load.wait_for_progress()

        cluster.inject_fault("isolate", "scheduler-1")
        cluster.wait_for_status(lambda s: list_hosts(s) == [s["coordinator"]] * 2, "a fallback")
        load.wait_for_progress()

        cluster.inject_fault("heal")  # The replaced schedulers reach their workers again.
        cluster.inject_fault("restart", "scheduler-0")
        assert wait_for_hosts(cluster, NODES)["eviction_count"] == status["eviction_count"]


def test_takeover_uses_the_nodes_and_ends_the_old_processes(cluster):
    status = wait_for_hosts(cluster, NODES)
    nodes = [psutil.Process(cluster.list_nodes()[name]["pid"]) for name in NODES]

    def count_processes():
        return sum(len(node.children()) for node in nodes)

    with run_load(cluster):
        wait_until(lambda: count_processes() == 6, "each group has a scheduler and two shadows")
        cluster.inject_fault("kill", status["coordinator"])
        cluster.wait_for_takeover(status)
        wait_for_hosts(cluster, NODES, "degraded")
        wait_until(lambda: count_processes() == 4, "each group has a scheduler and one shadow")
        cluster.inject_fault("restart", status["coordinator"])


def test_group_leaves_a_node_that_cannot_reach_its_workers(cluster):
    wait_for_hosts(cluster, NODES)
    with run_load(cluster) as load:
        for worker in ("worker-0", "worker-1"):
            cluster.inject_fault("cut-link", "scheduler-0", peer=worker)
        cluster.wait_for_status(
            lambda status: "cannot reach the worker" in find_node(status, "scheduler-0")["detail"],
            "the partition is named",
        )
        cluster.wait_for_status(
            lambda s: s["groups"][0]["state"] == "serving" and list_hosts(s)[0] != "scheduler-0",
            "group 0 serves from another host",
        )
        load.wait_for_progress()
        cluster.inject_fault("heal")
