"""HTTP errors in OpenAI's format."""

from typing import Any

import msgspec
from starlette.responses import JSONResponse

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


class ApiError(Exception):
    """`code` names the cause, and `field` the part of the request that is invalid."""

    def __init__(self, status: int, code: str, message: str, field: str | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.message = message
        self.field = field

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
        response = JsonResponse(self.build_body(), self.status)
        if self.is_retryable:
            response.headers["Retry-After"] = str(RETRY_AFTER_S)
        elif self.status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response
