"""One direction of a proxied connection: link timing, backpressure and faults."""

import math
import random
import select
import socket
import time
from collections import deque
from dataclasses import dataclass
from functools import partial

from splitserve.cluster.event_loop import EventLoop
from splitserve.cluster.link_state import Direction, LinkState

# What one stream may have queued on the links: Linux's transmit queue of 1,000 packets, divided
# by 25 like the link rate. Two chunks fit, so the link stays busy while the first is delivered.
WINDOW_BYTES = 60_000
CHUNK_BYTES = WINDOW_BYTES // 2


@dataclass(frozen=True, slots=True)
class Peer:
    """A non-blocking socket, and the index of the node at its other end."""

    connection: socket.socket
    node: int


@dataclass(slots=True)
class _Chunk:
    data: bytes
    due_at: float = math.inf  # Unknown until the chunk is in the receiver's FIFO.


class Stream:
    """Copies bytes from `sender` to `receiver`. It owns the epoll entry of the sender's socket."""

    _reverse: "Stream"

    def __init__(
        self,
        loop: EventLoop,
        links: LinkState,
        streams: set["Stream"],
        sender: Peer,
        receiver: Peer,
    ) -> None:
        self._loop = loop
        self._links = links
        self._streams = streams
        self._sender = sender
        self._receiver = receiver
        self._sender_group = links.process_groups[sender.node]
        self._chunks: deque[_Chunk] = deque()
        self._queued_bytes = 0
        self._events = 0
        self._is_blocked = False  # The receiver's socket buffer is full.
        self._at_eof = False
        self._is_finished = False

    @classmethod
    def connect_peers(
        cls, loop: EventLoop, links: LinkState, streams: set["Stream"], client: Peer, server: Peer
    ) -> None:
        """Start both directions. They are members of `streams` until the connection closes."""
        forward = cls(loop, links, streams, client, server)
        backward = cls(loop, links, streams, server, client)
        forward._reverse, backward._reverse = backward, forward
        streams.update((forward, backward))
        forward._update_connection()

    def handle_state_change(self) -> None:
        """Apply a change of the faults or of the running nodes."""
        if self._links.process_groups[self._sender.node] != self._sender_group:
            # The socket buffer of a killed node would take seconds to drain through the cap.
            self._discard_input()
            self._reverse._discard_input()
        self._deliver_chunks()

    def _handle_socket_event(self) -> None:
        if self._reverse._is_blocked:
            self._reverse._deliver_chunks()
        if self._can_read():
            self._read_chunk()
        self._deliver_chunks()

    def _is_silenced(self) -> bool:
        return self._links.is_silenced(self._sender.node, self._receiver.node)

    def _can_read(self) -> bool:
        return self._queued_bytes < WINDOW_BYTES and not self._at_eof and not self._is_silenced()

    def _read_chunk(self) -> None:
        ready_at = time.monotonic()
        try:
            data = self._sender.connection.recv(min(CHUNK_BYTES, WINDOW_BYTES - self._queued_bytes))
        except BlockingIOError:
            return
        except OSError:  # The connection was reset or refused.
            self._reverse._abort_output()
            data = b""
        if not data:
            self._at_eof = True
            return
        chunk = _Chunk(_flip_bit(data) if self._links.corrupt_flags[self._sender.node] else data)
        self._chunks.append(chunk)
        self._queued_bytes += len(data)
        start, end = self._links.reserve_link(
            self._sender.node, Direction.EGRESS, ready_at, len(data)
        )
        # Cut-through: the chunk enters the receiver's FIFO when its first byte leaves the sender.
        # An earlier reservation would make other senders wait behind this sender's backlog.
        if start > ready_at:
            self._loop.call_at(start, partial(self._resume_chunk, chunk, start, end))
        else:
            self._reserve_ingress(chunk, start, end)

    def _resume_chunk(self, chunk: _Chunk, egress_start: float, egress_end: float) -> None:
        if self._chunks:  # Otherwise the chunk has been discarded.
            self._reserve_ingress(chunk, egress_start, egress_end)
            self._deliver_chunks()

    def _reserve_ingress(self, chunk: _Chunk, egress_start: float, egress_end: float) -> None:
        _, ingress_end = self._links.reserve_link(
            self._receiver.node, Direction.INGRESS, egress_start, len(chunk.data)
        )
        chunk.due_at = max(egress_end, ingress_end)
        if chunk.due_at > time.monotonic():
            self._loop.call_at(chunk.due_at, self._deliver_chunks)

    def _deliver_chunks(self) -> None:
        if self not in self._streams:
            return
        self._is_blocked = False
        if not self._is_finished and not self._is_silenced():
            try:
                self._write_due_chunks()
            except BlockingIOError:
                self._is_blocked = True
            except OSError:
                self._abort_output()
        self._update_connection()

    def _write_due_chunks(self) -> None:
        chunks = self._chunks
        while chunks and chunks[0].due_at <= time.monotonic():
            chunk = chunks[0]
            sent_bytes = self._receiver.connection.send(chunk.data)
            self._queued_bytes -= sent_bytes
            chunk.data = chunk.data[sent_bytes:]
            if not chunk.data:
                chunks.popleft()
        if self._at_eof and not chunks:
            self._is_finished = True
            self._receiver.connection.shutdown(socket.SHUT_WR)

    def _discard_input(self) -> None:
        self._chunks.clear()
        self._at_eof = True

    def _abort_output(self) -> None:
        """End this direction because the receiver's socket has failed."""
        self._discard_input()
        self._is_blocked = False
        self._is_finished = True

    def _update_connection(self) -> None:
        self._update_events()
        self._reverse._update_events()
        if self._is_finished and self._reverse._is_finished:
            self._streams.difference_update((self, self._reverse))
            self._sender.connection.close()
            self._receiver.connection.close()

    def _update_events(self) -> None:
        events = select.EPOLLIN if self._can_read() else 0
        if self._reverse._is_blocked:
            events |= select.EPOLLOUT
        if events == self._events:
            return
        self._events = events
        descriptor = self._sender.connection.fileno()
        if events:
            self._loop.watch_descriptor(descriptor, events, self._handle_socket_event)
        else:
            self._loop.unwatch_descriptor(descriptor)


def _flip_bit(data: bytes) -> bytes:
    corrupted = bytearray(data)
    corrupted[random.randrange(len(data))] ^= 1 << random.randrange(8)
    return bytes(corrupted)
