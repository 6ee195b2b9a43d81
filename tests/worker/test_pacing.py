"""The pacer on a simulated first-in, first-out link. Time is virtual."""

import random
import statistics
from collections import deque

import pytest

from splitserve.rpc.pacing import BulkPacer

FOREGROUND_MESSAGE_S = 0.002  # The link time of one step's activations and KV.


def simulate_link(rate, base_delay_s, load, duration_s):
    """Return the transfer's share of the link, and the mean queueing of foreground messages."""
    generator, pacer, replies = random.Random(0), BulkPacer(), deque()
    now = idle_at = foreground_at = 0.0
    delivered_bytes, delays = 0, []
    while now < duration_s:
        while request := pacer.start_request(now):
            idle_at = max(idle_at, now) + request.size / rate
            replies.append((idle_at + base_delay_s, request))
        if foreground_at < replies[0][0]:
            now = foreground_at
            delays.append(max(idle_at - now, 0))
            idle_at = max(idle_at, now) + FOREGROUND_MESSAGE_S
            foreground_at += generator.uniform(0, 2) * FOREGROUND_MESSAGE_S / load
        else:
            now, request = replies.popleft()
            pacer.finish_request(request, request.size, now)
            delivered_bytes += request.size
    return delivered_bytes / rate / duration_s, statistics.mean(delays)


@pytest.mark.parametrize("rate", [5e6, 125e6, 1e9])
@pytest.mark.parametrize("base_delay_s", [0.0003, 0.005])
def test_idle_link_is_filled_with_little_queueing(rate, base_delay_s):
    share, delay_s = simulate_link(rate, base_delay_s, load=0.01, duration_s=25)
    assert share > 0.9
    assert delay_s < 0.0025


@pytest.mark.parametrize("rate", [5e6, 125e6])
def test_loaded_link_yields_most_of_its_spare_capacity(rate):
    share, delay_s = simulate_link(rate, 0.0005, load=0.8, duration_s=25)
    assert share > 0.15
    assert delay_s < 0.01


def test_cancelled_requests_free_the_window():
    pacer = BulkPacer()
    for request in list(iter(lambda: pacer.start_request(0.0), None)):
        pacer.cancel_request(request)
    assert pacer.start_request(1.0)
