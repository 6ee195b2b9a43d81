"""Which probe results make `splitserve.client` leave a gateway."""

import asyncio
import contextlib

import pytest

from splitserve.client.liveness import LivenessMonitor

SILENT, REFUSED, ANSWERED = None, False, True


@pytest.mark.parametrize(
    ("own_results", "other_results", "is_left"),
    [
        ([SILENT, SILENT], [ANSWERED, SILENT], True),
        ([REFUSED, REFUSED], [REFUSED, ANSWERED], True),
        ([SILENT, ANSWERED], [ANSWERED, ANSWERED], False),  # A packet of the first probe is lost.
        ([SILENT, ANSWERED], [SILENT, SILENT], False),
        ([SILENT, SILENT], [REFUSED, REFUSED], False),
    ],
)
async def test_gateway_is_left_only_if_another_responds_and_it_does_not(
    monkeypatch, own_results, other_results, is_left
):
    async def probe_gateway(url):
        result = results[url].pop(0)
        return await asyncio.Future() if result is SILENT else result

    results = {"own": list(own_results), "first": other_results[:1], "second": other_results[1:]}
    monitor = LivenessMonitor(None, "own", list(results))
    monkeypatch.setattr(monitor, "_probe_gateway", probe_gateway)
    assert await monitor._is_unresponsive() == is_left


@pytest.mark.parametrize(
    ("statuses", "is_left"),
    [((503, None, 200), True), ((503, 503, None), False), ((200, 200, 200), False)],
)
async def test_paused_stream_moves_only_from_an_unavailable_to_a_serving_gateway(
    monkeypatch, statuses, is_left
):
    async def fetch_health(url):
        return statuses[int(url)]

    monkeypatch.setattr("splitserve.client.liveness.ISOLATION_CHECK_INTERVAL_S", 0)
    monitor = LivenessMonitor(None, "0", ["0", "1", "2"])
    monkeypatch.setattr(monitor, "_fetch_health", fetch_health)
    with pytest.raises(TimeoutError) if is_left else contextlib.nullcontext():
        async with monitor.limit_wait(60):
            monitor.record_pause()
            await asyncio.shield(monitor._isolation_check)
    await monitor.close()
