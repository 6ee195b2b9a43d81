"""Authentication, the body size limit and disconnect handling.

These are pure ASGI middleware: `@app.middleware` quadruples the CPU time of a stream chunk.
"""

import asyncio
import contextlib
import hashlib
import hmac
import re
import time
from collections.abc import Sequence

from starlette.datastructures import Headers
from starlette.requests import ClientDisconnect, Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from splitserve.gateway.errors import ApiError
from splitserve.gateway.monitoring.dashboard_routes import STATIC_FILES
from splitserve.rpc.address import is_loopback

ANONYMOUS_TENANT = "anonymous"

_ORIGIN = re.compile(r"https?://(?:\[(?P<ipv6>[^\]]+)\]|(?P<host>[^:]+))(?::[0-9]+)?")


class AccessMiddleware:
    """Sets `request.state.tenant`, or refuses the request before its body is read."""

    def __init__(self, app: ASGIApp, api_keys: Sequence[str], admin_key: str | None) -> None:
        self._app = app
        self._api_digests = [_hash_key(key) for key in api_keys]
        self._admin_digests = [_hash_key(admin_key)] if admin_key else []

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        app = self._app
        if scope["path"] != "/health" and scope["path"] not in STATIC_FILES:
            request = Request(scope)
            try:
                request.state.tenant = self._authenticate_request(scope["path"], request.headers)
            except ApiError as error:
                app = error.build_response()
        await app(scope, receive, send)

    def _authenticate_request(self, path: str, headers: Headers) -> str:
        scheme, _, key = headers.get("Authorization", "").partition(" ")
        digest = _hash_key(key.strip() if scheme.lower() == "bearer" else "")
        if not _contains_digest(self._admin_digests, digest):
            if not self._api_digests:
                _check_origin(headers.get("Origin"))
            elif not _contains_digest(self._api_digests, digest):
                message = "Authorization must be `Bearer KEY` with a valid API key"
                raise ApiError(401, "invalid_api_key", message, "Authorization")
            if path.startswith("/admin/") and (self._api_digests or self._admin_digests):
                message = "Authorization must have the key given to the gateway as --admin-key"
                raise ApiError(403, "admin_key_required", message, "Authorization")
        return digest if self._api_digests else ANONYMOUS_TENANT


class RequestScopeMiddleware:
    """Reads a body of limited size, then runs the route until it ends or the client disconnects.

    Either way, it then closes the `ExitStack` in `request.state.resources`.
    """

    def __init__(self, app: ASGIApp, max_body_size: int) -> None:
        self._app = app
        self._max_body_size = max_body_size

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        request = Request(scope, receive)
        request.state.start_time = time.monotonic()
        messages: asyncio.Queue[Message] = asyncio.Queue()
        try:
            messages.put_nowait({"type": "http.request", "body": await self._read_body(request)})
        except ClientDisconnect:
            return
        except ApiError as error:
            await error.build_response()(scope, receive, send)
            return

        with contextlib.ExitStack() as request.state.resources:
            route = asyncio.ensure_future(self._app(scope, messages.get, send))
            disconnect = asyncio.ensure_future(receive())  # No other message follows the body.
            try:
                await asyncio.wait([route, disconnect], return_when=asyncio.FIRST_COMPLETED)
            finally:
                disconnect.cancel()
                route.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await route

    async def _read_body(self, request: Request) -> bytes:
        self._check_size(int(request.headers.get("Content-Length", 0)))
        body = bytearray()
        async for part in request.stream():
            body += part
            self._check_size(len(body))
        return bytes(body)

    def _check_size(self, size: int) -> None:
        if size > self._max_body_size:
            message = f"body exceeds the limit of {self._max_body_size} bytes (--max-body-size)"
            raise ApiError(413, "body_too_large", message, "body")


def _hash_key(key: str) -> str:
    return hashlib.sha256(b"splitserve tenant\0" + key.encode()).hexdigest()[:32]


def _contains_digest(digests: Sequence[str], digest: str) -> bool:
    """Take the same time whichever digest matches, and however many characters do."""
    return sum(hmac.compare_digest(digest, candidate) for candidate in digests) > 0


def _check_origin(origin: str | None) -> None:
    """Any web page can make a browser POST to loopback, where no key may be required."""
    if origin is None:
        return
    match = _ORIGIN.fullmatch(origin)
    if match is None or not is_loopback(match["ipv6"] or match["host"]):
        message = "Origin must be a loopback address unless the gateway has an --api-key"
        raise ApiError(403, "origin_not_allowed", message, "Origin")
