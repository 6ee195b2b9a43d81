"""Token sampling: temperature, then top-k, then top-p, then one draw from the inverse CDF.

Probabilities are integer weights, so their sums are exact in any order. Both filters are
thresholds on the logit, found by bisection instead of sorting; they keep all tied tokens.
"""

import math

import numpy as np

from splitserve.tensor.kernels.compiler import kernel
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
def sample_token(logits: int, weights: int, width: int, record: int, position: int) -> int:
    """Sample with the encoded `SamplingParams` at `record`. `weights` is scratch memory."""
    temperature, top_p = view_float32(record)[0], view_float32(record)[1]
    words = view_int32(record)
    top_k, seed = words[2] & _UINT32_MASK, words[3] & _UINT32_MASK | words[4] << 32
    largest = _find_largest(logits, width)
    if temperature == 0:
        return largest

    maximum = fill_tile(view_float32(logits)[largest], 1)
    scale = fill_tile(min(LOG2_E / temperature, _MAX_SCALE), 1)
    for index in range(0, width, LANES):
        ratios = compute_exp2((load_tile(logits + 4 * index, 1) - maximum) * scale)
        store_tile(weights + 4 * index, ratios * fill_tile(_MAX_WEIGHT, 1))
    total = 0
    for index in range(width):
        view_int32(weights)[index] = np.int32(view_float32(weights)[index])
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
