"""Crashes, pauses and link faults of workers, while every shard keeps one live copy."""

import math
import os
import random
import shutil
import signal
import time

import psutil
import pytest
from blake3 import blake3

from tests.system.harness import wait_until
from tests.system.streams import MAX_STALL_S, create_body, run_load


def list_blobs(cluster, worker):
    return sorted(cluster.get_node_directory(worker).glob("blobs-*/*"))


def test_each_worker_is_killed_in_turn_under_200_streams(cluster):
    coordinator = cluster.get_status()["coordinator"]
    sent_bytes = cluster.get_counter("weight_bytes_sent")
    with run_load(cluster):  # These sessions last through all the kills.
        for worker in cluster.list_nodes("worker"):
            with run_load(cluster, stream_count=200, prompt_length=50, max_tokens=1500) as load:
                load.fail_over_from(worker)
                assert not any(stream.is_complete for stream in load.streams)
    assert cluster.get_status()["coordinator"] == coordinator
    assert cluster.get_counter("weight_bytes_sent") == sent_bytes


def test_worker_with_an_empty_disk_is_restored(cluster):
    blobs = list_blobs(cluster, "worker-0")
    with run_load(cluster) as load:
        cluster.restart_worker("worker-0", "wipe-restart")
        load.fail_over_from("worker-2")
    assert list_blobs(cluster, "worker-0") == blobs


def test_damaged_blobs_are_fetched_again(cluster):
    contents = {path: path.read_bytes() for path in list_blobs(cluster, "worker-0")}
    assert len(contents) >= 2
    with run_load(cluster) as load:
        for index, (path, data) in enumerate(contents.items()):
            path.write_bytes(data[:-1] if index % 2 else bytes([data[0] ^ 1]) + data[1:])
        cluster.restart_worker("worker-0")
        load.fail_over_from("worker-2")
    assert [path for path, data in contents.items() if path.read_bytes() != data] == []


def test_blobs_of_an_old_model_are_replaced_within_the_cache_limit(cluster, tmp_path):
    blobs = list_blobs(cluster, "worker-0")
    sizes = [path.stat().st_size for path in blobs]
    blob_directory = tmp_path / blobs[0].parent.name
    blob_directory.mkdir()
    shutil.copy(blobs[0], blob_directory)  # One tensor is the same in both versions.
    for data in map(random.Random(0).randbytes, sizes[1:]):
        (blob_directory / blake3(data).hexdigest()).write_bytes(data)

    with run_load(cluster) as load, cluster.relocate_worker("worker-0") as port:
        arguments = (f"--port={port}", f"--dir={tmp_path}", f"--cache-size={sum(sizes)}")
        process = cluster.start_node_copy("worker-0", *arguments)
        load.fail_over_from("worker-2")
        process.kill()
    assert {path.name for path in blob_directory.iterdir()} == {path.name for path in blobs}


def test_crash_loop_stalls_no_session(cluster):
    with run_load(cluster) as load:
        for uptime_s in (0, 0.05, 0.2, 1):  # After the coordinator has seen the new process.
            status = cluster.get_status()
            cluster.inject_fault("restart", "worker-1")
            cluster.wait_for_status(lambda new, old=status: new["epoch"] > old["epoch"], "an epoch")
            time.sleep(uptime_s)
        cluster.restart_worker("worker-1")
        load.fail_over_from("worker-3")


def test_only_a_long_pause_causes_an_eviction_and_none_blocks_shutdown(create_cluster):
    cluster = create_cluster("--shards=2")
    status = cluster.get_status()
    with run_load(cluster) as load:
        cluster.inject_fault("pause", "worker-1", duration_s=5)
        assert cluster.wait_for_state("healthy")["epoch"] == status["epoch"]
        cluster.inject_fault("pause", "worker-1", duration_s=60)
        assert cluster.wait_for_state("healthy")["eviction_count"] == status["eviction_count"] + 1
        cluster.inject_fault("pause", "worker-3")
        load.wait_for_progress()

    nodes = cluster.list_nodes()
    coordinator = psutil.Process(nodes[status["coordinator"]]["pid"])
    processes = [psutil.Process(node["pid"]) for node in nodes.values()]
    coordinator.terminate()
    coordinator.wait(timeout=10)
    os.kill(cluster.launcher_pid, signal.SIGTERM)
    assert psutil.wait_procs(processes, timeout=10)[1] == []


@pytest.mark.parametrize("action", ["pause", "isolate"])
def test_evicted_worker_rejoins_with_its_old_kv(cluster, action):
    with run_load(cluster) as load:
        status = cluster.wait_for_state("healthy")
        cluster.inject_fault(action, "worker-0")
        assert cluster.wait_for_eviction(status)["state"] == "degraded"
        load.start_stream(create_body(seed=100))
        load.wait_for_progress()
        cluster.inject_fault("heal")
        assert cluster.wait_for_state("healthy")["epoch"] > status["epoch"]
        load.fail_over_from("worker-2")


