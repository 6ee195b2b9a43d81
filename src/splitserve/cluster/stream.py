"""One direction of a proxied connection: link timing, backpressure and faults."""

import random
import select
import socket
import struct
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from splitserve.cluster.event_loop import EventLoop
from splitserve.cluster.link_state import Direction, LinkState
from splitserve.cluster.packet_loss import FAST_RETRANSMISSION_S, Packet, apply_packet_loss

# What one stream may have queued on the links: Linux's transmit queue of 1,000 packets, divided
# by 25 like the link rate. Two chunks fit, so the link stays busy while the first is delivered.
_WINDOW_BYTES = 60_000
_CHUNK_BYTES = _WINDOW_BYTES // 2

_SO_TIMESTAMP = 29
_TIMEVAL = struct.Struct("ll")
_ANCILLARY_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)
# Covers the relay's wake-up. Older data was held back, and must not claim link time in the past.
_MAX_AGE_S = 0.0005

_rng = random.Random()


@dataclass(frozen=True, slots=True)
class Peer:
    """A socket, and the index of the node at its other end."""

    connection: socket.socket
    node: int


@dataclass(slots=True, eq=False)
class _Chunk(Packet):
    """Its `due_at` is unknown until it is in the receiver's FIFO."""

    data: bytes


class Stream:
    """Copies bytes from `sender` to `receiver`.

    The opposite stream has its own descriptors, so the sockets close when both streams have ended.
    """

    def __init__(
        self,
        loop: EventLoop,
        links: LinkState,
        sender: Peer,
        receiver: Peer,
        handle_close: Callable[["Stream"], None],
    ) -> None:
        self._loop = loop
        self._links = links
        self._sender = sender
        self._receiver = receiver
        self._handle_close = handle_close
        self._sender_group = links.process_groups[sender.node]
        self._chunks: deque[_Chunk] = deque()
        self._free_bytes = _WINDOW_BYTES
        self._at_eof = False
        self._is_closed = False
        sender.connection.setblocking(False)
        receiver.connection.setblocking(False)
        sender.connection.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)

    def handle_state_change(self) -> None:
        """Start the stream, or apply a change of the faults or of the running nodes."""
        if self._has_sender_exited():
            # The socket buffer of a killed node would take seconds to drain through the cap.
            self._chunks.clear()
            self._at_eof = True
        self._deliver_chunks()

    def _has_sender_exited(self) -> bool:
        if self._sender.node == self._links.external_index:
            return False
        process_group = self._links.process_groups[self._sender.node]
        return process_group == 0 or process_group != self._sender_group

    def _is_silenced(self) -> bool:
        return self._links.is_silenced(self._sender.node, self._receiver.node)

    def _can_read(self) -> bool:
        return self._free_bytes > 0 and not self._at_eof and not self._is_silenced()

    def _handle_input(self) -> None:
        if self._can_read():
            self._read_chunk()
        self._deliver_chunks()

    def _read_chunk(self) -> None:
        try:
            data, sent_at = _receive_data(self._sender.connection, self._free_bytes)
        except BlockingIOError:
            return
        except OSError:  # The connection was reset or refused.
            data = b""
        if not data:
            self._at_eof = True
            return
        node = self._sender.node
        chunk = _Chunk(_flip_bit(data) if self._links.corrupt_flags[node] else data)
        self._chunks.append(chunk)
        self._free_bytes -= len(data)
        self._links.sent_bytes[node] += len(data)
        start, end = self._links.reserve_link(node, Direction.EGRESS, sent_at, len(data))
        # Cut-through: the chunk enters the receiver's FIFO when its first byte leaves the sender.
        # An earlier reservation would make other senders wait behind this sender's backlog.
        if start > time.monotonic():
            self._loop.call_at(start, partial(self._resume_chunk, chunk, start, end))
        else:
            self._reserve_ingress(chunk, start, end)

    def _resume_chunk(self, chunk: _Chunk, egress_start: float, egress_end: float) -> None:
        if not self._is_closed:
            self._reserve_ingress(chunk, egress_start, egress_end)
            self._deliver_chunks()

    def _reserve_ingress(self, chunk: _Chunk, egress_start: float, egress_end: float) -> None:
        _, ingress_end = self._links.reserve_link(
            self._receiver.node, Direction.INGRESS, egress_start, len(chunk.data)
        )
        node = self._sender.node
        chunk.due_at = max(egress_end, ingress_end) + self._links.draw_delay(node)
        if probability := self._links.loss_probabilities[node]:
            apply_packet_loss(chunk, self._chunks, probability, _rng)
            self._loop.call_at(chunk.due_at + FAST_RETRANSMISSION_S, self._deliver_chunks)
        if chunk.due_at > time.monotonic():
            self._loop.call_at(chunk.due_at, self._deliver_chunks)

    def _deliver_chunks(self) -> None:
        if self._is_closed:
            return
        output_events = 0
        try:
            if not self._is_silenced():
                self._write_due_chunks()
        except BlockingIOError:
            output_events = select.EPOLLOUT
        except OSError:  # The opposite stream passes the receiver's failure on.
            self._is_closed = True
        input_events = select.EPOLLIN if self._can_read() and not self._is_closed else 0
        self._loop.watch_socket(self._sender.connection, input_events, self._handle_input)
        self._loop.watch_socket(self._receiver.connection, output_events, self._deliver_chunks)
        if self._is_closed:
            self._sender.connection.close()
            self._receiver.connection.close()
            self._handle_close(self)

    def _write_due_chunks(self) -> None:
        chunks = self._chunks
        while chunks and chunks[0].due_at <= time.monotonic():
            chunk = chunks[0]
            sent_bytes = self._receiver.connection.send(chunk.data)
            self._free_bytes += sent_bytes
            chunk.data = chunk.data[sent_bytes:]
            if not chunk.data:
                chunks.popleft()
        if self._at_eof and not chunks:
            self._receiver.connection.shutdown(socket.SHUT_WR)
            self._is_closed = True


def _receive_data(connection: socket.socket, max_bytes: int) -> tuple[bytes, float]:
    """Return at most one chunk of data, and the monotonic time at which the kernel received it."""
    data, ancillary, _, _ = connection.recvmsg(min(max_bytes, _CHUNK_BYTES), _ANCILLARY_BYTES)
    age_s = 0.0
    if ancillary:
        seconds, microseconds = _TIMEVAL.unpack(ancillary[0][2])
        age_s = min(max(time.time() - seconds - microseconds / 1e6, 0), _MAX_AGE_S)
    return data, time.monotonic() - age_s


def _flip_bit(data: bytes) -> bytes:
    corrupted = bytearray(data)
    corrupted[random.randrange(len(data))] ^= 1 << random.randrange(8)
    return bytes(corrupted)
