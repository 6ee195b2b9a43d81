"""The sessions that have a client now. The others are only in the token log.

A gateway sees a session's committed state and nothing else. A new coordinator therefore starts
empty, and loads each session when its gateway subscribes again.
"""

from dataclasses import dataclass
from functools import partial

from splitserve.coordinator.admission import Admission
from splitserve.coordinator.channels import Channel, ChannelTable
from splitserve.coordinator.clock import Clock
from splitserve.coordinator.commit_queue import LOG_OUTAGE, CommitQueue
from splitserve.coordinator.interface import Effects
from splitserve.coordinator.sequence import Sequence, generate_ids
from splitserve.coordinator.validation import ModelLimits, find_request_error
from splitserve.rpc.session_messages import (
    Accepted,
    DeleteSession,
    FinishReason,
    FinishSession,
    GetSession,
    OpenSession,
    SessionCommand,
    SessionSnapshot,
    SessionUpdate,
)
from splitserve.tokenlog.entries import (
    SessionDeleted,
    SessionFinished,
    SessionOpened,
    StoredSession,
    TokenAppended,
)

DETACH_TIMEOUT_S = 1.0  # A session stays loaded this long without a subscriber.
PAUSE_TIMEOUT_S = 3.0  # An answer that waits this long for KV or capacity is reported as paused.


@dataclass(slots=True, eq=False)
class Session:
    committed: StoredSession
    sequence: Sequence  # Runs ahead of `committed`.
    is_ending: bool  # Its finish or deletion is in the log, or on the way there.
    attached_at: float
    progressed_at: float
    is_submitted: bool = False
    snapshot_count: int = 0  # Replies that wait for a commit.
    pause_reason: str | None = None

    @property
    def is_committed(self) -> bool:
        has_all_tokens = len(self.committed.token_ids) == self.sequence.position
        return has_all_tokens and self.is_ending == (self.committed.finish_reason is not None)


