"""Starlette's routes, with the path's parameters as keyword arguments of the handler."""

from collections.abc import Awaitable, Callable

from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route


def create_route(method: str, path: str, handler: Callable[..., Awaitable[Response]]) -> Route:
    async def call_handler(request: Request) -> Response:
        return await handler(request, **request.path_params)

    route = Route(path, call_handler)
    route.methods = {method}  # Starlette adds HEAD to GET, but a stream writes its own body.
    return route
