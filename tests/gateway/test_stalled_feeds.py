"""A gateway reports every stall that its coordinator does not. The time is virtual."""

from unittest.mock import Mock

import pytest

from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.gateway.sessions.feed import STALLED, SessionFeed, SessionKey
from splitserve.protocol.session import (
    Announcement,
    SessionSnapshot,
    SessionUpdate,
    SessionUpdates,
)
from splitserve.timeouts import DEFAULT_TIMEOUTS
from tests.gateway.fake_coordinator import CONTEXT_LENGTH, FakeCoordinator
from tests.tokenlog.harness import create_entry

REQUEST = create_entry(1, prompt_length=4).request
HOLD_S = DEFAULT_TIMEOUTS.request_hold_s
TICK_S = 0.125


class FeedHarness:
    """One feed, and a coordinator that announces itself as healthy and replies only on request."""

    def __init__(self, request=None):
        self.term = 1
        self.reports = []
        self._pool, self._connection = CoordinatorPool(""), Mock()
        self._status = FakeCoordinator("coordinator", None, "").status
        self.run_for(TICK_S)
        key = SessionKey(REQUEST.tenant, REQUEST.session_id)
        self.feed = SessionFeed(self._pool, Mock(), Mock(), key, request)
        self.feed.add_subscriber(self)

    def on_change(self):
        feed = self.feed
        self.reports.append(feed.error.code if feed.error else feed.snapshot.pause_reason)

    def send_snapshot(self, token_ids):
        self._send_message(SessionSnapshot(self.feed.channel, REQUEST, token_ids, 0, None, None))

    def send_update(self, token_ids, pause_reason=None):
        update = SessionUpdate(self.feed.channel, len(token_ids), token_ids, None, pause_reason)
        self._send_message(SessionUpdates([update]))

    def run_for(self, duration_s):
        """Return what the subscriber is told in that time."""
        self.reports = []
        for _ in range(round(duration_s / TICK_S)):
            fields = "coordinator", self.term, "log", "", CONTEXT_LENGTH, self._status
            self._send_message(Announcement(*fields))
            self._pool._advance_time(TICK_S)
        return self.reports

    def _send_message(self, message):
        self._pool.handle_message(self._connection, Mock(message=message))


@pytest.mark.parametrize("token_ids", [[], [7]])
def test_stream_pauses_while_a_new_coordinator_loads_its_session(token_ids):
    harness = FeedHarness(REQUEST)
    harness.send_snapshot(token_ids.copy())
    harness.term += 1
    assert not harness.run_for(HOLD_S)
    assert harness.run_for(TICK_S) == [STALLED]
    harness.send_update([*token_ids, 8])
    assert harness.reports[-1] is None
    assert not harness.run_for(HOLD_S)


def test_stream_pauses_if_successive_coordinators_reply_without_a_token():
    harness, reports = FeedHarness(REQUEST), []
    harness.send_snapshot([7])
    for _ in range(3):
        harness.term += 1
        reports += harness.run_for(HOLD_S / 2)
        harness.send_update([7])
    assert reports == [STALLED]


def test_prefill_is_no_pause_and_a_reported_reason_is_kept():
    harness = FeedHarness(REQUEST)
    harness.send_snapshot([])
    assert not harness.run_for(4 * HOLD_S)
    harness.send_update([7], "rebuilding KV")
    assert not harness.run_for(4 * HOLD_S)


async def test_unanswered_resumption_is_refused():
    harness = FeedHarness()
    assert not harness.run_for(DEFAULT_TIMEOUTS.resume_reply_s)
    assert harness.run_for(TICK_S) == ["coordinator_unavailable"]
    assert harness.feed.error.is_retryable
