"""Forms the micro-batches of the sequences that share a route."""

from __future__ import annotations

import bisect
import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from splitserve.protocol.worker import ChainedStep, Route, Step, StepResult
from splitserve.scheduler.sequence import Sequence

MAX_DECODE_ROWS = 8  # Up to this many rows, as after a failover, are never split or deferred.
TOKEN_BUDGET = 32  # Rows per step while sequences decode.
IDLE_TOKEN_BUDGET = 64
MAX_STEP_ROWS = 256  # Keeps a wide model's activations within a frame.
MIN_PREFILL_ROWS = 4
# Short prompts go first, but a prompt is overtaken for no longer than this per token.
PREFILL_AGING_S = 0.002


@dataclass(slots=True, eq=False)
class Cursor:
    """A sequence's progress on one route. Rerouting or retrying replaces the cursor."""

    sequence: Sequence
    lane: int
    pipeline: Pipeline | None = None  # None while it has no route, or waits for `leader`.
    first_position: int = 0
    scheduled_count: int = 0  # Tokens that are computed along the route, or in flight on it.
    is_prefilling: bool = False
    isolated_end: int = 0  # If set, it shares no step until this position is computed.
    priority: float = 0.0
    reviewed_at: float = 0.0
    leader: Cursor | None = None  # It is computing blocks that this sequence shares.
    sampling_key: int | None = None  # Of the last `SamplingDelta` sent along the route,
    sampling_token_count: int = 0  # and the sequence's length at that time.
    constraint_key: int | None = None  # Likewise for the last `ConstraintDelta`.
    constraint_token_count: int = 0

    @property
    def pending_count(self) -> int:
        return len(self.sequence.tokens) - self.scheduled_count


class PendingOutput(NamedTuple):
    """A token that a step in flight is going to yield."""

    step_id: int
    output_index: int


class Chunk(NamedTuple):
    cursor: Cursor
    start: int
    end: int
    is_sampled: bool
    source: PendingOutput | None = None  # Set if its only token is not yet known.


