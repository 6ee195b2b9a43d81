"""One term of a coordinator, without I/O: events and the time go in, effects come out.

It owns the sessions, the log and the membership. Each group's steps run in a `GroupCore`.
"""

from functools import partial

from splitserve.clock import Clock, IntervalTimer
from splitserve.coordinator import interface as events
from splitserve.coordinator.commit_queue import CommitQueue
from splitserve.coordinator.schedulers.client import GroupFailedError, GroupHandle, GroupTable
from splitserve.coordinator.status import describe_cluster
from splitserve.errors import UserError
from splitserve.membership.administration import change_group, change_worker
from splitserve.membership.cluster_state import ClusterRecord
from splitserve.membership.membership import Membership
from splitserve.protocol import scheduler as group_messages
from splitserve.protocol.session import (
    Accepted,
    ChangeGroup,
    ChangeWorker,
    ChannelMessage,
    ClusterStatus,
    Refused,
    Unsubscribe,
)
from splitserve.protocol.validation import ModelLimits
from splitserve.sessions.admission.controller import Admission
from splitserve.sessions.admission.labelling import PAGE_SIZE, BlockLabeller
from splitserve.sessions.channels import Channel
from splitserve.sessions.table import SessionTable
from splitserve.settings import Settings

REVIEW_INTERVAL_S = 0.1
SESSION_REVIEW_INTERVAL_S = 0.25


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
        placement = record.placement
        clock = self._clock = Clock(monotonic_s)
        commits = self._commits = CommitQueue(clock, effects)
        groups = self.groups = GroupTable(record, vocab_size, settings, clock, effects)
        limits = ModelLimits(vocab_size, placement.topology.context_length)
        self._effects = effects
        self._has_credentials = settings.has_credentials
        self._review_timer = IntervalTimer(clock, REVIEW_INTERVAL_S)
        self._session_timer = IntervalTimer(clock, SESSION_REVIEW_INTERVAL_S)
        self._labeller = BlockLabeller(groups, placement.block_size, clock, effects)
        self.admission = Admission(groups, self._labeller, placement.block_size, settings, clock)
        self.sessions = SessionTable(term, limits, self.admission, commits, clock, effects)
        self.membership = Membership(record, term, groups, settings, commits, clock, effects)

    def handle_event(self, event: events.Event, monotonic_s: float) -> None:
        """Raises `GroupFailedError` if the term cannot continue."""
        self._clock.advance_to(monotonic_s)
        self._dispatch_event(event)
        self._commits.flush_queue()
        self.groups.flush_commands()
        self.sessions.channels.flush_updates()

    def get_status(self) -> ClusterStatus:
        return describe_cluster(self.membership, self.admission, self._commits)

    def _dispatch_event(self, event: events.Event) -> None:
        match event:
            case events.GroupMessage(index, message):
                self._handle_group_message(self.groups[index], message)
            case events.Tick():
                self._handle_tick()
            case events.EntriesCommitted(entry_count):
                self._commits.record_commit(entry_count)
            case events.GatewayMessage(gateway_id, message):
                self._handle_gateway_message(Channel(gateway_id, message.channel), message)
            case events.GatewayDisconnected(gateway_id):
                self.sessions.channels.close_gateway(gateway_id)
            case events.SessionsLoaded(session_ids, sessions):
                for session_id in session_ids:
                    self.sessions.handle_load(session_id, sessions.get(session_id))
            case events.TagsLoaded():
                self._labeller.apply_page(event)
                self.admission.requeue_unlabelled_sequences()
            case events.SessionsExpired(tags):
                self.groups.broadcast_command(group_messages.EraseTags(list(tags)))
            case events.WorkerConnected():
                self.membership.handle_connection(event)
            case events.WorkerDisconnected():
                self.membership.handle_disconnection(event)
            case events.KvPoolReady():
                self.membership.handle_kv_pool(event)
            case events.WeightsProgress(worker_id, missing_bytes):
                self.membership.handle_progress(worker_id, missing_bytes)
            case events.WeightsReady(worker_id):
                self.membership.handle_weights(worker_id)
            case events.GroupExited(index):
                raise GroupFailedError(f"the process of group {index} has exited")

    def _handle_tick(self) -> None:
        if self._review_timer.restart_if_due():
            self.groups.check_processes()
            self.groups.broadcast_command(group_messages.RenewLease(self._commits.lease_s))
            self.membership.reconcile_slots()
            self.admission.evacuate_groups()
            self.admission.expire_holds()
        if self._session_timer.restart_if_due():
            self.sessions.review_sessions()
        self.admission.admit_sequences()
        # After a takeover, the log's reads go first to the sessions that clients are waiting for.
        if self.sessions.loading_count < PAGE_SIZE:
            self._labeller.request_page()

    def _handle_group_message(self, group: GroupHandle, message: group_messages.GroupEvent) -> None:
        match message:
            case group_messages.GroupOutput():
                self.admission.confirm_runs(group, message)
                self.sessions.handle_output(message)
                self.admission.requeue_declined_runs(message.declined_run_ids)
            case group_messages.GroupStatus():
                group.record_status(message)
                self.membership.epochs.append_proposals()
            case group_messages.BlocksAdopted(chain_lengths):
                self._labeller.record_adoption(group, chain_lengths)
                self.admission.requeue_adopted_sequences(group)
            case group_messages.WorkerDefect():
                self.membership.handle_defect(group.index, message)

    def _handle_gateway_message(self, channel: Channel, message: ChannelMessage) -> None:
        if isinstance(message, Unsubscribe):
            self.sessions.close_channel(channel)
        elif isinstance(message, ChangeWorker | ChangeGroup):
            self._handle_change(channel, message)
        else:
            self.sessions.handle_command(channel, message)

    def _handle_change(self, channel: Channel, change: ChangeWorker | ChangeGroup) -> None:
        send_reply = partial(self._effects.send_to_gateway, channel.gateway_id)
        try:
            if isinstance(change, ChangeWorker):
                change_worker(self.membership, change, has_credentials=self._has_credentials)
            else:
                change_group(self.membership, change)
        except UserError as error:
            send_reply(Refused(channel.number, "invalid_request", str(error)))
        else:
            self.membership.epochs.run_after_commit(partial(send_reply, Accepted(channel.number)))
