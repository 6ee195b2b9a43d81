"""Faults of the coordinators, and of the whole cluster."""

import math
import os
import signal

import psutil
import pytest

from tests.system.harness import wait_until
from tests.system.streams import create_body, run_load


@pytest.mark.parametrize("action", ["pause", "isolate", "corrupt"])
def test_standby_takes_over_and_the_old_coordinator_returns_as_standby(cluster, action):
    with run_load(cluster) as load:
        first = cluster.get_status()
        cluster.inject_fault(action, first["coordinator"])
        second = cluster.wait_for_takeover(first)
        load.start_stream(create_body(seed=100))
        load.wait_for_progress()

        cluster.inject_fault("heal")
        load.wait_for_progress(40)
        assert cluster.get_status()["coordinator"] == second["coordinator"]

        # The next term reads the log, so it would expose any write of the deposed coordinator.
        cluster.inject_fault("kill", second["coordinator"])
        third = cluster.wait_for_takeover(second)
        assert first["epoch"] < second["epoch"] < third["epoch"]
        cluster.inject_fault("restart", second["coordinator"])


def test_leadership_is_handed_back_and_forth_without_recomputing_kv(cluster):
    with run_load(cluster) as load:
        for signal_number in (signal.SIGUSR1, signal.SIGUSR1, signal.SIGTERM):
            status = cluster.wait_for_state("healthy")
            os.kill(cluster.list_nodes()[status["coordinator"]]["pid"], signal_number)
            cluster.wait_for_takeover(status)
            load.wait_for_progress()
            assert cluster.get_counter("prefix_cache_hits") >= 6 * 300
        wait_until(lambda: status["coordinator"] in cluster.list_exited_nodes(), "SIGTERM ends it")
        cluster.inject_fault("restart", status["coordinator"])


@pytest.mark.parametrize("action", ["delay", "loss", "slow"])
def test_degraded_coordinator_loses_the_lead_and_does_not_regain_it(cluster, action):
    with run_load(cluster) as load:
        first = cluster.wait_for_state("healthy")
        cluster.inject_fault(action, first["coordinator"])
        second = cluster.wait_for_takeover(first)
        load.wait_for_progress(60)
        assert cluster.get_status()["coordinator"] == second["coordinator"]
        cluster.inject_fault("heal")


def test_one_gateway_cannot_depose_the_coordinator(cluster):
    status = cluster.wait_for_state("healthy")
    with run_load(cluster, stream_count=1) as load:
        cluster.inject_fault("cut-link", status["coordinator"], "gateway-1", duration_s=4.5)
        load.wait_for_progress()
        assert cluster.get_status()["epoch"] == status["epoch"]


def test_coordinator_that_cannot_reach_the_log_is_replaced(cluster):
    with run_load(cluster) as load:
        status = cluster.get_status()
        for member in cluster.list_nodes("log"):
            cluster.inject_fault("cut-link", status["coordinator"], member)
        cluster.wait_for_takeover(status)
        load.wait_for_progress(40)  # The old coordinator still reaches the workers and gateways.
        cluster.inject_fault("heal")


@pytest.mark.parametrize("role", ["worker", "gateway"])
def test_sessions_continue_while_only_the_standby_reaches_a_role(cluster, role):
    with run_load(cluster) as load:
        coordinator = cluster.get_status()["coordinator"]
        for node in cluster.list_nodes(role):
            cluster.inject_fault("cut-link", coordinator, node)
        load.wait_for_progress()
        cluster.inject_fault("heal")


def test_standby_does_not_take_over_when_the_workers_are_down(cluster):
    coordinator = cluster.wait_for_state("healthy")["coordinator"]
    for worker in ("worker-0", "worker-2"):
        cluster.inject_fault("pause", worker)
    cluster.wait_for_state("unavailable")
    cluster.inject_fault("heal")
    assert cluster.wait_for_state("healthy")["coordinator"] == coordinator


def test_worker_and_coordinator_fail_together(cluster):
    with run_load(cluster) as load:
        coordinator = cluster.wait_for_state("healthy")["coordinator"]
        cluster.inject_fault("pause", "worker-1")
        cluster.inject_fault("kill", coordinator)
        load.wait_for_progress()
        cluster.inject_fault("restart", coordinator)
        cluster.inject_fault("heal")
        load.fail_over_from("worker-3")


def test_losing_both_coordinators_loses_no_token(cluster):
    with run_load(cluster, max_stall_s=math.inf) as load:
        epoch = cluster.get_status()["epoch"]
        cluster.inject_fault("kill", "coordinator-0")
        cluster.inject_fault("kill", "coordinator-1")
        load.wait_for_pause()
        cluster.assert_refusal("coordinator_unavailable")
        cluster.inject_fault("wipe-restart", "coordinator-1")
        load.wait_for_progress()
        assert cluster.get_status()["epoch"] > epoch
        assert cluster.get_counter("weight_bytes_sent") == 0
        cluster.inject_fault("restart", "coordinator-0")


def test_sessions_resume_after_every_process_is_killed(create_cluster):
    cluster = create_cluster("--shards=2")
    with run_load(cluster, max_stall_s=math.inf) as load:
        epoch = cluster.get_status()["epoch"]
        for node in cluster.list_nodes().values():
            os.killpg(node["pid"], signal.SIGKILL)
        psutil.Process(cluster.launcher_pid).kill()
        wait_until(lambda: all(stream.error for stream in load.streams), "every stream is aborted")

        resumed = create_cluster()
        assert resumed.gateways == cluster.gateways
        assert resumed.get_status()["epoch"] > epoch
        for stream in load.streams:
            assert resumed.send_request("GET", stream.path)[1]["position"] >= len(stream.token_ids)
            stream.resume_reading()
        resumed.wait_for_state("healthy")
        assert resumed.get_counter("weight_bytes_sent") == 0


def test_missing_standby_degrades_the_state(cluster):
    active = cluster.wait_for_state("healthy")["coordinator"]
    [standby] = set(cluster.list_nodes("coordinator")) - {active}
    cluster.inject_fault("kill", standby)
    status = cluster.wait_for_status(
        lambda status: "coordinator" in status["degraded_roles"], "the standby is missed"
    )
    assert status["state"] == "degraded"
    cluster.inject_fault("restart", standby)
