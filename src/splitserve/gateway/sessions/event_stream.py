"""Delivers sessions to a client as server-sent events.

`TokenWriter` writes each token straight to the client's socket, because waking a task and sending
through ASGI costs more than the write itself (journal/gateway-event-loop.md). The request's task
does the rest: replay, backpressure, keepalives and the end.
"""

import asyncio
import time
from collections.abc import Sequence
from functools import partial
from typing import Protocol

from starlette.requests import Request
from starlette.responses import Response
from starlette.types import Receive, Scope, Send
from uvicorn.protocols.http.flow_control import FlowControl
from uvicorn.protocols.http.httptools_impl import HttpToolsProtocol

from splitserve.gateway.errors import ApiError
from splitserve.gateway.sessions.operations import Choice

KEEPALIVE_INTERVAL_S = 1.0

_HEADERS = [
    (b"content-type", b"text/event-stream; charset=utf-8"),
    (b"transfer-encoding", b"chunked"),
    (b"cache-control", b"no-store"),
    (b"x-accel-buffering", b"no"),
]


class HttpProtocol(HttpToolsProtocol):
    """Adds the connection's `transport` and `flow_control` to `request.state`."""

    def on_message_begin(self) -> None:
        super().on_message_begin()
        self.scope["state"].update(transport=self.transport, flow_control=self.flow)


class EventEncoder(Protocol):
    """The events of one API."""

    def encode_start(self, choice: Choice) -> bytes: ...

    def encode_tokens(self, choice: Choice) -> bytes:
        """Read and encode one batch of the choice's unread tokens."""

    def encode_status(self, choice: Choice) -> bytes:
        """Encode a keepalive, with the reason if the choice is paused."""

    def encode_finish(self, choice: Choice) -> bytes:
        """Encode the end of the choice, and after the last choice, the end of the stream."""

    def encode_error(self, error: ApiError) -> bytes: ...


class TokenWriter:
    """Writes the new tokens of all streams, once the updates that have arrived are applied.

    A gateway that lags therefore sends several tokens per write and catches up. With one write per
    update, its lag would grow without limit. No timer is involved, and no token waits for another.
    """

    def __init__(self) -> None:
        self._changed_choices: dict[Choice, EventStream] = {}

    def schedule_write(self, choice: Choice, stream: "EventStream") -> None:
        if not self._changed_choices:
            asyncio.get_running_loop().call_soon(self._write_tokens)
        self._changed_choices[choice] = stream

    def _write_tokens(self) -> None:
        changed, self._changed_choices = self._changed_choices, {}
        for choice, stream in changed.items():
            stream.write_tokens(choice)


class EventStream(Response):
    def __init__(self, request: Request, choices: Sequence[Choice], encoder: EventEncoder) -> None:
        super().__init__()
        self._transport: asyncio.Transport = request.state.transport
        self._flow_control: FlowControl = request.state.flow_control
        self._token_writer: TokenWriter = request.app.state.token_writer
        self._choices = list(choices)  # Those that have not ended.
        self._encoder = encoder
        self._has_work = asyncio.Event()
        self._has_ended = False
        self._last_write_time = time.monotonic()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        await send({"type": "http.response.start", "status": 200, "headers": _HEADERS})
        self._write_events(b"".join(map(self._encoder.encode_start, self._choices)))
        for choice in self._choices:
            choice.subscription.on_change = partial(self._token_writer.schedule_write, choice, self)
        self._check_idle_time()
        try:
            last_events = await self._write_until_finished()
        except ApiError as error:
            last_events = self._encoder.encode_error(error)
        finally:
            self._keepalive_timer.cancel()
            self._has_ended = True
        await send({"type": "http.response.body", "body": last_events})

    def write_tokens(self, choice: Choice) -> None:
        """Write the next tokens if the socket can take them. Wake the task for anything else."""
        reader = choice.reader
        if reader.has_unread_tokens and not self._flow_control.write_paused:
            self._write_events(self._encoder.encode_tokens(choice))
            choice.reported_pause_reason = None
            if reader.is_waiting_for_token:
                return
        self._has_work.set()

    def _write_events(self, events: bytes) -> None:
        if events and not self._has_ended and not self._transport.is_closing():
            self._last_write_time = time.monotonic()
            self._transport.write(b"%x\r\n%b\r\n" % (len(events), events))  # An HTTP chunk.

    async def _write_until_finished(self) -> bytes:
        """Return the last events unsent, so that they share a write with the end of the body."""
        while True:
            await self._flow_control.drain()
            self._has_work.clear()
            is_idle = time.monotonic() - self._last_write_time >= KEEPALIVE_INTERVAL_S
            for choice in tuple(self._choices):
                pause_reason = choice.reader.snapshot.pause_reason
                if choice.reader.has_unread_tokens:
                    self.write_tokens(choice)
                    self._has_work.set()
                elif choice.close_if_finished():
                    self._choices.remove(choice)
                    events = self._encoder.encode_finish(choice)
                    if not self._choices:
                        return events
                    self._write_events(events)
                elif is_idle or pause_reason != choice.reported_pause_reason:
                    self._write_events(self._encoder.encode_status(choice))
                    choice.reported_pause_reason = pause_reason
            if self._has_work.is_set():
                await asyncio.sleep(0)  # A long replay must not starve the other streams.
            await self._has_work.wait()

    def _check_idle_time(self) -> None:
        """Run about once per interval, which costs less than resetting a timer for each token."""
        delay_s = self._last_write_time + KEEPALIVE_INTERVAL_S - time.monotonic()
        if delay_s <= 0:
            self._has_work.set()
            delay_s = KEEPALIVE_INTERVAL_S
        loop = asyncio.get_running_loop()
        self._keepalive_timer = loop.call_later(delay_s, self._check_idle_time)
