"""Runs a route for as long as its client is connected, and then frees what the request held."""

import asyncio

from starlette.requests import ClientDisconnect, Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from splitserve.gateway.errors import ApiError
from splitserve.gateway.http.connection import HttpConnection, get_connection
from splitserve.gateway.limits.request_scope import RequestScope, SharedLimits


class LifetimeMiddleware:
    """Gives each authenticated request a `RequestScope` that has its body."""

    def __init__(self, app: ASGIApp, limits: SharedLimits) -> None:
        self._app = app
        self._limits = limits

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request = Request(scope, receive)
        if request.state.tenant is None:  # A public route reads no body and answers at once.
            await self._app(scope, receive, send)
            return
        connection = get_connection(request)
        with RequestScope(self._limits, request.state.tenant) as request_scope:
            request.state.request_scope = request_scope
            try:
                request_scope.reserve_requests(1)
                request_scope.enter_context(connection.prevent_eviction())
                await request_scope.read_body(request)
            except ClientDisconnect:
                return
            except ApiError as error:
                await error.build_response()(scope, receive, send)
                return
            await self._run_until_disconnect(connection, scope, send)
            request_scope.release_body()
            await _drain_response(connection, request_scope)

    async def _run_until_disconnect(
        self, connection: HttpConnection, scope: Scope, send: Send
    ) -> None:
        try:
            async with asyncio.timeout(None) as timeout:
                with connection.expire_on_disconnect(timeout):
                    await self._app(scope, _wait_forever, send)
        except TimeoutError:
            if not timeout.expired():
                raise


async def _wait_forever() -> Message:
    """The `receive` of a route, which has its body and is cancelled on a disconnect."""
    return await asyncio.Future[Message]()


async def _drain_response(connection: HttpConnection, request_scope: RequestScope) -> None:
    """Count a buffered response against its tenant until the client has read it."""
    if not connection.flow.write_paused:
        return
    try:
        request_scope.reserve_unsent_bytes(connection.transport.get_write_buffer_size())
    except ApiError:
        connection.abort()
    await connection.flow.drain()
