"""Workers that stay connected but hang, compute other bits, cannot write or send stale results."""

import contextlib
import errno
import math
import os
import time

import pytest

from tests.system.harness import get_faulty_program, wait_until
from tests.system.streams import run_load

WORKER = "worker-1"  # On the last shard, so it sends the tokens.
OTHER_COPY = "worker-3"


@pytest.fixture
def trigger_file(tmp_path):
    return tmp_path / "trigger"


@pytest.fixture
def run_faulty_worker(cluster, trigger_file, tmp_path):
    """Replace `WORKER` for one test. The context manager yields the worker's directory."""

    @contextlib.contextmanager
    def run_faulty_worker(defect):
        directory = tmp_path / "worker"
        program = get_faulty_program(defect, trigger_file)
        process = cluster.start_node_copy(
            WORKER, f"--port={port}", f"--dir={directory}", program=program
        )
        yield directory
        assert process.poll() is None
        process.kill()
        process.wait()

    with cluster.relocate_worker(WORKER) as port:
        yield run_faulty_worker


def count_discarded_frames(cluster):
    return cluster.get_counter("fenced_frames") + cluster.get_counter("stale_replies")


def test_hung_device_is_avoided_although_its_worker_answers(
    cluster, run_faulty_worker, trigger_file
):
    with run_faulty_worker("hung-device"):
        cluster.wait_for_state("healthy")
        with run_load(cluster) as load:
            trigger_file.touch()
            cluster.wait_for_worker(WORKER, "suspect", "down")
            deadline = time.monotonic() + 12  # Longer than the stall limit and an eviction.
            while time.monotonic() < deadline:
                assert cluster.send_request("GET", "/health") == (200, {"state": "degraded"})
                load.wait_for_progress(1)
            trigger_file.unlink()
            cluster.wait_for_state("healthy")


def test_worker_with_different_arithmetic_is_refused(cluster, run_faulty_worker):
    with (
        run_faulty_worker("different-arithmetic") as directory,
        run_load(cluster, max_stall_s=math.inf) as load,
    ):
        assert cluster.wait_for_worker(WORKER, "refused")["state"] == "degraded"
        assert "self-test" in cluster.get_workers()[WORKER]["detail"]
        cluster.inject_fault("kill", OTHER_COPY)
        load.wait_for_pause()  # The worker is not used even as the last copy.
        assert list(directory.glob("*/*")) == []
        cluster.inject_fault("restart", OTHER_COPY)


def test_status_names_the_protocol_version_of_another_release(cluster, run_faulty_worker):
    reason = "protocol version mismatch: the peer sent version 99"
    with run_faulty_worker("different-protocol"), run_load(cluster) as load:
        wait_until(lambda: reason in cluster.get_workers()[WORKER]["detail"], reason)
        load.wait_for_progress()


def test_worker_with_a_full_disk_serves_and_leaves_no_partial_blob(cluster, run_faulty_worker):
    def wait_until_only_disk_is_degraded():
        reason = f"on {WORKER}, KV checkpoints are disabled until the disk works again"
        reason += f": {os.strerror(errno.EFBIG)}"
        status = cluster.wait_for_status(lambda status: status["reason"] == reason, reason)
        assert (status["state"], status["degraded_roles"]) == ("degraded", ["worker"])

    with run_faulty_worker("full-disk") as directory, run_load(cluster) as load:
        wait_until_only_disk_is_degraded()
        cluster.inject_fault("kill", OTHER_COPY)
        load.wait_for_progress()
        cluster.wait_for_worker(OTHER_COPY, "down")
        cluster.inject_fault("restart", OTHER_COPY)
        wait_until_only_disk_is_degraded()
        assert [path for path in directory.glob("*/**/*") if path.is_file()] == []


def test_200_streams_continue_after_a_reset_in_the_middle_of_a_reply(
    cluster, run_faulty_worker, trigger_file
):
    with run_faulty_worker("reset-mid-reply"):
        status = cluster.wait_for_state("healthy")
        with run_load(cluster, stream_count=200, prompt_length=50, max_tokens=1500):
            trigger_file.touch()
            wait_until(lambda: not trigger_file.exists(), "the connection is reset")
        assert cluster.wait_for_state("healthy")["coordinator"] == status["coordinator"]


def test_altered_results_of_an_evicted_worker_are_discarded(
    cluster, run_faulty_worker, trigger_file
):
    with run_faulty_worker("stale-results"):
        status = cluster.wait_for_state("healthy")
        with run_load(cluster) as load:
            trigger_file.touch()
            cluster.wait_for_eviction(status)
            cluster.wait_for_state("healthy")
            discarded_count = count_discarded_frames(cluster)
            load.wait_for_progress(20)
            assert count_discarded_frames(cluster) > discarded_count
            load.fail_over_from(OTHER_COPY)  # Current results now alternate with stale ones.


def test_altered_results_are_discarded_while_sessions_wait_for_them(
    cluster, run_faulty_worker, trigger_file
):
    """With no other copy, each stale result is for the very position that its session awaits."""
    with run_load(cluster, max_stall_s=math.inf) as load:
        with run_faulty_worker("stale-results"):
            cluster.wait_for_state("healthy")
            cluster.inject_fault("kill", OTHER_COPY)
            load.wait_for_progress()
            trigger_file.touch()
            wait_until(lambda: trigger_file.stat().st_size, "a result is withheld")
        discarded_count = count_discarded_frames(cluster)
        with run_faulty_worker("stale-results"):
            load.wait_for_progress()
            assert count_discarded_frames(cluster) > discarded_count
            cluster.restart_worker(OTHER_COPY)
