"""Compares the proxy with an ideal switch: `python -m benchmarks.link_emulation RELAYS`."""

import multiprocessing
import random
import select
import statistics
import sys
import time
from collections import defaultdict

from tests.cluster.network_fixture import NetworkFixture, measure_transfers

WORKER_COUNT = 12
BYTES_PER_SECOND = 5_000_000
STEP_INTERVAL_S = WORKER_COUNT / 2600
DURATION_S = 3
# Per step, as (distance to the receiver, size): an activation, a KV frame and two small frames.
FRAMES = ((1, 8000), (6, 3000), (2, 100), (11, 100))


def run_worker(worker, flows, start_at, results):
    """Report the send times and the arrival times of this worker's frames, by flow."""
    rng = random.Random(worker)
    outputs = {sender: flow for flow, (sender, _) in flows.items() if flow[0] == worker}
    inputs = {receiver: flow for flow, (_, receiver) in flows.items() if flow[1] == worker}
    send_times, arrival_times, byte_counts = defaultdict(list), defaultdict(list), defaultdict(int)
    step_at = start_at + rng.random() * STEP_INTERVAL_S
    while (now := time.monotonic()) < start_at + DURATION_S:
        for receiver in select.select(inputs, [], [], max(step_at - now, 0))[0]:
            flow = inputs[receiver]
            byte_count = byte_counts[flow] + len(receiver.recv(2**16))
            frame_count, byte_counts[flow] = divmod(byte_count, flow[2])
            arrival_times[flow] += [time.monotonic()] * frame_count
        if time.monotonic() >= step_at:
            step_at += rng.uniform(0.8, 1.2) * STEP_INTERVAL_S
            for sender, flow in outputs.items():
                send_times[flow].append(time.monotonic())
                sender.sendall(bytes(flow[2]))
    results.put((send_times, arrival_times))


def compute_ideal_arrivals(send_times):
    egress_idle_at, ingress_idle_at = defaultdict(float), defaultdict(float)
    departures, arrival_times = [], defaultdict(list)
    for sent_at, flow in sorted((at, flow) for flow, times in send_times.items() for at in times):
        start = max(sent_at, egress_idle_at[flow[0]])
        egress_idle_at[flow[0]] = start + flow[2] / BYTES_PER_SECOND
        departures.append((start, flow))
    for start, flow in sorted(departures):
        ingress_idle_at[flow[1]] = max(start, ingress_idle_at[flow[1]]) + flow[2] / BYTES_PER_SECOND
        arrival_times[flow].append(ingress_idle_at[flow[1]])
    return arrival_times


def measure_activation_delays(flows):
    """Return each activation's arrival time minus its ideal arrival time, in microseconds."""
    context = multiprocessing.get_context("fork")
    results, start_at = context.Queue(), time.monotonic() + 0.5
    for worker in range(WORKER_COUNT):
        context.Process(target=run_worker, args=(worker, flows, start_at, results)).start()
    send_times, arrival_times = {}, {}
    for _ in range(WORKER_COUNT):
        worker_send_times, worker_arrival_times = results.get()
        send_times |= worker_send_times
        arrival_times |= worker_arrival_times
    return [
        (actual - ideal) * 1e6
        for flow, ideal_times in compute_ideal_arrivals(send_times).items()
        if flow[2] == FRAMES[0][1]
        for actual, ideal in zip(arrival_times[flow], ideal_times, strict=False)
    ]


def main():
    with NetworkFixture(WORKER_COUNT, relay_count=int(sys.argv[1])) as nodes:
        flows = {}
        for sender in range(WORKER_COUNT):
            nodes.network.set_link_rate(sender, 8 * BYTES_PER_SECOND)
            for distance, size in FRAMES:
                receiver = (sender + distance) % WORKER_COUNT
                flows[sender, receiver, size] = nodes.connect_nodes(sender, receiver)
        bulk_s = measure_transfers([nodes.connect_nodes(0, 1)], BYTES_PER_SECOND)
        delays = measure_activation_delays(flows)
    percentiles = statistics.quantiles(delays, n=100)
    print(
        f"bulk {8e-6 * BYTES_PER_SECOND / bulk_s:.2f} Mbit/s; added delay per activation: "
        f"mean {statistics.mean(delays):.0f}, p50 {percentiles[49]:.0f}, "
        f"p90 {percentiles[89]:.0f}, p99 {percentiles[98]:.0f} µs"
    )


if __name__ == "__main__":
    main()
