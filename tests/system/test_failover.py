"""What a failover costs, and what happens when no copy of a shard is left."""

import math

from tests.system.harness import wait_until
from tests.system.streams import create_body, run_load

STREAM_COUNT = 4
LONG_PROMPT_LENGTH = 6000
MAX_RECOMPUTED_TOKENS = 16 * STREAM_COUNT


def count_delivered_tokens(load):
    return sum(len(stream.token_ids) for stream in load.streams)


def assert_little_recomputation(cluster, load, scheduled_before, delivered_before):
    """Steps run ahead of the log, but only recomputation leaves a permanent excess of tokens."""

    def is_excess_small():
        scheduled_count = cluster.get_counter("scheduled_tokens") - scheduled_before
        excess_count = scheduled_count - (count_delivered_tokens(load) - delivered_before)
        print(f"scheduled but undelivered tokens: {excess_count}")
        return excess_count <= MAX_RECOMPUTED_TOKENS

    wait_until(is_excess_small, f"at most {MAX_RECOMPUTED_TOKENS} excess tokens", timeout_s=10)


def test_failover_sends_no_weights_and_recomputes_few_tokens(cluster):
    with run_load(cluster, STREAM_COUNT, LONG_PROMPT_LENGTH) as load:
        cluster.wait_for_state("healthy")
        load.wait_for_progress()
        names = ("weight_bytes_sent", "recomputed_tokens", "scheduled_tokens", "reroutes")
        before = {name: cluster.get_counter(name) for name in names}
        delivered_before = count_delivered_tokens(load)
        # Both copies fail in turn, so every session fails over, the second time to copied KV.
        load.fail_over_from("worker-1")
        load.fail_over_from("worker-3")
        increase = {name: cluster.get_counter(name) - before[name] for name in names}
        assert_little_recomputation(cluster, load, before["scheduled_tokens"], delivered_before)

    assert increase["weight_bytes_sent"] == 0
    assert increase["reroutes"] >= STREAM_COUNT
    assert increase["recomputed_tokens"] <= MAX_RECOMPUTED_TOKENS


def test_8000_token_sessions_fail_over_to_a_fresh_copy(cluster):
    with run_load(cluster), run_load(cluster, stream_count=0, max_stall_s=math.inf) as long_load:
        for seed in (501, 502):
            stream = long_load.start_stream(create_body(seed, prompt_length=8000))
            stream.wait_for_position(5)
            stream.stop_reading()  # It would reach the context limit before the failover.
        cluster.restart_worker("worker-0", "wipe-restart")
        cluster.inject_fault("kill", "worker-2")
        scheduled_before = cluster.get_counter("scheduled_tokens")
        for stream in long_load.streams:
            stream.resume_reading()
        long_load.wait_for_progress(30)
        assert cluster.get_counter("scheduled_tokens") - scheduled_before < 1000
        cluster.restart_worker("worker-2")


def test_restarted_coordinators_recover_weights_and_kv(cluster):
    workers = cluster.list_nodes("worker")
    # The KV block that ends at token 2048 fills between two takeovers.
    with run_load(cluster, STREAM_COUNT, prompt_length=2000) as load:
        for _ in range(3):  # From the second takeover on, the new coordinator is a new process.
            status = cluster.wait_for_state("healthy")
            delivered_before = count_delivered_tokens(load)
            cluster.inject_fault("kill", status["coordinator"])
            assert cluster.wait_for_takeover(status)["epoch"] > status["epoch"]
            cluster.inject_fault("restart", status["coordinator"])
            load.wait_for_progress(50)
            assert_little_recomputation(cluster, load, 0, delivered_before)
            assert cluster.get_counter("weight_bytes_sent") == 0
    assert cluster.list_nodes("worker") == workers


def test_sessions_without_replicas_pause_and_resume(create_cluster):
    cluster = create_cluster("--shards=3", "--replicas=0")
    with run_load(cluster, max_stall_s=math.inf) as load:
        cluster.inject_fault("kill", "worker-1")
        assert_outage(cluster, load)
        cluster.restart_worker("worker-1")
        load.start_stream(create_body(seed=100))


def test_sessions_pause_until_one_copy_of_a_lost_shard_returns(cluster):
    with run_load(cluster, max_stall_s=math.inf) as load:
        cluster.inject_fault("kill", "worker-0")
        cluster.inject_fault("kill", "worker-2")
        assert_outage(cluster, load)
        cluster.inject_fault("wipe-restart", "worker-2")
        load.wait_for_progress()
        cluster.wait_for_state("degraded")
        load.start_stream(create_body(seed=100))
        cluster.restart_worker("worker-0")


def test_rebuild_computes_a_shared_prefix_once(cluster):
    prefix = create_body(seed=200, prompt_length=2048)["prompt"]
    with run_load(cluster, stream_count=0, max_stall_s=math.inf) as load:
        for seed in range(STREAM_COUNT):
            body = create_body(seed, prompt_length=20, max_tokens=4000)
            load.start_stream(body | {"prompt": prefix + body["prompt"]}).wait_for_position(10)
        cluster.inject_fault("kill", "worker-1")
        cluster.inject_fault("kill", "worker-3")
        load.wait_for_pause()
        scheduled_before = cluster.get_counter("scheduled_tokens")
        cluster.inject_fault("wipe-restart", "worker-1")
        load.wait_for_progress()
        scheduled_count = cluster.get_counter("scheduled_tokens") - scheduled_before
        assert scheduled_count - count_delivered_tokens(load) < 1.5 * len(prefix)
        cluster.restart_worker("worker-3")


def assert_outage(cluster, load):
    load.wait_for_pause()
    cluster.wait_for_state("unavailable")
    cluster.assert_refusal("redundancy_exhausted")
    for stream in load.streams:
        _, session = cluster.send_request("GET", stream.path)
        assert (session["status"], session["position"]) == ("paused", len(stream.token_ids))
