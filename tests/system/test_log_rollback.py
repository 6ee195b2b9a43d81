"""The log returns to an earlier state, while every other node keeps running."""

import shutil

from tests.system.streams import assert_reference_tokens, create_body


def copy_log_directories(cluster, get_source, get_target):
    members = cluster.list_nodes("log")
    for member in members:
        cluster.inject_fault("kill", member)
    cluster.wait_for_state("unavailable")
    for member in members:
        shutil.rmtree(get_target(member), ignore_errors=True)
        shutil.copytree(get_source(member), get_target(member))
        cluster.inject_fault("restart", member)


def assert_correct_completion(cluster, seed):
    body = create_body(seed, prompt_length=600, max_tokens=8)
    [choice] = cluster.complete_request(body)["choices"]
    assert_reference_tokens(cluster.model, body, choice["token_ids"])


def test_service_returns_unaided_after_the_log_loses_two_terms(cluster, tmp_path):
    copy_log_directories(cluster, cluster.get_node_directory, tmp_path.joinpath)
    for _ in range(2):
        status = cluster.wait_for_state("healthy")
        cluster.inject_fault("kill", status["coordinator"])
        cluster.wait_for_takeover(status)
        cluster.inject_fault("restart", status["coordinator"])
    lost_epoch = cluster.wait_for_state("healthy")["epoch"]
    assert_correct_completion(cluster, seed=1)

    copy_log_directories(cluster, tmp_path.joinpath, cluster.get_node_directory)
    assert cluster.wait_for_state("healthy")["epoch"] > lost_epoch
    assert_correct_completion(cluster, seed=2)
