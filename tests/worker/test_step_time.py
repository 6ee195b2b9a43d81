import asyncio
import time

from splitserve.worker.execution.step_time import PreciseTimer


async def test_callbacks_run_in_order_and_never_early():
    timer, calls, start = PreciseTimer(), asyncio.Queue(), time.monotonic()
    # The many deadlines let the lead grow. The zeros must wait for the callbacks before them.
    deadlines = [0.0 if index % 7 == 0 else start + 0.002 * index for index in range(100)]
    for index, deadline in enumerate(deadlines):
        timer.call_at(deadline, lambda index=index: calls.put_nowait((index, time.monotonic())))

    for expected_index, deadline in enumerate(deadlines):
        index, called_at = await calls.get()
        assert index == expected_index
        assert called_at >= deadline
