"""Virtual time, processes that pause and die, and an unreliable network."""

import heapq
import itertools
from dataclasses import dataclass, field


class ViolationError(AssertionError):
    """A promise was broken."""


def check_promise(condition, description):
    if not condition:
        raise ViolationError(description)


class Engine:
    def __init__(self):
        self.now = 0.0
        self._events = []
        self._order = itertools.count()

    def call_later(self, delay_s, callback, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), callback, arguments))

    def run_for(self, duration_s):
        end = self.now + duration_s
        while self._events and self._events[0][0] <= end:
            self.run_next_event()
        self.now = end

    def run_next_event(self):
        self.now, _, callback, arguments = heapq.heappop(self._events)
        callback(*arguments)


class Process:
    """One incarnation of a node. Its callbacks wait while it is paused, and end with it."""

    def __init__(self, engine, name):
        self.engine = engine
        self.name = name
        self.is_alive = True
        self._pause_count = 0
        self._deferred = []

    @property
    def is_running(self):
        return self.is_alive and not self._pause_count

    def call_later(self, delay_s, callback, *arguments):
        self.engine.call_later(delay_s, self.run_callback, callback, arguments)

    def call_repeatedly(self, interval_s, callback):
        def repeat():
            callback()
            self.call_later(interval_s, repeat)

        self.call_later(0, repeat)

    def run_callback(self, callback, arguments):
        if self.is_running:
            callback(*arguments)
        elif self.is_alive:
            self._deferred.append((callback, arguments))

    def pause_for(self, duration_s):
        self._pause_count += 1
        self.engine.call_later(duration_s, self._resume)

    def _resume(self):
        self._pause_count -= 1
        deferred, self._deferred = self._deferred, []
        for callback, arguments in deferred:
            self.run_callback(callback, arguments)


@dataclass
class Network:
    """Links are first in first out, like TCP, except during `chaos_until`."""

    engine: Engine
    rng: object
    chaos_until: float = 0.0
    held_until: dict = field(default_factory=dict)  # By (sender name, receiver name).
    _arrivals: dict = field(default_factory=dict)

    def cut_link(self, sender_name, receiver_name, duration_s):
        self.held_until[sender_name, receiver_name] = self.engine.now + duration_s

    def can_connect(self, first, second):
        links = (first.name, second.name), (second.name, first.name)
        is_open = all(self.held_until.get(link, 0) <= self.engine.now for link in links)
        return is_open and first.is_running and second.is_running

    def send_reliably(self, sender, receiver, callback, *arguments):
        link, now = (sender.name, receiver.name), self.engine.now
        departure = max(now, self.held_until.get(link, 0))
        arrival = max(departure + self.rng.uniform(2e-4, 2e-3), self._arrivals.get(link, 0) + 1e-6)
        self._arrivals[link] = arrival
        receiver.call_later(arrival - now, callback, *arguments)

    def send_message(self, sender, receiver, callback, *arguments):
        outcome = "ordered"
        if self.engine.now < self.chaos_until:
            outcomes = ["ordered", "lost", "late", "duplicated"]
            outcome = self.rng.choices(outcomes, [85, 5, 5, 5])[0]
        if outcome in ("ordered", "duplicated"):
            self.send_reliably(sender, receiver, callback, *arguments)
        if outcome in ("late", "duplicated"):
            receiver.call_later(10 ** self.rng.uniform(-2.5, 0.6), callback, *arguments)
