"""The base class of all messages."""

import msgspec


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    """Encoded as an array of the class name and the fields, so the order of fields matters."""
