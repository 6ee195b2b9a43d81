"""Biases, penalties, token masks and log probabilities."""

import numpy as np

from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.pointers import view_float32, view_int32
from splitserve.tensor.sampling import BASE_BYTES, HEADER_BYTES

_MIN_LOGPROB = -9999.0  # As in OpenAI's API. It replaces NaN and -inf too, which JSON lacks.
_FIXED_POINT_ONE = 2.0**40  # An integer sum is exact in any order; 2 ** 20 terms fit in an int64.
_LN_2 = 0.6931471805599453
_SERIES_DEGREE = 25  # The truncation error on [1, 2] is below 1e-13.


@kernel
def adjust_logits(logits: int, scratch: int, record: int, token_ids: int, id_count: int) -> None:
    """Add the record's biases, then apply its repetition, frequency and presence penalties."""
    values, counts, ids = view_float32(logits), view_int32(scratch), view_int32(token_ids)
    floats, integers = view_float32(record + BASE_BYTES), view_int32(record + BASE_BYTES)
    presence, frequency, repetition = floats[1], floats[2], floats[3]
    bias_count, prompt_count, window = integers[5], integers[6], integers[7]
    for index in range(bias_count):
        values[ids[index]] += view_float32(record + HEADER_BYTES)[index]
    for index in range(bias_count, id_count):
        counts[ids[index]] = 0
    # A count is twice the number of generated occurrences, plus 1 within the repetition window.
    for index in range(bias_count + prompt_count, id_count):
        counts[ids[index]] += 2
    for index in range(max(bias_count, id_count - window if window > 0 else 0), id_count):
        counts[ids[index]] |= 1
    for index in range(bias_count, id_count):
        value, count = np.float64(values[ids[index]]), np.float64(counts[ids[index]] >> 1)
        if count >= 0:
            if counts[ids[index]] & 1:
                value = value / repetition if value > 0 else value * repetition
            values[ids[index]] = value - count * frequency - min(count, 1.0) * presence
            counts[ids[index]] = -1  # Each distinct token is penalized once.


@kernel
def apply_mask(logits: int, width: int, mask: int) -> None:
    values, words = view_float32(logits), view_int32(mask)
    for token_id in range(width):
        is_allowed = words[token_id >> 5] >> (token_id & 31) & 1
        values[token_id] = values[token_id] if is_allowed else np.float32(-np.inf)


@kernel
def _compute_logarithm(value: float) -> float:
    """Return the natural logarithm of `value` >= 1. The C library's differs between platforms."""
    exponent = 0
    while value >= 2:
        value, exponent = value / 2, exponent + 1
    ratio, series = (value - 1) / (value + 1), 0.0
    for degree in range(_SERIES_DEGREE, 0, -2):
        series = series * ratio * ratio + 1 / degree
    return exponent * _LN_2 + 2 * ratio * series


@kernel
def select_alternatives(logits: int, width: int, pairs: int, pair_count: int) -> None:
    """Store the largest logits as (token id, logit) pairs. Among equal ones, the lower id wins."""
    ids, values = view_int32(pairs), view_float32(pairs + 4)
    for token_id in range(width):
        logit = view_float32(logits)[token_id]
        if token_id < pair_count or logit > values[2 * (pair_count - 1)]:
            rank = min(token_id, pair_count - 1)
            while rank and logit > values[2 * rank - 2]:
                ids[2 * rank], values[2 * rank] = ids[2 * rank - 2], values[2 * rank - 2]
                rank -= 1
            ids[2 * rank], values[2 * rank] = token_id, logit if logit > -np.inf else -np.inf


@kernel
def compute_normalizer(ratios: int, width: int) -> float:
    """Return the logarithm of the sum of `ratios`, which holds `exp(logit - largest logit)`."""
    total = 0
    for index in range(width):
        total += int(view_float32(ratios)[index] * _FIXED_POINT_ONE)
    return _compute_logarithm(max(total / _FIXED_POINT_ONE, 1.0))


@kernel
def normalize_logprobs(output: int, top_count: int, maximum: float, normalizer: float) -> None:
    """Turn the logits at `output` into what `decode_logprobs` reads."""
    values = view_float32(output)
    for index in range(0, 2 * top_count + 1, 2):
        logprob = values[index] - maximum - normalizer
        values[index] = logprob if logprob > _MIN_LOGPROB else _MIN_LOGPROB
