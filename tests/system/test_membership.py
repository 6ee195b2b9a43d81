"""Spares, planned work on workers, and replica groups."""

import math
import os
import signal

from tests.system.harness import SMALL_CLUSTER, run_command, wait_until
from tests.system.streams import create_body, run_load


def list_shard_workers(cluster):
    return [set(shard["workers"]) for shard in cluster.get_status()["shards"]]


def read_coordinator_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("logs/coordinator-*.log"))


def list_digests(cluster, worker):
    return {path.name for path in cluster.get_node_directory(worker).glob("blobs-*/*")}


def test_spare_takes_over_with_staged_weights(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--spares=1")
    digests = list_digests(cluster, "worker-0") | list_digests(cluster, "worker-1")
    wait_until(lambda: list_digests(cluster, "worker-4") == digests, "the spare has every blob")
    with run_load(cluster) as load:
        sent_bytes = cluster.get_counter("weight_bytes_sent")
        cluster.inject_fault("kill", "worker-1")
        cluster.wait_for_worker("worker-4", "healthy")
        cluster.wait_for_state("healthy")
        assert list_shard_workers(cluster)[1] == {"worker-3", "worker-4"}
        assert cluster.get_counter("weight_bytes_sent") == sent_bytes

        # The replaced worker returns as a spare, and then takes a slot of the other shard.
        cluster.inject_fault("restart", "worker-1")
        cluster.wait_for_worker("worker-1", "spare")
        cluster.inject_fault("kill", "worker-0")
        cluster.wait_for_worker("worker-1", "healthy")
        cluster.wait_for_state("healthy")
        load.wait_for_progress()
        cluster.inject_fault("kill", "worker-2")
        cluster.inject_fault("kill", "worker-3")


def test_added_worker_replaces_a_removed_one_across_a_takeover(
    create_cluster, reserve_port, tmp_path
):
    cluster = create_cluster(*SMALL_CLUSTER)
    port = reserve_port()
    cluster.start_node_copy("worker-0", f"--port={port}", f"--dir={tmp_path / 'added'}")
    with run_load(cluster):
        cluster.change_worker("add", "added", f"--address=127.0.0.1:{port}")
        cluster.wait_for_worker("added", "spare")
        cluster.change_worker("remove", "worker-0")
        status = cluster.wait_for_state("healthy")
        cluster.inject_fault("restart", status["coordinator"])  # Its --rpc still lists worker-0.
        cluster.wait_for_status(lambda new: new["epoch"] > status["epoch"], "a new term")
        cluster.wait_for_state("healthy")
        assert "worker-0" not in cluster.get_workers()
        assert list_shard_workers(cluster)[0] == {"added", "worker-2"}
        cluster.inject_fault("kill", "worker-2")


def test_rolling_reboot_of_twelve_workers_fails_no_session(create_cluster):
    cluster = create_cluster("--shards=6", "--eviction-timeout=3")
    eviction_count = cluster.get_status()["eviction_count"]
    with run_load(cluster) as load:
        for index, worker in enumerate(cluster.list_nodes("worker")):
            cluster.change_worker("drain", worker)
            cluster.inject_fault("restart", worker)
            load.start_stream(create_body(seed=100 + index, max_tokens=20))
            cluster.change_worker("add", worker)
            cluster.wait_for_state("healthy")
    assert cluster.get_status()["eviction_count"] == eviction_count


def test_last_copy_is_drained_only_after_another_returns(cluster):
    with run_load(cluster) as load:
        cluster.inject_fault("kill", "worker-2")
        cluster.wait_for_worker("worker-2", "down")
        url = cluster.gateways[0]
        result = run_command("workers", "drain", "worker-0", f"--url={url}", "--timeout=1")
        assert "worker-0 is not drained" in result.stderr
        load.wait_for_progress()
        cluster.inject_fault("restart", "worker-2")
        cluster.wait_for_worker("worker-0", "drained")
        load.wait_for_progress()
        cluster.change_worker("add", "worker-0")


def test_three_groups_survive_faults_and_the_loss_of_a_group(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, "--groups=3")
    shards = [shard["workers"] for shard in cluster.get_status()["shards"]]
    assert len(shards) == 6
    with run_load(cluster, stream_count=12, prompt_length=100) as load:
        cluster.inject_fault("kill", shards[0][0])
        cluster.inject_fault("pause", shards[3][1])
        cluster.inject_fault("isolate", shards[4][0])
        load.wait_for_progress()
        status = cluster.get_status()
        cluster.inject_fault("kill", status["coordinator"])
        cluster.wait_for_takeover(status)
        load.wait_for_progress()
        cluster.inject_fault("restart", status["coordinator"])
        cluster.inject_fault("heal")
        cluster.restart_worker(shards[0][0])

    with run_load(cluster, stream_count=12, prompt_length=100, max_stall_s=math.inf) as load:
        for worker in shards[2]:
            cluster.inject_fault("kill", worker)
        for seed in range(100, 103):
            load.start_stream(create_body(seed, prompt_length=100))
        load.wait_for_progress()  # The sessions of group 1 move to the other groups.
        assert cluster.get_status()["state"] == "degraded"


def test_member_added_again_under_another_address_keeps_its_weights(cluster):
    port = cluster.get_workers()["worker-0"]["address"].rpartition(":")[2]
    stop_count = read_coordinator_logs(cluster).count("worker-0 is stopping")
    with run_load(cluster) as load:
        sent_bytes = cluster.get_counter("weight_bytes_sent")
        body = {"address": f"localhost:{port}"}
        assert cluster.send_request("POST", "/admin/workers/twin/add", body)[0] in (200, 202)
        wait_until(lambda: "twin is the same" in read_coordinator_logs(cluster), "it is noticed")
        cluster.wait_for_state("healthy")
        load.fail_over_from("worker-2")
        assert "twin" not in cluster.get_workers()
        # The worker announces its stop on the control connection, which the twin had superseded.
        os.kill(cluster.list_nodes()["worker-0"]["pid"], signal.SIGTERM)
        wait_until(lambda: "worker-0" in cluster.list_exited_nodes(), "worker-0 exits")
        assert read_coordinator_logs(cluster).count("worker-0 is stopping") == stop_count + 1
        cluster.inject_fault("restart", "worker-0")
        cluster.wait_for_state("healthy")
        assert cluster.get_counter("weight_bytes_sent") == sent_bytes
