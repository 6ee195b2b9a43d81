"""A gateway's copy of one session's committed tokens, kept current across failovers."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from splitserve.gateway.errors import ApiError
from splitserve.gateway.monitoring.metrics import RequestMetrics
from splitserve.gateway.sessions.coordinators import Command, CoordinatorPool, Exchange, Reply
from splitserve.protocol.session import (
    FinishSession,
    GetSession,
    OpenSession,
    Refused,
    SessionRequest,
    SessionSnapshot,
    SessionUpdate,
)

RESUBSCRIBE_DELAY_S = 0.25
SNAPSHOT_TIMEOUT_S = 5.0
STATUS_CHECK_INTERVAL_S = 0.5


class Subscription(Exchange):
    """Applies updates to `snapshot` in place, and then calls `on_change`.

    There is no queue: a reader keeps its own position in `snapshot.token_ids`, so a slow one costs
    no more memory than a fast one and never delays the connection to the coordinator.
    """

    def __init__(
        self,
        pool: CoordinatorPool,
        metrics: RequestMetrics | None,
        session_id: str,
        tenant: str,
        request: SessionRequest | None = None,
    ) -> None:
        """With `request`, create the session unless it exists."""
        self.on_change: Callable[[], None] = _ignore_change
        self.error: ApiError | None = None  # Final: no update follows it.
        self.metrics = metrics
        self._pool = pool
        self._session_id = session_id
        self._tenant = tenant
        self._request = request
        self._snapshot: SessionSnapshot | None = None
        self._retry_timer: asyncio.TimerHandle | None = None
        pool.send_exchange(self)

    @property
    def finish_reason(self) -> str | None:
        return None if self._snapshot is None else self._snapshot.finish_reason

    async def wait_for_snapshot(self) -> SessionSnapshot:
        changed = asyncio.Event()
        self.on_change = changed.set
        deadline = time.monotonic() + SNAPSHOT_TIMEOUT_S
        while self._snapshot is None or self._snapshot.is_partial:
            if self.error is not None:
                raise self.error
            # A coordinator holds a resumed subscription until the log has a quorum again. This
            # client has no response headers yet, so it needs an error instead of silence.
            status = self._pool.get_status()
            if status and status.state == "unavailable" and time.monotonic() >= deadline:
                raise ApiError(503, "redundancy_exhausted", status.reason or "no log quorum")
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(STATUS_CHECK_INTERVAL_S):
                    await changed.wait()
            changed.clear()
        return self._snapshot

    def finish_session(self, finish_reason: str) -> None:
        """Record that the reader reached the end, and report a stop string to the coordinator."""
        if self.metrics is not None:
            self.metrics.record_finish(finish_reason)
        if self._snapshot is not None and self._snapshot.finish_reason is None:
            Command(
                self._pool,
                lambda channel: FinishSession(channel, self._session_id, self._tenant, "stop"),
            )
        self.close()

    def close(self) -> None:
        self._stop_updates()
        self.on_change = _ignore_change  # Frees the reader without waiting for a collection.

    # Exchange

    def build_message(self, channel: int) -> OpenSession | GetSession:
        self._cancel_retry()
        # Once the session has existed, `OpenSession` could recreate it after a deletion.
        if self._request is not None and self._snapshot is None:
            return OpenSession(channel, self._request)
        known = (self._snapshot.tag, len(self._snapshot.token_ids)) if self._snapshot else (0, 0)
        return GetSession(channel, self._session_id, self._tenant, True, *known)

    def handle_reply(self, reply: Reply) -> None:
        snapshot = self._snapshot
        if isinstance(reply, SessionUpdate) and snapshot is not None:
            self._merge_reply(snapshot, reply, reply.position - len(reply.token_ids))
        elif isinstance(reply, Refused):
            self._handle_refusal(ApiError.from_refusal(reply))
        elif isinstance(reply, SessionSnapshot):
            if snapshot is None:
                self._handle_first_snapshot(reply)
            elif reply.request == snapshot.request:
                self._merge_reply(snapshot, reply, 0)
            else:
                message = f"session {self._session_id} was deleted, and its id was reused"
                self._fail_reader(ApiError(404, "session_not_found", message))
        self.on_change()

    def handle_outage(self, error: ApiError, *, is_expired: bool) -> None:
        if self._snapshot is None:
            if is_expired:
                self._fail_reader(error)
                self.on_change()
        elif self._snapshot.pause_reason != error.message:
            self._snapshot.pause_reason = error.message
            self.on_change()

    def _handle_first_snapshot(self, snapshot: SessionSnapshot) -> None:
        self._snapshot = snapshot
        if snapshot.is_partial:
            self._pool.send_exchange(self)
        elif snapshot.finish_reason is not None:
            self._stop_updates(unsubscribe=False)
        elif self.metrics is not None and self._request is not None and not snapshot.token_ids:
            self.metrics.record_start(snapshot.request)

    def _handle_refusal(self, error: ApiError) -> None:
        if self._snapshot is not None and error.is_retryable:
            self._snapshot.pause_reason = error.message  # An open stream outlives any outage.
            self._schedule_retry()
        else:
            self._stop_updates(unsubscribe=False)
            self._fail_reader(error)

    def _merge_reply(
        self, snapshot: SessionSnapshot, reply: SessionSnapshot | SessionUpdate, start: int
    ) -> None:
        """Append the part of `reply.token_ids` that is new. They follow position `start`."""
        known_ids, new_ids = snapshot.token_ids, reply.token_ids
        if start != len(known_ids):
            if not 0 <= start < len(known_ids):
                self._schedule_retry()  # An update is missing; a new snapshot has its tokens.
                return
            overlap = known_ids[start : start + len(new_ids)]
            if overlap != new_ids[: len(overlap)]:
                message = f"the coordinator changed a committed token after position {start}"
                self._fail_reader(ApiError(502, "token_mismatch", message))
                return
            new_ids = new_ids[len(overlap) :]
        if new_ids:
            known_ids += new_ids
            if reply.logprobs:
                new_size = len(new_ids) * snapshot.request.sampling.logprob_bytes
                snapshot.logprobs.extend(reply.logprobs[-new_size:])
            if self.metrics is not None:
                self.metrics.record_tokens(len(new_ids))
        snapshot.pause_reason, snapshot.is_partial = reply.pause_reason, reply.is_partial
        if reply.is_partial:
            self._pool.send_exchange(self)
        elif reply.finish_reason is not None:
            snapshot.finish_reason = reply.finish_reason
            self._stop_updates(unsubscribe=False)

    def _schedule_retry(self) -> None:
        if self._retry_timer is None:
            loop = asyncio.get_running_loop()
            self._retry_timer = loop.call_later(RESUBSCRIBE_DELAY_S, self._pool.send_exchange, self)

    def _cancel_retry(self) -> None:
        if self._retry_timer is not None:
            self._retry_timer.cancel()
            self._retry_timer = None

    def _stop_updates(self, *, unsubscribe: bool = True) -> None:
        self._pool.close_exchange(self, unsubscribe=unsubscribe)
        self._cancel_retry()

    def _fail_reader(self, error: ApiError) -> None:
        self._stop_updates()
        self.error = error


def _ignore_change() -> None:
    pass
