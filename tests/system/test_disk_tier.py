"""Idle conversations on the disks of real workers."""

from splitserve.model.loader import load_model
from splitserve.worker.tier.store import TIER_DIRECTORY
from tests.system.harness import wait_until
from tests.system.streams import assert_reference_tokens, create_body

MODEL = "synthetic:tiny"
STORED_COUNT = 768  # Three blocks, in a pool of four.


def test_follow_up_loads_its_kv_after_a_failover_and_a_takeover_until_it_is_deleted(create_cluster):
    def complete_body(body):
        completion = cluster.complete_request(body)
        assert_reference_tokens(MODEL, body, completion["choices"][0]["token_ids"])
        session_ids.append(completion["id"])

    def list_files(name):
        return list((cluster.get_node_directory(name) / TIER_DIRECTORY).glob("*/*"))

    shard = load_model(MODEL).build_shard(range(6), block_count=4)
    memory_flag = f"--worker-memory={shard.weight_bytes + shard.kv_layout.total_bytes}"
    cluster = create_cluster(f"--model={MODEL}", "--shards=1", "--ctx-size=1024", memory_flag)
    bodies, session_ids = [create_body(seed, STORED_COUNT + 10, 5) for seed in range(3)], []
    for body in bodies:
        complete_body(body)

    status = cluster.wait_for_state("healthy")
    cluster.inject_fault("kill", "worker-0")
    cluster.inject_fault("restart", status["coordinator"])
    cluster.wait_for_takeover(status)
    complete_body(bodies[0] | {"prompt": bodies[0]["prompt"] + [1, 2, 3]})
    wait_until(lambda: cluster.get_counter("loaded_tokens") == STORED_COUNT, "the KV was loaded")

    for session_id in session_ids:
        assert cluster.send_request("DELETE", f"/v1/sessions/{session_id}")[0] == 200
    wait_until(lambda: not list_files("worker-1"), "the live worker erases the KV")
    assert list_files("worker-0")
    cluster.inject_fault("restart", "worker-0")
    wait_until(lambda: not list_files("worker-0"), "the restarted worker erases the KV")
