"""Runs a group's sequences.

There is one rule: a sequence's next rows start at the lowest count of computed tokens along its
route. Prefill, decode, failover and the rebuild of a lost shard all follow from it.
"""

import itertools
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from splitserve.coordinator.clock import Clock
from splitserve.coordinator.failure_detector import FailureDetector
from splitserve.coordinator.interface import Route
from splitserve.coordinator.inventory import KvInventory
from splitserve.coordinator.pipeline import (
    IDLE_TOKEN_BUDGET,
    MAX_DECODE_ROWS,
    PREFILL_AGING_S,
    TOKEN_BUDGET,
    Chunk,
    Cursor,
    Pipeline,
)
from splitserve.coordinator.pipeline_depth import PipelineDepth
from splitserve.coordinator.replication import Replication
from splitserve.coordinator.router import Router
from splitserve.coordinator.sampling_encoder import encode_sampling_delta
from splitserve.coordinator.sequence import Output, Sequence
from splitserve.coordinator.validation import InvalidMessageError
from splitserve.rpc.worker_messages import SEGMENT, Step, StepResult, pack_records

ROUTE_REVIEW_INTERVAL_S = 0.25


@dataclass(slots=True)
class IssuedStep:
    message: Step
    pipeline: Pipeline
    chunks: list[Chunk]
    logprob_sizes: dict[int, int]  # By output index, for the outputs that have log probabilities.