@pytest.mark.parametrize(
    ("sender", "receiver"),
    [
        pytest.param("worker-0", "worker-1", id="activations"),
        pytest.param("worker-0", "worker-2", id="kv"),
        pytest.param("coordinator", "worker-0", id="steps"),
        pytest.param("worker-1", "coordinator", id="results"),
    ],
)
def test_sessions_continue_during_a_one_way_cut(cluster, sender, receiver):
    with run_load(cluster) as load:
        names = {"coordinator": cluster.wait_for_state("healthy")["coordinator"]}
        cluster.inject_fault("cut-link", names.get(sender, sender), names.get(receiver, receiver))
        load.start_stream(create_body(seed=100))
        cluster.wait_for_state("degraded")
        load.wait_for_progress(60)
        cluster.inject_fault("heal")
        load.fail_over_from("worker-0")


@pytest.mark.parametrize("action", ["corrupt", "slow"])
def test_sessions_continue_while_a_worker_is_impaired(cluster, action):
    coordinator = cluster.get_status()["coordinator"]
    with run_load(cluster) as load:
        cluster.inject_fault(action, "worker-1")
        load.wait_for_progress(40)
        cluster.inject_fault("heal")
        load.fail_over_from("worker-3")
    assert cluster.get_status()["coordinator"] == coordinator


def test_saturated_workers_with_late_polls_are_not_evicted(cluster):
    status = cluster.get_status()
    with run_load(cluster) as load:
        for worker in cluster.list_nodes("worker"):
            cluster.inject_fault("slow", worker)
        for seed in range(300, 316):
            load.start_stream(create_body(seed, prompt_length=30))
        for worker in cluster.list_nodes("worker"):
            cluster.inject_fault("pause", worker, duration_s=0.5)
        load.wait_for_progress()
        cluster.inject_fault("heal")
        assert cluster.wait_for_state("healthy")["eviction_count"] == status["eviction_count"]


def test_workers_fail_in_prefill_at_the_first_token_and_at_the_context_limit(cluster):
    with run_load(cluster, stream_count=0) as load:
        scheduled_count = cluster.get_counter("scheduled_tokens")
        streams = [load.start_stream(create_body(seed, 7900)) for seed in (401, 402)]
        wait_until(lambda: cluster.get_counter("scheduled_tokens") > scheduled_count, "prefill")
        cluster.inject_fault("kill", "worker-0")
        assert not any(stream.token_ids for stream in streams), "prefill ended before the fault"
        wait_until(lambda: any(stream.token_ids for stream in streams), "the first token")
        cluster.inject_fault("kill", "worker-3")
        load.wait_for_progress()
        for stream in streams:
            stream.exclude_prefill()
        cluster.inject_fault("restart", "worker-0")
        cluster.restart_worker("worker-3")
        streams[0].wait_for_position(100)
        cluster.inject_fault("kill", "worker-2")
        wait_until(lambda: all(stream.is_complete for stream in streams), "the sessions end")
        cluster.restart_worker("worker-2")


@pytest.mark.parametrize("second_worker", ["worker-0", "worker-2"], ids=["target", "source"])
def test_worker_fails_during_catch_up(cluster, second_worker):
    # A failure of the source leaves no complete copy, so the stall limit does not apply.
    max_stall_s = MAX_STALL_S if second_worker == "worker-0" else math.inf
    with run_load(cluster, prompt_length=1000, max_stall_s=max_stall_s) as load:
        cluster.inject_fault("kill", "worker-0")
        cluster.wait_for_worker("worker-0", "down")
        cluster.inject_fault("cut-link", "worker-2", "worker-0")  # The catch-up cannot finish.
        cluster.inject_fault("restart", "worker-0")
        cluster.wait_for_worker("worker-0", "restoring")
        cluster.inject_fault("kill", second_worker)
        cluster.inject_fault("heal")
        load.wait_for_progress()
        cluster.restart_worker(second_worker)
        load.fail_over_from("worker-2")


def test_every_shard_loses_a_copy_during_another_failover(create_cluster):
    cluster = create_cluster("--shards=3")
    with run_load(cluster) as load:
        cluster.wait_for_state("healthy")
        # The only remaining route, through workers 3, 1 and 5, changes copy at every hop.
        for action, worker in [
            ("pause", "worker-0"),
            ("kill", "worker-4"),
            ("isolate", "worker-2"),
        ]:
            cluster.inject_fault(action, worker)
            time.sleep(0.05)
        load.start_stream(create_body(seed=100))
        load.wait_for_progress(20)
        assert cluster.get_status()["state"] == "degraded"
        cluster.inject_fault("heal")
        cluster.restart_worker("worker-4")
        for worker in ("worker-3", "worker-1", "worker-5"):
            cluster.inject_fault("kill", worker)
