"""The table of scheduled steps, from their creation to their result.

Batches are formed a few results ahead, so that the workers need not wait for the scheduler. A step
that takes tokens from steps still in flight is chained to them, and they are its sources. Oldest
first, a route's steps are always in the states `SCHEDULED_AHEAD`, `IN_FLIGHT`, `READY`, `CHAINED`.
"""

import math
from array import array
from collections.abc import Collection, Iterable, Sequence
from enum import Enum, auto

from splitserve.placement.routes import list_stages
from splitserve.placement.topology import Route
from splitserve.protocol.validation import InvalidMessageError, validate_logprobs
from splitserve.protocol.worker.steps import ChainedStep, Step, StepRejected, StepResult
from splitserve.scheduler.batching.pipeline import Chunk, PendingOutput
from splitserve.scheduler.sequence import Output

MAX_LOST_STEP_COUNT = 512


class StepState(Enum):
    READY = auto()  # All of its input tokens are known, and it has not been sent with them.
    CHAINED = auto()  # It waits for its sources. The route's first worker may start it meanwhile.
    IN_FLIGHT = auto()  # It has a deadline, and its reply is accepted.
    SCHEDULED_AHEAD = auto()  # In flight, and the rows that follow its outputs are already queued.
    LOST = auto()  # Its rows run again. It may only be late, so its result is still accepted.
    FINISHED = auto()
    ABANDONED = auto()


_FINAL_STATES = (StepState.FINISHED, StepState.ABANDONED)
_TRANSITIONS = {
    StepState.READY: (StepState.CHAINED, StepState.IN_FLIGHT, StepState.ABANDONED),
    StepState.CHAINED: (StepState.READY, StepState.ABANDONED),
    StepState.IN_FLIGHT: (StepState.SCHEDULED_AHEAD, StepState.LOST, *_FINAL_STATES),
    StepState.SCHEDULED_AHEAD: (StepState.LOST, *_FINAL_STATES),
    StepState.LOST: _FINAL_STATES,
    StepState.FINISHED: (),
    StepState.ABANDONED: (),
}
SENT_STATES = (StepState.IN_FLIGHT, StepState.SCHEDULED_AHEAD)


class ScheduledStep:
    """One micro-batch on one route."""

    def __init__(self, message: Step, route: Route, chunks: list[Chunk]) -> None:
        self.step_id = message.step_id
        self.message = message
        self.route = route
        self.worker_ids = message.route  # By shard.
        self.chunks = chunks
        self.row_count = sum(chunk.end - chunk.start for chunk in chunks)
        self.prefill_row_count = sum(
            end - start
            for cursor, start, end, _, source in chunks
            if cursor.is_prefilling and not source
        )
        self.concurrent_prefill_rows = 0  # In flight on its workers at its creation, with its own.
        self.state = StepState.READY
        self.sources: dict[int, dict[int, int]] = {}  # As in `ChainedStep`.
        self.sent_at = math.inf
        self.stage = 0  # The first shard that is not known to have finished it.
        self.forwarded_at = math.inf  # When it left for `stage`.

    # Transitions

    def chain_to_sources(self, sources: Iterable["ScheduledStep"]) -> ChainedStep:
        """Make the step wait for `sources`, and return the message for its first worker.

        It also waits for those that give it no token, so the parts of a prompt stay in order.
        """
        self._set_state(StepState.CHAINED)
        self.sources = {source.step_id: {} for source in sources}
        row = 0
        for _, start, end, _, source in self.chunks:
            if source:
                self.sources[source.step_id][row] = source.output_index
            row += end - start
        return ChainedStep(self.message, self.sources)

    def apply_source_result(self, result: StepResult) -> None:
        chained = ChainedStep(self.message, self.sources).apply_result(result)
        self.message, self.sources = chained.step, chained.sources
        if not self.sources:
            self._set_state(StepState.READY)

    def mark_sent(self, now: float) -> None:
        self._set_state(StepState.IN_FLIGHT)
        self.sent_at = self.forwarded_at = now

    def mark_scheduled_ahead(self) -> None:
        self._set_state(StepState.SCHEDULED_AHEAD)

    def mark_lost(self) -> None:
        self._set_state(StepState.LOST)

    def mark_finished(self) -> None:
        self._set_state(StepState.FINISHED)

    def mark_abandoned(self) -> None:
        self._set_state(StepState.ABANDONED)

    def _set_state(self, state: StepState) -> None:
        if state not in _TRANSITIONS[self.state]:
            raise RuntimeError(f"step {self.step_id} cannot go from {self.state} to {state}")
        self.state = state

    # Progress along the route

    def find_stage(self, worker_id: int, min_stage: int) -> int:
        """Return the worker's first shard from `min_stage` on, or else its very first one."""
        start = min_stage if worker_id in self.worker_ids[min_stage:] else 0
        return self.worker_ids.index(worker_id, start)

    def record_pending_stage(self, stage: int) -> None:
        self.stage = max(self.stage, stage)

    def record_finished_stage(self, stage: int, finished_at: float) -> None:
        """Record that a worker has run its consecutive shards from `stage` on."""
        if stage >= self.stage:
            _, shards = next(list_stages(self.worker_ids[stage:]))
            self.stage, self.forwarded_at = stage + len(shards), finished_at

    # Rows and outputs

    def list_sampled_chunks(self) -> list[Chunk]:
        """Return the chunks that yield a token, by output index."""
        return [chunk for chunk in self.chunks if chunk.is_sampled]

    def repeat_source_row(self, source: PendingOutput) -> bool:
        """Move the row that awaited the invalid output `source` back by one position.

        `ChainedStep.apply_result` does the same to the message. Return whether there is such a row.
        """
        for index, chunk in enumerate(self.chunks):
            if chunk.source == source:
                self.chunks[index] = Chunk(chunk.cursor, chunk.start - 1, chunk.start, True)
                return True
        return False

    def decode_outputs(self, result: StepResult, vocab_size: int) -> list[tuple[Chunk, Output]]:
        """Split `result` among the sampled chunks, or raise `InvalidMessageError`."""
        chunks = self.list_sampled_chunks()
        token_ids, trace = array("i", result.outputs), array("Q", result.trace or b"")
        if len(token_ids) != len(chunks):
            raise InvalidMessageError(f"{len(token_ids)} outputs, expected {len(chunks)}")
        all_logprobs = result.logprobs or b""
        outputs, offset = [], 0
        for index, chunk in enumerate(chunks):
            cursor, logprobs = chunk.cursor, b""
            if size := cursor.sequence.logprob_bytes:
                logprobs = all_logprobs[offset : offset + size]
                validate_logprobs(logprobs, vocab_size)
                offset += size
            digests = tuple(trace[index :: len(chunks)]) if trace else ()
            output = Output(token_ids[index], cursor.replica_index, self.route, digests, logprobs)
            outputs.append((chunk, output))
        if offset != len(all_logprobs):
            raise InvalidMessageError(f"logprobs has {len(all_logprobs)} bytes, expected {offset}")
        return outputs


