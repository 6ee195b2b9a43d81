"""The error type that commands show without a traceback."""


class UserError(Exception):
    """A problem with the input or the environment. The message says what to change."""
