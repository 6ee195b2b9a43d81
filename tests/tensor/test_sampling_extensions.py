"""Biases, penalties, min-p and log probabilities, against an implementation in NumPy."""

import struct

import numpy as np
import pytest
from msgspec.structs import replace

from splitserve.tensor import graph as ops
from splitserve.tensor.device import DeviceError
from splitserve.tensor.sampling import SamplingParams, decode_logprobs
from tests.tensor.helpers import create_batch, create_device, register_ops

WIDTH = 203


def run_sampler(logits, records, thread_count=2, masks=()):
    """Sample each record at position 0. Return the token ids and the encoded log probabilities."""
    logits = np.asarray(logits, np.float32)
    row_count, width = len(records), logits.shape[-1]
    device = create_device(thread_count)
    digest = register_ops(device, [ops.Input(width), ops.SelectRows(0), ops.Sample(1)])
    inputs = np.broadcast_to(logits, (row_count, width))
    batch = create_batch(inputs, records, positions=[0] * row_count, output_rows=range(row_count))
    batch.masks = dict(masks)
    output = device.run_graph(digest, batch)
    return np.frombuffer(output, np.int32, row_count).tolist(), output[4 * row_count :]


def encode_record(parameters, prompt=(), generated=()):
    return parameters.encode(prompt) + np.array(generated, np.int32).tobytes()


def adjust_logits(logits, parameters, prompt, generated):
    """The last bit of any logit can change the draw, so this rounds where the kernel does."""
    penalties = parameters.presence_penalty, parameters.frequency_penalty
    presence, frequency, repetition = np.float32([*penalties, parameters.repetition_penalty])
    biases = np.zeros_like(logits)
    for token_id, bias in parameters.logit_bias:
        biases[token_id] = bias
    values = (logits + biases).astype(np.float64)
    is_repeated = np.isin(np.arange(len(logits)), [*prompt, *generated])
    values[is_repeated & (values > 0)] /= repetition
    values[is_repeated & (values < 0)] *= repetition
    counts = np.bincount(generated, minlength=len(logits))
    return values - counts * frequency - (counts > 0) * presence


def create_case(seed):
    rng = np.random.default_rng(seed)
    biased_ids = rng.choice(WIDTH, seed % 40, replace=False).tolist()
    parameters = SamplingParams(
        temperature=seed % 3 * 0.6,
        top_p=0.9 if seed % 5 == 0 else 1,
        seed=seed,
        presence_penalty=rng.uniform(-2, 2),
        frequency_penalty=rng.uniform(-1, 2),
        repetition_penalty=rng.uniform(0.5, 2) if seed % 2 else 1.0,
        logit_bias=tuple((token_id, rng.uniform(-4, 4)) for token_id in biased_ids),
        top_logprobs=[None, 0, 1, 20][seed % 4],
    )
    prompt, generated = rng.integers(WIDTH, size=60).tolist(), rng.integers(WIDTH, size=seed)
    return rng.normal(0, 2, WIDTH).astype(np.float32), parameters, prompt, generated


CASES = [create_case(seed) for seed in range(300)]
LOGITS = np.array([case[0] for case in CASES])
RECORDS = [encode_record(*case[1:]) for case in CASES]


def test_adjustments_equal_plain_sampling_of_adjusted_logits():
    plain = [SamplingParams(p.temperature, p.top_p, seed=p.seed).encode() for _, p, _, _ in CASES]
    expected, _ = run_sampler([adjust_logits(*case) for case in CASES], plain)
    assert run_sampler(LOGITS, RECORDS)[0] == expected
    assert np.mean(np.equal(run_sampler(LOGITS, plain)[0], expected)) < 0.5


def test_output_depends_only_on_its_own_row():
    rows = [run_sampler(LOGITS[row], [RECORDS[row]], thread_count=1) for row in range(100, 130)]
    token_ids, logprobs = run_sampler(LOGITS[100:130], RECORDS[100:130], thread_count=3)
    assert token_ids == [row_ids[0] for row_ids, _ in rows]
    assert logprobs == b"".join(data for _, data in rows)


@pytest.mark.parametrize(("width", "deviation"), [(20, 1), (WIDTH, 30), (150_001, 4)])
def test_logprobs_are_the_log_softmax_of_the_unadjusted_logits(width, deviation):
    logits = np.random.default_rng(width).normal(3, deviation, width).astype(np.float32)
    order = np.argsort(-logits, kind="stable").tolist()
    biases = ((order[0], -100), (order[-1], 1000))
    parameters = SamplingParams(0.5, frequency_penalty=1, logit_bias=biases, top_logprobs=20)
    record = encode_record(parameters, generated=[order[0], order[1], order[1]])
    [token_id], data = run_sampler(logits, [record])
    logprob, alternatives = decode_logprobs(data)
    expected = logits - np.logaddexp.reduce(logits.astype(np.float64))
    assert token_id == order[-1]
    assert [alternative_id for alternative_id, _ in alternatives] == order[:20]
    actual = [logprob, *(value for _, value in alternatives)]
    np.testing.assert_allclose(actual, expected[[token_id, *order[:20]]], rtol=2e-7, atol=2e-6)


