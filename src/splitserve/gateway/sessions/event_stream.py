"""Delivers sessions to a client as server-sent events.

The tenant's `WorkQueue` writes tokens straight to the client's socket, because waking a task and
sending through ASGI costs more than the write itself (journal/gateway-event-loop.md). It runs once
the updates that have arrived are applied, so a gateway that lags sends several tokens per write and
catches up. The request's task does the rest: backpressure, keepalives and the end.
"""

import asyncio
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Protocol

from starlette.requests import Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send

from splitserve.gateway.errors import ApiError
from splitserve.gateway.http.connection import get_connection
from splitserve.gateway.limits.work_queue import get_work_queue
from splitserve.gateway.sessions.operations import Choice
from splitserve.timeouts import DEFAULT_TIMEOUTS

KEEPALIVE_INTERVAL_S = DEFAULT_TIMEOUTS.keepalive_interval_s

_HEADERS = [
    (b"content-type", b"text/event-stream; charset=utf-8"),
    (b"transfer-encoding", b"chunked"),
    (b"cache-control", b"no-store"),
    (b"x-accel-buffering", b"no"),
]


class EventEncoder(Protocol):
    """The events of one API."""

    def encode_start(self, choice: Choice) -> bytes: ...

    def encode_tokens(self, choice: Choice) -> bytes:
        """Read and encode one batch of the choice's unread tokens."""

    def encode_status(self, choice: Choice) -> bytes:
        """Encode a keepalive, with the reason if the choice is paused."""

    def encode_finish(self, choice: Choice) -> bytes:
        """Encode the end of the choice, and after the last choice, the rest of the answer."""

    def encode_end(self) -> bytes:
        """Encode the last event of the stream."""

    def encode_error(self, error: ApiError) -> bytes: ...


class EventStream(Response):
    def __init__(
        self,
        request: Request,
        choices: Sequence[Choice],
        encoder: EventEncoder,
        delete_sessions: Callable[[], asyncio.Future[None]],
    ) -> None:
        """`delete_sessions` is called once an answer with `store` false has been delivered."""
        super().__init__()
        self._connection = get_connection(request)
        self._transport, self._flow_control = self._connection.transport, self._connection.flow
        self._work_queue = get_work_queue(request)
        self._delete_sessions = delete_sessions
        self._is_stored = choices[0].reader.metadata.is_stored
        self._choices = list(choices)  # Those that have not ended.
        self._encoder = encoder
        self._has_work = asyncio.Event()
        self._has_ended = False
        self._last_write_time = time.monotonic()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        with self._connection.capture_response() as buffer:
            await send({"type": "http.response.start", "status": 200, "headers": _HEADERS})
        headers = buffer.getvalue()
        for choice in self._choices:
            encode = partial(self._encode_first_events, choice)
            self._write_events(await self._work_queue.run_call(encode), headers)
            headers = b""
        for choice in self._choices:
            write = partial(self._write_tokens, choice)
            choice.subscription.set_change_handler(partial(self._work_queue.schedule_call, write))
        self._check_idle_time()
        try:
            last_events = await self._write_until_finished()
            if not self._is_stored:
                await self._deliver_and_delete(last_events)
                last_events = b""
            last_events += self._encoder.encode_end()
        except ApiError as error:
            scope["state"]["error_code"] = error.code
            last_events = self._encoder.encode_error(error)
        finally:
            self._keepalive_timer.cancel()
            self._has_ended = True
        await send({"type": "http.response.body", "body": last_events})

    def _encode_first_events(self, choice: Choice) -> bytes:
        """A resumed stream gets the tokens that it has missed in the same write as its start."""
        events = self._encoder.encode_start(choice)
        if choice.reader.has_unread_tokens and not self._flow_control.write_paused:
            events += self._encoder.encode_tokens(choice)
        return events

    async def _deliver_and_delete(self, events: bytes) -> None:
        """Delete the sessions after the client has received `events`, and before the stream ends.

        Wherever the gateway dies, a client without the whole answer can resume, and a client with
        the end of the stream knows that the answer is gone.
        """
        if self._transport.is_closing():
            await asyncio.Future()  # Nothing more can be delivered. The disconnect cancels this.
        self._write_events(events)
        try:
            await self._connection.wait_for_acknowledgement()
        except asyncio.CancelledError:
            if self._connection.is_acknowledged:  # The client closed after the final chunk.
                self._delete_sessions()
            raise
        await self._delete_sessions()

    def _write_tokens(self, choice: Choice) -> None:
        """Write the next tokens if the socket can take them. Wake the task for anything else."""
        reader = choice.reader
        if reader.has_unread_tokens and not self._flow_control.write_paused:
            self._write_events(self._encoder.encode_tokens(choice))
            choice.reported_pause_reason = None
            if reader.is_waiting_for_token:
                return
        self._has_work.set()

    def _write_events(self, events: bytes, headers: bytes = b"") -> None:
        if (events or headers) and not self._has_ended and not self._transport.is_closing():
            self._last_write_time = time.monotonic()
            chunk = b"%x\r\n%b\r\n" % (len(events), events) if events else b""
            self._transport.write(headers + chunk)

    async def _write_until_finished(self) -> bytes:
        """Return the last events unsent, so that they share a write with the end of the body."""
        while True:
            await self._flow_control.drain()
            self._has_work.clear()
            is_idle = time.monotonic() - self._last_write_time >= KEEPALIVE_INTERVAL_S
            for choice in tuple(self._choices):
                pause_reason = choice.reader.snapshot.pause_reason
                if choice.reader.has_unread_tokens:
                    choice.subscription.on_change()
                elif choice.close_if_finished():
                    self._choices.remove(choice)
                    events = self._encoder.encode_finish(choice)
                    if not self._choices:
                        return events
                    self._write_events(events)
                elif is_idle or pause_reason != choice.reported_pause_reason:
                    self._write_events(self._encoder.encode_status(choice))
                    choice.reported_pause_reason = pause_reason
            await self._has_work.wait()

    def _check_idle_time(self) -> None:
        """Run about once per interval, which costs less than resetting a timer for each token."""
        delay_s = self._last_write_time + KEEPALIVE_INTERVAL_S - time.monotonic()
        if delay_s <= 0:
            self._has_work.set()
            delay_s = KEEPALIVE_INTERVAL_S
        loop = asyncio.get_running_loop()
        self._keepalive_timer = loop.call_later(delay_s, self._check_idle_time)
