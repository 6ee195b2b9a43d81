"""A ring whose backups do not all fit in memory."""

from splitserve.membership.provisioning.model_store import ModelStore
from splitserve.model.loader import load_model
from tests.system.harness import EVICTION_TIMEOUT_S, run_command
from tests.system.streams import run_load

WORKER_COUNT = 4
BLOCK_COUNT = 400


def list_serving_workers(status):
    return {shard["workers"][0] for shard in status["shards"]}


def test_each_worker_fails_drains_and_returns_without_recomputation(create_cluster):
    # Each survivor has room for its four of the twelve layers, and no more.
    size = ModelStore(load_model("synthetic:demo")).measure_shard(range(4))
    cluster = create_cluster(
        f"--workers={WORKER_COUNT}",
        f"--worker-memory={size.get_total_bytes(BLOCK_COUNT)}",
        f"--eviction-timeout={EVICTION_TIMEOUT_S}",
    )
    with run_load(cluster, stream_count=4, prompt_length=2000) as load:
        for name, action in zip(cluster.list_nodes("worker"), ["kill", "pause"] * 2, strict=True):
            assert len(list_serving_workers(cluster.wait_for_state("healthy"))) == WORKER_COUNT
            cluster.inject_fault(action, name)
            load.wait_for_progress()
            cluster.complete_request({"prompt": [1], "max_tokens": 2})
            assert name not in list_serving_workers(cluster.wait_for_worker(name, "down"))
            cluster.inject_fault("wipe-restart" if name == "worker-0" else "restart", name)
        status = cluster.wait_for_state("healthy")
        assert cluster.get_counter("recomputed_tokens") < 500
        assert "if a worker fails" in run_command("status", "--url", cluster.gateways[0]).stdout

        assert cluster.send_request("POST", "/admin/workers/worker-1/drain")[0] == 200
        cluster.inject_fault("restart", status["coordinator"])
        cluster.wait_for_takeover(status)
        cluster.wait_for_worker("worker-1", "drained")
        load.wait_for_progress()
        cluster.change_worker("add", "worker-1")
        cluster.wait_for_worker("worker-1", "healthy")
        assert len(list_serving_workers(cluster.wait_for_state("healthy"))) == WORKER_COUNT
