"""Compares the results of mirrored routes, and finds the worker that miscomputed.

Two copies cannot outvote each other. So a disputed sequence is recomputed from its first token,
and the result on which the routes then agree shows which of the earlier ones was wrong.
"""

from enum import Enum, auto

from splitserve.scheduler.sequence import Output, Sequence


class Outcome(Enum):
    PENDING = auto()
    AGREED = auto()
    DISPUTED = auto()


def compare_output(
    sequence: Sequence, output: Output, lane_count: int, defects: dict[int, str]
) -> Outcome:
    """Record one lane's output. Add to `defects` any worker that an agreement shows to be wrong."""
    sequence.lane_outputs[output.lane] = output
    if len(sequence.lane_outputs) < lane_count:
        return Outcome.PENDING
    outputs = list(sequence.lane_outputs.values())
    sequence.lane_outputs.clear()
    if len({(other.token_id, other.digests, other.logprobs) for other in outputs}) > 1:
        sequence.disputed_outputs = outputs
        return Outcome.DISPUTED
    while sequence.disputed_outputs:
        if (worker_id := _find_wrong_worker(sequence.disputed_outputs.pop(), outputs)) is not None:
            defects[worker_id] = "its output differed from a recomputation"
    return Outcome.AGREED


def _find_wrong_worker(earlier: Output, agreed: list[Output]) -> int | None:
    hops = zip(earlier.route, earlier.digests, agreed[0].digests, strict=False)
    for hop, (worker_id, digest, expected_digest) in enumerate(hops):
        if len({output.route[hop] for output in agreed}) == 1:
            break  # A worker that ran every route only agreed with itself.
        is_last_hop = hop == len(earlier.route) - 1
        if digest != expected_digest or (is_last_hop and earlier.logprobs != agreed[0].logprobs):
            return worker_id
    return None
