"""Compares the results of mirrored routes, and finds the worker that miscomputed.

A disputed sequence is first recomputed from its first token, because one copy may have fetched
another's damaged KV. The result on which the routes then agree shows which of the earlier ones was
wrong. If they still disagree, a majority of the workers decides, which takes three copies.
"""

from enum import Enum, auto

from splitserve.scheduler.sequence import Output, Sequence


class Outcome(Enum):
    PENDING = auto()
    AGREED = auto()
    DISPUTED = auto()


def compare_output(
    sequence: Sequence, output: Output, lane_count: int, defects: dict[int, str]
) -> tuple[Outcome, Output]:
    """Record one lane's output, and return the agreed one if the outcome is `AGREED`.

    Add to `defects` any worker that the agreement shows to be wrong.
    """
    sequence.lane_outputs[output.lane] = output
    if len(sequence.lane_outputs) < lane_count:
        return Outcome.PENDING, output
    outputs = list(sequence.lane_outputs.values())
    sequence.lane_outputs.clear()
    majority = _find_majority(outputs)
    if len(majority) < len(outputs) and not (majority and sequence.disputed_outputs):
        sequence.disputed_outputs = outputs
        return Outcome.DISPUTED, output
    while sequence.disputed_outputs:
        if (worker_id := _find_wrong_worker(sequence.disputed_outputs.pop(), majority)) is not None:
            defects[worker_id] = "its output differed from a recomputation"
    for other in outputs:
        if (hop := _find_differing_hop(other, majority[0])) is not None:
            defects[other.route[hop]] = "its output differed from the majority's"
    return Outcome.AGREED, majority[0]


def _find_majority(outputs: list[Output]) -> list[Output]:
    """Return the equal outputs that outvote all others, or an empty list."""
    for candidate in outputs:
        hops = [_find_differing_hop(output, candidate) for output in outputs]
        equal_outputs = [output for output, hop in zip(outputs, hops, strict=True) if hop is None]
        is_confirmed = all(_is_confirmed(equal_outputs, hop) for hop in hops if hop is not None)
        if is_confirmed and 2 * len(equal_outputs) > len(outputs):
            return equal_outputs
    return []


def _find_wrong_worker(earlier: Output, agreed: list[Output]) -> int | None:
    hop = _find_differing_hop(earlier, agreed[0])
    if hop is not None and all(_is_confirmed(agreed, index) for index in range(hop + 1)):
        return earlier.route[hop]
    return None


def _find_differing_hop(output: Output, expected: Output) -> int | None:
    for hop in range(len(output.route)):
        if output.digests[hop : hop + 1] != expected.digests[hop : hop + 1]:
            return hop
    is_equal = (output.token_id, output.logprobs) == (expected.token_id, expected.logprobs)
    return None if is_equal else len(output.route) - 1


def _is_confirmed(equal_outputs: list[Output], hop: int) -> bool:
    """While a copy is avoided, routes share a worker, which then only agrees with itself."""
    return len({output.route[hop] for output in equal_outputs}) > 1
