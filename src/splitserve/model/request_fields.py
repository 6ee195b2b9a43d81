"""Typed access to the fields of a request body, with errors that name the field."""

import reprlib
from typing import Any


class RequestError(Exception):
    """An invalid request. `message` names `field`, and `code` names the cause."""

    def __init__(self, field: str, code: str, message: str) -> None:
        super().__init__(message)
        self.field = field
        self.code = code
        self.message = message


def create_error(field: str, problem: str, code: str = "invalid_value") -> RequestError:
    # The name of an unknown field is client input, of any length and possibly not encodable.
    field = field[:100].encode(errors="replace").decode()
    return RequestError(field, code, f"{field} {problem}")


def get_flag(values: dict[str, Any], field: str, *, default: bool = False) -> bool:
    """Return an optional boolean. `field` is a dotted path that ends with its key in `values`."""
    value = values.get(field.rpartition(".")[2])
    if not isinstance(value, bool | None):
        raise create_error(field, f"must be a boolean, got {reprlib.repr(value)}")
    return default if value is None else value


def get_integer(body: dict[str, Any], field: str, default: int, minimum: int, maximum: int) -> int:
    value = body.get(field, default)
    if type(value) is not int or not minimum <= value <= maximum:
        raise create_error(
            field, f"must be an integer from {minimum} to {maximum}, got {reprlib.repr(value)}"
        )
    return value


def get_number(
    body: dict[str, Any], field: str, default: float, minimum: float, maximum: float
) -> float:
    value = body.get(field, default)
    if type(value) not in (int, float) or not minimum <= value <= maximum:
        raise create_error(
            field, f"must be a number from {minimum} to {maximum}, got {reprlib.repr(value)}"
        )
    return float(value)


def require_text(field: str, value: object) -> str:
    if not isinstance(value, str):
        raise create_error(field, "must be a string")
    try:
        value.encode()
    except UnicodeEncodeError as error:
        raise create_error(field, f"has an unpaired surrogate at index {error.start}") from None
    return value
