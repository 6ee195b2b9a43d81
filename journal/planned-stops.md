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
[A later change](gateway-failover.md#the-loss-of-a-whole-machine) shortened the waits to 300 ms.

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
| One by one, after a token (the existing drain; the first choice) | 12 | 101 to 163; two above 150 |
| All at once, as after a failure | 4 | 114 to 183 |
| One by one, with one extra step in flight | 8 | 140 to 194 |
| One every 8 ms instead of 3 | 8 | 112 to 162 |
| The worker is killed instead | 12 | 86 to 143 |

That drain was no faster than a connection reset, and a real cluster gave 133, 149 and 154 ms against a limit
of 150. The first sessions to move share a pipeline with one step in flight, so each waits for a whole round
there, and then repeats the rows that no report shows yet. A second comparison, with the same four seeds in each row:

| How its sessions move | Gap, ms |
|---|--:|
| One by one | 123, 136, 133, 190 |
| One by one, without repeating rows | 108, 126, 108, 164 |
| The same, with at least three steps per route | 138, 140, 122, 96 |
| Each after its next token, without repeating rows, as in a ring (chosen) | 94, 106, 104, 104 |
| The same, with at least four steps per route | 132, 112, 122, 109 |
| The worker is killed instead | 91, 89, 107, 98 |

The real cluster then gave 102, 100 and 95 ms. If the replica does lack a token, it rejects the step, and the row
is repeated. A drain matters most in a ring, where the neighbours load their backups before they must run them.
