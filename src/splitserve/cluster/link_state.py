"""The state of the emulated network, in memory shared by the launcher and the proxy."""

import fcntl
import mmap
import os
import random
from collections.abc import Collection
from enum import IntEnum

_COLUMN_COUNT = 10  # Of 8 bytes per node.


class Direction(IntEnum):
    EGRESS = 0
    INGRESS = 1


class LinkState:
    """Tables indexed by node. The relays write the clocks and counters, the launcher the rest.

    `external_index` stands for every process that is not a node.
    """

    def __init__(self, descriptor: int, node_count: int) -> None:
        self.descriptor = descriptor
        self.external_index = node_count
        self._row_count = rows = node_count + 1
        flags_offset = _COLUMN_COUNT * rows * 8
        size = flags_offset + rows + rows * rows
        os.ftruncate(descriptor, size)
        memory = memoryview(mmap.mmap(descriptor, size))
        self._idle_at = memory[: rows * 16].cast("d")
        self.bytes_per_second = memory[rows * 16 : rows * 24].cast("d")  # 0 means no cap.
        self.process_groups = memory[rows * 24 : rows * 32].cast("q")  # 0 means not running.
        self.min_delays_s = memory[rows * 32 : rows * 40].cast("d")
        self.max_delays_s = memory[rows * 40 : rows * 48].cast("d")
        self.sent_bytes = memory[rows * 48 : rows * 56].cast("q")  # One relay writes each row.
        # The faults `delay` and `loss`, which apply to what a node sends.
        self.min_fault_delays_s = memory[rows * 56 : rows * 64].cast("d")
        self.max_fault_delays_s = memory[rows * 64 : rows * 72].cast("d")
        self.loss_probabilities = memory[rows * 72 : flags_offset].cast("d")
        self.corrupt_flags = memory[flags_offset : flags_offset + rows]
        self._silence_flags = memory[flags_offset + rows :]

    def is_silenced(self, sender: int, receiver: int) -> bool:
        return self._silence_flags[sender * self._row_count + receiver] != 0

    def has_silenced_link(self, node: int) -> bool:
        peers = range(self._row_count)
        return any(self.is_silenced(node, peer) or self.is_silenced(peer, node) for peer in peers)

    def draw_delay(self, sender: int) -> float:
        link_s = random.uniform(self.min_delays_s[sender], self.max_delays_s[sender])
        fault_s = random.uniform(self.min_fault_delays_s[sender], self.max_fault_delays_s[sender])
        return link_s + fault_s

    def set_faults(
        self,
        isolated: Collection[int],
        cut_links: Collection[tuple[int, int]],
        corrupted: Collection[int],
    ) -> None:
        """Replace the network faults. A cut link is a (sender, receiver) pair."""
        nodes = range(self._row_count)
        self.corrupt_flags[:] = bytes(node in corrupted for node in nodes)
        self._silence_flags[:] = bytes(
            sender in isolated or receiver in isolated or (sender, receiver) in cut_links
            for sender in nodes
            for receiver in nodes
        )

    def reserve_link(
        self, node: int, direction: Direction, ready_at: float, byte_count: int
    ) -> tuple[float, float]:
        """Append a transfer to one FIFO of `node`. Return its start and end as monotonic times."""
        rate = self.bytes_per_second[node]
        if not rate:
            return ready_at, ready_at
        index = 2 * node + direction
        # One record lock per clock, so a preempted relay delays only the users of this link.
        fcntl.lockf(self.descriptor, fcntl.LOCK_EX, 1, index)
        start = max(ready_at, self._idle_at[index])
        self._idle_at[index] = end = start + byte_count / rate
        fcntl.lockf(self.descriptor, fcntl.LOCK_UN, 1, index)
        return start, end
