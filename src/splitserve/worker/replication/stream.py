"""Streams newly computed KV to the replicas, with flow control.

A window bounds the unacknowledged bytes, so a replica that resumes after a pause releases little
onto the link. Ranges beyond the window wait in a backlog. For a replica that acknowledges, a long
backlog delays new steps; for a silent one it is discarded, and `FetchBlocks` repairs the gap.
"""

from collections import deque
from collections.abc import Iterable, Iterator, Mapping

import numpy as np

from splitserve.protocol.message import pack_records
from splitserve.protocol.peer import KV_RANGE, KvAppend, KvPayload
from splitserve.protocol.worker.connection import KvTarget, Member
from splitserve.worker.interface import (
    Effect,
    SendToPeer,
)
from splitserve.worker.kv.cache import KvCache

ACK_INTERVAL_BYTES = 24 * 2**10  # Also the message size, so a busy stream is acknowledged often.
MIN_WINDOW_BYTES = 128 * 2**10  # 26 ms at 40 Mbit/s.
WINDOW_DURATION_S = 0.025  # On a faster link, the window is what was acknowledged in this time.
BACKPRESSURE_TIMEOUT_S = 0.06  # The longest that a silent replica delays a step.
BACKLOG_TIMEOUT_S = 0.25
ACK_RETRY_S = 0.1


class _ReplicaStream:
    def __init__(self, effects: list[Effect], cache: KvCache, worker_id: int) -> None:
        self._effects = effects
        self._cache = cache
        self._worker_id = worker_id
        self.layer_ranges: list[range] = []  # The replica's layers, with adjacent ranges merged.
        self._backlog: deque[tuple[range, bytes, int]] = deque()  # Layers, ranges and token count.
        self._backlog_bytes = 0
        self._window_bytes = MIN_WINDOW_BYTES
        self._sent_offset = 0
        self._requested_offset = 0  # The last `ack_offset` sent.
        self._acknowledged_offset = 0
        self._requested_at = 0.0
        self._waiting_since = 0.0  # For the next acknowledgement.
        self._recent_acks: deque[tuple[float, int]] = deque()  # Time and offset.

    def add_layers(self, start: int, stop: int) -> None:
        """Add a range of the replica's layers. Calls must be in ascending order of `start`."""
        if self.layer_ranges and start <= self.layer_ranges[-1].stop:
            previous = self.layer_ranges.pop()
            start, stop = previous.start, max(stop, previous.stop)
        self.layer_ranges.append(range(start, stop))

    def append_ranges(self, computed_layers: range, ranges: bytes, token_count: int) -> None:
        for hosted in self.layer_ranges:
            start = max(hosted.start, computed_layers.start)
            if not (layers := range(start, min(hosted.stop, computed_layers.stop))):
                continue
            token_limit = self._cache.count_tokens(layers, ACK_INTERVAL_BYTES)
            if token_count > token_limit:
                self._backlog += ((layers, *part) for part in _split_ranges(ranges, token_limit))
            elif token_count:
                self._backlog.append((layers, ranges, token_count))
            self._backlog_bytes += token_count * self._cache.get_token_bytes(layers)

    def handle_ack(self, offset: int, now: float) -> None:
        if not self._acknowledged_offset < offset <= self._requested_offset:
            return
        self._acknowledged_offset, self._waiting_since = offset, now
        self._recent_acks.append((now, offset))
        while self._recent_acks[0][0] < now - WINDOW_DURATION_S:
            self._recent_acks.popleft()
        self._window_bytes = max(offset - self._recent_acks[0][1], MIN_WINDOW_BYTES)
        self.send_backlog(now)

    def handle_tick(self, now: float) -> None:
        silence_s = self._get_silence(now)
        if silence_s > BACKLOG_TIMEOUT_S:
            self._discard_backlog()
        if min(silence_s, now - self._requested_at) > ACK_RETRY_S:
            # The request or its acknowledgement may have been lost with a connection.
            empty_payload, _ = self._cache.read_payload(range(1), b"", 0)
            self._send_payload(empty_payload, now, requests_ack=True)

    def has_backpressure(self, now: float) -> bool:
        is_backlog_long = self._backlog_bytes > self._window_bytes
        return is_backlog_long and self._get_silence(now) <= BACKPRESSURE_TIMEOUT_S

    def reset_window(self) -> None:
        self._discard_backlog()
        self._acknowledged_offset = self._requested_offset = self._sent_offset

    def _get_silence(self, now: float) -> float:
        is_waiting = self._acknowledged_offset < self._requested_offset
        return now - self._waiting_since if is_waiting else 0.0

    def _discard_backlog(self) -> None:
        self._backlog.clear()
        self._backlog_bytes = 0

    def send_backlog(self, now: float) -> None:
        while self._backlog and self._sent_offset - self._acknowledged_offset < self._window_bytes:
            layers, ranges, token_count = self._backlog.popleft()
            self._backlog_bytes -= token_count * self._cache.get_token_bytes(layers)
            payload, _ = self._cache.read_payload(layers, ranges, token_count)
            self._sent_offset += len(payload.data)
            requests_ack = self._sent_offset - self._requested_offset >= ACK_INTERVAL_BYTES
            self._send_payload(payload, now, requests_ack=requests_ack)

    def _send_payload(self, payload: KvPayload, now: float, *, requests_ack: bool) -> None:
        if requests_ack:
            if self._acknowledged_offset == self._requested_offset:
                self._waiting_since = now
            self._requested_offset, self._requested_at = self._sent_offset, now
        message = KvAppend(payload, self._sent_offset if requests_ack else 0)
        self._effects.append(SendToPeer(self._worker_id, message))


