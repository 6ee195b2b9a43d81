"""One term of a coordinator, without I/O: events and the time go in, effects come out."""

from collections import Counter
from functools import partial

from splitserve.coordinator import interface as events
from splitserve.coordinator.admission import Admission
from splitserve.coordinator.channels import Channel
from splitserve.coordinator.clock import Clock, IntervalTimer
from splitserve.coordinator.cluster_state import ClusterRecord
from splitserve.coordinator.commit_queue import LOG_OUTAGE, CommitQueue
from splitserve.coordinator.group import ReplicaGroup
from splitserve.coordinator.membership import Membership
from splitserve.coordinator.replication import Replication
from splitserve.coordinator.sessions import SessionTable
from splitserve.coordinator.settings import Settings
from splitserve.coordinator.status import describe_shards, describe_worker, find_degradations
from splitserve.coordinator.validation import ModelLimits, validate_worker_event
from splitserve.coordinator.verifier import Outcome
from splitserve.errors import UserError
from splitserve.rpc.session_messages import (
    Accepted,
    ChangeWorker,
    ChannelMessage,
    ClusterStatus,
    Refused,
    Unsubscribe,
)
from splitserve.rpc.worker_messages import Report, StepRejected, StepResult

REVIEW_INTERVAL_S = 0.1

COUNTER_NAMES = (
    "steps",
    "scheduled_tokens",
    "recomputed_tokens",
    "reroutes",
    "lost_steps",
    "rejected_steps",
    "stale_replies",
    "fenced_frames",
    "health_changes",
    "disputed_tokens",
    "prefix_cache_queries",
    "prefix_cache_hits",
)


