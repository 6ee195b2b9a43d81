"""Three replica groups: faults of their workers and processes, and groups that drain and join."""

import itertools
import signal

import psutil
import pytest

from tests.system.harness import open_cluster, run_command, wait_until
from tests.system.streams import create_body, run_load

UNUSED_SEEDS = itertools.count(1000)


@pytest.fixture(scope="module")
def cluster(shared_cluster, tmp_path_factory):
    """Group `i` starts with workers `2i` and `2i + 1`. Worker 6 is a spare."""
    shared_cluster.close()
    arguments = "--groups=3", "--shards=1", "--spares=1", "--eviction-timeout=3"
    with open_cluster(tmp_path_factory.mktemp("groups") / "cluster", *arguments) as cluster:
        yield cluster


def list_session_counts(status):
    return [group["session_count"] for group in status["groups"]]


def start_even_load(cluster, load):
    """Start two sessions on each group, with new prompts, so that prefix affinity has no effect."""
    cluster.wait_for_status(lambda s: list_session_counts(s) == [0, 0, 0], "no session runs")
    for _ in range(2):
        for seed in itertools.islice(UNUSED_SEEDS, 3):
            load.start_stream(create_body(seed))
        load.wait_for_progress()  # A pending prefill would count as load.
    for stream in load.streams:
        stream.exclude_prefill()
    cluster.wait_for_status(lambda s: list_session_counts(s) == [2, 2, 2], "an even load")


def find_processes(cluster, name):
    """Return the active coordinator, and its three schedulers followed by their shadows."""
    parent = psutil.Process(cluster.list_nodes()[name]["pid"])
    wait_until(lambda: len(parent.children()) == 6, f"{name} has two processes for each group")
    return parent, sorted(parent.children(), key=psutil.Process.create_time)


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_sessions_spread_over_the_groups_and_leave_one_that_lost_its_shard(cluster):
    status = cluster.wait_for_state("healthy")
    with run_load(cluster) as load:
        cluster.wait_for_status(lambda s: list_session_counts(s) == [2, 2, 2], "an even load")
        for worker in status["shards"][0]["workers"]:
            cluster.inject_fault("kill", worker)
        cluster.wait_for_status(lambda s: list_session_counts(s) == [0, 3, 3], "a migration")
        load.start_stream(create_body(seed=100))
        load.wait_for_progress()
        for worker in status["shards"][0]["workers"]:
            cluster.inject_fault("restart", worker)
        cluster.wait_for_state("healthy")


def test_groups_share_their_spares(cluster):
    status = cluster.wait_for_state("healthy")
    first, second = (status["shards"][group]["workers"][0] for group in (1, 2))
    with run_load(cluster):
        for worker in (first, second):
            cluster.inject_fault("pause", worker)
            cluster.wait_for_eviction(status)
            status = cluster.wait_for_state("healthy")
            cluster.inject_fault("heal")
            cluster.wait_for_worker(worker, "spare")
    assert first in status["shards"][2]["workers"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failed_scheduler_restarts_alone_and_keeps_its_sessions(cluster, signal_number):
    status = cluster.wait_for_state("healthy")
    with run_load(cluster, stream_count=0) as load:
        start_even_load(cluster, load)
        _, children = find_processes(cluster, status["coordinator"])
        hit_count = cluster.get_counter("prefix_cache_hits")
        children[0].send_signal(signal_number)
        wait_until(lambda: has_exited(children[0]), "the failed scheduler has exited")
        load.wait_for_progress()
        restarted = cluster.wait_for_state("healthy")
        assert not any(map(has_exited, children[1:]))
        assert restarted["coordinator"] == status["coordinator"]
        assert restarted["epoch"] > status["epoch"]
        assert list_session_counts(restarted) == [2, 2, 2]
        assert cluster.get_counter("prefix_cache_hits") >= hit_count + 2 * 300


def test_group_processes_share_the_fate_of_their_parent(cluster):
    first = cluster.wait_for_state("healthy")
    with run_load(cluster) as load:
        parent, children = find_processes(cluster, first["coordinator"])
        parent.suspend()  # Its groups keep running until the workers fence them.
        second = cluster.wait_for_takeover(first)
        load.wait_for_progress()
        parent.kill()
        wait_until(lambda: all(map(has_exited, children)), "the orphans have exited")
        cluster.inject_fault("restart", first["coordinator"])
        cluster.wait_for_state("healthy")

        cluster.inject_fault("pause", second["coordinator"])
        cluster.wait_for_takeover(second)
        cluster.inject_fault("heal")


def test_group_drains_and_another_joins(cluster):
    def change_group(action, index):
        return run_command("groups", action, index, "--url", cluster.gateways[0])

    def wait_for_groups(expected):
        cluster.wait_for_status(
            lambda status: {g["index"]: g["state"] for g in status["groups"]} == expected,
            f"the groups are {expected}",
        )

    cluster.wait_for_state("healthy")
    assert "needs 2 spare workers" in change_group("add", 3).stderr
    with run_load(cluster) as load:
        assert change_group("drain", 1).returncode == 0
        wait_for_groups({0: "serving", 1: "draining", 2: "serving"})
        load.wait_for_progress()
    wait_for_groups({0: "serving", 2: "serving"})
    with run_load(cluster, stream_count=4) as load:
        assert change_group("add", 3).returncode == 0
        wait_for_groups({0: "serving", 2: "serving", 3: "serving"})
        load.start_stream(create_body(seed=200))
        cluster.wait_for_status(lambda s: list_session_counts(s)[2] == 1, "group 3 has a session")