def filter_steps(steps: Iterable[ScheduledStep], *states: StepState) -> list[ScheduledStep]:
    return [step for step in steps if step.state in states]


class StepTable:
    """Holds every step that is neither finished nor abandoned, oldest first.

    Lost steps are kept apart: they have no deadline, and take no room in their route's pipeline.
    """

    def __init__(self) -> None:
        self._steps: dict[int, ScheduledStep] = {}
        self._steps_by_route: dict[Route, list[ScheduledStep]] = {}
        self._lost_steps: dict[int, ScheduledStep] = {}

    def get_steps(self) -> Collection[ScheduledStep]:
        return self._steps.values()

    def get_route_steps(self, route: Route) -> Sequence[ScheduledStep]:
        return self._steps_by_route.get(route, ())

    def list_worker_steps(self, worker_id: int) -> list[ScheduledStep]:
        return [step for step in self._steps.values() if worker_id in step.worker_ids]

    def match_reply(self, worker_id: int, reply: StepResult | StepRejected) -> ScheduledStep | None:
        """Return the step in flight that `reply` answers, or None if the reply is stale.

        Fencing a worker abandons every step that crosses it, so no reply to those matches.
        """
        step = self._steps.get(reply.step_id)
        if step is None and isinstance(reply, StepResult):
            step = self._lost_steps.get(reply.step_id)
        if step is None or step.state not in (*SENT_STATES, StepState.LOST):
            return None
        return step if step.message.epoch == reply.epoch and worker_id in step.worker_ids else None

    def add_step(self, step: ScheduledStep) -> None:
        self._steps[step.step_id] = step
        self._steps_by_route.setdefault(step.route, []).append(step)

    def move_before_unsent_steps(self, step: ScheduledStep) -> None:
        """Let a new step that depends on no other overtake the chained steps of its route."""
        route_steps = self._steps_by_route[step.route]
        route_steps.remove(step)
        route_steps.insert(len(filter_steps(route_steps, *SENT_STATES)), step)

    def finish_step(self, step: ScheduledStep, result: StepResult) -> None:
        """Remove `step`, and give its tokens to the steps that are chained to it."""
        step.mark_finished()
        if self._lost_steps.pop(step.step_id, None):
            return
        self._remove_step(step)
        for other in self.get_route_steps(step.route):
            if step.step_id in other.sources:
                other.apply_source_result(result)

    def mark_steps_lost(self, steps: Sequence[ScheduledStep]) -> list[ScheduledStep]:
        """Stop waiting for `steps`, abandon those that are chained to them, and return them all."""
        for step in steps:
            step.mark_lost()
            self._remove_step(step)
            self._lost_steps[step.step_id] = step
        while len(self._lost_steps) > MAX_LOST_STEP_COUNT:
            self._lost_steps.pop(next(iter(self._lost_steps))).mark_abandoned()
        return [*steps, *self.abandon_steps(steps)]

    def abandon_lost_steps(self) -> None:
        while self._lost_steps:
            self._lost_steps.popitem()[1].mark_abandoned()

    def abandon_steps(self, steps: Iterable[ScheduledStep]) -> list[ScheduledStep]:
        """Remove `steps` and the steps that are chained to them, and return them all."""
        step_ids = {step.step_id for step in steps}
        abandoned = [
            step
            for step in self._steps.values()
            if step.step_id in step_ids or not step_ids.isdisjoint(step.sources)
        ]
        for step in abandoned:
            step.mark_abandoned()
            self._remove_step(step)
        return abandoned

    def _remove_step(self, step: ScheduledStep) -> None:
        del self._steps[step.step_id]
        route_steps = self._steps_by_route[step.route]
        route_steps.remove(step)
        if not route_steps:
            del self._steps_by_route[step.route]
