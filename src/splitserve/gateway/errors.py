"""HTTP errors in OpenAI's format."""

from typing import Any

import msgspec
from starlette.responses import JSONResponse
from starlette.types import Receive, Scope, Send

from splitserve.protocol.session import RefusalCode, Refused

Json = dict[str, Any]

RETRY_AFTER_S = 1

_ERROR_TYPES = {401: "authentication_error", 403: "permission_error", 429: "rate_limit_error"}
_REFUSAL_STATUSES: dict[RefusalCode, int] = {
    "invalid_request": 400,
    "session_not_found": 404,
    "capacity_exceeded": 429,
    "internal_error": 500,
    "redundancy_exhausted": 503,
}


class JsonResponse(JSONResponse):
    """Also encodes msgspec structs."""

    def render(self, content: Any) -> bytes:
        return msgspec.json.encode(content)


class ErrorResponse(JsonResponse):
    def __init__(self, error: "ApiError") -> None:
        super().__init__(error.build_body(), error.status)
        self._code = error.code

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        scope["state"]["error_code"] = self._code  # For the audit line.
        await super().__call__(scope, receive, send)


class ApiError(Exception):
    """`code` names the cause, and `field` the part of the request that is invalid."""

    def __init__(
        self,
        status: int,
        code: str,
        message: str,
        field: str | None = None,
        *,
        retry_after_s: int = RETRY_AFTER_S,
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.message = message
        self.field = field
        self.retry_after_s = retry_after_s

    @classmethod
    def from_refusal(cls, refusal: Refused) -> "ApiError":
        return cls(_REFUSAL_STATUSES[refusal.code], refusal.code, refusal.message)

    @property
    def is_retryable(self) -> bool:
        return self.status in (429, 503)

    def build_body(self) -> Json:
        default_type = "server_error" if self.status >= 500 else "invalid_request_error"
        return {
            "error": {
                "message": self.message,
                "type": _ERROR_TYPES.get(self.status, default_type),
                "param": self.field,
                "code": self.code,
            }
        }

    def build_response(self) -> JsonResponse:
        response = ErrorResponse(self)
        if self.is_retryable:
            response.headers["Retry-After"] = str(self.retry_after_s)
        elif self.status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response


def create_stopping_error() -> ApiError:
    return ApiError(503, "gateway_stopping", "this gateway is stopping; use another one")
