"""Memory that a standby touches in advance, so that a takeover does not wait for page faults.

A new leader copies every running prompt several times. On a virtual machine, the first access to a
page can cost far more than the copy.
"""

import asyncio

from splitserve.coordinator.settings import Settings, Topology
from splitserve.tokenlog.chunks import TOKEN_SIZE

COPIES_PER_PROMPT = 4  # The request, the sequence, the frame to the group and the write buffer.
MAX_RESERVED_BYTES = 512 * 2**20
GROUP_RESERVED_BYTES = 24 * 2**20  # The inventories and prompts of 200 long sessions.
BUFFER_SIZE = 64 * 1024  # Below the size from which malloc maps and unmaps each allocation.


def estimate_takeover_bytes(topology: Topology, settings: Settings) -> int:
    token_count = topology.group_count * settings.max_running * topology.context_length
    return min(COPIES_PER_PROMPT * TOKEN_SIZE * token_count, MAX_RESERVED_BYTES)


class HeapReserve:
    def __init__(self, byte_count: int) -> None:
        self._byte_count = byte_count
        self._buffers: list[bytes] = []

    async def fill_reserve(self) -> None:
        while len(self._buffers) * BUFFER_SIZE < self._byte_count:
            self._buffers.append(b"\1" * BUFFER_SIZE)
            await asyncio.sleep(0)

    def release_reserve(self) -> None:
        """Return the memory to malloc. The last buffer stays, so that the heap cannot shrink."""
        self._buffers = sorted(self._buffers, key=id)[-1:]
