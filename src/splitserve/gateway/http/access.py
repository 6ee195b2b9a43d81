"""Authentication.

The gateway has only pure ASGI middleware: `@app.middleware` quadruples a stream chunk's CPU time.
"""

import functools
import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import replace

from starlette.datastructures import Headers
from starlette.requests import Request
from starlette.types import ASGIApp, Receive, Scope, Send

from splitserve.errors import UserError
from splitserve.gateway.errors import ApiError
from splitserve.gateway.http.connection import get_connection
from splitserve.gateway.keys.key_store import ANONYMOUS_KEY, KeyStore
from splitserve.gateway.limits.work_queue import WorkQueue
from splitserve.gateway.monitoring.dashboard_routes import STATIC_FILES
from splitserve.rpc.address import is_loopback

_AUTHORITY = r"(?:\[(?P<ipv6>[^\]]+)\]|(?P<host>[^:]+))(?::[0-9]+)?"
_HOST = re.compile(_AUTHORITY)
_ORIGIN = re.compile(f"https?://{_AUTHORITY}")


class AccessMiddleware:
    """Sets `key`, `is_admin`, `tenant` and `work_queue` in `request.state`, or refuses.

    A refusal reads no body. The tenant of a public route is None.
    """

    def __init__(self, app: ASGIApp, keys: KeyStore, cors_origins: Sequence[str]) -> None:
        self._app = app
        self._keys = keys
        self._cors_origins = cors_origins
        self._work_queues: defaultdict[str | None, WorkQueue] = defaultdict(WorkQueue)

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        app, request, tenant = self._app, Request(scope), None
        try:
            tenant = self._authenticate_request(request)
        except ApiError as error:
            app = error.build_response()
        if tenant is None:
            get_connection(request).discard_request()
        request.state.tenant, request.state.work_queue = tenant, self._work_queues[tenant]
        await self._work_queues[tenant].wait_for_start()
        await app(scope, receive, send)

    def _authenticate_request(self, request: Request) -> str | None:
        keys, path, headers = self._keys, request.scope["path"], request.headers
        if not keys.is_key_required:
            _check_host(headers)
        if path == "/health" or path in STATIC_FILES:
            return None
        scheme, _, secret = headers.get("Authorization", "").partition(" ")
        key = keys.find_key(secret.strip()) if scheme.lower() == "bearer" else None
        is_admin = key is not None and key is keys.admin_key
        is_admin_route = path.startswith("/admin/")
        if not keys.is_key_required:
            is_listed = headers.get("Origin") in self._cors_origins and not is_admin_route
            if not (is_admin or is_listed):
                _check_origin(headers)
            key = replace(key, tenant=ANONYMOUS_KEY.tenant) if key else ANONYMOUS_KEY
        elif key is None:
            message = "Authorization must be `Bearer KEY` with a valid API key"
            raise ApiError(401, "invalid_api_key", message, "Authorization")
        request.state.key, request.state.is_admin = key, is_admin
        if is_admin_route and not is_admin and (keys.is_key_required or keys.admin_key):
            message = "Authorization must have the key given to the gateway as --admin-key"
            raise ApiError(403, "admin_key_required", message, "Authorization")
        return key.tenant


def parse_origin(text: str) -> str:
    """Return a `--cors-origin` as a browser sends it."""
    origin = text.lower().removesuffix("/")
    if origin != "*" and not (_ORIGIN.fullmatch(origin) and _is_bare_authority(origin)):
        raise UserError(
            f"--cors-origin {text!r} must be * or a scheme and a host without a path or a "
            "wildcard, as in https://chat.example.com"
        )
    return origin.removesuffix(":443" if origin.startswith("https:") else ":80")


def _is_bare_authority(origin: str) -> bool:
    return re.search(r"[/?#@*\s]", origin.partition("://")[2]) is None


def _check_host(headers: Headers) -> None:
    """Reject a request whose `Host` header suggests DNS rebinding.

    A web page whose name is rebound to loopback sends no Origin, and can read the response.
    """
    if "Host" in headers and not _names_loopback(_HOST, headers["Host"]):
        message = "Host must be localhost or a loopback address unless the gateway has an --api-key"
        raise ApiError(403, "host_not_allowed", message, "Host")


def _check_origin(headers: Headers) -> None:
    """Reject a browser's request from an origin that is not allowed.

    Any web page can make a browser send a request to loopback, where no key may be required.
    """
    if "Origin" in headers:
        is_allowed = _names_loopback(_ORIGIN, headers["Origin"])
    else:  # The GET for an image or a script has no Origin.
        is_allowed = headers.get("Sec-Fetch-Site") != "cross-site"
    if not is_allowed:
        message = "Origin must be a loopback address unless the gateway has an --api-key"
        raise ApiError(403, "origin_not_allowed", message, "Origin")


@functools.lru_cache(maxsize=16)
def _names_loopback(pattern: re.Pattern[str], value: str) -> bool:
    match = pattern.fullmatch(value)
    return match is not None and is_loopback(match["ipv6"] or match["host"])
