"""Decides which output becomes a sequence's token: the first, or one on which all routes agree.

After a mismatch, a sequence is recomputed from its first token, because one replica may have
fetched another's damaged KV. The result on which the routes then agree shows which of the earlier
ones was wrong. If they still disagree, a majority of the workers decides, which takes three.
"""

from enum import Enum, auto

from splitserve.scheduler.sequence import Output, Sequence


class Verdict(Enum):
    """Why an output yields no token."""

    PENDING = auto()  # Another route has not answered yet.
    MISMATCH = auto()  # The sequence must be recomputed.


class OutputPolicy:
    """Accepts the first output for each position, and so needs no state."""

    def add_output(self, sequence: Sequence, output: Output) -> Output | Verdict:
        """Record one route's output. Return the output to append, or why there is none."""
        return output

    def has_mismatch(self, sequence: Sequence) -> bool:
        """Return whether the routes have disagreed on the next token of `sequence`."""
        return False

    def discard_outputs(self, sequence: Sequence) -> None:
        """Discard the pending outputs of `sequence`, because their KV is invalid."""

    def remove_sequence(self, sequence: Sequence) -> None:
        """Discard all state of a sequence that has ended."""

    def take_defects(self) -> dict[int, str]:
        """Return why each worker was found to compute wrongly since the last call, by its id."""
        return {}


class Verifier(OutputPolicy):
    """Accepts an output once `route_count` routes agree, and finds the worker that miscomputed."""

    def __init__(self, route_count: int) -> None:
        self._route_count = route_count
        self._pending_outputs: dict[Sequence, dict[int, Output]] = {}  # By replica index.
        self._mismatched_outputs: dict[Sequence, list[Output]] = {}
        self._defects: dict[int, str] = {}

    def add_output(self, sequence: Sequence, output: Output) -> Output | Verdict:
        pending = self._pending_outputs.setdefault(sequence, {})
        pending[output.replica_index] = output
        if len(pending) < self._route_count:
            return Verdict.PENDING
        outputs = list(self._pending_outputs.pop(sequence).values())
        majority = _find_majority(outputs)
        is_unanimous = len(majority) == len(outputs)
        if not is_unanimous and not (majority and self.has_mismatch(sequence)):
            self._mismatched_outputs[sequence] = outputs
            return Verdict.MISMATCH
        for earlier in self._mismatched_outputs.pop(sequence, ()):
            if (worker_id := _find_wrong_worker(earlier, majority)) is not None:
                self._defects[worker_id] = "its output differed from a recomputation"
        for other in outputs:
            if (stage := _find_differing_stage(other, majority[0])) is not None:
                worker_id = other.route[stage].worker_id
                self._defects[worker_id] = "its output differed from the majority's"
        return majority[0]

    def has_mismatch(self, sequence: Sequence) -> bool:
        return sequence in self._mismatched_outputs

    def discard_outputs(self, sequence: Sequence) -> None:
        self._pending_outputs.pop(sequence, None)

    def remove_sequence(self, sequence: Sequence) -> None:
        self.discard_outputs(sequence)
        self._mismatched_outputs.pop(sequence, None)

    def take_defects(self) -> dict[int, str]:
        defects, self._defects = self._defects, {}
        return defects


def _find_majority(outputs: list[Output]) -> list[Output]:
    """Return the equal outputs that outvote all others, or an empty list."""
    for candidate in outputs:
        equal_outputs, differing_stages = [], []
        for output in outputs:
            stage = _find_differing_stage(output, candidate)
            if stage is None:
                equal_outputs.append(output)
            else:
                differing_stages.append(stage)
        is_confirmed = all(_is_confirmed(equal_outputs, stage) for stage in differing_stages)
        if is_confirmed and 2 * len(equal_outputs) > len(outputs):
            return equal_outputs
    return []


def _find_wrong_worker(earlier: Output, agreed: list[Output]) -> int | None:
    stage = _find_differing_stage(earlier, agreed[0])
    if stage is not None and all(_is_confirmed(agreed, index) for index in range(stage + 1)):
        return earlier.route[stage].worker_id
    return None


def _find_differing_stage(output: Output, expected: Output) -> int | None:
    for stage in range(len(output.route)):
        if output.digests[stage : stage + 1] != expected.digests[stage : stage + 1]:
            return stage
    is_equal = (output.token_id, output.logprobs) == (expected.token_id, expected.logprobs)
    return None if is_equal else len(output.route) - 1


def _is_confirmed(equal_outputs: list[Output], stage: int) -> bool:
    """Return whether several workers agree on `stage`. During a failure, routes share one."""
    return len({output.route[stage].worker_id for output in equal_outputs}) > 1
