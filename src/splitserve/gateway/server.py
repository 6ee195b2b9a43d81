"""Assembles the gateway and serves it with uvicorn."""

import asyncio
import contextlib
import logging
import re
import socket
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import uvicorn
from fastapi import FastAPI, Request, Response
from msgspec.structs import replace
from starlette.exceptions import HTTPException

from splitserve.errors import UserError
from splitserve.gateway.errors import ApiError
from splitserve.gateway.http.access import AccessMiddleware
from splitserve.gateway.http.lifetime import LifetimeMiddleware
from splitserve.gateway.http.listener import Listener, get_connection_limit
from splitserve.gateway.limits.request_scope import SharedLimits
from splitserve.gateway.monitoring.cluster_routes import ClusterRoutes
from splitserve.gateway.monitoring.dashboard_routes import DashboardRoutes
from splitserve.gateway.monitoring.monitor import Monitor
from splitserve.gateway.openai.completion_routes import SessionRoutes
from splitserve.gateway.openai.response_routes import ResponseRoutes
from splitserve.gateway.openai.tokenizer_routes import TokenizerRoutes
from splitserve.gateway.sessions.coordinators import CoordinatorPool
from splitserve.gateway.sessions.operations import SessionClient
from splitserve.model.request_fields import RequestError
from splitserve.model.tokenizer import Tokenizer
from splitserve.rpc.address import format_address, is_loopback, parse_address
from splitserve.rpc.tls import Credentials, require_credentials
from splitserve.timeouts import DEFAULT_TIMEOUTS, Timeouts

logger = logging.getLogger(__name__)

_KEY = re.compile("[!-~]+")


@dataclass(frozen=True, kw_only=True)
class GatewaySettings:
    host: str
    port: int
    coordinators: Sequence[str]
    max_body_size: int
    name: str | None = None
    credentials: Credentials | None = None
    api_keys: Sequence[str] = field(default=(), repr=False)
    admin_key: str | None = field(default=None, repr=False)
    ssl_cert_file: Path | None = None
    ssl_key_file: Path | None = None
    timeouts: Timeouts = DEFAULT_TIMEOUTS

    def __post_init__(self) -> None:
        if not self.coordinators:
            raise UserError("--coordinator must have at least one HOST:PORT")
        for address in self.coordinators:
            require_credentials(parse_address(address)[0], self.credentials)
        if not self.api_keys and not is_loopback(self.host):
            raise UserError(
                f"host {self.host!r} is not a loopback address, so --api-key is required"
            )
        if any(
            key is not None and not _KEY.fullmatch(key) for key in (*self.api_keys, self.admin_key)
        ):
            raise UserError("--api-key and --admin-key must be non-empty ASCII without spaces")
        if (self.ssl_cert_file is None) != (self.ssl_key_file is None):
            raise UserError("--ssl-cert-file and --ssl-key-file must be given together")


class _HttpServer(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        yield  # The owner of the event loop handles signals, by cancelling `Gateway.run`.


class Gateway:
    """Binds its port on creation, so that `url` is known before `run`."""

    def __init__(self, settings: GatewaySettings, tokenizer: Tokenizer) -> None:
        self._settings = settings
        self._pool = CoordinatorPool(tokenizer.fingerprint, settings.timeouts)
        self._monitor = Monitor(self._pool)
        connection_limit = get_connection_limit()
        limits = SharedLimits(connection_limit, settings.max_body_size)
        self._sessions = SessionClient(self._pool, tokenizer, self._monitor.metrics)
        config = uvicorn.Config(
            self._create_app(tokenizer, limits),
            ws="none",
            lifespan="off",
            log_config=None,
            log_level="error",  # Any client could fill the log with warnings of invalid requests.
            access_log=False,
            proxy_headers=False,
            server_header=False,
            ssl_certfile=settings.ssl_cert_file,
            ssl_keyfile=settings.ssl_key_file,
        )
        try:
            config.load()
        except OSError as error:
            raise UserError(
                f"cannot load --ssl-cert-file {settings.ssl_cert_file} "
                f"with --ssl-key-file {settings.ssl_key_file}: {error}"
            ) from None
        self._server = _HttpServer(config)
        self._listener = Listener(settings.host, settings.port, self._server, connection_limit)
        address = format_address(settings.host, self._listener.port)
        self.url = f"{'https' if config.is_ssl else 'http'}://{address}"
        host = settings.host if is_loopback(settings.host) else socket.gethostname()
        node_address = format_address(host, self._listener.port)
        nodes = self._pool.nodes
        nodes.local = replace(nodes.local, name=settings.name or node_address, address=node_address)
        if not config.is_ssl and not is_loopback(settings.host):
            logger.warning("without --ssl-cert-file, API keys and prompts are sent unencrypted")

    async def run(self) -> None:
        """Serve until cancelled. Open streams are then aborted, and resume on another gateway."""
        logger.info("serving at %s", self.url)
        settings = self._settings
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._pool.run(settings.coordinators, settings.credentials))
                tasks.create_task(self._monitor.run())
                tasks.create_task(self._server.serve([]))  # It only maintains the Date header.
                tasks.create_task(self._listener.run())
        finally:
            self._listener.close()
            await asyncio.gather(*self._server.server_state.tasks)
            self._sessions.close()

    def _create_app(self, tokenizer: Tokenizer, limits: SharedLimits) -> FastAPI:
        app = FastAPI(
            openapi_url=None,
            exception_handlers={
                ApiError: _handle_api_error,
                RequestError: _handle_request_error,
                HTTPException: _handle_routing_error,
            },
        )
        SessionRoutes(self._pool, tokenizer, self._sessions).add_routes(app.router)
        ResponseRoutes(self._pool, tokenizer, self._sessions).add_routes(app.router)
        TokenizerRoutes(self._pool, tokenizer).add_routes(app.router)
        ClusterRoutes(self._pool, tokenizer, self._monitor.metrics).add_routes(app.router)
        DashboardRoutes(self._monitor).add_routes(app.router)
        # The middleware added last runs first.
        app.add_middleware(LifetimeMiddleware, limits)
        app.add_middleware(AccessMiddleware, self._settings.api_keys, self._settings.admin_key)
        return app


async def _handle_api_error(request: Request, error: ApiError) -> Response:
    return error.build_response()


async def _handle_request_error(request: Request, error: RequestError) -> Response:
    return ApiError(400, error.code, error.message, error.field).build_response()


async def _handle_routing_error(request: Request, error: HTTPException) -> Response:
    code = "method_not_allowed" if error.status_code == 405 else "route_not_found"
    message = f"{request.method} {request.scope['path'][:200]} is not a route"
    response = ApiError(error.status_code, code, message).build_response()
    response.headers.update(error.headers or {})
    return response