def _split_ranges(ranges: bytes, token_limit: int) -> Iterator[tuple[bytes, int]]:
    part, part_tokens = [], 0
    for block, generation, offset, token_count in np.frombuffer(ranges, KV_RANGE).tolist():
        end = offset + token_count
        while offset < end:
            count = min(end - offset, token_limit - part_tokens)
            part.append((block, generation, offset, count))
            offset, part_tokens = offset + count, part_tokens + count
            if part_tokens == token_limit:
                yield pack_records(part, KV_RANGE), part_tokens
                part, part_tokens = [], 0
    if part:
        yield pack_records(part, KV_RANGE), part_tokens


class KvStreamer:
    """The streams of one KV pool."""

    def __init__(self, effects: list[Effect], cache: KvCache) -> None:
        self._effects = effects
        self._cache = cache
        self._streams: dict[Member, _ReplicaStream] = {}

    def set_replicas(self, targets: Iterable[KvTarget], peers: Mapping[int, Member]) -> None:
        previous_streams, self._streams = self._streams, {}
        for stream in previous_streams.values():
            stream.layer_ranges.clear()
        for target in sorted(targets, key=lambda target: target.layers):
            if peer := peers.get(target.worker_id):
                if peer not in self._streams:
                    self._streams[peer] = previous_streams.get(peer) or _ReplicaStream(
                        self._effects, self._cache, peer.worker_id
                    )
                self._streams[peer].add_layers(*target.layers)

    def append_ranges(self, layers: range, ranges: bytes, token_count: int) -> None:
        for stream in self._streams.values():
            stream.append_ranges(layers, ranges, token_count)

    def send_backlog(self, now: float) -> None:
        for stream in self._streams.values():
            stream.send_backlog(now)

    def handle_ack(self, sender: Member, offset: int, now: float) -> None:
        if stream := self._streams.get(sender):
            stream.handle_ack(offset, now)

    def handle_unreachable(self, peer: Member) -> None:
        if stream := self._streams.get(peer):
            stream.reset_window()

    def handle_tick(self, now: float) -> None:
        for stream in self._streams.values():
            stream.handle_tick(now)

    def has_backpressure(self, now: float) -> bool:
        return any(stream.has_backpressure(now) for stream in self._streams.values())