@pytest.mark.parametrize(
    ("logits", "expected"),
    [
        ([np.nan, 1, -np.inf, 1], [(1, -np.log(2)), (3, -np.log(2)), (0, -9999)]),
        ([np.nan] * 3, [(0, -9999), (1, -9999), (2, -9999)]),
        ([0, np.inf, 1], [(1, -9999), (2, -9999), (0, -9999)]),
    ],
)
def test_logprobs_are_finite_and_ties_go_to_the_lower_id(logits, expected):
    _, data = run_sampler(logits, [SamplingParams(top_logprobs=3).encode()])
    np.testing.assert_allclose(decode_logprobs(data).alternatives, expected, rtol=1e-6)


@pytest.mark.parametrize(("temperature", "min_p"), [(1, 0.1), (2, 0.3), (0.7, 1)])
def test_min_p_applies_after_the_temperature(temperature, min_p):
    draw_count, parameters = 8000, SamplingParams(temperature, min_p=min_p)
    records = [replace(parameters, seed=seed).encode() for seed in range(draw_count)]
    counts = np.bincount(run_sampler(LOGITS[0], records)[0], minlength=WIDTH)
    weights = np.exp((LOGITS[0] - LOGITS[0].max()) / temperature)
    weights[weights < min_p] = 0
    expected = weights / weights.sum() * draw_count
    assert (np.abs(counts - expected) <= np.ceil(4.5 * np.sqrt(expected))).all()


BIASED_RECORD = SamplingParams(logit_bias=((1, 1),)).encode()


@pytest.mark.parametrize(
    ("record", "message"),
    [
        (SamplingParams(logit_bias=((WIDTH, 1),)).encode(), r"token_ids\[0\] is 203"),
        (SamplingParams(repetition_penalty=2).encode([-1]), r"token_ids\[0\] is -1"),
        (BIASED_RECORD + struct.pack("<i", 2**31 - 1), r"token_ids\[1\] is 2147483647"),
        (BIASED_RECORD[:-4], "too few for 1 biases"),
        (BIASED_RECORD[:-1], "has 59 bytes"),
        (BIASED_RECORD[:24], "has 24 bytes"),
        (SamplingParams(top_logprobs=21).encode(), "top_logprobs 21"),
        (SamplingParams(min_p=2).encode(), "min_p 2"),
        (SamplingParams(repetition_penalty=0).encode(), "positive repetition_penalty"),
        (SamplingParams(presence_penalty=np.nan).encode(), "finite penalties"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_record_is_refused(record, message):
    with pytest.raises(DeviceError, match=message):
        run_sampler(LOGITS[0], [b"\0", record])


@pytest.mark.parametrize("window", [1, 5, 12, 100])
def test_repetition_window_penalizes_only_the_last_tokens(window):
    rng = np.random.default_rng(window)
    for seed in range(30):
        logits = rng.normal(size=12).astype(np.float32) * 3
        prompt, generated = rng.integers(12, size=(2, 8)).tolist()
        plain = SamplingParams(seed=seed, frequency_penalty=0.5)
        windowed = replace(plain, repetition_penalty=4, repetition_window=window)
        recent_ids, penalized = (prompt + generated)[-window:], logits.copy()
        penalized[recent_ids] = np.where(logits > 0, logits / 4, logits * 4)[recent_ids]
        expected = run_sampler(penalized, [encode_record(plain, prompt, generated)])
        assert run_sampler(logits, [encode_record(windowed, prompt, generated)]) == expected


@pytest.mark.parametrize("fields", [{}, {"temperature": 0}, {"top_k": 3}, {"top_p": 0.5}])
def test_mask_removes_tokens_before_truncation_and_keeps_logprobs(fields):
    rng = np.random.default_rng(0)
    logits = rng.normal(size=WIDTH).astype(np.float32) * 3
    is_allowed = (rng.random(224) < 0.1) & (np.arange(224) != logits.argmax())
    masks = dict.fromkeys(range(1, 50), np.packbits(is_allowed, bitorder="little").tobytes())
    for top_logprobs in (None, 1):
        sampling = SamplingParams(top_logprobs=top_logprobs, **fields)
        records = [replace(sampling, seed=seed).encode() for seed in range(50)]
        token_ids, logprobs = run_sampler(logits, records, masks=masks)
        expected_ids, _ = run_sampler(np.where(is_allowed[:WIDTH], logits, -np.inf), records)
        assert token_ids == run_sampler(logits, records[:1])[0] + expected_ids[1:]
        assert is_allowed[token_ids[1:]].all()
    last = decode_logprobs(logprobs[-12:])
    assert last.alternatives[0][0] == logits.argmax()
    assert last.logprob == pytest.approx(logits[token_ids[-1]] - np.logaddexp.reduce(logits), 1e-5)
