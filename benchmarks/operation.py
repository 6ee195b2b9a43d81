"""Times the operator's routes on small and large inputs, and the client's gateway failover.

python -m benchmarks.operation
"""

import argparse
import asyncio
import itertools
import os
import signal
import statistics
import tempfile
import time
from pathlib import Path

import aiohttp

from benchmarks import harness
from splitserve.client import AsyncClient
from splitserve.cluster.handle import start_cluster
from splitserve.gateway.keys.key_file import create_key
from splitserve.model.reference import Reference

ADMIN_KEY = "root"
API_KEYS = [f"key{index}" for index in range(500)]
CONCURRENCY = 64
DETECTION_DELAY_S = 2.0


def summarize_durations(name, durations_s):
    return {
        "Case": name,
        "Median, ms": 1000 * statistics.median(durations_s),
        "Maximum, ms": 1000 * max(durations_s),
    }


async def send_request(http, method, path, secret=ADMIN_KEY, **options):
    """Return the seconds that it took."""
    started_at, headers = time.perf_counter(), {"Authorization": f"Bearer {secret}"}
    async with http.request(method, path, headers=headers, **options) as response:
        await response.read()
    return time.perf_counter() - started_at


async def create_sessions(http, secrets, user):
    for start in range(0, len(secrets), CONCURRENCY):
        body = {"prompt": [1, 2, 3], "max_tokens": 1, "user": user}
        batch = secrets[start : start + CONCURRENCY]
        await asyncio.gather(
            *(send_request(http, "POST", "/v1/completions", secret, json=body) for secret in batch)
        )


async def time_routes(url, session_count, repeat_count):
    key_id, rows = create_key(API_KEYS[0]).name, []
    async with aiohttp.ClientSession(url, raise_for_status=True) as http:
        secrets = list(itertools.islice(itertools.cycle(API_KEYS), session_count - 1))
        await create_sessions(http, secrets, "many")
        await create_sessions(http, API_KEYS[:1], "one")
        for method, path in [
            ("GET", "/status"),
            ("GET", "/metrics"),
            ("GET", "/admin/sessions?user=one"),
            ("GET", f"/admin/sessions?key={key_id}"),
            ("GET", "/admin/sessions?user=many&limit=1000"),
            ("DELETE", "/admin/sessions?user=one"),
            ("DELETE", "/admin/sessions?user=many"),
        ]:
            count = repeat_count if method == "GET" else 1
            durations_s = [await send_request(http, method, path) for _ in range(count)]
            name = f"{session_count} sessions of {len(set(secrets))} keys: {method} {path}"
            rows.append(summarize_durations(name, durations_s))
    return rows


async def measure_frozen_gateway(cluster, pid, reference, seed):
    """Return the longest gap in a stream whose gateway is frozen after ten tokens."""
    body = {"prompt": [1, 2, 3], "max_tokens": 40, "seed": seed, "ignore_eos": True}
    token_ids, arrival_times = [], []
    try:
        async with AsyncClient(cluster["gateways"], ADMIN_KEY) as client:
            async for output in client.stream_completion(**body):
                token_ids += output.token_ids
                arrival_times += [time.perf_counter()] * len(output.token_ids)
                if output.position >= 10:
                    os.kill(pid, signal.SIGSTOP)
    finally:
        os.kill(pid, signal.SIGCONT)
    if token_ids != reference.complete_request(body)["token_ids"]:
        raise SystemExit(f"wrong tokens for seed {seed}")
    return max(end - start for start, end in itertools.pairwise(arrival_times))


async def time_gateway_faults(cluster, repeat_count):
    [pid] = [node["pid"] for node in cluster["nodes"] if node["name"] == "gateway-0"]
    reference = Reference(cluster["model"], 1)
    gaps_s = [await measure_frozen_gateway(cluster, pid, reference, i) for i in range(repeat_count)]
    os.kill(pid, signal.SIGKILL)
    await asyncio.sleep(DETECTION_DELAY_S)
    async with aiohttp.ClientSession(cluster["gateways"][1], raise_for_status=True) as http:
        removal_s = await send_request(http, "POST", "/admin/gateways/gateway-0/remove")
    return [
        summarize_durations("Stall of a stream on a frozen gateway", gaps_s),
        summarize_durations("POST /admin/gateways/NAME/remove", [removal_s]),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, nargs="+", default=[10, 10_000])
    parser.add_argument("--repeats", type=int, default=10)
    options = parser.parse_args()
    flags = ["--shards=2", f"--admin-key={ADMIN_KEY}", *(f"--api-key={key}" for key in API_KEYS)]
    with (
        tempfile.TemporaryDirectory(prefix="splitserve-") as directory,
        start_cluster(Path(directory), *flags) as cluster,
    ):
        rows = []
        for session_count in options.sessions:
            rows += asyncio.run(time_routes(cluster["gateways"][0], session_count, options.repeats))
        harness.print_table(rows + asyncio.run(time_gateway_faults(cluster, options.repeats)))


if __name__ == "__main__":
    main()
