# Silent gateways, and planned stops of gateways and workers

**Problem.** `splitserve.client` took 5.4 s to leave a frozen gateway, because it waited 4 s for a chunk, or
15 s for headers. SIGTERM cut a gateway's streams, and was a crash for a worker.

## A silent gateway

| Option | Assessment |
|---|---|
| A shorter read timeout | It abandons queued and slow streams, which then lose their position in the queue. Not built |
| Keepalives every 100 ms | Ten writes a second for each waiting stream, and nothing before the headers. It would work behind a load balancer. Not built |
| Probe `/health` after 150 ms of silence, and compare with another gateway | Chosen. One probe serves all of a client's calls, it covers the wait for headers, and a client whose own link or process is slow moves nowhere |

The waits add up to 400 ms: 150 ms of silence, 100 ms for the probe, and 150 ms after another gateway has
answered. The probe thus has 250 ms, which covers one retransmission. `python -m benchmarks.operation` measures
the stall. With a single URL there is nothing to compare with, and the timeouts remain.

## SIGTERM

A gateway keeps listening while it drains, so that `/health` and a cancellation get an answer, and refuses
only new answers. The bound is 300 s, or 6,000 tokens at 20 tokens/s. A paused stream would hold the
shutdown of a whole cluster for all of that time, so 5 s of unavailability also ends the drain.

A worker tells the coordinator, which marks its replicas as draining but leaves it its slot, since a reboot
follows. The first version put a flag in the scheduler's poll replies. It was dropped, because the membership
already owns `is_draining`, and the router and the ring would each have needed a second source for it. The
worker needs no reply: it exits after 0.5 s without a step, or after 20 s if nothing can replace it.

The longest gap after a worker's stop, in the simulated `roverlake` with 200 sessions (virtual time):

| How its sessions move | Seeds | Gap, ms |
|---|--:|--:|
| One by one, after a token (the existing drain; chosen) | 12 | 101 to 163; two above 150 |
| All at once, as after a failure | 4 | 114 to 183 |
| One by one, with one extra step in flight | 8 | 140 to 194 |
| One every 8 ms instead of 3 | 8 | 112 to 162 |
| The worker is killed instead | 12 | 86 to 143 |

For pairs, a drain is thus no faster than a connection reset, which was expected to be the slower one. It
matters in a ring, where the neighbours can load their backups from disk before they must run them.
