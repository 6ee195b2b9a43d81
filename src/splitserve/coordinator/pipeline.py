"""Forms the micro-batches of the sequences that share a route."""

from __future__ import annotations

import bisect
import math
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from splitserve.coordinator.interface import Route
from splitserve.coordinator.sequence import Sequence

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


class Pipeline:
    def __init__(self, route: Route) -> None:
        self.route = route
        self.step_count = 0  # In flight.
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
        else:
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

    def can_issue_step(self) -> bool:
        has_work = bool(self._decode_queue or self._prefill_queue)
        return has_work and self.step_count < self.max_step_count

    def take_batch(self, token_budget: int) -> list[Chunk]:
        """Keep batches even: steps cannot overtake, so all move at the pace of the largest."""
        batch_size = math.ceil(self.decode_count / self.max_step_count)
        chunks, row_count = [], 0
        for cursor in list(islice(self._decode_queue, batch_size)):
            row_count += cursor.pending_count
            if row_count > MAX_STEP_ROWS:
                break
            del self._decode_queue[cursor]
            chunks.append(_take_chunk(cursor, cursor.pending_count))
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


def _take_chunk(cursor: Cursor, max_row_count: int) -> Chunk:
    start = cursor.scheduled_count
    cursor.scheduled_count += min(cursor.pending_count, max_row_count)
    return Chunk(cursor, start, cursor.scheduled_count, is_sampled=cursor.pending_count == 0)
