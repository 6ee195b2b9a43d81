"""Events, recovery estimates, cluster metrics and `status --watch`."""

import asyncio
import logging
import re
import signal

import pytest

from splitserve.gateway.monitoring.recovery import LagHistory, Restoration, describe_recovery
from splitserve.protocol.nodes import VERSION, NodeReport, NodeStatus
from splitserve.timeouts import Timeouts
from tests.gateway.harness import fetch_metrics
from tests.gateway.helpers import ALERT_RULES_FILE, fail_worker, run_command, start_command
from tests.helpers import TIMEOUT_S, wait_until


async def wait_for_activity(harness, predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate(activity := await harness.fetch_json("/activity")):
            await asyncio.sleep(0.02)
    return activity


async def wait_for_event(harness, text):
    return await wait_for_activity(harness, lambda activity: text in str(activity["events"]))


@pytest.mark.parametrize(
    ("lags_by_time", "expected"),
    [
        ({0: 0}, Restoration(0, None)),
        ({0: 1000, 0.1: 500}, Restoration(0.5, None)),
        ({0: 0, 1: 1000, 3: 750}, Restoration(0.25, 6)),
        ({0: 1000, 2: 2000}, Restoration(0, None)),
        ({0: 1000, 15: 500, 20: 500}, Restoration(0.5, None)),
    ],
)
def test_restoration_has_an_estimate_only_while_the_lag_falls(lags_by_time, expected):
    history = LagHistory(window_s=10)
    for now, lag_tokens in lags_by_time.items():
        history.add_sample(now, lag_tokens)
    assert history.estimate_restoration() == expected


async def test_recovery_lists_every_condition(harness):
    status = harness.standby.status
    assert describe_recovery(status, {}) is None
    fail_worker(status, 0)
    fail_worker(status, 2)
    status.workers[1].state, status.degraded_roles = "restoring", ("worker", "log")
    assert describe_recovery(status, {"worker-1": Restoration(0.25, 5.5)}) == (
        "redundancy returns when worker-0 is back or replaced (there is no spare); "
        "and when worker-1 has restored its KV, in about 6 s (25% done); "
        "and when every log node is running and reachable"
    )


async def test_loading_workers_get_the_estimate_of_the_slowest(harness):
    status = harness.standby.status
    status.state = "degraded"
    status.workers[0].state = status.workers[1].state = "loading"
    restorations = {"worker-0": Restoration(0.5, 10), "worker-1": Restoration(0.25, 30)}
    expected = "2 workers have loaded their weights, in about 30 s (25% done)"
    assert expected in describe_recovery(status, restorations)


async def test_events_and_log_name_the_failure_the_response_and_the_recovery(harness, caplog):
    caplog.set_level(logging.INFO)
    await wait_for_event(harness, "the cluster is healthy")
    status = harness.active.status
    fail_worker(status, 0)
    message = (
        "worker-0 (group 0, layers 0-5) is down: connection refused; "
        "its sessions continue on worker-1"
    )
    activity = await wait_for_event(harness, message)
    assert "a spare takes over" in activity["recovery"]
    await wait_until(lambda: {message, activity["recovery"]} <= set(caplog.messages))
    status.eviction_count += 1
    await wait_for_event(harness, "a worker was evicted")
    fail_worker(status, 1)
    await wait_for_event(harness, "no other live copy")
    harness.fail_over()
    activity = await wait_for_event(harness, "coordinator-1 is the active coordinator")
    assert "every coordinator is running" in activity["recovery"]


async def test_takeover_reports_no_worker_that_has_yet_to_connect(harness):
    timeouts = Timeouts(worker_down_s=TIMEOUT_S, request_hold_s=2 * TIMEOUT_S)
    harness.url = harness.start_gateway(timeouts=timeouts)
    await wait_for_event(harness, "the cluster is healthy")
    fail_worker(harness.standby.status, 0)
    harness.fail_over()
    await wait_for_event(harness, "coordinator-1 is the active coordinator")
    harness.standby.status = harness.active.status
    activity = await wait_for_activity(
        harness, lambda activity: "degraded" in activity["events"][-1]["message"]
    )
    assert "worker-0" not in str(activity["events"])


async def test_samples_have_the_rate_and_the_stall(harness):
    stream = await harness.open_stream_at(5)
    await asyncio.sleep(0.3)
    harness.continue_generation()
    await stream.read_to_end()
    await wait_for_activity(
        harness,
        lambda activity: any(
            sample["tokens_per_s"] > 0 and sample["longest_stall_s"] >= 0.3
            for sample in activity["samples"]
        ),
    )
    await wait_for_activity(
        harness, lambda activity: not activity["samples"][-1]["longest_stall_s"]
    )


async def test_metrics_describe_redundancy_and_cover_the_alert_rules(harness):
    status = harness.active.status
    fail_worker(status, 0)
    status.workers[0].lag_tokens = 40
    status.counters |= {"log_commits": 4, "log_commit_us": 10_000, "disputed_tokens": 0}
    status.gauges |= {"num_requests_waiting": 0, "log_space_utilization": 0}
    await harness.wait_for_status(lambda status: status["reason"] == "worker-0 is down")
    text = await (await harness.send_request("GET", "/metrics")).text()
    assert set(text.splitlines()) >= {
        'splitserve:degraded{role="worker"} 1.0',
        'splitserve:degraded{role="log"} 0.0',
        'splitserve:worker_state{state="down",worker="worker-0"} 1.0',
        'splitserve:replication_lag_tokens{worker="worker-0"} 40.0',
        'splitserve:healthy_copies{group="0",layers="0-5"} 1.0',
        "splitserve:evictions_total 1.0",
        "splitserve:log_commit_seconds_sum 0.01",
    }
    rule_names = set(re.findall(r"splitserve:(\w+)", ALERT_RULES_FILE.read_text()))
    assert rule_names <= (await fetch_metrics(harness)).keys()


async def test_status_reports_clock_skew_until_it_is_corrected(harness):
    harness.active.clock_offset_s = -7200
    expected = f"the clock of {harness.active.name} is 7,200 s behind this gateway's"
    await harness.wait_for_status(lambda status: status["clock_skew"] == expected)
    assert "Clock skew" in await run_command("status", "--url", harness.url)
    harness.active.clock_offset_s = 0
    await harness.wait_for_status(lambda status: status["clock_skew"] is None)


async def test_silent_standby_is_named_with_its_remedy(harness):
    await wait_for_event(harness, "the cluster is healthy")
    harness.standby.is_silent = True
    status = await harness.wait_for_status(lambda status: status["state"] == "degraded")
    assert status["reason"] == "coordinator-1 is down"
    await wait_for_event(harness, "coordinator-1 is down: it does not answer this gateway; check")


async def test_reported_nodes_appear_in_status_events_and_metrics(harness):
    harness.active.clock_offset_s = 4
    report = NodeReport(
        [
            NodeStatus("log-2", "log", "host:1", "disk_error", "free space", "0.2.0", -64),
            NodeStatus("worker-2", "worker", "", "disk_error", "its disk is full", "0.3.0", 96),
        ]
    )
    for connection in harness.active.connections:
        connection.send_message(report)
    await wait_for_event(harness, "log-2 has a disk error: free space")
    status = await harness.wait_for_status(lambda status: "100 s" in status["clock_skew"])
    assert status["reason"] == "on worker-2, its disk is full"
    assert re.search("log-2 is 60 s behind .* worker-2 is 100 s ahead", status["clock_skew"])
    text = await (await harness.send_request("GET", "/metrics")).text()
    assert 'node_state{node="log-2",role="log",state="disk_error"} 1.0' in text
    assert 'node_info{node="worker-2",role="worker",version="0.3.0"} 1.0' in text
    table = await run_command("status", "--url", harness.url)
    assert re.search("log-2 .* disk_error +0.2.0", table) and "0.3.0" in table
    assert await run_command("--version") == f"splitserve {VERSION}\n"


async def test_watch_prints_each_event_once_and_outlives_its_gateway(harness):
    output = b""

    async def read_until(text):
        nonlocal output
        output += await asyncio.wait_for(process.stdout.readuntil(text), TIMEOUT_S)

    async with start_command("status", "--watch", "--url", harness.url) as process:
        await read_until(b"the cluster is healthy")
        fail_worker(harness.active.status, 0)
        await read_until(b"redundancy returns when worker-0 is back")
        assert re.search("Recovery +redundancy", await run_command("status", "--url", harness.url))
        await harness.stop_gateway(harness.url)
        await read_until(b"retrying")
        process.send_signal(signal.SIGINT)
        assert await process.wait() == 0
    assert output.count(b"its sessions continue on worker-1") == 1
