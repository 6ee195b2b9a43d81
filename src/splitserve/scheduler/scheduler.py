"""Runs a group's sequences.

There is one rule: a sequence's next rows start at the lowest count of computed tokens along its
route. Prefill, decode, failover and the rebuild of a lost shard all follow from it.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

from splitserve.clock import Clock
from splitserve.placement.replication import Replication
from splitserve.protocol.worker import ChainedStep, MaskStatus, Route, Step, StepResult
from splitserve.scheduler.batching.depth import PipelineDepth
from splitserve.scheduler.batching.pipeline import (
    IDLE_TOKEN_BUDGET,
    MAX_DECODE_ROWS,
    PREFILL_AGING_S,
    TOKEN_BUDGET,
    Chunk,
    Cursor,
    PendingOutput,
    Pipeline,
)
from splitserve.scheduler.batching.step_builder import IssuedStep, StepBuilder
from splitserve.scheduler.health.failure_detector import FailureDetector
from splitserve.scheduler.health.isolation import IsolationTable
from splitserve.scheduler.kv.inventory import KvInventory
from splitserve.scheduler.router import Router
from splitserve.scheduler.sequence import Output, Sequence

ROUTE_REVIEW_INTERVAL_S = 0.25
# The workers run for this long without the coordinator, and a new row waits for as long.
# See journal/chained-steps.md.
LOOKAHEAD_S = 0.016
MAX_LOOKAHEAD_SHARE = 0.4  # Of a route's steps in flight.


class Scheduler:
    def __init__(
        self,
        clock: Clock,
        inventory: KvInventory,
        detector: FailureDetector,
        isolation: IsolationTable,
        router: Router,
        replication: Replication,
        depth: PipelineDepth,
        builder: StepBuilder,
        counters: Counter[str],
    ) -> None:
        self.router = router
        # By sequence and lane. The sequence that is longest without a token comes first.
        self.cursors: dict[Sequence, dict[int, Cursor]] = {}
        self.steps: dict[int, IssuedStep] = {}  # Those whose replies are accepted.
        self.failed_sequences: list[Sequence] = []  # They cannot continue; the caller ends them.
        self._clock = clock
        self._inventory = inventory
        self._detector = detector
        self._isolation = isolation
        self._replication = replication
        self._depth = depth
        self._builder = builder
        self._counters = counters
        self._pipelines: dict[Route, Pipeline] = {}
        self._lane_sizes = [0] * len(router.lane_routes)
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
        self._isolation.release_sequence(sequence)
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
            worker_id in route and (pipeline.cursor_count or pipeline.steps)
            for route, pipeline in self._pipelines.items()
        )

    def issue_steps(self, epoch: int) -> Iterator[tuple[int, Step | ChainedStep]]:
        """Yield each new step with the worker that receives it."""
        if self._depth.adjust_if_due() or self._has_load_changed:
            self._share_pipeline_depth()
        is_decoding = any(pipeline.decode_count for pipeline in self._pipelines.values())
        token_budget = TOKEN_BUDGET if is_decoding else IDLE_TOKEN_BUDGET
        for route, pipeline in self._pipelines.items():
            for step in pipeline.take_chained_steps(lambda chained: not chained.sources):
                yield route[0], self._start_step(pipeline, step)
            while pipeline.can_take_batch() or self._anticipate_step(pipeline):
                if pipeline.can_take_batch():
                    yield route[0], self._add_step(pipeline, token_budget, epoch)

    def complete_step(self, result: StepResult) -> Iterator[tuple[Sequence, Output]]:
        """Yield the outputs that are still awaited when they are reached: a mirror may be first."""
        step = self.steps[result.step_id]
        outputs = step.decode_outputs(result)
        del self.steps[result.step_id]
        self._retire_step(step.pipeline, result.step_id, has_result=True)
        step.pipeline.apply_result(result)
        self._inventory.apply_step(step.message.route, step.message.segments)
        unmasked_chunks = step.list_unmasked_chunks(result)
        for index, chunk in unmasked_chunks:
            step.pipeline.repeat_row(chunk, PendingOutput(result.step_id, index))
        first_chunk = step.chunks[0]
        if 0 < first_chunk.cursor.isolated_end <= first_chunk.end:
            self._end_isolation(first_chunk.cursor)
        for chunk, output in outputs:
            if self._is_awaited(chunk):
                yield chunk.cursor.sequence, output
        for index, chunk in unmasked_chunks:
            if self._is_awaited(chunk):
                self._apply_mask_status(chunk.cursor, result.mask_positions[index])

    def abandon_steps(self, step_ids: Iterable[int]) -> None:
        """Ignore these steps' results. Their sequences wait for `reroute_sequences`."""
        for step_id in step_ids:
            self._abandon_step(self.steps[step_id].pipeline, step_id)

    def abandon_worker(self, worker_id: int) -> None:
        """Abandon the steps that cross a worker, and issue no more on those routes."""
        self.abandon_steps([i for i, step in self.steps.items() if worker_id in step.message.route])
        for route, pipeline in self._pipelines.items():
            if worker_id in route:
                for step in pipeline.take_chained_steps(lambda _: True):
                    self._abandon_step(pipeline, step.step_id)
        for cursor in self.list_cursors():
            if cursor.pipeline and worker_id in cursor.pipeline.route:
                self._detach_cursor(cursor)

    def _is_awaited(self, chunk: Chunk) -> bool:
        sequence = chunk.cursor.sequence
        return sequence in self.cursors and chunk.end == len(sequence.tokens)

    def _apply_mask_status(self, cursor: Cursor, status: int) -> None:
        if status == MaskStatus.UNKNOWN:
            cursor.constraint_key = None
        elif status == MaskStatus.FAILED and cursor.sequence not in self.failed_sequences:
            self.failed_sequences.append(cursor.sequence)

    def _end_isolation(self, cursor: Cursor) -> None:
        self._isolation.release_sequence(cursor.sequence)
        cursor.isolated_end = 0
        if cursor.pipeline:
            cursor.pipeline.queue_next_token(cursor)

    def _detach_cursor(self, cursor: Cursor) -> None:
        if cursor.pipeline:
            cursor.pipeline.remove_cursor(cursor)
        self._has_load_changed = True

    def _route_cursor(self, previous: Cursor) -> None:
        sequence, now = previous.sequence, self._clock.now
        computed_counts = self._inventory.count_computed_tokens(sequence.blocks)
        failure_counts = self._isolation.get_failure_counts(sequence)
        route = self.router.find_route(computed_counts, previous.lane, failure_counts)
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
        cursor.isolated_end = self._isolation.get_isolated_end(sequence)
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
                and not any(other.leader for other in self.cursors[cursor.sequence].values())
            ):
                return cursor
        return None

    def _share_pipeline_depth(self) -> None:
        """Divide each worker's steps in flight among the routes that cross it."""
        self._has_load_changed = False
        self._pipelines = {
            route: pipeline
            for route, pipeline in self._pipelines.items()
            if pipeline.cursor_count or pipeline.steps
        }
        loads: Counter[int] = Counter()
        for route, pipeline in self._pipelines.items():
            loads.update(dict.fromkeys(route, pipeline.cursor_count))
        for route, pipeline in self._pipelines.items():
            share = pipeline.cursor_count / max(1, *map(loads.__getitem__, route))
            pipeline.max_step_count = max(round(self._depth.value * share), 1)

    def _anticipate_step(self, pipeline: Pipeline) -> bool:
        step_id = pipeline.find_next_step()
        if step_id is None or (step := self.steps.get(step_id)) is None:
            return False
        share = LOOKAHEAD_S / max(self._detector.step_latency_s, LOOKAHEAD_S / MAX_LOOKAHEAD_SHARE)
        # A row that cannot be chained waits behind every chained step.
        max_count = 1 if pipeline.penalized_count else round(share * pipeline.in_flight_count)
        return (
            step.message.is_chainable
            and len(pipeline.anticipated_step_ids) < max(max_count, 1)
            and pipeline.anticipate_step(step_id, self._inventory.block_size)
        )

    def _add_step(self, pipeline: Pipeline, token_budget: int, epoch: int) -> Step | ChainedStep:
        chunks = pipeline.take_batch(token_budget)
        step = self._builder.build_step(pipeline.route, chunks, epoch)
        row_count = sum(chunk.end - chunk.start for chunk in chunks)
        pipeline.steps[step.step_id] = chunks
        self._detector.track_step(step.step_id, pipeline.route, row_count)
        self._depth.record_step(row_count, len(step.sampling))
        self._counters["steps"] += 1
        self._counters["scheduled_tokens"] += row_count
        if pipeline.anticipated_step_ids:
            return pipeline.chain_step(step)
        return self._start_step(pipeline, step)

    def _start_step(self, pipeline: Pipeline, step: Step) -> Step:
        self.steps[step.step_id] = IssuedStep(step, pipeline, pipeline.steps[step.step_id])
        self._detector.start_step(step.step_id)
        return step

    def _retire_step(self, pipeline: Pipeline, step_id: int, *, has_result: bool) -> list[Cursor]:
        cursors = [chunk.cursor for chunk in pipeline.remove_step(step_id)]
        self._detector.untrack_step(step_id, has_result=has_result)
        if not has_result or any(not c.pipeline and c.sequence in self.cursors for c in cursors):
            self._counters["repeated_steps"] += 1  # Abandoned, or hedged on another route.
        return cursors

    def _abandon_step(self, pipeline: Pipeline, step_id: int) -> None:
        self.steps.pop(step_id, None)
        for cursor in self._retire_step(pipeline, step_id, has_result=False):
            self._detach_cursor(cursor)
        for step in pipeline.take_chained_steps(lambda chained: step_id in chained.sources):
            self._abandon_step(pipeline, step.step_id)
