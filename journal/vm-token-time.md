# A token's time on separate machines

## Problem

One host gave 25 tokens/s, and separate virtual machines 17 to 19. The explanation on record was seven
hops at a round trip of 2.5 ms, which accounts for only 9 of the 15 ms.

## Account

Twelve workers with 3 cores and 40 Mbit/s each, and 200 `long-context` sessions. Timestamps in every
process gave these means over the faster route, for 2,270 steps of 9 rows. The tokens of these runs
were not compared with the reference.

| Part | ms |
|---|--:|
| Emulated device time | 22.2 |
| One transmission per link at 40 Mbit/s, computed | 6.3 |
| Decoding, checks and queues in the workers | 6.1 |
| Waking after the emulated step's end | 1.2 |
| Encoding, encrypting and sending | 1.1 |
| The remainder: six network hops | 15.7 |
| Total | 52.6 |

**Much of the remainder was the test network's MTU of 60,000 bytes.** A step fitted in one packet, which
the sender's cap and the receiver's cap each delayed by its whole transmission time. Ethernet's packets
overlap the two. Median TCP round trips from one idle worker to seven others:

| Request | Segment size | Round trip, ms |
|---|---|--:|
| 10 bytes | | 2.7–3.6 |
| 6,200 bytes | The whole request | 5.9–6.2 |
| 6,200 bytes | 3,200 | 4.4–5.3 |
| 6,200 bytes | 1,400 | 3.9–4.5 |
| 12,400 bytes | The whole request | 8.3–8.9 |

With segments of 1,460 bytes and the adaptive lead below, a token took 50.5 ms instead of 54.6. The idle
figures had predicted twice that gain. Later runs use an MTU of 1,500.

## Switches

Each was set at random every second, and the mean token interval was regressed on them. Change in ms
per token, ±0.4:

| Switch | Large MTU, 100 s | Small segments, 80 s | Kept |
|---|--:|--:|---|
| [Chained steps](chained-steps.md) | −1.0 | −1.4 | Yes |
| Wake 0.8 ms before the emulated step's end, instead of 0.25 | −1.2 | | |
| Wake early by the 80th percentile of the host's wake-up time, at most 1 ms | | −0.5 | Yes |
| One core each for the event loop and the two kernel threads | −1.1 | +0.2 | No |
| Stream the KV of three steps in one message | | 0.0 | No |
| One kernel thread | −0.3 | | No |
| No background integrity checks | +0.4 | | No |
| Idle-priority spinners, so that the cores never halt | **+8.6** | | No |

The wake-up lead only makes the emulation more exact: no result leaves before its step time has passed.

## Congestion control

With an MTU of 1,500, healthy links were suspected of losing steps 646 times in five minutes at
[ten groups](scale-run.md). A poll shares each queue with the step that it asks about, so the delay had to
be within one connection. These kernels default to BBR, which paces packets, and every ten seconds
shrinks its window to four of them. That was harmless while a packet held a whole step.

One group on new machines, half of the workers with 2 cores. Total tokens/s in alternating windows; the
tokens were not compared:

| Reno is set | Window | BBR | Reno | Longest gaps, ms: BBR | Reno |
|---|--:|---|---|---|---|
| On the open connection (kept) | 30 s | 3,708, 3,448, 3,528 | 3,809, 3,592, 3,624 | 112, 213, 179 | 104, 135, 156 |
| Before the handshake | 22 s | 3,525, 3,602, 3,690 | 3,603, 3,660, 3,737 | 194, 152, 132 | 132, 143, 126 |

Reno won all six pairs, by 1 to 4%. In the first run, links were suspected three times under BBR and
never under Reno, but six times under Reno during the uncapped preload. So BBR is at most part of the cause.

Idle round trips suggested that setting it before the handshake would save another 0.5 ms per hop. Under
load it did not, and it needed a custom socket factory. Reno has not been measured at ten groups or on
1 Gbit/s links.

## Contention inside a worker's machine

The tunnels run on the worker's own cores, so the guess was that kernels and KV streaming delay them. Variants were
switched every 0.5 or 1 s, in three settings. The tokens were not compared.

- **Emulated:** one host, with about 1 ms of delay per message. Each worker's relay shared its two cores, and
  forwarded 1,448 bytes at a time.
- **Two cores** and **three cores:** separate machines, with half of the pipeline (three shards, 40 layers and 100
  sessions), so their effects are half as large. Three of the six 3-core machines lost 13 to 18% to their hosts.

| Change in ms per token | Emulated: 47 to 52, ±0.4 to 0.9 | Two cores: 25.7, ±0.3 | Three cores: 27.7, ±0.7 |
|---|--:|--:|--:|
| **A. Stream KV 2 ms after the forward (kept)** | −0.8, −1.7 | | |
| B. A scheduler slice of 0.1 ms for the event loop | −1.0, −0.2 | | |
| C. The KV of three steps in one message | +0.2, −0.6 | | |
| A and B | −1.7, −0.5 | +0.2 | |
| A, B and C | | −0.1 | −0.6 |
| A, B and one kernel thread at idle priority | −1.8 | +0.3 | +0.6 |
| A, B and pinned kernels at low priority, which start after the forward | −1.4 | +0.3 | |
| B and one core per thread | | | +0.1 |
| One kernel thread | −0.2 | | −0.2 |
| No kernels at all (an upper bound; with A and B on two cores) | | −0.6 | −0.8 |

**The guess was mostly wrong.** Removing the kernels altogether gains 3%, and no priority or affinity gains anything
on real machines. A is kept for its gain on one host, where it also saved 0.6 ms (±0.4) with the ordinary relays. On
separate machines its gain is unproven.

## These changes together

Commit b3d6ef7 against the deeper chaining, the new depth rule, the timer and the delayed KV stream. Three alternating
runs of `splitserve bench --workload long-context` on one host, with new seeds; the tokens were not compared.

| Figure | Before | After |
|---|---|---|
| Median tokens/s | 15.9 (a), 25.4, 25.3 | 25.2, 25.9, 25.2 |
| With `--link-delay 0.5 3` | 16.1 (a), 20.9, 20.9 | 21.4, 21.4, 21.3 |
| First token at p95, ms | 282 (a), 177, 174 | 185, 192, 195 |
| With `--fault-cycle` for 62 s: median tokens/s | 20.6, 21.2, 21.4 | 21.5, 21.6, 21.3 |
| Its longest gap, ms | 171, 207, 156 | 156, 167, 154 |
| Steps that outlast the emulated time, without faults or delay | 32 (a), 1.7, 1.7% | 5.9, 2.1, 5.0% |

(a) The host was contended.

So they gain 2% with network delay, nothing measurable without it, and cost about 15 ms of first-token time. The rise
in overruns was not traced. SmolLM2-135M with 32 sessions, on a contended host, had token times of 61, 69 and 67 ms
before, and 61, 63 and 38 after. Its worst stalls were 3.8, 4.0 and 3.7 token times before, and **4.3, 4.5 and 3.9** after.

## Placement

The round trips of 4,248 pairs, less each machine's own share, had one dominant eigenvector. It divides the machines
into two zones: a median of 2.0 ms within one, and 2.5 ms between them. A route in a single zone should save about
0.75 ms per token over a random one. The order of `--rpc` is enough for that, so no feature was built.

## What is left

The machines' median round trips to the others ranged from 1.8 to 3.4 ms, and their hosts took up to 0.3
cores from each. Six hops at half of a 2.3 ms round trip, added to the scheduler model's 35.6 ms without
overhead, limit this network to about 23.5 tokens/s.
