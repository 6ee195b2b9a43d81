"""The sessions that have a client now. The others are only in the token log.

A gateway sees a session's committed state and nothing else. A new coordinator therefore starts
empty, and loads each session when its gateway subscribes again.
"""

from array import array
from dataclasses import dataclass, field
from functools import partial

from splitserve.clock import Clock
from splitserve.coordinator.commit_queue import LOG_OUTAGE, CommitQueue
from splitserve.coordinator.interface import Effects
from splitserve.protocol.ids import generate_ids
from splitserve.protocol.scheduler import GroupOutput
from splitserve.protocol.session import (
    LOGPROB_PAGE_SIZE,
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
from splitserve.protocol.validation import ModelLimits, find_request_error
from splitserve.scheduler.sequence import Sequence
from splitserve.sessions.admission.controller import Admission
from splitserve.sessions.channels import Channel, ChannelTable
from splitserve.tokenlog.entries import (
    SessionDeleted,
    SessionFinished,
    SessionOpened,
    StoredSession,
    TokensAppended,
)

DETACH_TIMEOUT_S = 1.0  # A session stays loaded this long without a subscriber.
PAUSE_TIMEOUT_S = 3.0  # An answer that waits this long for KV or capacity is reported as paused.
QUEUE_FULL = "the session queue is full"


@dataclass(slots=True, eq=False)
class Session:
    sequence: Sequence  # Runs ahead of the log.
    cached_token_count: int
    finish_reason: FinishReason | None  # Set once it is committed.
    is_ending: bool  # Its finish or deletion is in the log, or on the way there.
    attached_at: float
    progressed_at: float
    is_submitted: bool = False
    # Set until the session is logged, which waits for its group to report the cached prefix.
    opening_channel: Channel | None = None
    snapshot_count: int = 0  # Replies that wait for a commit.
    pause_reason: str | None = None
    reviewed_position: int = 0
    logprobs: bytearray = field(default_factory=bytearray)  # Of all of `sequence`'s answer.

    def copy_logprobs(self, start_position: int, end_position: int) -> bytearray:
        size = self.sequence.logprob_bytes
        return self.logprobs[start_position * size : end_position * size]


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
        # By tag, so that the work for a token touches no `Session`: at 2,000 sessions, each object
        # on that path is a CPU cache miss.
        self._tokens: dict[int, array[int]] = {}  # `Sequence.tokens`.
        self._positions: dict[int, int] = {}  # Committed.
        # Requests for sessions that are being loaded or deleted.
        self._held_requests: dict[str, list[Channel]] = {}
        self._deferred_ids: list[str] = []  # New sessions that are held during a new outage.

    @property
    def loading_count(self) -> int:
        return len(self._held_requests)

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
            self._admission.hold_capacity(self._sessions_by_tag[tag].sequence)
            self._stop_generating(self._sessions_by_tag[tag])

    def handle_load(self, session_id: str, stored: StoredSession | None) -> None:
        if stored:
            sequence = Sequence(stored.tag, stored.request, stored.token_ids)
            session = self._add_session(sequence, stored.cached_token_count, stored.finish_reason)
            session.logprobs += stored.logprobs
            if sequence.finish_reason:  # The last coordinator may have stopped between two entries.
                self._finish_session(session, sequence.finish_reason)
        self._release_requests(session_id)

    def handle_output(self, output: GroupOutput) -> None:
        runs, sessions = self._admission.runs_by_id, self._sessions_by_tag
        for run_id, cached_count in output.cached_counts.items():
            if run := runs.get(run_id):
                self._log_opening(sessions[run.sequence.tag], cached_count)
        for run_id in output.declined_run_ids:
            if run := runs.get(run_id):
                self._log_opening(sessions[run.sequence.tag])
        if output.token_ids:
            entry = TokensAppended(output.tags, output.positions, output.token_ids, output.logprobs)
            entry = entry.select_rows(list(map(runs.__contains__, output.run_ids)))
            for tag, token_id in zip(entry.tags, entry.token_ids, strict=True):
                self._tokens[tag].append(token_id)
            for row, logprobs in entry.logprobs.items():
                sessions[entry.tags[row]].logprobs += logprobs
            self._commits.append_entry(entry, partial(self._deliver_tokens, entry))
        for run_id, reason in output.finish_reasons.items():
            if run := runs.get(run_id):
                self._log_opening(sessions[run.sequence.tag])
                self._finish_session(sessions[run.sequence.tag], reason)

    def review_sessions(self) -> None:
        """Report pauses, unload sessions without a client and refuse what the log cannot take."""
        for tag, session in list(self._sessions_by_tag.items()):
            if (position := self._positions[tag]) != session.reviewed_position:
                session.reviewed_position, session.progressed_at = position, self._clock.now
                session.pause_reason = None  # Each token tells its subscribers so.
            if self._is_attached(session):
                session.attached_at = self._clock.now
                if (pause_reason := self._find_pause_reason(session)) != session.pause_reason:
                    session.pause_reason = pause_reason
                    self._publish_status(session)
            elif self._clock.now - session.attached_at > DETACH_TIMEOUT_S:
                self._stop_generating(session)
                is_finish_pending = session.is_ending and session.finish_reason is None
                if position == session.sequence.position and not is_finish_pending:
                    self._remove_session(session)
                    del self._positions[tag]
        deferred_ids, self._deferred_ids = self._deferred_ids, []
        for session_id in deferred_ids:
            self._release_requests(session_id)
        if self._commits.is_unavailable:
            for channel, command in list(self.channels.requests.items()):
                if not (isinstance(command, GetSession) and command.subscribe):
                    self.channels.send_refusal(channel, "redundancy_exhausted", LOG_OUTAGE)

    def _is_attached(self, session: Session) -> bool:
        is_replying = session.snapshot_count or session.opening_channel
        return bool(is_replying or self.channels.get_subscribers(session.sequence.tag))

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
        if session:
            self._log_opening(session)
        if session is None and isinstance(command, OpenSession):
            self._open_session(channel, command)
        elif session is None or session.sequence.request.tenant != tenant:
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
            if self._admission.is_outage_new:
                self._held_requests[request.session_id] = [channel]
                self._deferred_ids.append(request.session_id)
            else:
                self.channels.send_refusal(channel, "redundancy_exhausted", outage)
        elif self._admission.is_queue_full(request.tenant):
            self.channels.send_refusal(channel, "capacity_exceeded", QUEUE_FULL)
        elif refusal := self._effects.reserve_log_space(request):
            self.channels.send_refusal(channel, "capacity_exceeded", refusal)
        else:
            sequence = Sequence(next(self._tags), request)
            session = self._add_session(sequence, 0, None)
            session.opening_channel = channel
            self._start_generating(session, has_priority=False)
            if sequence not in self._admission.running:
                self._log_opening(session)

    def _log_opening(self, session: Session, cached_count: int | None = None) -> None:
        """Log a new session once. Without `cached_count`, no group has started it yet."""
        if channel := session.opening_channel:
            if cached_count is None:
                cached_count = self._admission.estimate_cached_tokens(session.sequence)
            sequence = session.sequence
            session.opening_channel, session.cached_token_count = None, cached_count
            self._commits.append_entry(SessionOpened(sequence.tag, sequence.request, cached_count))
            self._queue_snapshot(channel, session, subscribe=True)

    def _resume_session(self, channel: Channel, session: Session) -> None:
        if not session.is_ending and not session.is_submitted:
            # The context length may have been lowered since the session was opened.
            if error := find_request_error(session.sequence.request, self._limits):
                self.channels.send_refusal(channel, "invalid_request", error)
                return
            command, sequence = self.channels.requests[channel], session.sequence
            # An open stream has passed the queue limit before, under an earlier coordinator.
            is_stream_open = isinstance(command, GetSession) and command.known_tag == sequence.tag
            has_priority = self._admission.is_interrupted(sequence, is_stream_open=is_stream_open)
            is_exempt = is_stream_open or has_priority
            if not is_exempt and self._admission.is_queue_full(sequence.tenant):
                self.channels.send_refusal(channel, "capacity_exceeded", QUEUE_FULL)
                return
            self._start_generating(session, has_priority=has_priority)
        self._queue_snapshot(channel, session, subscribe=True)

    def _finish_session(self, session: Session, reason: FinishReason) -> None:
        def deliver_finish() -> None:
            session.finish_reason, session.pause_reason = reason, None
            self._publish_status(session)

        if not session.is_ending:
            session.is_ending = True
            self._stop_generating(session)
            self._commits.append_entry(
                SessionFinished(session.sequence.tag, reason), deliver_finish
            )

    def _delete_session(self, channel: Channel, session: Session) -> None:
        tag, session_id = session.sequence.tag, session.sequence.request.session_id

        def complete_deletion() -> None:
            for subscriber in tuple(self.channels.get_subscribers(tag)):
                message = f"session {session_id} was deleted"
                self.channels.send_refusal(subscriber, "session_not_found", message)
            del self._positions[tag]
            self._admission.erase_tag(tag)
            self.channels.send_reply(channel, Accepted(channel.number))
            self._release_requests(session_id)

        session.is_ending = True
        self._stop_generating(session)
        self._remove_session(session)
        self._held_requests[session_id] = []
        self._commits.append_entry(SessionDeleted(tag), complete_deletion)

    def _add_session(
        self, sequence: Sequence, cached_count: int, finish_reason: FinishReason | None
    ) -> Session:
        now, tag = self._clock.now, sequence.tag
        session = Session(sequence, cached_count, finish_reason, bool(finish_reason), now, now)
        self._sessions_by_id[sequence.request.session_id] = self._sessions_by_tag[tag] = session
        self._tokens[tag], self._positions[tag] = sequence.tokens, sequence.position
        return session

    def _remove_session(self, session: Session) -> None:
        """The caller deletes the position, once no commit can refer to it."""
        del self._sessions_by_id[session.sequence.request.session_id]
        del self._sessions_by_tag[session.sequence.tag], self._tokens[session.sequence.tag]

    def _start_generating(self, session: Session, *, has_priority: bool) -> None:
        session.is_submitted = True
        session.progressed_at = self._clock.now
        self._admission.submit_sequence(session.sequence, has_priority=has_priority)

    def _stop_generating(self, session: Session) -> None:
        if session.is_submitted:
            session.is_submitted = False
            self._admission.withdraw_sequence(session.sequence)

    def _queue_snapshot(self, channel: Channel, session: Session, *, subscribe: bool) -> None:
        def send_snapshot() -> None:
            session.snapshot_count -= 1
            if command := self.channels.requests.get(channel):
                self._send_page(channel, command, session, subscribe=subscribe)

        session.snapshot_count += 1
        self._commits.run_after_commit(send_snapshot)

    def _send_page(
        self, channel: Channel, command: SessionCommand, session: Session, *, subscribe: bool
    ) -> None:
        """Reply with the committed state, up to `LOGPROB_PAGE_SIZE` beyond the gateway's copy."""
        sequence = session.sequence
        tag, start = sequence.tag, sequence.prompt_length
        is_known, known_position = False, 0
        if isinstance(command, GetSession) and command.known_tag == tag:
            is_known, known_position = True, command.known_position
        position, logprobs = self._positions[tag], bytearray()
        if subscribe and sequence.logprob_bytes:
            position = min(position, known_position + LOGPROB_PAGE_SIZE // sequence.logprob_bytes)
            logprobs = session.copy_logprobs(known_position, position)
        if is_partial := position < self._positions[tag]:
            session.attached_at = self._clock.now  # It stays loaded for the next page.
        token_ids = sequence.tokens[start : start + position].tolist()
        finish_reason = None if is_partial else session.finish_reason
        reasons = finish_reason, None if finish_reason else self._find_pause_reason(session)
        if is_known:
            update = SessionUpdate(
                channel.number, position, token_ids, *reasons, bytes(logprobs) or None, is_partial
            )
            self.channels.send_update(channel, update)
        else:
            fields = sequence.request, token_ids, session.cached_token_count
            snapshot = SessionSnapshot(channel.number, *fields, *reasons, tag, logprobs, is_partial)
            self.channels.send_reply(channel, snapshot)
        if subscribe and not finish_reason and not is_partial:
            self.channels.add_subscriber(channel, tag)

    def _deliver_tokens(self, entry: TokensAppended) -> None:
        self._positions.update(zip(entry.tags, entry.positions, strict=True))
        self.channels.publish_tokens(entry)

    def _publish_status(self, session: Session) -> None:
        tag = session.sequence.tag
        self.channels.publish_status(
            tag, self._positions[tag], session.finish_reason, session.pause_reason
        )

    def _find_pause_reason(self, session: Session) -> str | None:
        if self._commits.is_stalled:
            return LOG_OUTAGE
        if not session.is_submitted:
            return None if session.is_ending else "no client is attached"
        if outage := self._admission.describe_outage(session.sequence):
            return outage
        is_stalled = self._clock.now - session.progressed_at > PAUSE_TIMEOUT_S
        if is_stalled and session.sequence.position:
            is_running = session.sequence in self._admission.running
            return (
                "rebuilding KV or waiting for a worker" if is_running else "waiting for admission"
            )
        return None
