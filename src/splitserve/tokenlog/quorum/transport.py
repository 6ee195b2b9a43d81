"""Sending with a bounded backlog."""

from splitserve.protocol.message import Message
from splitserve.rpc.connection import Connection

MAX_UNSENT_BYTES = 16 * 2**20


def send_or_drop(connection: Connection, message: Message) -> None:
    """Drop `message` if the receiver is not reading. The protocol repeats what it still needs."""
    if connection.get_write_buffer_size() < MAX_UNSENT_BYTES:
        connection.send_message(message)
