"""Requests for a worker's buffers and blobs.

Each is safe to repeat. The reply is `Done` unless another is named.
"""

import time

import msgspec

from splitserve.protocol.message import Message


class Done(Message):
    pass


class AllocateBuffer(Message):
    handle: str
    size: int


class FreeBuffer(Message):
    handle: str


class SetTensor(Message):
    handle: str
    offset: int
    data: bytes


class GetTensor(Message):
    """The reply is `Data`."""

    handle: str
    offset: int
    size: int


class Data(Message):
    data: bytes
    replied_at: float = msgspec.field(default_factory=time.monotonic)  # For the reader's pacer.


class CopyTensor(Message):
    """Sent to the worker that holds `target`. It pulls the data, so no peer can write to it."""

    source: str
    source_offset: int
    target: str
    target_offset: int
    size: int
    peer: int | None = None  # The member that holds `source`; None for this worker.


class LoadBlob(Message):
    """Put a blob in the disk cache and, unless `handle` is None, in a buffer.

    The worker tries its cache, then sends `ReadBlob` to `peers`, then to the coordinator.
    """

    digest: str  # BLAKE3, hexadecimal.
    size: int
    handle: str | None
    offset: int = 0
    peers: tuple[str, ...] = ()  # Addresses, in order of preference.


class ReadBlob(Message):
    """A worker's request to a peer or to the coordinator.

    The reply is `Data`, which is empty if the peer is still loading and lacks the range so far.
    """

    digest: str
    offset: int
    size: int
