"""Serves the dashboard's static files, and the activity that it shows."""

from importlib import resources
from pathlib import PurePosixPath

from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from splitserve.gateway.errors import JsonResponse
from splitserve.gateway.http.routing import create_route
from splitserve.gateway.monitoring.monitor import Monitor

_MEDIA_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}

# By URL path. They hold no data and need no key, which a browser cannot send when it navigates.
STATIC_FILES = {
    "/" if file.name == "index.html" else f"/dashboard/{file.name}": file
    for file in (resources.files("splitserve.gateway") / "dashboard").iterdir()
    if PurePosixPath(file.name).suffix in _MEDIA_TYPES
}

_HEADERS = {
    # With Trusted Types and no policy, the browser refuses to parse any string as HTML.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


class DashboardRoutes:
    def __init__(self, monitor: Monitor) -> None:
        self._monitor = monitor
        self._files = {
            path: (file.read_bytes(), _MEDIA_TYPES[PurePosixPath(file.name).suffix])
            for path, file in STATIC_FILES.items()
        }

    def list_routes(self) -> list[Route]:
        return [
            create_route("GET", "/activity", self.get_activity),
            *(create_route("GET", path, self.get_file) for path in self._files),
        ]

    async def get_activity(self, request: Request) -> Response:
        return JsonResponse(self._monitor.get_activity())

    async def get_file(self, request: Request) -> Response:
        content, media_type = self._files[request.scope["route"].path]
        return Response(content, headers=_HEADERS, media_type=media_type)
