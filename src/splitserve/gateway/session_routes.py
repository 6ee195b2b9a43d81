"""The routes that create, read, cancel and delete sessions."""

from collections.abc import Callable

from fastapi import APIRouter, Request, Response

from splitserve.gateway import requests
from splitserve.gateway.coordinators import Command, CoordinatorPool
from splitserve.gateway.errors import ApiError, JsonResponse
from splitserve.gateway.metrics import Metrics, RequestMetrics
from splitserve.gateway.reader import SessionReader
from splitserve.gateway.responses import create_stream, wait_for_completion
from splitserve.gateway.subscription import Subscription
from splitserve.model.tokenizer import Tokenizer
from splitserve.rpc.session_messages import (
    DeleteSession,
    FinishSession,
    GetSession,
    SessionCommand,
    SessionSnapshot,
)


class SessionRoutes:
    def __init__(self, pool: CoordinatorPool, tokenizer: Tokenizer, metrics: Metrics) -> None:
        self._pool = pool
        self._tokenizer = tokenizer
        self._metrics = metrics

    def add_routes(self, router: APIRouter) -> None:
        router.post("/v1/completions")(self.create_completion)
        router.post("/v1/chat/completions")(self.create_chat_completion)
        router.get("/v1/sessions/{session_id}")(self.get_session)
        router.get("/v1/sessions/{session_id}/stream")(self.resume_stream)
        router.post("/v1/sessions/{session_id}/cancel")(self.cancel_session)
        router.delete("/v1/sessions/{session_id}")(self.delete_session)

    async def create_completion(self, request: Request) -> Response:
        return await self._create_session(request, chat=False)

    async def create_chat_completion(self, request: Request) -> Response:
        return await self._create_session(request, chat=True)

    async def get_session(self, request: Request, session_id: str) -> Response:
        command = self._send_command(request, session_id, GetSession, subscribe=False)
        return await self._summarize_session(command)

    async def resume_stream(self, request: Request, session_id: str, after: str = "0") -> Response:
        requests.check_session_id(session_id)
        field = "after"
        # An EventSource reconnects to its original URL, so the header is the newer value.
        if last_event_id := request.headers.get("Last-Event-ID"):
            field, after = "Last-Event-ID", last_event_id
        position = requests.parse_position(field, after)

        metrics = RequestMetrics(self._metrics)
        subscription = Subscription(self._pool, metrics, session_id, request.state.tenant)
        reader = await self._open_reader(request, subscription)
        await reader.read_text(position)
        if reader.position < position:
            expected = f"at most the session's position, {reader.position}"
            raise requests.create_value_error(field, expected, position)
        return create_stream(subscription, reader)

    async def cancel_session(self, request: Request, session_id: str) -> Response:
        command = self._send_command(request, session_id, FinishSession, reason="cancelled")
        return await self._summarize_session(command)

    async def delete_session(self, request: Request, session_id: str) -> Response:
        command = self._send_command(request, session_id, DeleteSession)
        try:
            await command.wait_for_reply()
        except ApiError as error:
            # An earlier attempt may have deleted the session and lost its reply in a failover.
            if error.code != "session_not_found" or command.attempt_count == 1:
                raise
        return JsonResponse({"id": session_id, "object": "session.deleted", "deleted": True})

    async def _create_session(self, request: Request, *, chat: bool) -> Response:
        metrics = RequestMetrics(self._metrics)
        body = requests.parse_body(await request.body())
        is_streamed = requests.get_flag(body, "stream")
        session = await requests.build_session_request(
            body,
            self._tokenizer,
            chat=chat,
            context_length=await self._pool.get_context_length(),
            tenant=request.state.tenant,
            idempotency_key=request.headers.get("Idempotency-Key"),
        )
        subscription = Subscription(
            self._pool, metrics, session.session_id, session.tenant, session
        )
        reader = await self._open_reader(request, subscription)
        requests.check_repeated_request(session, reader.snapshot.request)
        if is_streamed:
            return create_stream(subscription, reader)
        return await wait_for_completion(subscription, reader)

    async def _open_reader(self, request: Request, subscription: Subscription) -> SessionReader:
        request.state.resources.callback(subscription.close)
        return SessionReader(await subscription.wait_for_snapshot(), self._tokenizer)

    def _send_command(
        self,
        request: Request,
        session_id: str,
        message_type: Callable[..., SessionCommand],
        **fields: object,
    ) -> Command:
        requests.check_session_id(session_id)
        tenant = request.state.tenant
        return Command(
            self._pool, lambda channel: message_type(channel, session_id, tenant, **fields)
        )

    async def _summarize_session(self, command: Command) -> Response:
        snapshot = await command.wait_for_reply()
        assert isinstance(snapshot, SessionSnapshot)
        reader = SessionReader(snapshot, self._tokenizer)
        await reader.read_text()
        return JsonResponse(reader.build_summary())
