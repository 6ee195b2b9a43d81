"""Raises a core's ticks, less often while the core has no work. See journal/idle-cost.md."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

IDLE_DELAY_S = 3.0  # Of ticks without activity. It covers the retries that follow the last work.


class Ticker:
    def __init__(self, interval_s: float, idle_interval_s: float) -> None:
        self._interval_s = interval_s
        self._idle_interval_s = idle_interval_s
        self._inactive_s = 0.0
        self._idle_sleep: asyncio.Future[None] | None = None

    def record_activity(self) -> None:
        """Tick every `interval_s` from now on."""
        self._inactive_s = 0.0
        if self._idle_sleep:
            self._end_idle_sleep()

    async def run(self, handle_tick: Callable[[bool], None]) -> NoReturn:
        """`handle_tick` gets whether the next tick may be `idle_interval_s` away."""
        loop = asyncio.get_running_loop()
        while True:
            handle_tick(self._inactive_s >= IDLE_DELAY_S)
            if self._inactive_s < IDLE_DELAY_S:
                self._inactive_s += self._interval_s
                await asyncio.sleep(self._interval_s)
                continue
            sleep = self._idle_sleep = loop.create_future()
            timer = loop.call_later(self._idle_interval_s, self._end_idle_sleep)
            try:
                await sleep
            finally:
                timer.cancel()

    def _end_idle_sleep(self) -> None:
        sleep, self._idle_sleep = self._idle_sleep, None
        if sleep and not sleep.done():
            sleep.set_result(None)
