"""One group's process, without I/O: it drives a `ReplicaGroup` and reports to the coordinator.

A step's result leads to the next step here. The coordinator gets the tokens in batches.
"""

import logging

from splitserve.clock import Clock, IntervalTimer
from splitserve.protocol import scheduler as messages
from splitserve.protocol.validation import ModelLimits, validate_logprobs, validate_worker_event
from splitserve.protocol.worker import Report, StepRejected, StepResult
from splitserve.rpc.frame import Envelope
from splitserve.scheduler.group import ReplicaGroup
from splitserve.scheduler.interface import GroupEffects
from splitserve.scheduler.kv.prefix_index import PrefixMatch
from splitserve.scheduler.members import GroupMembers
from splitserve.scheduler.sequence import Sequence
from splitserve.scheduler.status import describe_group
from splitserve.scheduler.verifier import Outcome

logger = logging.getLogger(__name__)

STATUS_INTERVAL_S = 0.1
OUTPUTS_PER_SECOND = 600  # From all groups together: each message wakes the coordinator.


class GroupCore:
    def __init__(
        self,
        start: messages.StartGroup,
        generation_offset: int,
        effects: GroupEffects,
        monotonic_s: float,
    ) -> None:
        """`generation_offset` has `GENERATION_OFFSET_BITS` random bits."""
        placement = self._placement = start.placement
        clock = self._clock = Clock(monotonic_s)
        self.group = ReplicaGroup(start, generation_offset, clock, effects)
        self.members = GroupMembers(self.group, effects)
        self._effects = effects
        self._limits = ModelLimits(start.vocab_size, placement.topology.context_length)
        self._sequences: dict[int, Sequence] = {}  # By assignment id.
        self._assignment_ids: dict[Sequence, int] = {}
        self._lease_end = 0.0
        self._output = messages.GroupOutput()
        self._is_output_urgent = False
        self._output_timer = IntervalTimer(
            clock, placement.topology.group_count / OUTPUTS_PER_SECOND
        )
        self._status_timer = IntervalTimer(clock, STATUS_INTERVAL_S)
        self._reported_state: object = None

    def handle_commands(self, batch: messages.CommandBatch, monotonic_s: float) -> None:
        self._clock.advance_to(monotonic_s)
        for command in batch.commands:
            self._apply_command(command)
        self._finish_event()

    def handle_connection(self, worker_id: int, monotonic_s: float) -> None:
        self._clock.advance_to(monotonic_s)
        self.members.handle_connection(worker_id)

    def handle_disconnection(self, worker_id: int, reason: str, monotonic_s: float) -> None:
        self._clock.advance_to(monotonic_s)
        self.members.handle_disconnection(worker_id, reason)

    def handle_worker_message(self, worker_id: int, envelope: Envelope, monotonic_s: float) -> None:
        """Raises `InvalidMessageError` for a message that no correct worker sends."""
        self._clock.advance_to(monotonic_s)
        group, placement, message = self.group, self._placement, envelope.message
        if isinstance(message, Report):
            self.members.repair_configuration(worker_id, message.configuration_version)
        if not self.members.is_current(worker_id, envelope):
            group.counters["fenced_frames"] += 1
            return
        validate_worker_event(message, self._limits, placement.block_count, placement.block_size)
        match message:
            case StepResult():
                self._handle_result(worker_id, message)
            case StepRejected():
                group.handle_rejection(worker_id, message)
            case Report():
                if message.headers and group.blocks.has_conflict(message.headers):
                    self._invalidate_kv()  # The worker could not tell its KV from the group's.
                group.handle_report(worker_id, message)
        while group.failed_sequences:
            sequence = group.failed_sequences.pop()
            logger.error("session %s ends: all of its steps fail", sequence.request.session_id)
            self._report_failure(self._remove_sequence(sequence))
        while group.defects:
            defective_id, defect = group.defects.popitem()
            if role := self.members.roles.get(defective_id):
                self._handle_defect(defective_id, role.attachment.incarnation, defect)
        self._finish_event()

    def handle_tick(self, monotonic_s: float) -> None:
        self._clock.advance_to(monotonic_s)
        self.group.handle_tick(has_lease=self._clock.now < self._lease_end)
        self._finish_event()
        output = self._output
        has_pool_changed = output.available_block_count != self.group.blocks.available_count
        if (output.token_ids or has_pool_changed) and self._output_timer.restart_if_due():
            self._send_output()
        state = self.members.change_count, self.group.scheduler.router
        if self._status_timer.restart_if_due() or state != self._reported_state:
            self._reported_state = state
            self._effects.send_to_coordinator(describe_group(self.group, self.members))

    def _apply_command(self, command: messages.GroupCommand) -> None:
        match command:
            case messages.StartSequence(assignment_id, tag, request, token_ids):
                try:
                    new_sequence = Sequence(tag, request, token_ids)
                except Exception:  # This interprets the request, and changes no shared state.
                    logger.exception("session %s cannot start", request.session_id)
                    self._report_failure(assignment_id)
                else:
                    self._start_sequence(assignment_id, new_sequence)
            case messages.StopSequence(assignment_id):
                if sequence := self._sequences.get(assignment_id):
                    self._remove_sequence(sequence)
            case messages.RenewLease(duration_s):
                self._lease_end = self._clock.now + duration_s
            case messages.LabelBlocks(tag, request, token_ids):
                self.group.blocks.label_blocks(Sequence(tag, request, token_ids))
            case messages.EraseTags(tags):
                for tag in tags:
                    self.group.blocks.erase_tag(tag)
            case messages.WorkerDefect(worker_id, incarnation, defect):
                self._handle_defect(worker_id, incarnation, defect)
            case _:
                self.members.apply_change(command)
                # Accepted tokens must reach the log before the epoch that fences their worker.
                self._is_output_urgent = True

    def _handle_defect(self, worker_id: int, incarnation: int, defect: str) -> None:
        if self.members.fence_defective(worker_id, incarnation):
            # Its output has reached its replicas and all later shards, since an unknown time.
            # Even `Replication.VERIFY` compares only the steps that yield a token.
            self._invalidate_kv()
        min_valid = self.group.blocks.generations.min_valid
        report = messages.WorkerDefect(worker_id, incarnation, defect, min_valid)
        self._effects.send_to_coordinator(report)

    def _invalidate_kv(self) -> None:
        self.group.blocks.invalidate_all_blocks()
        self._restart_sequences(list(self.group.scheduler.cursors))

    def _finish_event(self) -> None:
        self.group.send_block_changes()
        if self._clock.now < self._lease_end:
            self.group.issue_steps(self.members.epoch)
        if self._is_output_urgent:
            self._send_output()

    def _send_output(self) -> None:
        available_count = self._output.available_block_count = self.group.blocks.available_count
        self._effects.send_to_coordinator(self._output)
        self._output, self._is_output_urgent = messages.GroupOutput(available_count), False

    def _handle_result(self, worker_id: int, result: StepResult) -> None:
        if result.logprobs and (step := self.group.scheduler.steps.get(result.step_id)):
            validate_logprobs(result.logprobs, step.list_logprob_sizes(), self._limits)
        output = self._output
        for sequence, outcome in self.group.handle_result(worker_id, result):
            if outcome is Outcome.AGREED:
                assignment_id = self._assignment_ids[sequence]
                if sequence.logprob_bytes:
                    output.logprobs[len(output.token_ids)] = sequence.last_logprobs
                output.add_token(
                    assignment_id, sequence.tag, sequence.position, sequence.tokens[-1]
                )
                if finish_reason := sequence.finish_reason:
                    output.finish_reasons[assignment_id] = finish_reason
                    self._remove_sequence(sequence)
            elif outcome is Outcome.DISPUTED:
                self._restart_sequences([sequence])

    def _start_sequence(self, assignment_id: int, sequence: Sequence) -> None:
        group = self.group
        group.blocks.label_blocks(sequence)
        if sequence.disputed_outputs:  # Other cached blocks may be damaged too.
            match = PrefixMatch([], None, 0)
        else:
            match = group.blocks.index.match_prefix(sequence)
        self._is_output_urgent = True  # The client's response waits for it.
        if not group.blocks.can_allocate(sequence, match):
            self._output.declined_assignment_ids.append(assignment_id)
            return
        group.add_sequence(sequence, match)
        self._sequences[assignment_id], self._assignment_ids[sequence] = sequence, assignment_id
        self._output.cached_counts[assignment_id] = match.length
        group.counters["prefix_cache_queries"] += len(sequence.tokens)
        group.counters["prefix_cache_hits"] += match.length

    def _report_failure(self, assignment_id: int) -> None:
        self._output.finish_reasons[assignment_id] = "error"
        self._is_output_urgent = True

    def _remove_sequence(self, sequence: Sequence) -> int:
        """Return its assignment id."""
        self.group.remove_sequence(sequence)
        assignment_id = self._assignment_ids.pop(sequence)
        del self._sequences[assignment_id]
        return assignment_id

    def _restart_sequences(self, sequences: list[Sequence]) -> None:
        """Give running sequences new blocks in place of invalidated ones."""
        assignment_ids = list(map(self._remove_sequence, sequences))
        for assignment_id, sequence in zip(assignment_ids, sequences, strict=True):
            sequence.lane_outputs.clear()
            self._start_sequence(assignment_id, sequence)
