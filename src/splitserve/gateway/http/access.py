"""Authentication.

The gateway has only pure ASGI middleware: `@app.middleware` quadruples a stream chunk's CPU time.
"""

import hashlib
import hmac
import re
import time
from collections import defaultdict
from collections.abc import Sequence

from starlette.datastructures import Headers
from starlette.requests import Request
from starlette.types import ASGIApp, Receive, Scope, Send

from splitserve.gateway.errors import ApiError
from splitserve.gateway.http.connection import get_connection
from splitserve.gateway.limits.work_queue import WorkQueue
from splitserve.gateway.monitoring.dashboard_routes import STATIC_FILES
from splitserve.rpc.address import is_loopback

ANONYMOUS_TENANT = "anonymous"

_AUTHORITY = r"(?:\[(?P<ipv6>[^\]]+)\]|(?P<host>[^:]+))(?::[0-9]+)?"
_HOST = re.compile(_AUTHORITY)
_ORIGIN = re.compile(f"https?://{_AUTHORITY}")


class AccessMiddleware:
    """Sets `request.state.tenant` and its `work_queue`, or refuses without reading the body.

    The tenant of a public route is None.
    """

    def __init__(self, app: ASGIApp, api_keys: Sequence[str], admin_key: str | None) -> None:
        self._app = app
        self._api_digests = [_hash_key(key) for key in api_keys]
        self._admin_digests = [_hash_key(admin_key)] if admin_key else []
        self._work_queues: defaultdict[str | None, WorkQueue] = defaultdict(WorkQueue)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        app, request, tenant = self._app, Request(scope), None
        try:
            tenant = self._authenticate_request(scope["path"], request.headers)
        except ApiError as error:
            app = error.build_response()
        if tenant is None:
            get_connection(request).discard_request()
        request.state.start_time = time.monotonic()
        request.state.tenant, request.state.work_queue = tenant, self._work_queues[tenant]
        await self._work_queues[tenant].wait_for_start()
        await app(scope, receive, send)

    def _authenticate_request(self, path: str, headers: Headers) -> str | None:
        if not self._api_digests:
            _check_host(headers)
        if path == "/health" or path in STATIC_FILES:
            return None
        scheme, _, key = headers.get("Authorization", "").partition(" ")
        digest = _hash_key(key.strip() if scheme.lower() == "bearer" else "")
        if not _contains_digest(self._admin_digests, digest):
            if not self._api_digests:
                _check_origin(headers)
            elif not _contains_digest(self._api_digests, digest):
                message = "Authorization must be `Bearer KEY` with a valid API key"
                raise ApiError(401, "invalid_api_key", message, "Authorization")
            if path.startswith("/admin/") and (self._api_digests or self._admin_digests):
                message = "Authorization must have the key given to the gateway as --admin-key"
                raise ApiError(403, "admin_key_required", message, "Authorization")
        return digest if self._api_digests else ANONYMOUS_TENANT


def _hash_key(key: str) -> str:
    return hashlib.sha256(b"splitserve tenant\0" + key.encode()).hexdigest()[:32]


def _contains_digest(digests: Sequence[str], digest: str) -> bool:
    """Take the same time whichever digest matches, and however many characters do."""
    return sum(hmac.compare_digest(digest, candidate) for candidate in digests) > 0


def _check_host(headers: Headers) -> None:
    """A web page whose name is rebound to loopback sends no Origin, and can read the response."""
    if "Host" in headers and not _names_loopback(_HOST, headers["Host"]):
        message = "Host must be localhost or a loopback address unless the gateway has an --api-key"
        raise ApiError(403, "host_not_allowed", message, "Host")


def _check_origin(headers: Headers) -> None:
    """Any web page can make a browser send a request to loopback, where no key may be required."""
    if "Origin" in headers:
        is_allowed = _names_loopback(_ORIGIN, headers["Origin"])
    else:  # The GET for an image or a script has no Origin.
        is_allowed = headers.get("Sec-Fetch-Site") != "cross-site"
    if not is_allowed:
        message = "Origin must be a loopback address unless the gateway has an --api-key"
        raise ApiError(403, "origin_not_allowed", message, "Origin")


def _names_loopback(pattern: re.Pattern[str], value: str) -> bool:
    match = pattern.fullmatch(value)
    return match is not None and is_loopback(match["ipv6"] or match["host"])
