"""The error type that commands show without a traceback."""


class UserError(Exception):
    """A problem with the input or the environment. The message says what to change."""


def get_first_error(error: BaseException) -> BaseException:
    """Unwrap the exception groups that nested task groups raise."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error
