"""The distribution and the reproducibility of sampled tokens."""

import numpy as np
import pytest

from splitserve.tensor import graph as ops
from splitserve.tensor.sampling import SamplingParams
from tests.tensor.helpers import create_batch, create_device, register_ops

DRAW_COUNT = 16000
LOGITS = np.random.default_rng(0).normal(0, 1.5, 37).astype(np.float32)


def sample_tokens(logits, parameters, positions, thread_count=2):
    device = create_device(thread_count)
    digest = register_ops(device, [ops.Input(len(logits)), ops.SelectRows(0), ops.Sample(1)])
    batch = create_batch(
        np.tile(logits, (len(positions), 1)),
        sampling=[item.encode() for item in parameters],
        positions=positions,
        output_rows=range(len(positions)),
    )
    return np.frombuffer(device.run_graph(digest, batch), np.int32)


def compute_probabilities(temperature, top_p, top_k):
    order = np.argsort(-LOGITS)[: top_k or None]
    weights = np.exp(LOGITS[order].astype(np.float64) / temperature)
    kept_count = np.searchsorted(np.cumsum(weights), top_p * weights.sum()) + 1
    probabilities = np.zeros(len(LOGITS))
    probabilities[order[:kept_count]] = weights[:kept_count]
    return probabilities / probabilities.sum()


@pytest.mark.parametrize(
    "settings",
    [(1, 1, 0), (0.5, 1, 0), (3, 1, 99), (1, 1, 5), (2, 1, 30), (1, 0.7, 0), (2, 0.8, 10)],
)
@pytest.mark.parametrize("counter", ["seed", "position"])
def test_distribution(settings, counter):
    seeds, positions = range(DRAW_COUNT), [7] * DRAW_COUNT
    if counter == "position":
        seeds, positions = positions, seeds
    tokens = sample_tokens(LOGITS, [SamplingParams(*settings, seed) for seed in seeds], positions)
    expected = compute_probabilities(*settings) * DRAW_COUNT
    deviations = np.abs(np.bincount(tokens, minlength=len(LOGITS)) - expected)
    assert (deviations <= np.ceil(4.5 * np.sqrt(expected))).all()


def test_adjacent_seeds_and_positions_are_independent():
    first, second, high = (
        sample_tokens(np.zeros(100), [SamplingParams(seed=seed)] * 4000, range(4000))
        for seed in (1, 2, 1 + 2**63)
    )
    for other in (second, high, np.roll(second, 1), np.roll(second, -1), np.roll(first, 1)):
        assert np.mean(first == other) < 0.02


def test_token_depends_only_on_its_own_row():
    parameters = [SamplingParams(index % 3, 0.9, index % 7, -index) for index in range(20)]
    separate = [
        sample_tokens(LOGITS, [item], [position], thread_count=1)[0]
        for position, item in enumerate(parameters)
    ]
    assert list(sample_tokens(LOGITS, parameters, range(20))) == separate


@pytest.mark.parametrize(
    "parameters",
    [
        SamplingParams(temperature=0),
        SamplingParams(temperature=1e-44),
        SamplingParams(temperature=1e-60),
        SamplingParams(temperature=1e30, top_k=1),
        SamplingParams(top_p=0),
    ],
)
def test_limiting_cases_select_the_largest_logit(parameters):
    for logits in (LOGITS, LOGITS - 100):
        assert set(sample_tokens(logits, [parameters] * 50, range(50))) == {LOGITS.argmax()}


def test_greedy_selects_the_first_of_equal_logits():
    assert sample_tokens([1.0, 3.0, np.nan, 3.0], [SamplingParams(temperature=0)], [0]) == [1]


@pytest.mark.parametrize(
    ("logits", "expected"),
    [
        ([np.nan] * 3, {0}),
        ([-np.inf] * 3, {0}),
        ([0, np.inf, 1], {1}),
        ([np.nan, 1, -np.inf, 1], {1, 3}),
    ],
)
def test_non_finite_logits_give_a_valid_token(logits, expected):
    parameters = [SamplingParams(), SamplingParams(top_p=0.9, top_k=2)] * 20
    assert set(sample_tokens(logits, parameters, range(40))) == expected
