"""A model of the token log: linearizable, fenced by term, and sometimes without a quorum."""

from copy import deepcopy

from splitserve.tokenlog.entries import (
    EpochAdvanced,
    SessionDeleted,
    SessionFinished,
    SessionOpened,
    StoredSession,
    TokensAppended,
)
from tests.simulation.engine import check_promise


class SimulatedLog:
    def __init__(self, engine, rng, cluster_state):
        self.cluster_state = cluster_state
        self.term = self.epoch = 0
        self.min_epoch = 1  # As the next candidate requests.
        self.election_count = 0
        self.written_at = -1.0
        self.unavailable_until = 0.0
        self.sessions = {}
        self._engine = engine
        self._rng = rng
        self._tags = {}

    def draw_delay(self):
        return max(self.unavailable_until - self._engine.now, 0) + self._rng.uniform(0.001, 0.01)

    def start_term(self):
        self.term = self.epoch = max(self.epoch + 1, self.min_epoch)
        self.election_count += 1
        self.written_at = self._engine.now
        return self.term

    def create_backup(self):
        return deepcopy((self.epoch, self.cluster_state, self.sessions, self._tags))

    def restore_backup(self, backup):
        """Lose everything that was committed since `backup`, elections included."""
        self.epoch, self.cluster_state, self.sessions, self._tags = deepcopy(backup)
        self.term, self.min_epoch, self.written_at = None, 1, self._engine.now

    def find_session(self, session_id):
        return self.sessions.get(self._tags.get(session_id))

    def read_tags(self, tags):
        return [deepcopy(self.sessions[tag]) for tag in tags if tag in self.sessions]

    def commit_entries(self, term, entries):
        if term != self.term:
            return False
        self.written_at = self._engine.now
        for entry in entries:
            self._apply_entry(entry)
        return True

    def _append_token(self, tag, position, token_id, logprobs):
        session = self.sessions[tag]
        session.token_ids.append(token_id)
        session.logprobs += logprobs or b""
        check_promise(position == len(session.token_ids), "P1: a logged position is wrong")
        check_promise(not session.finish_reason, "P1: a token followed the finish")

    def _apply_entry(self, entry):
        match entry:
            case EpochAdvanced(epoch, cluster_state):
                check_promise(epoch == self.epoch + 1, "an epoch was repeated or skipped")
                self.epoch, self.cluster_state = epoch, cluster_state
            case SessionOpened(tag, request, cached_count):
                check_promise(not self.find_session(request.session_id), "a session opened twice")
                self.sessions[tag] = StoredSession(tag, request, cached_count, [], None)
                self._tags[request.session_id] = tag
            case TokensAppended():
                for row in entry.iterate_rows():
                    self._append_token(*row)
            case SessionFinished(tag, reason):
                self.sessions[tag].finish_reason = reason
            case SessionDeleted(tag):
                del self.sessions[tag]
