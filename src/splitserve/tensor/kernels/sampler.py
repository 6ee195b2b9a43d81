"""Token sampling: temperature, min-p, top-k and top-p in turn, then a draw from the inverse CDF.

Probabilities are integer weights, so their sums are exact in any order. Top-k and top-p are
thresholds on the logit, found by bisection instead of sorting; they keep all tied tokens.
"""

import math

import numpy as np

from splitserve.tensor.kernels.compiler import kernel
from splitserve.tensor.kernels.logits import (
    adjust_logits,
    apply_mask,
    compute_normalizer,
    normalize_logprobs,
    select_alternatives,
)
from splitserve.tensor.kernels.pointers import make_float, view_float32, view_int32
from splitserve.tensor.kernels.tiles import (
    LOG2_E,
    compute_exp2,
    fill_tile,
    get_first_lane,
    load_tile,
    mask_lanes,
    reduce_maximum,
    select_maximum,
    store_tile,
)
from splitserve.tensor.program import LANES
from splitserve.tensor.sampling import BASE_BYTES, HEADER_BYTES

_MAX_WEIGHT = 2.0**30  # Of the most probable token. A token 2 ** 30 times less probable gets 0.
_MAX_SCALE = 1e38  # Keeps the inverse of a tiny temperature finite in float32.
_INFINITY_BITS = 0x7F800000
_UINT32_MASK = 0xFFFFFFFF
_UNREACHABLE = 2**62


@kernel
def _generate_splitmix64(state: np.uint64, index: int) -> np.uint64:
    """Return output `index` of the SplitMix64 generator that starts from `state`."""
    bits = state + np.uint64(index + 1) * np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return bits ^ bits >> np.uint64(31)


@kernel
def _find_largest(logits: int, width: int) -> int:
    """Return the first index of the largest logit. NaN is ignored."""
    maxima = fill_tile(-np.inf, 1)
    for index in range(0, width, LANES):
        values = mask_lanes(load_tile(logits + 4 * index, 1), width - index, -np.inf)
        maxima = select_maximum(values, maxima)
    maximum = get_first_lane(reduce_maximum(maxima))
    for index in range(width):
        if view_float32(logits)[index] == maximum:
            return index
    return 0


@kernel
def _decode_rank(rank: int) -> float:
    """Map integers to float32 values, preserving their order."""
    value: float = make_float(rank if rank >= 0 else 0x80000000 - rank)
    return value


@kernel
def _keep_largest(logits: int, weights: int, width: int, min_count: int, min_weight: int) -> int:
    """Keep the largest logits up to `min_count` tokens or `min_weight`. Return their weight."""
    low, high = -_INFINITY_BITS, _INFINITY_BITS
    while low < high:
        middle = (low + high + 1) >> 1
        threshold, count, total = _decode_rank(middle), 0, 0
        for index in range(width):
            is_kept = view_float32(logits)[index] >= threshold
            count += is_kept
            total += is_kept * view_int32(weights)[index]
        if count >= min_count or total >= min_weight:
            low = middle
        else:
            high = middle - 1
    threshold, total = _decode_rank(low), 0
    for index in range(width):
        view_int32(weights)[index] *= view_float32(logits)[index] >= threshold
        total += view_int32(weights)[index]
    return total


@kernel
def _store_ratios(logits: int, ratios: int, width: int, largest: int, scale: float) -> None:
    """Store `2 ** ((logit - largest logit) * scale)` for each logit."""
    maximum = fill_tile(view_float32(logits)[largest], 1)
    for index in range(0, width, LANES):
        exponents = (load_tile(logits + 4 * index, 1) - maximum) * fill_tile(scale, 1)
        store_tile(ratios + 4 * index, compute_exp2(exponents))


@kernel
def _sample_token(
    logits: int, weights: int, width: int, record: int, mask: int, min_p: float, position: int
) -> int:
    if mask:
        apply_mask(logits, width, mask)
    temperature, top_p = view_float32(record)[0], view_float32(record)[1]
    words = view_int32(record)
    top_k, seed = words[2] & _UINT32_MASK, words[3] & _UINT32_MASK | words[4] << 32
    largest = _find_largest(logits, width)
    if temperature == 0:
        return largest

    _store_ratios(logits, weights, width, largest, min(LOG2_E / temperature, _MAX_SCALE))
    total, min_ratio = 0, np.float32(min_p)
    for index in range(width):
        ratio = view_float32(weights)[index]
        weight = np.int32(ratio * np.float32(_MAX_WEIGHT))
        view_int32(weights)[index] = weight if ratio >= min_ratio else np.int32(0)
        total += view_int32(weights)[index]
    if 0 < top_k < width:
        total = _keep_largest(logits, weights, width, top_k, _UNREACHABLE)
    if top_p < 1:
        total = _keep_largest(logits, weights, width, width, max(1, math.ceil(top_p * total)))

    bits = _generate_splitmix64(_generate_splitmix64(np.uint64(seed), 0), position)
    remainder = np.int64(bits % np.uint64(max(total, 1)))
    for index in range(width):
        remainder -= view_int32(weights)[index]
        if remainder < 0:
            return index
    return largest  # Every weight is 0, because the largest logit is not finite.


@kernel
def sample_row(
    logits: int, weights: int, width: int, sampling: int, row: int, position: int, logprobs: int
) -> int:
    """Return the token id of `row` of the `SamplingInput` at `sampling`. `weights` is scratch."""
    entry = view_int32(sampling + 16 * row)
    record, size = sampling + entry[0], entry[1]
    mask = sampling + entry[3] if entry[3] else 0
    if size == BASE_BYTES:
        return _sample_token(logits, weights, width, record, mask, 0.0, position)

    min_p = np.float64(view_float32(record + BASE_BYTES)[0])
    top_count, bias_count = view_int32(record + BASE_BYTES)[4], view_int32(record + BASE_BYTES)[5]
    token_ids = record + HEADER_BYTES + 4 * bias_count
    id_count = (record + size - token_ids) // 4
    if top_count < 0:
        adjust_logits(logits, weights, record, token_ids, id_count)
        return _sample_token(logits, weights, width, record, mask, min_p, position)

    # Log probabilities are those of the model, before biases, penalties and the mask.
    values, ids, output = view_float32(logits), view_int32(token_ids), logprobs + entry[2]
    largest = _find_largest(logits, width)
    _store_ratios(logits, weights, width, largest, LOG2_E)
    maximum, normalizer = np.float64(values[largest]), compute_normalizer(weights, width)
    if top_count:
        select_alternatives(logits, width, output + 4, top_count)
    originals = view_float32(record + size)
    for index in range(id_count):
        originals[index] = values[ids[index]]
    adjust_logits(logits, weights, record, token_ids, id_count)
    token_id = _sample_token(logits, weights, width, record, mask, min_p, position)
    for index in range(id_count):
        values[ids[index]] = originals[index]
    view_float32(output)[0] = values[token_id]
    normalize_logprobs(output, top_count, maximum, normalizer)
    return token_id