class CoordinatorCore:
    def __init__(
        self,
        record: ClusterRecord,
        term: int,
        vocab_size: int,
        settings: Settings,
        effects: events.Effects,
        monotonic_s: float,
    ) -> None:
        placement = self._placement = record.placement
        clock = self._clock = Clock(monotonic_s)
        self._effects = effects
        self._settings = settings
        self._limits = ModelLimits(vocab_size, placement.topology.context_length)
        self._review_timer = IntervalTimer(clock, REVIEW_INTERVAL_S)
        self._commits = CommitQueue(clock, effects)
        self.counters = Counter(dict.fromkeys(COUNTER_NAMES, 0))
        self.groups = [
            ReplicaGroup(index, term, placement, settings, clock, effects)
            for index in range(placement.topology.group_count)
        ]
        self.admission = Admission(self.groups, settings, clock, self.counters)
        self.sessions = SessionTable(
            term, self._limits, self.admission, self._commits, clock, effects
        )
        self.membership = Membership(
            record, term, self.groups, settings, self._commits, clock, effects
        )

    def handle_event(self, event: events.Event, monotonic_s: float) -> None:
        """Raises `InvalidMessageError` for a `WorkerMessage` that no correct worker sends."""
        self._clock.advance_to(monotonic_s)
        self._dispatch_event(event)
        # Steps go out first: they run ahead of the log, so commit latency does not slow them.
        if not self._commits.is_stalled:
            for group in self.groups:
                group.issue_steps(self.membership.epoch)
        self._commits.flush_queue()
        self.sessions.channels.flush_updates()

    def get_status(self) -> ClusterStatus:
        membership = self.membership
        outage = self.groups[0].outage if all(group.outage for group in self.groups) else None
        if outage and not self.admission.describe_outage():
            outage = "the coordinator is contacting the workers after its election"
        outage = LOG_OUTAGE if self._commits.is_unavailable else outage
        degradations = list(find_degradations(membership, self.groups))
        counters = self.counters.copy()
        for group in self.groups:
            counters.update(group.counters)
        replicas = [replica for group in self.groups for replica in group.replicas.values()]
        status = ClusterStatus(
            state="unavailable" if outage else "degraded" if degradations else "healthy",
            reason=outage or "; ".join(degradations) or None,
            epoch=membership.epoch,
            eviction_count=membership.eviction_count,
            shards=describe_shards(membership),
            workers=[describe_worker(membership, worker) for worker in membership.workers.values()],
            degraded_roles=("worker",) if degradations else (),
            counters=dict(counters),
            gauges={
                "num_requests_running": len(self.admission.running),
                "num_requests_waiting": self.admission.queued_count,
                "kv_cache_usage_perc": sum(g.blocks.usage for g in self.groups) / len(self.groups),
                "device_steps": sum(replica.step_count for replica in replicas),
                "device_overruns": sum(replica.overrun_count for replica in replicas),
            },
        )
        is_log_late = self._commits.is_stalled and not self._commits.is_unavailable
        return status.add_degradation("log", LOG_OUTAGE) if is_log_late else status

    def _dispatch_event(self, event: events.Event) -> None:
        match event:
            case events.WorkerMessage():
                self._handle_worker_message(event)
            case events.Tick():
                self._handle_tick()
            case events.EntriesCommitted(entry_count):
                self._commits.record_commit(entry_count)
            case events.GatewayMessage(gateway_id, message):
                self._handle_gateway_message(Channel(gateway_id, message.channel), message)
            case events.GatewayDisconnected(gateway_id):
                self.sessions.channels.close_gateway(gateway_id)
            case events.SessionLoaded(session_id, session):
                self.sessions.handle_load(session_id, session)
            case events.TagsLoaded(group_index, tags, sessions):
                self.admission.label_blocks(group_index, tags, sessions)
            case events.SessionsExpired(tags):
                for tag in tags:
                    self.admission.erase_tag(tag)
            case events.WorkerConnected():
                self.membership.handle_connection(event)
            case events.WorkerDisconnected():
                self.membership.handle_disconnection(event)
            case events.KvPoolReady(worker_id, graph):
                self.membership.handle_kv_pool(worker_id, graph)
            case events.WeightsReady(worker_id):
                self.membership.handle_weights(worker_id)

    def _handle_tick(self) -> None:
        for group in self.groups:
            group.handle_tick()
        if self._review_timer.restart_if_due():
            self.membership.reconcile_slots()
            self.sessions.review_sessions()
            self.admission.evacuate_groups()
        self.admission.admit_sequences()

    def _handle_worker_message(self, event: events.WorkerMessage) -> None:
        worker_id, message = event.worker_id, event.message
        group = self.membership.get_group(worker_id)
        if group and isinstance(message, Report):
            self.membership.repair_configuration(worker_id, message.configuration_version)
        if group is None or not self.membership.is_current(event):
            self.counters["fenced_frames"] += 1
            return
        placement = self._placement
        validate_worker_event(message, self._limits, placement.block_count, placement.block_size)
        match message:
            case StepResult():
                for sequence, outcome in group.handle_result(worker_id, message):
                    if outcome is Outcome.AGREED:
                        self.sessions.handle_token(sequence)
                    elif outcome is Outcome.DISPUTED:
                        self.admission.restart_sequences([sequence])
            case StepRejected():
                group.handle_rejection(worker_id, message)
            case Report():
                group.handle_report(worker_id, message)
        while group.defects:
            self.membership.handle_defect(*group.defects.popitem())
            if self._settings.replication != Replication.VERIFY:
                # Its output has reached its replicas and all later shards, since an unknown time.
                group.blocks.invalidate_blocks(group.blocks.list_blocks())
                self.admission.restart_sequences(list(group.scheduler.cursors))

    def _handle_gateway_message(self, channel: Channel, message: ChannelMessage) -> None:
        if isinstance(message, Unsubscribe):
            self.sessions.close_channel(channel)
        elif isinstance(message, ChangeWorker):
            send_reply = partial(self._effects.send_to_gateway, channel.gateway_id)
            try:
                self.membership.change_worker(message)
            except UserError as error:
                send_reply(Refused(channel.number, "invalid_request", str(error)))
            else:
                self._commits.run_after_commit(partial(send_reply, Accepted(channel.number)))
        else:
            self.sessions.handle_command(channel, message)
