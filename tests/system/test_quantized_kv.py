"""A cluster with q8_0 KV gives the reference's tokens through failovers."""

import json

from splitserve.bench.history import read_history
from splitserve.tensor.cache_types import CacheType, CacheTypes
from tests.system.harness import SMALL_CLUSTER, run_command
from tests.system.streams import Load, create_body

FLAGS = ("--cache-type-k=q8_0", "--cache-type-v=q8_0")
PROMPT_LENGTH = 1000


def compute_reference_tokens(model, streams, *flags):
    bodies = (stream.body | {"max_tokens": len(stream.token_ids)} for stream in streams)
    lines = "".join(json.dumps(body) + "\n" for body in bodies)
    result = run_command("reference", "--model", model, *flags, input_text=lines)
    assert result.returncode == 0, result.stderr
    return [json.loads(line)["token_ids"] for line in result.stdout.splitlines()]


def test_replicas_take_over_quantized_kv(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, *FLAGS)
    load = Load(cluster)
    try:
        for seed in range(4):
            load.start_stream(create_body(seed, PROMPT_LENGTH))
        load.wait_for_progress(50)
        load.fail_over_from("worker-1")
        load.fail_over_from("worker-3")
        load.wait_for_progress()
    finally:
        load.stop_streams()

    assert cluster.get_counter("reroutes") >= len(load.streams)
    assert cluster.get_counter("recomputed_tokens") < PROMPT_LENGTH
    outputs = [stream.token_ids for stream in load.streams]
    assert outputs == compute_reference_tokens(cluster.model, load.streams, *FLAGS)
    assert outputs != compute_reference_tokens(cluster.model, load.streams)


def test_bench_checks_tokens_with_the_cache_types_of_the_cluster(create_cluster, tmp_path):
    cluster = create_cluster("--shards=1", "--replicas=0", *FLAGS)
    options = ["--sessions=2", "--duration=2", "--seed=1", "--jobs=1", "--json"]
    path = tmp_path / "history"
    result = run_command("bench", f"--dir={cluster.directory}", f"--history={path}", *options)
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads(result.stdout)["token_count"] > 0
    assert read_history(path).start.cache_types == CacheTypes(CacheType.Q8_0, CacheType.Q8_0)
