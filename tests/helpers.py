"""Functions that the tests of several packages share."""

import asyncio

TIMEOUT_S = 30


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.005)


def flip_bit(data, bit_index):
    altered = bytearray(data)
    altered[bit_index // 8] ^= 1 << bit_index % 8
    return bytes(altered)
