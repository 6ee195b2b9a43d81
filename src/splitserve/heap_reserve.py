"""Memory that a standby touches in advance, so that a takeover does not wait for page faults.

A new leader copies every running prompt several times. On a virtual machine, the first access to a
page can cost far more than the copy.
"""

import asyncio

BUFFER_SIZE = 64 * 1024  # Below the size from which malloc maps and unmaps each allocation.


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
