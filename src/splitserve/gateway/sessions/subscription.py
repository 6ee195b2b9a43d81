"""Lets all readers of a session on this gateway share one `SessionFeed`."""

import asyncio
from collections.abc import Callable
from functools import partial

from splitserve.gateway.errors import ApiError
from splitserve.gateway.limits.work_queue import WorkQueue
from splitserve.gateway.monitoring.metrics import RequestMetrics
from splitserve.gateway.sessions.coordinators import Command, CoordinatorPool
from splitserve.gateway.sessions.feed import SessionFeed, SessionKey
from splitserve.protocol.session import SessionRequest, SessionSnapshot, SessionUpdate

STATUS_CHECK_INTERVAL_S = 0.5


class Subscription:
    """One reader's reference to a feed. `on_change` is called after each change of the feed."""

    def __init__(
        self,
        pool: CoordinatorPool,
        feeds: dict[SessionKey, SessionFeed],
        work_queue: WorkQueue,
        metrics: RequestMetrics,
        key: SessionKey,
        request: SessionRequest | None = None,
    ) -> None:
        """`feeds` has the gateway's open feeds. With `request`, create a missing session."""
        self.on_change: Callable[[], None] = _ignore_change
        self._pool = pool
        self._feeds = feeds
        self._key = key
        self._is_opening = request is not None
        self._create_feed = partial(SessionFeed, pool, work_queue, metrics, key, request)
        # A feed that predates this request may lag, or have a session that was deleted since.
        self._is_feed_older = key in feeds
        self._join_feed()

    @property
    def finish_reason(self) -> str | None:
        return self._feed.snapshot.finish_reason if self._feed.snapshot else None

    @property
    def error(self) -> ApiError | None:
        return self._feed.error

    async def wait_for_snapshot(self) -> SessionSnapshot:
        """Return the shared copy, once it has all that was committed before this request."""
        loop, reason = asyncio.get_running_loop(), "no log quorum"
        timer: asyncio.TimerHandle

        def check_status() -> None:
            # A coordinator holds a resumed subscription until the log has a quorum again. This
            # client has no response headers yet, so it needs an error instead of silence.
            nonlocal timer, reason
            status = self._pool.get_status()
            if status and status.state == "unavailable":
                reason = status.reason or reason
                timeout.reschedule(0)
            else:
                timer = loop.call_later(STATUS_CHECK_INTERVAL_S, check_status)

        timer = loop.call_later(self._pool.timeouts.request_hold_s, check_status)
        try:
            async with asyncio.timeout(None) as timeout:
                return await self._wait_for_current_feed()
        except TimeoutError:
            raise ApiError(503, "redundancy_exhausted", reason) from None
        finally:
            timer.cancel()

    def finish_session(self, finish_reason: str) -> None:
        self._feed.finish_session(finish_reason)
        self.close()

    def set_change_handler(self, handler: Callable[[], None]) -> None:
        self.on_change = handler

    def close(self) -> None:
        self.on_change = _ignore_change  # Frees the reader without waiting for a collection.
        self._feed.remove_subscriber(self)
        if not self._feed.has_subscribers:
            self._feed.stop_updates()
            self._unregister_feed()

    def _join_feed(self) -> None:
        if self._key not in self._feeds:
            self._feeds[self._key] = self._create_feed()
        self._feed = self._feeds[self._key]
        self._feed.add_subscriber(self)

    def _unregister_feed(self) -> None:
        if self._feeds.get(self._key) is self._feed:
            del self._feeds[self._key]

    async def _wait_for_current_feed(self) -> SessionSnapshot:
        while True:
            feed = self._feed
            await self._wait_for_position(0)
            if feed.error is None and (not self._is_feed_older or await self._validate_feed()):
                assert feed.snapshot is not None
                return feed.snapshot
            if feed.error and not self._is_feed_older and feed.is_opening == self._is_opening:
                raise feed.error
            self._unregister_feed()
            self.close()
            self._is_feed_older = False
            self._join_feed()

    async def _validate_feed(self) -> bool:
        """Return whether the coordinator still has the feed's session. If so, catch up with it."""
        query = partial(self._feed.build_query, subscribe=False)
        try:
            reply = await Command(self._pool, query, self._key.tenant).wait_for_reply()
        except ApiError as error:
            if error.code != "session_not_found":
                raise
            return False
        assert isinstance(reply, SessionSnapshot | SessionUpdate)
        if not self._feed.is_same_session(reply):
            return False
        await self._wait_for_position(len(reply.token_ids))
        return self._feed.error is None

    async def _wait_for_position(self, position: int) -> None:
        """Wait until the feed has `position` tokens, or fails."""
        changed = asyncio.Event()
        self.on_change = changed.set
        while self._feed.error is None and not self._feed.has_position(position):
            await changed.wait()
            changed.clear()


def _ignore_change() -> None:
    pass
