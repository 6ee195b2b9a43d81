"""One JSON line per request: who asked for what, and how it ended. It never contains text."""

import contextlib
import logging
import logging.handlers
import queue
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from starlette.requests import Request
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from splitserve.errors import UserError
from splitserve.gateway.keys.key_file import format_key_id
from splitserve.gateway.keys.usage import LeakyBucket, UsageByName
from splitserve.gateway.sessions.ids import is_public_id

CLIENT_CLOSED_STATUS = 499  # As in nginx: the client left before the response started.
MAX_ANONYMOUS_LINES_PER_MINUTE = 600  # Anyone could otherwise fill the disk.

_POLLED_ROUTES = ("/status", "/activity", "/metrics")


class AuditRecord(msgspec.Struct, omit_defaults=True):
    """A route adds what it learns. A field that does not apply is omitted."""

    time: datetime
    client: str | None
    method: str
    route: str | None = None  # The pattern, because a client may put anything in a path.
    key: str | None = None
    key_id: str | None = None
    user: str | None = None
    id: str | None = None
    status: int | None = None
    error: str | None = None
    finish_reason: str | None = None
    prompt_tokens: int | None = None
    cached_tokens: int | None = None
    completion_tokens: int | None = None
    target: dict[str, str] | None = None  # Of an administrator's request.
    session_count: int | None = None  # That an administrator listed or erased.
    duration_ms: int | None = None


class AuditLog:
    """Writes in a thread, so that a slow disk delays no token."""

    def __init__(self, path: Path | None) -> None:
        """Without `path`, write to standard error. A file is reopened after its rotation."""
        self._handler: logging.Handler = logging.StreamHandler()
        if path is not None:
            try:
                path.touch(0o600)
                self._handler = logging.handlers.WatchedFileHandler(path, encoding="utf-8")
            except OSError as error:
                raise UserError(f"cannot open --audit-log {path}: {error.strerror}") from None
        self._queue = queue.SimpleQueue[logging.LogRecord]()

    def write_record(self, record: AuditRecord) -> None:
        self._queue.put(logging.makeLogRecord({"msg": msgspec.json.encode(record).decode()}))

    @contextlib.contextmanager
    def run_writer(self) -> Iterator[None]:
        listener = _AuditWriter(self._queue, self._handler)
        listener.start()
        try:
            yield
        finally:
            listener.stop()
            self._handler.close()


class _AuditWriter(logging.handlers.QueueListener):
    def handle(self, record: logging.LogRecord) -> None:
        try:
            super().handle(record)
        except OSError as error:  # A failure to reopen the file would otherwise end this thread.
            logging.getLogger(__name__).error(
                "cannot write --audit-log (%s): %s", error, record.msg
            )


class AuditMiddleware:
    def __init__(self, app: ASGIApp, log: AuditLog, usage_by_name: UsageByName) -> None:
        self._app = app
        self._log = log
        self._usage_by_name = usage_by_name
        self._anonymous_line_count = 0
        self._anonymous_bucket = LeakyBucket()

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_and_record(message: Message) -> None:
            record.status = message.get("status", record.status)
            await send(message)

        request = Request(scope)
        client = request.client.host if request.client else None
        record = AuditRecord(datetime.now(UTC), client, request.method)
        state = request.state
        state.audit_record, state.start_time = record, time.monotonic()
        state.key = state.error_code = None
        try:
            await self._app(scope, receive, send_and_record)
        except Exception:
            record.status, state.error_code = record.status or 500, "internal_error"
            raise
        finally:
            self._finish_record(request, record)

    def _finish_record(self, request: Request, record: AuditRecord) -> None:
        key, route = request.state.key, request.scope.get("route")
        record.route, record.error = route and route.path, request.state.error_code
        is_public = key is None and route is not None
        if is_public or (record.route in _POLLED_ROUTES and not record.error):
            return
        record.status = record.status or CLIENT_CLOSED_STATUS
        usage = self._usage_by_name[key.name if key else ""]
        usage.response_counts[record.status, record.error or ""] += 1
        if key is not None:
            record.key, record.key_id = key.name, format_key_id(key.tenant)
        elif not self._admit_anonymous_line():
            return
        if record.route and record.route.startswith("/admin/"):
            record.target = record.target or request.path_params
        record.id = record.id or next(filter(is_public_id, request.path_params.values()), None)
        record.duration_ms = round(1000 * (time.monotonic() - request.state.start_time))
        self._log.write_record(record)

    def _admit_anonymous_line(self) -> bool:
        wait_s = self._anonymous_bucket.compute_wait(
            self._anonymous_line_count, MAX_ANONYMOUS_LINES_PER_MINUTE, time.monotonic()
        )
        self._anonymous_line_count += not wait_s
        return not wait_s


def get_audit_record(request: Request) -> AuditRecord:
    record: AuditRecord = request.state.audit_record
    return record
