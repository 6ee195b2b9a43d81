"""Coordinators that speak the session protocol over real sockets and share an in-memory log."""

import asyncio
import math
import time
from dataclasses import dataclass, field

from splitserve.protocol import session as messages
from splitserve.rpc.endpoint import Endpoint

CONTEXT_LENGTH = 8192
CACHED_TOKEN_COUNT = 2


def compute_token(seed, index):
    return 512 + (seed * 7919 + index * index * 31 + index) % 3000


def compute_tokens(seed, count):
    return [compute_token(seed, index) for index in range(count)]


@dataclass(eq=False)
class FakeSession:
    request: messages.SessionRequest
    token_ids: list[int] = field(default_factory=list)
    finish_reason: str | None = None


@dataclass
class FakeLog:
    sessions: dict[str, FakeSession] = field(default_factory=dict)
    position_limit: float = math.inf  # Generation waits here, so a test can act in mid-stream.
    scripted_ids: list[int] = field(default_factory=list)  # Replace the first tokens.

    def append_token(self, session):
        request, index = session.request, len(session.token_ids)
        if session.finish_reason or index >= self.position_limit:
            return
        token_ids = self.scripted_ids[index : index + 1]
        session.token_ids += token_ids or [compute_token(request.sampling.seed, index)]
        if session.token_ids[-1] in request.stop_token_ids:
            session.finish_reason = "stop"
        elif index + 1 == request.max_tokens:
            session.finish_reason = "length"


class FakeCoordinator:
    def __init__(self, name, log, fingerprint):
        self.name = name
        self.log = log
        self.fingerprint = fingerprint
        self.term = 0  # A standby.
        self.context_length = CONTEXT_LENGTH
        self.step_interval_s = 0.002
        self.clock_offset_s = 0
        self.is_warming_up = False
        self.is_silent = False  # Reads requests, but sends nothing.
        self.is_replying = True  # If False, applies requests and announces, but does not reply.
        self.refusal_code = None
        self.pause_reason = None
        self.received = []
        self.connections = set()
        self.subscriptions = {}  # (connection, channel) -> (session, position, pause_reason)
        self.status = messages.ClusterStatus(
            state="healthy",
            reason=None,
            epoch=3,
            eviction_count=1,
            shards=[messages.ShardStatus(0, (0, 6), ["worker-0", "worker-1"])],
            workers=[
                messages.WorkerStatus(f"worker-{index}", f"127.0.0.1:{index + 1}", state, "", 0)
                for index, state in enumerate(["healthy", "healthy", "spare"])
            ],
            counters={"prefix_cache_hits": 7, "generation_tokens": 9},
            gauges={"kv_cache_usage_perc": 0.25},
        )

    async def start(self, credentials=None):
        endpoint = Endpoint(messages.FromGateway, credentials)
        self._server = await endpoint.listen("127.0.0.1", 0, self)
        self.address = f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"
        self._tasks = [
            asyncio.create_task(run()) for run in (self._send_announcements, self._generate_tokens)
        ]
        self._is_crashed = False

    def crash(self):
        """Keep the port bound, so that a reconnect cannot reach another test's server."""
        self._is_crashed = True
        for task in self._tasks:
            task.cancel()
        self.drop_connections()

    def close(self):
        self.crash()
        self._server.close()

    def drop_connections(self):
        for connection in self.connections:
            connection.close()

    def get_received(self, message_type):
        return [message for message in self.received if isinstance(message, message_type)]

    def send_update(self, position, token_ids):
        """Send an arbitrary update to every subscriber."""
        for connection, channel in self.subscriptions:
            update = messages.SessionUpdate(channel, position, token_ids, None, None)
            connection.send_message(messages.SessionUpdates([update]))

    def handle_open(self, connection):
        self.connections.add(connection)
        if self._is_crashed:
            connection.close()

    def handle_close(self, connection):
        self.connections.discard(connection)
        for key in [key for key in self.subscriptions if key[0] is connection]:
            del self.subscriptions[key]

    def handle_message(self, connection, envelope):
        message = envelope.message
        for request in (
            message.requests if isinstance(message, messages.RequestBatch) else [message]
        ):
            self._handle_request(connection, request)

    def _handle_request(self, connection, message):
        if isinstance(message, messages.LeaderReport | messages.GatewayReport):
            return
        self.received.append(message)
        if isinstance(message, messages.StaleTermReport):
            return
        if isinstance(message, messages.Unsubscribe):
            self.subscriptions.pop((connection, message.channel), None)
            return
        reply = self._apply_command(connection, message)
        if self.is_replying and not self.is_silent:
            connection.send_message(reply)

    def _apply_command(self, connection, message):
        channel, sessions = message.channel, self.log.sessions
        if self.refusal_code:
            return messages.Refused(channel, self.refusal_code, f"refused: {self.refusal_code}")
        if isinstance(message, messages.ChangeWorker):
            return messages.Accepted(channel)
        is_opening = isinstance(message, messages.OpenSession)
        target = message.request if is_opening else message
        if is_opening:
            sessions.setdefault(target.session_id, FakeSession(target))
        session = sessions.get(target.session_id)
        if session is None or session.request.tenant != target.tenant:
            return messages.Refused(channel, "session_not_found", "session does not exist")
        if isinstance(message, messages.DeleteSession):
            self._delete_session(session)
            return messages.Accepted(channel)
        if isinstance(message, messages.FinishSession):
            session.finish_reason = session.finish_reason or message.reason
        elif (is_opening or message.subscribe) and not session.finish_reason:
            state = (session, len(session.token_ids), self.pause_reason)
            self.subscriptions[connection, channel] = state
        return messages.SessionSnapshot(
            channel,
            session.request,
            session.token_ids,
            CACHED_TOKEN_COUNT,
            session.finish_reason,
            self.pause_reason,
        )

    def _delete_session(self, session):
        del self.log.sessions[session.request.session_id]
        for (connection, channel), state in list(self.subscriptions.items()):
            if state[0] is session:
                del self.subscriptions[connection, channel]
                connection.send_message(messages.Refused(channel, "session_not_found", "deleted"))

    async def _send_announcements(self):
        while True:
            status = self.status if self.term else None
            announcement = messages.Announcement(
                self.name, self.term, "log-1", self.fingerprint, self.context_length, status
            )
            announcement.is_warming_up = self.is_warming_up
            announcement.unix_time += self.clock_offset_s
            for connection in () if self.is_silent else self.connections:
                connection.send_message(announcement)
            await asyncio.sleep(0.02)

    async def _generate_tokens(self):
        step_time = time.monotonic()
        while True:
            # A step's own duration must not lower the token rate.
            await asyncio.sleep(step_time + self.step_interval_s - time.monotonic())
            step_time = time.monotonic()
            if self.is_replying and not self.is_silent:
                if not self.pause_reason:
                    for session in {state[0] for state in self.subscriptions.values()}:
                        self.log.append_token(session)
                self._publish_updates()

    def _publish_updates(self):
        updates = {}
        for key, (session, position, pause_reason) in list(self.subscriptions.items()):
            token_ids, end = session.token_ids[position:], len(session.token_ids)
            if token_ids or session.finish_reason or pause_reason != self.pause_reason:
                updates.setdefault(key[0], []).append(
                    messages.SessionUpdate(
                        key[1], end, token_ids, session.finish_reason, self.pause_reason
                    )
                )
            self.subscriptions[key] = (session, end, self.pause_reason)
            if session.finish_reason:
                del self.subscriptions[key]
        for connection, batch in updates.items():
            connection.send_message(messages.SessionUpdates(batch))
