import itertools

import pytest

from splitserve.bench.workload import WORKLOADS, TurnPlanner


def list_requests(name, seed=1, client_index=0):
    plans = TurnPlanner(WORKLOADS[name], seed, 4096).generate_plans(client_index)
    return [plan.request for plan in itertools.islice(plans, 300)]


@pytest.mark.parametrize("name", WORKLOADS)
def test_requests_depend_on_seed_and_client_only(name):
    assert list_requests(name) == list_requests(name)
    assert list_requests(name) != list_requests(name, seed=2)
    assert list_requests(name) != list_requests(name, client_index=1)


@pytest.mark.parametrize("name", WORKLOADS)
def test_requests_fit_the_context(name):
    for request in list_requests(name):
        prompt_length = request.reused_token_count + len(request.new_token_ids)
        assert prompt_length >= (7000 if name == "long-context" else 1)
        assert prompt_length + request.max_tokens <= WORKLOADS[name].context_length