class Pipeline:
    """Batches are formed a few results ahead, so that the workers need not wait for them.

    An anticipated step counts as finished: it frees its slot, and its outputs queue as rows.
    """

    def __init__(self, route: Route) -> None:
        self.route = route
        self.steps: dict[int, list[Chunk]] = {}  # In flight or chained, by id, oldest first.
        self.anticipated_step_ids: list[int] = []
        self.chained_steps: list[ChainedStep] = []
        self.max_step_count = 1
        self.cursor_count = 0
        self.penalized_count = 0  # Of the cursors. Their rows cannot be chained.
        self._prefill_count = 0
        self._decode_queue: dict[Cursor, PendingOutput | None] = {}
        self._prefill_queue: list[Cursor] = []
        self._isolated_queue: list[Cursor] = []

    @property
    def decode_count(self) -> int:
        return self.cursor_count - self._prefill_count

    def add_cursor(self, cursor: Cursor) -> None:
        cursor.pipeline = self
        self.cursor_count += 1
        self.penalized_count += cursor.sequence.has_penalties
        self._prefill_count += cursor.is_prefilling
        if cursor.isolated_end and cursor.pending_count:
            self._isolated_queue.append(cursor)
        elif cursor.is_prefilling:
            bisect.insort(self._prefill_queue, cursor, key=lambda cursor: cursor.priority)
        elif cursor.pending_count:
            self._decode_queue[cursor] = None

    def remove_cursor(self, cursor: Cursor) -> None:
        cursor.pipeline = None
        self.cursor_count -= 1
        self.penalized_count -= cursor.sequence.has_penalties
        if cursor.is_prefilling:
            self._prefill_count -= 1
            if cursor in self._prefill_queue:
                self._prefill_queue.remove(cursor)
        if cursor in self._isolated_queue:
            self._isolated_queue.remove(cursor)
        self._decode_queue.pop(cursor, None)

    def queue_next_token(self, cursor: Cursor) -> None:
        self.remove_cursor(cursor)
        cursor.is_prefilling = cursor.pending_count > MAX_DECODE_ROWS
        self.add_cursor(cursor)

    @property
    def in_flight_count(self) -> int:
        return len(self.steps) - len(self.chained_steps)

    def can_take_batch(self) -> bool:
        has_work = bool(self._decode_queue or self._prefill_queue or self._isolated_queue)
        return has_work and len(self.steps) - len(self.anticipated_step_ids) < self.max_step_count

    def take_batch(self, token_budget: int) -> list[Chunk]:
        if self._isolated_queue:
            return [self._take_isolated_chunk(token_budget)]
        return self._add_prefill_chunks(self._take_decode_chunks(), token_budget)

    def find_next_step(self) -> int | None:
        """Return the id of the oldest step that is not anticipated."""
        return next(islice(self.steps, len(self.anticipated_step_ids), None), None)

    def anticipate_step(self, step_id: int, block_size: int) -> bool:
        """Return False, and change nothing, if none of the step's outputs can be chained."""
        outputs = (chunk for chunk in self.steps[step_id] if chunk.is_sampled)
        rows = {
            cursor: PendingOutput(step_id, index)
            for index, (cursor, _, end, _, _) in enumerate(outputs)
            if cursor.pipeline is self
            and not cursor.isolated_end
            and _can_chain(cursor.sequence, end, block_size)
        }
        if rows:
            self._decode_queue.update(rows)
            self.anticipated_step_ids.append(step_id)
        return bool(rows)

    def chain_step(self, step: Step) -> ChainedStep:
        """It waits for every anticipated step, so the parts of a prompt stay in order."""
        sources: dict[int, dict[int, int]] = {step_id: {} for step_id in self.anticipated_step_ids}
        row = 0
        for _, start, end, _, source in self.steps[step.step_id]:
            if source:
                sources[source.step_id][row] = source.output_index
            row += end - start
        self.chained_steps.append(ChainedStep(step, sources))
        return self.chained_steps[-1]

    def apply_result(self, result: StepResult) -> None:
        self.chained_steps = [chained.apply_result(result) for chained in self.chained_steps]

    def repeat_row(self, chunk: Chunk, output: PendingOutput) -> None:
        """Run the last row of `chunk` again, because `output`, which it yielded, is invalid."""
        cursor, position = chunk.cursor, chunk.end - 1
        # `ChainedStep.apply_result` has turned a row that awaited `output` into the repetition.
        next_position = position
        for chained in self.chained_steps:
            chunks = self.steps[chained.step.step_id]
            for index, other in enumerate(chunks):
                if other.source == output:
                    chunks[index] = Chunk(cursor, position, chunk.end, is_sampled=True)
                    next_position = chunk.end
        is_needed = chunk.end == len(cursor.sequence.tokens)  # A mirror may have been first.
        if cursor.pipeline is self and (is_needed or next_position == chunk.end):
            cursor.scheduled_count = next_position
            self.queue_next_token(cursor)

    def take_chained_steps(self, predicate: Callable[[ChainedStep], bool]) -> list[Step]:
        steps = [chained.step for chained in self.chained_steps if predicate(chained)]
        self.chained_steps = [chained for chained in self.chained_steps if not predicate(chained)]
        return steps

    def remove_step(self, step_id: int) -> list[Chunk]:
        if step_id in self.anticipated_step_ids:
            self.anticipated_step_ids.remove(step_id)
        return self.steps.pop(step_id)

    @property
    def _batch_size(self) -> int:
        """Batches are even: steps cannot overtake, so all move at the pace of the largest."""
        return max(math.ceil(self.decode_count / self.max_step_count), 1)

    def _take_isolated_chunk(self, token_budget: int) -> Chunk:
        chunk = _take_chunk(self._isolated_queue[0], token_budget)
        if chunk.is_sampled or chunk.end >= chunk.cursor.isolated_end:
            del self._isolated_queue[0]
        return chunk

    def _take_decode_chunks(self) -> list[Chunk]:
        chunks, row_count = [], 0
        for cursor, source in list(islice(self._decode_queue.items(), self._batch_size)):
            start = cursor.scheduled_count
            end = start + (1 if source else cursor.pending_count)
            row_count += end - start
            if row_count > MAX_STEP_ROWS:
                break
            del self._decode_queue[cursor]
            cursor.scheduled_count = end
            chunks.append(Chunk(cursor, start, end, True, source))
        return chunks

    def _add_prefill_chunks(self, chunks: list[Chunk], token_budget: int) -> list[Chunk]:
        if not self._prefill_queue:
            return chunks
        # Spread a short prompt over a few steps, instead of making one step large.
        backlog = sum(cursor.pending_count for cursor in self._prefill_queue)
        even_share = backlog // self.max_step_count
        row_budget = max(min(token_budget - len(chunks), even_share), MIN_PREFILL_ROWS)
        while row_budget and self._prefill_queue:
            chunk = _take_chunk(self._prefill_queue[0], row_budget)
            chunks.append(chunk)
            row_budget -= chunk.end - chunk.start
            if chunk.is_sampled:
                del self._prefill_queue[0]
        return chunks


def _can_chain(sequence: Sequence, position: int, block_size: int) -> bool:
    """Return whether the row at `position` can be described before its token is known."""
    return (
        len(sequence.tokens) == position < sequence.max_length - 1
        and position < len(sequence.blocks) * block_size
        and not sequence.has_penalties
        # It may have to repeat the row before it, which must then be in the same block.
        and not (sequence.is_constrained and position % block_size == 0)
    )


def _take_chunk(cursor: Cursor, max_row_count: int) -> Chunk:
    start = cursor.scheduled_count
    cursor.scheduled_count += min(cursor.pending_count, max_row_count)
    return Chunk(cursor, start, cursor.scheduled_count, is_sampled=cursor.pending_count == 0)
