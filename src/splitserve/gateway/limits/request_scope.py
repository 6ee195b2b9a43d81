"""The resources that all requests of a gateway share, and one request's part of them."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import TypeVar

from starlette.requests import Request

from splitserve.gateway.errors import ApiError
from splitserve.gateway.limits.quota import FairQuota
from splitserve.gateway.limits.semaphore import FairSemaphore
from splitserve.gateway.limits.thread_pool import FairThreadPool

LARGE_BODY_SIZE = 64 * 1024  # uvicorn buffers this much of any body before it applies backpressure.
MAX_LARGE_BODY_COUNT = 512
BODY_MEMORY_SIZE = 64 * 2**20
TENANT_BODY_MEMORY_SIZE = 8 * 2**20
MAX_UNSENT_SIZE = 256 * 2**20
BODY_TIMEOUT_S = 10.0
MIN_BODY_BYTES_PER_S = 16 * 1024  # Each part of a body extends its timeout at this rate.

_Result = TypeVar("_Result")


class SharedLimits:
    def __init__(self, max_request_count: int, max_body_size: int) -> None:
        self.max_body_size = max_body_size
        self.requests = FairQuota(max_request_count, "open requests")
        self.large_bodies = FairQuota(MAX_LARGE_BODY_COUNT, "large bodies waiting")
        self.unsent_bytes = FairQuota(MAX_UNSENT_SIZE, "bytes of unread responses")
        self.body_memory = FairSemaphore(BODY_MEMORY_SIZE, TENANT_BODY_MEMORY_SIZE)
        # Separate pools, so that a short prompt never waits for a large body.
        self.small_body_threads = FairThreadPool(4)
        self.large_body_threads = FairThreadPool(2)


class RequestScope(contextlib.ExitStack[bool | None]):
    """Holds resources for an authenticated request, until it ends or its client disconnects."""

    def __init__(self, limits: SharedLimits, tenant: str) -> None:
        super().__init__()
        self.body = b""
        self._limits = limits
        self._tenant = tenant
        self._body_resources = contextlib.ExitStack()
        self.callback(self.release_body)

    def reserve_requests(self, request_count: int) -> None:
        """Raise a 429 if the tenant has too many. Each choice counts as one request."""
        self.enter_context(self._limits.requests.reserve_amount(self._tenant, request_count))

    def reserve_unsent_bytes(self, byte_count: int) -> None:
        self.enter_context(self._limits.unsent_bytes.reserve_amount(self._tenant, byte_count))

    async def read_body(self, request: Request) -> None:
        """Set `body`. The rest of a large one stays in the socket until the tenant has memory."""
        if "Content-Length" not in request.headers and "Transfer-Encoding" not in request.headers:
            await request.receive()  # The empty body.
            return
        declared_size = int(request.headers.get("Content-Length", "").lstrip("0") or 0)
        self._check_body_size(declared_size)
        loop, body = asyncio.get_running_loop(), bytearray()
        deadline = loop.time() + BODY_TIMEOUT_S
        try:
            async with asyncio.timeout_at(deadline) as timeout:
                async for part in request.stream():
                    size = len(body) + len(part)
                    self._check_body_size(size)
                    if len(body) <= LARGE_BODY_SIZE < size:
                        timeout.reschedule(None)
                        await self._reserve_body_memory(declared_size or self._limits.max_body_size)
                        deadline = loop.time() + BODY_TIMEOUT_S
                    body += part
                    deadline += len(part) / MIN_BODY_BYTES_PER_S
                    deadline = min(deadline, loop.time() + BODY_TIMEOUT_S)
                    timeout.reschedule(deadline)
        except TimeoutError:
            message = f"body is {BODY_TIMEOUT_S:g} s behind {MIN_BODY_BYTES_PER_S} bytes per second"
            raise ApiError(408, "request_timeout", message, "body") from None
        self.body = bytes(body)

    def release_body(self) -> None:
        """Free `body` and its share of the limits, without waiting for a long response."""
        self.body = b""
        self._body_resources.close()

    async def run_in_thread(self, function: Callable[[], _Result], extra_size: int = 0) -> _Result:
        """Run `function`, whose cost is proportional to `body` plus `extra_size` bytes."""
        is_large = len(self.body) + extra_size > LARGE_BODY_SIZE
        pool = self._limits.large_body_threads if is_large else self._limits.small_body_threads
        return await pool.run_call(self._tenant, function)

    async def _reserve_body_memory(self, size: int) -> None:
        self._body_resources.enter_context(self._limits.large_bodies.reserve_amount(self._tenant))
        permit = await self._limits.body_memory.acquire_permit(self._tenant, size)
        self._body_resources.callback(self._limits.body_memory.release_permit, permit)

    def _check_body_size(self, size: int) -> None:
        if size > (max_size := self._limits.max_body_size):
            message = f"body exceeds the limit of {max_size} bytes (--max-body-size)"
            raise ApiError(413, "body_too_large", message, "body")


def get_request_scope(request: Request) -> RequestScope:
    request_scope: RequestScope = request.state.request_scope
    return request_scope
