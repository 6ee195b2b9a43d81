"""Ticks slow down without activity, and return at once with it."""

import asyncio

import pytest

from splitserve import ticker
from splitserve.clock import IDLE_TICK_INTERVAL_S, MAX_ADVANCE_S, Clock
from tests.helpers import wait_until


async def test_activity_ends_an_idle_interval(monkeypatch):
    monkeypatch.setattr(ticker, "IDLE_DELAY_S", 0.0015)
    subject, idle_flags = ticker.Ticker(0.001, idle_interval_s=3600), []
    task = asyncio.create_task(subject.run(idle_flags.append))
    await wait_until(lambda: True in idle_flags)
    assert idle_flags == [False, False, True]
    subject.record_activity()
    await wait_until(lambda: idle_flags.count(True) == 2)
    assert idle_flags == [False, False, True] * 2
    task.cancel()


def test_idle_interval_is_a_pause_only_for_a_busy_clock():
    clock = Clock(0)
    clock.set_idle(True)
    assert clock.advance_to(IDLE_TICK_INTERVAL_S) == IDLE_TICK_INTERVAL_S
    clock.set_idle(False)
    assert clock.advance_to(2 * IDLE_TICK_INTERVAL_S) == pytest.approx(MAX_ADVANCE_S)
