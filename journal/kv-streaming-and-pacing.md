# KV streaming and pacing

**Problem.** Activations, the KV stream and restoration share one 40 Mbit/s link per worker. Cluster
figures below are rough: single runs on a busy host.

## The live stream

The first plan was to skip KV once the oldest unacknowledged message exceeded an age. Arithmetic
ruled it out before it was built: on `large-kv`, a 64-row step computes in about 8 ms and needs
37 ms of link time, so a healthy replica's lag grows without bound unless steps wait.

Three mechanisms replace it. A byte window bounds what a paused replica can release onto the link.
A backlog of ranges, read when they are sent, holds the rest and delays steps. Only silence, not lag,
ends the delay and discards the backlog. A step that waits for the stream is reported as pending but
not running, so that a paused replica does not make its healthy peer look slow.

On a `large-kv` cluster, two 8,000-token prompts took 5.1 s, about 4.5 MB/s on each 5 MB/s link.
All 50 status samples were `healthy`, as were all 215 in a run with five prompts (23 s).

The first version also discarded a backlog of more than six windows after only 60 ms of silence. In
one of six overhead benchmark runs, whose prefill steps produce 1.7 MB of KV each, the replica ended
with a gap. That rule is the likely cause, though the run left no trace to prove it. A test
reproduces the loss with one large step and a short pause, so the rule is gone.

## Bulk pacing

Results of the link simulation in `tests/worker/test_pacing.py` at 40 Mbit/s: the transfer's share
of the link, and the mean queueing of foreground messages. At 80% load, that is 1.4 ms without a
transfer.

| Window | Idle, 0.3 ms round trip | Idle, 5 ms | 80% load |
|---|---|---|---|
| Peak rate of 1 s × (base + 2 ms), 6 KiB requests, at least 12 KiB | above 0.9 | 0.39 | 13.2 ms |
| Rate of the last 20 ms, window in equal parts, at least 12 KiB | 0.88, 1.0 ms | 0.33, 0.5 ms | 0.20, 11.2 ms |
| The same, at least 6 KiB | 0.99, 1.6 ms | 0.98, 1.5 ms | 0.20, 5.8 ms |
| **The same, at least 4 KiB** | 0.99, 1.5 ms | 0.98, 1.6 ms | 0.19, 4.2 ms |
| At least 4 KiB, with the rate of the last second | 0.99, 1.5 ms | 0.98, 1.6 ms | 0.20, 6.5 ms |

The 4 KiB rows also lower the minimum in link time from 1.5 to 1 ms.

Wrong guesses:

- Keeping 2 ms of link time in flight does not add 2 ms. The queue drains at the spare rate, so at
  80% load it adds five times as much.
- With requests of a fixed size, a two-request window never grew enough to admit a third.
- Reads first rounded their byte limit down to whole tokens, so 4 KiB became one 2,240-byte token on
  `large-kv`. A restarted worker fetched at about 3.1 MB/s on an idle 5 MB/s link. After rounding up,
  it fetched 36 MB at about 4.7 MB/s. The host's load also differed between these runs.

On uncapped loopback with TLS, one worker loaded blobs at 69 to 634 MB/s, depending on the host's load.

## Busy sources and jitter

The first pacer took every delay for a queue on the link. Twelve workers that loaded from one
coordinator, uncapped, sent 4 KiB requests that waited 4 ms each for the coordinator, whose time went
to the overhead of those requests. Transfer times of that cold start, on six busy cores:

| Change | Transfer | Median request |
|---|--:|--:|
| None | Unfinished after 33 s | 4 kB |
| A: discount the time until the source replies, from a timestamp in the reply | Unfinished after 35 s | 6 kB |
| B: fewer, larger requests while round trips are long | 29 s | 11 to 22 kB |
| B and C: a second window that follows the lowest round trip of each 100 ms | Unfinished after 34 s | 9 to 23 kB |
| A and B | 18 s | 31 to 57 kB |
| **A, B and C** | 15 s | 81 to 107 kB |
| For comparison: a 20 ms target | 16 s | 173 to 207 kB |

The simulated link, at 40 Mbit/s unless stated. The last two rows add a queue for requests to the
test's simulation.

| Link | Before | B and C (KV) | A, B and C (blobs) |
|---|---|---|---|
| Idle | 0.99, 1.6 ms | 0.99, 1.5 ms | 0.99, 1.5 ms |
| 80% load | 0.19, 4.4 ms | 0.19, 4.3 ms | 0.19, 4.3 ms |
| 33% load, 2 ms of mean jitter each way | 0.12, 0.3 ms | 0.20, 0.5 ms | 0.56, 3.0 ms |
| The same at 1 Gbit/s | 0.01, 0.2 ms | 0.06, 0.3 ms | 0.54, 2.7 ms |
| 40% load in both directions | 0.53, 1.8 ms | 0.55, 2.1 ms | 0.58, 2.8 ms |
| 80% load in both directions | 0.15, 3.3 ms | 0.15, 3.4 ms | 0.19, 6.0 ms |

A also discounts a queue on the path of the requests. A worker that loads weights sends no steps, but
one that catches up on KV does, so only blob transfers use A.

Rejected in the simulation: the median probe as the base delay (16.7 ms at 80% load), and at most two
requests per window (0.59 of an idle link with a 5 ms round trip).

**Reversed: KV uses A too.** Without it, a worker on separate virtual machines had not caught up after
397 s, with almost half of the link idle. Time to redundancy ranks above the token rate. In
`benchmarks/scheduler_model.py`, A alone cut the catch-up after a 4 s freeze from 3.7 and 3.3 s to 2.5
and 2.3 s, and the worst gap during it stayed below 100 ms.
