"""A minimal event loop with microsecond timers. Those of asyncio and uvloop round to 1 ms."""

import ctypes
import heapq
import itertools
import select
import socket
import time
from collections.abc import Callable
from typing import NoReturn

_PR_SET_TIMERSLACK = 29


class EventLoop:
    def __init__(self, *, is_polling: bool = False) -> None:
        self._is_polling = is_polling  # While a timer is set. Waking a core takes about 0.1 ms.
        self._epoll = select.epoll()
        self._handlers: dict[int, Callable[[], None]] = {}
        self._pending_events: dict[int, int] = {}
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._timer_ids = itertools.count()

    def watch_socket(self, target: socket.socket, events: int, handler: Callable[[], None]) -> None:
        """Call `handler` on the epoll `events`. A socket keeps its handler until `events` is 0."""
        descriptor = target.fileno()
        if not events:
            self.unwatch_socket(target)
        elif descriptor not in self._handlers:
            self._epoll.register(descriptor, events)
            self._handlers[descriptor] = handler

    def unwatch_socket(self, target: socket.socket) -> None:
        descriptor = target.fileno()
        if self._handlers.pop(descriptor, None):
            self._epoll.unregister(descriptor)
            self._pending_events.pop(descriptor, None)  # A new socket may reuse the number at once.

    def call_at(self, due_at: float, callback: Callable[[], None]) -> None:
        """Call `callback` at the monotonic time `due_at`, never earlier."""
        heapq.heappush(self._timers, (due_at, next(self._timer_ids), callback))

    def run_forever(self) -> NoReturn:
        # By default the kernel may delay each timeout by 50 µs in order to merge wake-ups.
        ctypes.CDLL(None).prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(1))
        timers = self._timers
        while True:
            self._pending_events.update(reversed(self._wait_for_events()))
            while self._pending_events:
                descriptor, _ = self._pending_events.popitem()
                self._handlers[descriptor]()
            while timers and timers[0][0] <= time.monotonic():
                heapq.heappop(timers)[2]()

    def _wait_for_events(self) -> list[tuple[int, int]]:
        if not self._timers:
            return self._epoll.poll()
        if self._is_polling:
            return self._epoll.poll(0)
        # epoll_wait takes milliseconds. select takes microseconds, and can wait on the epoll set.
        timeout_s = max(self._timers[0][0] - time.monotonic(), 0)
        readable, _, _ = select.select([self._epoll], [], [], timeout_s)
        return self._epoll.poll(0) if readable else []
