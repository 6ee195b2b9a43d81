"""What cold and warm starts send and read."""

import psutil

from tests.system.harness import wait_until
from tests.system.streams import run_load


def stat_blobs(cluster, *workers):
    """Return the status of each cached file, by digest."""
    directories = map(cluster.get_node_directory, workers)
    paths = (path for directory in directories for path in directory.glob("blobs-*/*"))
    return {path.name: path.stat() for path in paths if not path.suffix}


def list_inodes(cluster):
    return {
        (worker, digest, status.st_ino)
        for worker in cluster.list_nodes("worker")
        for digest, status in stat_blobs(cluster, worker).items()
    }


def test_cold_start_sends_the_model_once_and_a_warm_start_sends_nothing(create_cluster):
    cluster = create_cluster("--shards=2", "--groups=3", "--spares=1")
    blobs = stat_blobs(cluster, "worker-0", "worker-1")
    model_bytes = sum(status.st_size for status in blobs.values())
    wait_until(lambda: len(stat_blobs(cluster, "worker-12")) == len(blobs), "the spare is staged")
    # The workers hold seven copies. The excess over one comes from trials of the store's speed.
    assert model_bytes <= cluster.get_counter("weight_bytes_sent") <= 1.25 * model_bytes

    inodes, launcher = list_inodes(cluster), psutil.Process(cluster.launcher_pid)
    launcher.terminate()
    launcher.wait(timeout=30)
    cluster = create_cluster()
    with run_load(cluster):
        cluster.wait_for_state("healthy")
    assert cluster.get_counter("weight_bytes_sent") == 0
    assert list_inodes(cluster) == inodes
