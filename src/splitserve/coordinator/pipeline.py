"""Forms the micro-batches of the sequences that share a route."""

from __future__ import annotations

import bisect
import math
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from splitserve.coordinator.interface import Route
from splitserve.coordinator.sequence import Sequence
from splitserve.rpc.worker_messages import ChainedStep, Step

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
    priority: float = 0.0
    reviewed_at: float = 0.0
    leader: Cursor | None = None  # It is computing blocks that this sequence shares.
    sampling_key: int | None = None  # Of the last `SamplingDelta` sent along the route,
    sampling_token_count: int = 0  # and the sequence's length at that time.

    @property
    def pending_count(self) -> int:
        return len(self.sequence.tokens) - self.scheduled_count


class Chunk(NamedTuple):
    cursor: Cursor
    start: int
    end: int
    is_sampled: bool
    output_index: int | None = None  # Set if its token is an output of the route's oldest step.


class Pipeline:
    def __init__(self, route: Route) -> None:
        self.route = route
        self.steps: dict[int, list[Chunk]] = {}  # In flight or chained, by id, oldest first.
        # It follows the oldest step, and becomes a `Step` with that step's result.
        self.chained_step: ChainedStep | Step | None = None
        self.max_step_count = 1
        self.cursor_count = 0
        self._prefill_count = 0
        self._decode_queue: dict[Cursor, None] = {}
        self._prefill_queue: list[Cursor] = []

    @property
    def decode_count(self) -> int:
        return self.cursor_count - self._prefill_count

    def add_cursor(self, cursor: Cursor) -> None:
        cursor.pipeline = self
        self.cursor_count += 1
        if cursor.is_prefilling:
            self._prefill_count += 1
            bisect.insort(self._prefill_queue, cursor, key=lambda cursor: cursor.priority)
        elif cursor.pending_count:
            self._decode_queue[cursor] = None

    def remove_cursor(self, cursor: Cursor) -> None:
        cursor.pipeline = None
        self.cursor_count -= 1
        if cursor.is_prefilling:
            self._prefill_count -= 1
            if cursor in self._prefill_queue:
                self._prefill_queue.remove(cursor)
        else:
            self._decode_queue.pop(cursor, None)

    def queue_next_token(self, cursor: Cursor) -> None:
        self.remove_cursor(cursor)
        cursor.is_prefilling = cursor.pending_count > MAX_DECODE_ROWS
        self.add_cursor(cursor)

    def find_chained_step(self, source_step_id: int) -> ChainedStep | None:
        step = self.chained_step
        if isinstance(step, ChainedStep) and step.source_step_id == source_step_id:
            return step
        return None

    def can_issue_step(self) -> bool:
        if self.chained_step and self._prefill_queue:
            return False  # The step could overtake an earlier part of its prompt.
        has_work = bool(self._decode_queue or self._prefill_queue)
        return has_work and len(self.steps) - bool(self.chained_step) < self.max_step_count

    def take_batch(self, token_budget: int) -> list[Chunk]:
        return self._add_prefill_chunks(self._take_decode_chunks(), token_budget)

    def take_chained_batch(self, token_budget: int, block_size: int) -> list[Chunk]:
        """Form the batch that the oldest step's result would release, before that result arrives.

        Return no chunks unless the batch would include one of that step's outputs.
        """
        if self.chained_step or not 0 < len(self.steps) <= self.max_step_count:
            return []
        queued_row_count = sum(cursor.pending_count for cursor in self._decode_queue)
        free_count = min(
            self._batch_size - len(self._decode_queue), MAX_STEP_ROWS - queued_row_count
        )
        outputs = (chunk for chunk in next(iter(self.steps.values())) if chunk.is_sampled)
        chained = [
            Chunk(cursor, end, end + 1, True, index)
            for index, (cursor, _, end, _, _) in enumerate(outputs)
            if cursor.pipeline is self and _can_chain(cursor.sequence, end, block_size)
        ][: max(free_count, 0)]
        for chunk in chained:
            chunk.cursor.scheduled_count = chunk.end
        return chained and self._add_prefill_chunks(
            self._take_decode_chunks() + chained, token_budget
        )

    @property
    def _batch_size(self) -> int:
        """Batches are even: steps cannot overtake, so all move at the pace of the largest."""
        return math.ceil(self.decode_count / self.max_step_count)

    def _take_decode_chunks(self) -> list[Chunk]:
        chunks, row_count = [], 0
        for cursor in list(islice(self._decode_queue, self._batch_size)):
            row_count += cursor.pending_count
            if row_count > MAX_STEP_ROWS:
                break
            del self._decode_queue[cursor]
            chunks.append(_take_chunk(cursor, cursor.pending_count))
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
        and position % block_size > 0  # A block is allocated with its first token.
        and not sequence.has_penalties
    )


def _take_chunk(cursor: Cursor, max_row_count: int) -> Chunk:
    start = cursor.scheduled_count
    cursor.scheduled_count += min(cursor.pending_count, max_row_count)
    return Chunk(cursor, start, cursor.scheduled_count, is_sampled=cursor.pending_count == 0)
