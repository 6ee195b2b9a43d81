"""The pacer on a simulated first-in, first-out link. Time is virtual."""

import math
import random
import statistics
from collections import deque

import pytest

from splitserve.rpc.pacing import BulkPacer

FOREGROUND_MESSAGE_S = 0.002  # The link time of one step's activations and KV.


def simulate_link(
    rate, base_delay_s, load, duration_s, source_delay_s=0.0, jitter_s=0.0, clock_step_s=0.0
):
    """Return the transfer's share of the link, and the mean queueing of foreground messages.

    `source_delay_s` and `jitter_s` are mean delays before and after the link. The source's clock
    jumps by `clock_step_s` every 5 s.
    """
    generator, noise, pacer = random.Random(0), random.Random(1), BulkPacer()
    requests, replies = deque(), deque()
    now = idle_at = foreground_at = 0.0
    delivered_bytes, delays = 0, []
    while now < duration_s:
        while request := pacer.start_request(now):
            requests.append((now + noise.expovariate(1) * source_delay_s, request))
        request_at, reply_at = (queue[0][0] if queue else math.inf for queue in (requests, replies))
        now = max(now, min(foreground_at, request_at, reply_at))
        if foreground_at <= now:
            delays.append(max(idle_at - now, 0))
            idle_at = max(idle_at, now) + FOREGROUND_MESSAGE_S
            foreground_at += generator.uniform(0, 2) * FOREGROUND_MESSAGE_S / load
        elif request_at <= now:
            _, request = requests.popleft()
            idle_at = max(idle_at, now) + request.size / rate
            arrives_at = idle_at + base_delay_s + noise.expovariate(1) * jitter_s
            replies.append((arrives_at, request, now + now // 5 * clock_step_s))
        else:
            _, request, replied_at = replies.popleft()
            pacer.finish_request(request, request.size, now, replied_at)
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


@pytest.mark.parametrize("rate", [5e6, 125e6])
@pytest.mark.parametrize("jitter_s", [0, 0.002])
def test_busy_source_and_jitter_are_not_mistaken_for_a_queue(rate, jitter_s):
    share, delay_s = simulate_link(rate, 0.0015, 0.33, 25, source_delay_s=0.002, jitter_s=jitter_s)
    assert share > 0.33
    assert delay_s < 0.004


@pytest.mark.parametrize("clock_step_s", [1000, -1000, math.nan])
def test_source_with_another_clock_adds_no_queueing(clock_step_s):
    share, delay_s = simulate_link(5e6, 0.0003, 0.01, 25, clock_step_s=clock_step_s)
    assert share > 0.9
    assert delay_s < 0.0025


def test_cancelled_requests_free_the_window():
    pacer = BulkPacer()
    for request in list(iter(lambda: pacer.start_request(0.0), None)):
        pacer.cancel_request(request)
    assert pacer.start_request(1.0)