class SessionTable:
    def __init__(
        self,
        term: int,
        limits: ModelLimits,
        admission: Admission,
        commits: CommitQueue,
        clock: Clock,
        effects: Effects,
    ) -> None:
        self.channels = ChannelTable(effects)
        self._limits = limits
        self._admission = admission
        self._commits = commits
        self._clock = clock
        self._effects = effects
        self._tags = generate_ids(term)
        self._sessions_by_id: dict[str, Session] = {}
        self._sessions_by_tag: dict[int, Session] = {}
        # Requests for sessions that are being loaded or deleted.
        self._held_requests: dict[str, list[Channel]] = {}

    def is_loaded(self, tag: int) -> bool:
        return tag in self._sessions_by_tag

    def handle_command(self, channel: Channel, command: SessionCommand) -> None:
        self.channels.requests[channel] = command
        session_id = (command.request if isinstance(command, OpenSession) else command).session_id
        if session_id not in self._sessions_by_id and session_id not in self._held_requests:
            self._held_requests[session_id] = []
            self._effects.load_session(session_id)
        self._serve_request(channel, session_id)

    def close_channel(self, channel: Channel) -> None:
        """Stop at once: a gateway also subscribes for requests that it then rejects."""
        tag = self.channels.get_subscribed_tag(channel)
        self.channels.close_channel(channel)
        if tag in self._sessions_by_tag and not self._is_attached(self._sessions_by_tag[tag]):
            self._stop_generating(self._sessions_by_tag[tag])

    def handle_load(self, session_id: str, stored: StoredSession | None) -> None:
        if stored:
            sequence = Sequence(stored.tag, stored.request, stored.token_ids)
            session = self._add_session(stored, sequence)
            if sequence.finish_reason:  # The last coordinator may have stopped between two entries.
                self._finish_session(session, sequence.finish_reason)
        self._release_requests(session_id)

    def handle_token(self, sequence: Sequence) -> None:
        session, token_id = self._sessions_by_tag[sequence.tag], sequence.tokens[-1]
        entry = TokenAppended(sequence.tag, sequence.position, token_id)
        self._commits.append_entry(entry, partial(self._deliver_token, session, token_id))
        if finish_reason := sequence.finish_reason:
            self._finish_session(session, finish_reason)

    def review_sessions(self) -> None:
        """Report pauses, unload sessions without a client and refuse what the log cannot take."""
        for session in list(self._sessions_by_tag.values()):
            if self._is_attached(session):
                session.attached_at = self._clock.now
                if (pause_reason := self._find_pause_reason(session)) != session.pause_reason:
                    session.pause_reason = pause_reason
                    self._publish_update(session, [])
            elif self._clock.now - session.attached_at > DETACH_TIMEOUT_S:
                self._stop_generating(session)
                if session.is_committed:
                    self._remove_session(session)
        if self._commits.is_unavailable:
            for channel, command in list(self.channels.requests.items()):
                if not (isinstance(command, GetSession) and command.subscribe):
                    self.channels.send_refusal(channel, "redundancy_exhausted", LOG_OUTAGE)

    def _is_attached(self, session: Session) -> bool:
        return bool(session.snapshot_count or self.channels.get_subscribers(session.committed.tag))

    def _release_requests(self, session_id: str) -> None:
        for channel in self._held_requests.pop(session_id):
            if channel in self.channels.requests:
                self._serve_request(channel, session_id)

    def _serve_request(self, channel: Channel, session_id: str) -> None:
        if session_id in self._held_requests:
            self._held_requests[session_id].append(channel)
            return
        command, session = self.channels.requests[channel], self._sessions_by_id.get(session_id)
        tenant = (command.request if isinstance(command, OpenSession) else command).tenant
        if session is None and isinstance(command, OpenSession):
            self._open_session(channel, command)
        elif session is None or session.committed.request.tenant != tenant:
            message = f"session {session_id} does not exist"
            self.channels.send_refusal(channel, "session_not_found", message)
        elif isinstance(command, DeleteSession):
            self._delete_session(channel, session)
        elif isinstance(command, FinishSession):
            self._finish_session(session, command.reason)
            self._queue_snapshot(channel, session, subscribe=False)
        elif isinstance(command, GetSession) and not command.subscribe:
            self._queue_snapshot(channel, session, subscribe=False)
        else:
            self._resume_session(channel, session)

    def _open_session(self, channel: Channel, command: OpenSession) -> None:
        request = command.request
        if error := find_request_error(request, self._limits):
            self.channels.send_refusal(channel, "invalid_request", error)
        elif outage := self._admission.describe_outage():
            self.channels.send_refusal(channel, "redundancy_exhausted", outage)
        elif self._admission.is_queue_full(request.tenant):
            self.channels.send_refusal(channel, "capacity_exceeded", "the session queue is full")
        else:
            sequence = Sequence(next(self._tags), request)
            cached_count = self._admission.count_cached_tokens(sequence)
            self._commits.append_entry(SessionOpened(sequence.tag, request, cached_count))
            stored = StoredSession(sequence.tag, request, cached_count, [], None)
            session = self._add_session(stored, sequence)
            self._start_generating(session, is_resumed=False)
            self._queue_snapshot(channel, session, subscribe=True)

    def _resume_session(self, channel: Channel, session: Session) -> None:
        if not session.is_ending and not session.is_submitted:
            # The context length may have been lowered since the session was opened.
            if error := find_request_error(session.committed.request, self._limits):
                self.channels.send_refusal(channel, "invalid_request", error)
                return
            self._start_generating(session, is_resumed=True)
        self._queue_snapshot(channel, session, subscribe=True)

    def _finish_session(self, session: Session, reason: FinishReason) -> None:
        def deliver_finish() -> None:
            session.committed.finish_reason, session.pause_reason = reason, None
            self._publish_update(session, [])

        if not session.is_ending:
            session.is_ending = True
            self._stop_generating(session)
            self._commits.append_entry(
                SessionFinished(session.sequence.tag, reason), deliver_finish
            )

    def _delete_session(self, channel: Channel, session: Session) -> None:
        tag, session_id = session.sequence.tag, session.committed.request.session_id

        def complete_deletion() -> None:
            for subscriber in tuple(self.channels.get_subscribers(tag)):
                message = f"session {session_id} was deleted"
                self.channels.send_refusal(subscriber, "session_not_found", message)
            self._admission.erase_tag(tag)
            self.channels.send_reply(channel, Accepted(channel.number))
            self._release_requests(session_id)

        session.is_ending = True
        self._stop_generating(session)
        self._remove_session(session)
        self._held_requests[session_id] = []
        self._commits.append_entry(SessionDeleted(tag), complete_deletion)

    def _add_session(self, stored: StoredSession, sequence: Sequence) -> Session:
        now = self._clock.now
        session = Session(stored, sequence, stored.finish_reason is not None, now, now)
        self._sessions_by_id[stored.request.session_id] = session
        self._sessions_by_tag[stored.tag] = session
        return session

    def _remove_session(self, session: Session) -> None:
        del self._sessions_by_id[session.committed.request.session_id]
        del self._sessions_by_tag[session.committed.tag]

    def _start_generating(self, session: Session, *, is_resumed: bool) -> None:
        session.is_submitted = True
        session.progressed_at = self._clock.now
        self._admission.submit_sequence(session.sequence, is_resumed=is_resumed)

    def _stop_generating(self, session: Session) -> None:
        if session.is_submitted:
            session.is_submitted = False
            self._admission.withdraw_sequence(session.sequence)

    def _queue_snapshot(self, channel: Channel, session: Session, *, subscribe: bool) -> None:
        def send_snapshot() -> None:
            session.snapshot_count -= 1
            if (command := self.channels.requests.get(channel)) is None:
                return
            stored = session.committed
            token_ids = list(stored.token_ids)
            reasons = (
                stored.finish_reason,
                None if stored.finish_reason else self._find_pause_reason(session),
            )
            if isinstance(command, GetSession) and command.known_tag == stored.tag:
                update = SessionUpdate(channel.number, len(token_ids), token_ids, *reasons)
                self.channels.send_update(channel, update)
            else:
                request, cached_count = stored.request, stored.cached_token_count
                snapshot = SessionSnapshot(
                    channel.number, request, token_ids, cached_count, *reasons, stored.tag
                )
                self.channels.send_reply(channel, snapshot)
            if subscribe and not stored.finish_reason:
                self.channels.add_subscriber(channel, stored.tag)

        session.snapshot_count += 1
        self._commits.run_after_commit(send_snapshot)

    def _deliver_token(self, session: Session, token_id: int) -> None:
        session.committed.token_ids.append(token_id)
        session.progressed_at, session.pause_reason = self._clock.now, None
        self._publish_update(session, [token_id])

    def _publish_update(self, session: Session, token_ids: list[int]) -> None:
        stored = session.committed
        self.channels.publish_update(
            stored.tag, len(stored.token_ids), token_ids, stored.finish_reason, session.pause_reason
        )

    def _find_pause_reason(self, session: Session) -> str | None:
        if self._commits.is_stalled:
            return LOG_OUTAGE
        if not session.is_submitted:
            return None if session.is_ending else "no client is attached"
        if outage := self._admission.describe_outage(session.sequence):
            return outage
        is_stalled = self._clock.now - session.progressed_at > PAUSE_TIMEOUT_S
        if is_stalled and session.committed.token_ids:
            return self._admission.describe_delay(session.sequence)
        return None