class Scheduler:
    def __init__(
        self,
        clock: Clock,
        inventory: KvInventory,
        detector: FailureDetector,
        router: Router,
        replication: Replication,
        depth: PipelineDepth,
        counters: Counter[str],
    ) -> None:
        self.router = router
        # By sequence and lane. The sequence that is longest without a token comes first.
        self.cursors: dict[Sequence, dict[int, Cursor]] = {}
        self.steps: dict[int, IssuedStep] = {}
        self._clock = clock
        self._inventory = inventory
        self._detector = detector
        self._replication = replication
        self._depth = depth
        self._counters = counters
        self._pipelines: dict[Route, Pipeline] = {}
        self._lane_sizes = [0] * len(router.lane_routes)
        self._step_ids = itertools.count(1)
        self._has_load_changed = False

    def list_cursors(self) -> list[Cursor]:
        return [cursor for cursors in self.cursors.values() for cursor in cursors.values()]

    def is_prefilling(self, sequence: Sequence) -> bool:
        cursors = self.cursors.get(sequence, {}).values()
        return any(cursor.is_prefilling or cursor.leader for cursor in cursors)

    def add_sequence(self, sequence: Sequence) -> None:
        self.cursors[sequence] = {}
        for lane in self._replication.choose_lanes(self._lane_sizes):
            self._lane_sizes[lane] += 1
            self._route_cursor(Cursor(sequence, lane))

    def remove_sequence(self, sequence: Sequence) -> None:
        for cursor in self.cursors.pop(sequence).values():
            self._lane_sizes[cursor.lane] -= 1
            self._detach_cursor(cursor)

    def continue_sequence(self, sequence: Sequence) -> None:
        """Queue the token just appended to `sequence`, back in its own lane if that is possible."""
        cursors = self.cursors[sequence] = self.cursors.pop(sequence)
        for cursor in cursors.values():
            if pipeline := cursor.pipeline:
                pipeline.queue_next_token(cursor)
                is_review_due = self._clock.now - cursor.reviewed_at > ROUTE_REVIEW_INTERVAL_S
                if is_review_due and pipeline.route != self.router.lane_routes[cursor.lane]:
                    self._route_cursor(cursor)

    def reroute_sequences(self) -> None:
        """Move sequences off suspect routes. Their steps stay valid, and the first result wins."""
        avoided = {route for route in self._pipelines if self.router.get_penalty(route)}
        for cursor in self.list_cursors():
            if cursor.pipeline is None or cursor.is_prefilling or cursor.pipeline.route in avoided:
                self._route_cursor(cursor)

    def resume_followers(self) -> None:
        for cursor in self.list_cursors():
            if (leader := cursor.leader) and not (leader.pipeline and leader.is_prefilling):
                self._route_cursor(cursor)

    def uses_worker(self, worker_id: int) -> bool:
        return any(
            worker_id in route and (pipeline.cursor_count or pipeline.step_count)
            for route, pipeline in self._pipelines.items()
        )

    def issue_steps(self, epoch: int) -> list[Step]:
        if self._depth.adjust_if_due() or self._has_load_changed:
            self._share_pipeline_depth()
        steps = []
        for pipeline in self._pipelines.values():
            while pipeline.can_issue_step():
                is_decoding = any(other.decode_count for other in self._pipelines.values())
                chunks = pipeline.take_batch(TOKEN_BUDGET if is_decoding else IDLE_TOKEN_BUDGET)
                steps.append(self._issue_step(pipeline, chunks, epoch))
        return steps

    def complete_step(self, result: StepResult) -> Iterator[tuple[Sequence, Output]]:
        """Yield the outputs that are still awaited when they are reached: a twin may be first."""
        chunks = [chunk for chunk in self.steps[result.step_id].chunks if chunk.is_sampled]
        token_ids, trace = array("i", result.outputs), array("Q", result.trace or b"")
        if len(token_ids) != len(chunks):
            raise InvalidMessageError(f"{len(token_ids)} outputs, expected {len(chunks)}")
        logprobs = _split_logprobs(result.logprobs or b"", self.steps[result.step_id].logprob_sizes)
        step = self._retire_step(result.step_id, has_result=True).message
        self._inventory.apply_step(step.route, step.segments)
        for index, (cursor, _, end, _) in enumerate(chunks):
            if cursor.sequence in self.cursors and end == len(cursor.sequence.tokens):
                digests = tuple(trace[index :: len(chunks)])
                output = Output(token_ids[index], cursor.lane, step.route, digests)
                if index in logprobs:
                    output = output._replace(logprobs=logprobs[index])
                yield cursor.sequence, output

    def abandon_steps(self, step_ids: Iterable[int]) -> None:
        """Ignore these steps' results. Their sequences wait for `reroute_sequences`."""
        for step_id in step_ids:
            for chunk in self._retire_step(step_id, has_result=False).chunks:
                self._detach_cursor(chunk.cursor)

    def abandon_worker(self, worker_id: int) -> None:
        """Abandon the steps that cross a worker, and issue no more on those routes."""
        self.abandon_steps([i for i, step in self.steps.items() if worker_id in step.message.route])
        for cursor in self.list_cursors():
            if cursor.pipeline and worker_id in cursor.pipeline.route:
                self._detach_cursor(cursor)

    def _detach_cursor(self, cursor: Cursor) -> None:
        if cursor.pipeline:
            cursor.pipeline.remove_cursor(cursor)
        self._has_load_changed = True

    def _route_cursor(self, previous: Cursor) -> None:
        sequence, now = previous.sequence, self._clock.now
        computed_counts = self._inventory.count_computed_tokens(sequence.blocks)
        route = self.router.find_route(computed_counts, previous.lane)
        previous.reviewed_at = now
        if previous.pipeline and previous.pipeline.route == route:
            return
        self._detach_cursor(previous)
        cursor = Cursor(sequence, previous.lane, reviewed_at=now)
        self.cursors[sequence][cursor.lane] = cursor
        cursor.scheduled_count = previous.scheduled_count
        if route is None:
            return
        # The last token runs even if its KV exists, because its logits are not stored.
        start = min(len(sequence.tokens) - 1, *map(computed_counts.__getitem__, route))
        cursor.leader = self._find_leader(sequence, start)
        if cursor.leader:
            return
        if previous.scheduled_count:
            self._counters["reroutes"] += 1
            self._counters["recomputed_tokens"] += max(previous.scheduled_count - start, 0)
        cursor.first_position = cursor.scheduled_count = start
        cursor.is_prefilling = cursor.pending_count > MAX_DECODE_ROWS
        # An answer that needs only a short repair must not wait behind a backlog of prompts.
        is_repair = sequence.position and cursor.pending_count <= 2 * self._inventory.block_size
        cursor.priority = (0 if is_repair else now) + cursor.pending_count * PREFILL_AGING_S
        if route not in self._pipelines:
            self._pipelines[route] = Pipeline(route)
        self._pipelines[route].add_cursor(cursor)

    def _find_leader(self, sequence: Sequence, start: int) -> Cursor | None:
        """Return another sequence's cursor that is already computing the block at `start`."""
        depth = start // self._inventory.block_size
        block = sequence.blocks[depth]
        if block.reference_count == 1:
            return None
        for cursor in self.list_cursors():
            if (
                cursor.is_prefilling
                and cursor.pipeline
                and cursor.first_position // self._inventory.block_size <= depth
                and cursor.sequence is not sequence
                and cursor.sequence.blocks[depth : depth + 1] == [block]
                # Mirrored sequences could otherwise wait for each other.
                and not any(twin.leader for twin in self.cursors[cursor.sequence].values())
            ):
                return cursor
        return None

    def _share_pipeline_depth(self) -> None:
        """Divide each worker's steps in flight among the routes that cross it."""
        self._has_load_changed = False
        self._pipelines = {
            route: pipeline
            for route, pipeline in self._pipelines.items()
            if pipeline.cursor_count or pipeline.step_count
        }
        loads: Counter[int] = Counter()
        for route, pipeline in self._pipelines.items():
            loads.update(dict.fromkeys(route, pipeline.cursor_count))
        for route, pipeline in self._pipelines.items():
            share = pipeline.cursor_count / max(1, *map(loads.__getitem__, route))
            pipeline.max_step_count = max(round(self._depth.value * share), 1)

    def _issue_step(self, pipeline: Pipeline, chunks: list[Chunk], epoch: int) -> Step:
        block_size = self._inventory.block_size
        headers, segments, sampling, inputs = [], [], [], array("i")
        logprob_sizes = {}
        for cursor, position, end, is_sampled in chunks:
            sequence = cursor.sequence
            inputs += sequence.tokens[position:end]
            if is_sampled:
                is_long = sequence.has_long_sampling
                sampling.append(encode_sampling_delta(cursor) if is_long else sequence.sampling)
                if sequence.logprob_bytes:
                    logprob_sizes[len(sampling) - 1] = sequence.logprob_bytes
            while position < end:
                depth, offset = divmod(position, block_size)
                header = sequence.blocks[depth].header
                if offset == 0:
                    headers.append(header)
                row_count = min(end - position, block_size - offset)
                has_output = is_sampled and position + row_count == end
                segments.append((header.block, header.generation, position, row_count, has_output))
                position += row_count
        step_id = next(self._step_ids)
        trace = b"" if self._replication == Replication.VERIFY else None
        route, packed = pipeline.route, pack_records(segments, SEGMENT)
        message = Step(step_id, epoch, route, headers, packed, sampling, inputs.tobytes(), trace)
        self.steps[step_id] = IssuedStep(message, pipeline, chunks, logprob_sizes)
        pipeline.step_count += 1
        self._detector.track_step(step_id, pipeline.route, len(inputs))
        self._depth.record_step(len(inputs), len(sampling))
        self._counters["steps"] += 1
        self._counters["scheduled_tokens"] += len(inputs)
        return message

    def _retire_step(self, step_id: int, *, has_result: bool) -> IssuedStep:
        step = self.steps.pop(step_id)
        step.pipeline.step_count -= 1
        self._detector.untrack_step(step_id, has_result=has_result)
        cursors = (chunk.cursor for chunk in step.chunks)
        if not has_result or any(not c.pipeline and c.sequence in self.cursors for c in cursors):
            self._counters["repeated_steps"] += 1  # Abandoned, or hedged on another route.
        return step


def _split_logprobs(data: bytes, sizes: dict[int, int]) -> dict[int, bytes]:
    logprobs, offset = {}, 0
    for index, size in sizes.items():
        logprobs[index] = data[offset : offset + size]
        offset += size
    if offset != len(data):
        raise InvalidMessageError(f"logprobs has {len(data)} bytes, expected {offset}")
    return logprobs
