# Resuming a failed gateway's streams

## Problem

A gateway's restart stalled its 100 clients for 373 ms, against a limit of 300. A trace of the surviving gateway,
on `roverlake` with 200 full contexts and an otherwise idle 32-vCPU host, gave 316 ms:

| Part | ms |
|---|--:|
| Since the session's previous token | 38 |
| Until the sockets close, and the client's own delay of 50 ms | 70 |
| One client process opens 100 connections | 40 |
| The gateway handles 100 requests, while it streams to its own clients | 145 |
| Two garbage collections among them | 23 |

The first guess was the snapshots, which carry 100 prompts of 28 kB. The gateway never waited for them. The cost was
the fixed CPU time of an HTTP request, and the last client waits for the sum.

## Changes

| Change | Share of the time before |
|---|--:|
| Starlette's router instead of FastAPI, which only passed string parameters | About 20% in a profile |
| A timer instead of a task while waiting for the snapshot, and no cluster status until that timer is due | About 8% |
| The missed tokens share a write with the stream's first event; no timeout for an absent body | Not timed alone |
| No garbage collection for 0.5 s after more than eight connections arrive together | 14% in the trace |

The gateway's CPU time for 100 resumed streams, in six bursts on a busy host, fell from 114-151 ms to 54-84 ms.
The longest gap, for single faults, with some of them traced and no token compared:

| Streams on the killed gateway | Before, ms | After, ms |
|---|--:|--:|
| 100 | 316 | 215 |
| 200 | 452, 411 | 278, 307 |

Not built: a gateway that subscribes to the other gateways' sessions in advance. It would double the token traffic,
and leave the cost of the HTTP requests.

## The loss of a whole machine

The first full run of `benchmarks/node_faults.py` missed its limits wherever a gateway failed, and its clients'
process paused for up to 547 ms. All figures below are diagnostic. They come from five cores of a busy host that also
ran the clients: `synthetic:tiny` on four workers, with 200 sessions of 7,000 tokens at 20 tokens/s.

### Where the time went

| Part | ms |
|---|--:|
| Until a killed gateway's last stream breaks, with the injection's delay | 55 to 90 |
| Or until `splitserve.client` leaves a frozen one | 450 |
| The benchmark client's own delay | 50 |
| Its second request per stream, for the stored position, and its garbage collections | About 300 |
| One client process moves 200 streams | 60 to 80 |
| The gateway's CPU time for 200 resumed streams, against a fake coordinator | 140 to 150 |
| After a takeover, a step and a commit for a session whose client has just returned | 40 to 70 |

The gateway's profile is flat. Its largest item was the writes, 0.2 ms of 0.7 per stream, each of which wakes a
peer. Decoding the delivered text again took 5%. A resumption reads nothing from the log, because the coordinator has
the session loaded. The clients used plain HTTP, and the TLS between nodes was not timed alone.

In a prepared takeover, the workers were connected after 7 to 13 ms, the sessions loaded after 24 to 65, and the first
tokens generated after 74 to 129. With a lost gateway, some takeovers started no sequence for 200 ms, because no client had
returned. A scheduler's garbage collections took at most 24 ms, and a gateway's 77.

The clients' process collected garbage for up to 175 ms, and waited for a core for up to 123. A pause of 547 ms did not
recur, so its cause is not proven. Each period now records the longest pause and the CPU time in it.

### Changes

Three alternating runs per row, with three faults of each kind per run. Each row includes those above it. The cells have
the median and the worst gap in ms. The last column omits each run's first fault, when that gateway often had no stream.

| Version | Gateway killed | Machine killed | Machine frozen | Gateway frozen |
|---|--:|--:|--:|--:|
| Before | 676 / 954 | 1,062 / 2,058 | 800 / 2,552 | 1,038 / 1,139 |
| The benchmark resumes with one request, shares two library clients, and collects garbage between faults | 426 / 536 | 474 / 3,469 | 916 / 1,006 | 874 / 1,014 |
| A cheaper resumption, and a silent gateway left after 300 ms | 404 / 510 | 471 / 644 | 632 / 714 | 742 / 895 |
| A new coordinator resumes all sessions if a gateway is lost too | 408 / 492 | 419 / 506 | 590 / 630 | 665 / 873 |
| Not adopted: the library moves eight streams per iteration, so that the gateway starts earlier | | | 591 / 787 | 721 / 1,155 |

The second row changes only the measurement. The fourth cannot affect the last column, so that difference is noise.
Its own gain is the median wait from a resumed stream's start to its next token after a machine's kill: 68 ms before, 8 after.

The cheaper resumption, as the gateway's CPU time for 200 streams in ms. Each figure is the median of eight bursts:

| Change | Before | After |
|---|---|---|
| One task per request instead of three, and only the last bytes of the delivered text decoded | 138, 158, 152 | 135, 148, 132 |
| Also the headers in the first event's write, one write to the coordinator per iteration, and a cached check of `Host` | 140, 150, 148 | 105, 114, 112 |

**A silent gateway.** The waits added up to 450 ms, not 400, because the other gateway's response was noticed only
after an interval. The first probe had 250 ms in order to outlast a retransmission. A second probe on a new connection
covers a lost packet sooner. A shorter silence than 150 ms was rejected: a stream at 10 tokens/s would probe after each token.

**Resuming in advance** needs a lost gateway, because the log does not record that a client has stopped a session.
Otherwise every takeover would run the abandoned sessions of the last seconds for one more second.

A later run of the fourth version, on a busier host, was worse: 506 to 667 ms for a machine's kill, 699 to 731 for its
freeze, 390 to 468 for a coordinator's SIGTERM and 197 to 211 for a gateway's. Its 1,006,144 tokens matched the reference.
One first token took 10.4 s, which violates the limit of 10.

### A coordinator's garbage collections

In the first runs no coordinator had a collection above 4 ms, so I dismissed them. But an ended term leaves about
40,000 objects in cycles, and a later takeover's allocations trigger their collection. That took 104 to 168 ms of CPU time,
three times in the run above, and once the new leader was replaced during it. A coordinator now collects 1 s after its
term, as a standby, in about 50 to 90 ms. Twelve further takeovers had no other collection. The gaps were not compared alternately.

### Single sessions that stall for seconds

The gaps of 2,552 and 3,469 ms hit one and two sessions. My first guess was a lagging replica, but 4 of 20 forced
takeovers without any worker fault also stalled one or two sessions, for 0.9 to 1.3 s. The longest-stalled sessions were 136
to 252 tokens into their last blocks, which were therefore among the oldest, and the KV pool was full. A recovered block's age is its
generation, so the sessions that resume first probably evict those blocks. No trace confirms that.

`BlockRecovery.finish_recovery` now makes the interrupted sessions' chains the most recently used. One
run of 23 forced takeovers then had a median of 244 ms and a worst gap of 393. It was not alternated, and the host's load varied.
