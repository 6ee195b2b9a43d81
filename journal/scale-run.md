# Ten groups on separate machines

One service of 120 workers served 2,000 `long-context` sessions. Each figure is one observation on
virtual machines whose speeds vary.

| Target | Result | |
|---|---|---|
| A median of 20 tokens/s per session | 17.4. One group alone had 19.1 and 17.6 | **Missed** |
| 90% of ten times one group's total | 90.3% of the faster single group, and 97% of the slower. Two earlier runs had 85 and 88% of the faster | Marginal |
| Worker faults stall for under 1 s (goal: 300 ms) | 451 ms; up to 2.06 s for a client that reconnected | Met for faults; goal missed |
| A takeover within 5 s | 5.53, 4.71 and 5.66 s | **Missed** in two of three |
| A cold start of 120 workers in twice the time of 12 | 153 and 108 s from the placement | Met |
| Every token is checked | All 17,550,788 tokens of the eleven measured runs equal the reference | Met |

## Method

- Each worker had a machine with 3 cores, a cap of 40 Mbit/s each way, and the options of the `roverlake`
  profile. Three log nodes had 4 cores each, and two coordinators 8. AMD EPYC, mutual TLS.
- Two 8-core machines each ran four gateways and four load processes, so **clients used loopback**. All
  other traffic crossed user-space tunnels, with a round trip of at least 2 ms.
- Of eight 8-core machines, two with little stolen time became the coordinators, and the worst was
  discarded. The workers were not selected; one of them lost a whole core to its host.
- `splitserve bench --workload long-context --sessions 2000 --part I/2 --processes 4 --seed 51`, with a
  new `--token-offset` per run. The preload took 200 s, as for one group. It was interrupted afterwards,
  and its history was not checked; every later run repeated its requests.
- The workers' machines compared the tokens between the measured periods, with `--check --part I/120`.

## Throughput

| Groups | Sessions | Tokens/s | Median per session | Longest gap, ms | Main process | Group processes | Gateways | Log leader | Median worker |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 200 | 3,772 | 19.1 | 98 | 0.27 | 0.32 | 0.6 | 0.63 | 0.73 |
| 1 (a) | 200 | 3,517 | 17.6 | 259 | 0.25 | 0.35 | | | 0.76 |
| 2 (a) | 400 | 7,007 | 17.7 | 314 | 0.29 | 0.67 | | | 0.75 |
| 5 (a) | 1,000 | 16,700 | 17.5 | 449 | 0.48 | 1.95 | 0.7 | | 0.71 |
| 10 | 2,000 | 34,049 | 17.4 | 278 | 0.62 | 3.11 | 1.9 | 0.87 | 0.76 |

The last five columns are CPU cores. The intervals lasted 40 s, and 60 s at ten groups.
(a) Separate clusters on subsets of the 120 workers, measured at the same time. They shared the log
nodes and the gateways' machines.

Five intervals at ten groups without a fault show how much the machines vary:

| Run | Length, s | Tokens/s | Median per session | Longest gap, ms | Remark |
|---|--:|--:|--:|--:|---|
| 1 | 50 | 31,904 | 16.1 | 291 | From 36,100 down to 28,000 while the coordinator's host stole 1.7 cores |
| 1 | 10 | 33,927 | 17.7 | 220 | The other coordinator, at a fixed depth of 12 |
| 2 | 15 | 35,423 | 17.8 | 194 | Depths 14 and 12 |
| 2 | 64 | 33,289 | 17.0 | 216 | With both rejected changes below |
| 3 | 60 | 34,049 | 17.4 | 278 | The default depth and detector; the figures above |

## Worker faults

`skewed` with 1,000 sessions, for 310 s: 9,597 tokens/s, a median of 17.3 per session, no refusal and no
failed turn. Every 10 s, a fault hit a random worker of another shard. There were five each of a kill
(10 s down), a restart, a restart with an empty disk, and 5 s of a pause, an isolation and a cut link.

A connected stream stalled for at most 451 ms; 35 gaps exceeded 300 ms, on three occasions. Another 110
did so directly after a client's own reconnection, nine of them for over 1 s and one for 2.06 s. The likely
cause: admission weighed load against cached blocks for a resumed answer too, and could move it to a group
that had to recompute it. An answer that has begun now goes where most of it is cached.

With that change, five groups and 500 sessions ran for 50 s without faults, and the longest gap after a
reconnection was 0.38 s. That run is too short to prove the cause, but [a model](reconnections.md) confirmed it.

## Takeovers at 2,000 sessions

| Fault | Election | All inventories | Stall: shortest | Median | Longest |
|---|--:|--:|--:|--:|--:|
| SIGKILL | 0.74 s | 1.9 s | 2.2 s | 3.4 s | 5.53 s |
| SIGSTOP | 0.81 s | 2.1 s | 2.1 s | 3.3 s | 4.71 s |
| SIGKILL, with change C below | | | | | 5.66 s |

No request was refused. A new turn's first token took up to 9.4, 5.2 and 5.6 s.
[takeover.md](takeover.md#ten-groups) has the causes.

Restarting the only coordinator of the five groups, after their measured period, stalled them for 8.7 s.

## A hot document, and overload

Both ran on two groups, beside the other small clusters.

- `long-context-hot`, 400 sessions for 25 s: 6,527 tokens/s, a median of 17.0 and a longest gap of 203 ms.
- `overload`, 1,024 clients for 30 s, twice what is admitted: 6,561 tokens/s. Admitted sessions had a median
  of 12.8, because a group then runs 256; there was no run at exactly that limit to compare with. The key with
  nine tenths of the clients got all 16,588 refusals. A follow-up turn's median first token took 17.9 s
  for it, and 0.34 s for the other key.

## Changes to the main process

`python -m benchmarks.coordinator run`, which then had stand-in groups, on idle 8-core machines. **The earlier gaps of 1 to 6 s came
mostly from the busy host:** the unchanged code had 49,700 tokens/s with gaps of 0.2 s on five machines of six.
In the interval after a takeover, the gaps were 0.6 to 1.8 s, and 0.4 to 1.2 s with change A.
The figures are those of each run's first interval and first takeover. Each change includes the earlier ones.

| Change | Figure | Before | After |
|---|---|---|---|
| A. Tokens stay in columns, in batch records and in the tail | CPU, six machines | 85, 88, 83, 89, 80, 87% | 73, 66, 71, 76, 79, 73% |
| | Commit time, ms | 16, 19, 13, 22, 87, 26 | 11, 8, 9, 12, 20, 13 |
| | Takeover, s | 3.3, 3.8, 2.9, 3.6, 4.7, 3.6 | 3.0, 2.9, 3.1, 3.4, 3.3, 3.1 |
| B. Large commits are up to 25 ms apart | CPU, a quiet machine and the worst one | 69, 77% | 64, 79% |
| C. A replayed session needs one read instead of three, and the index scan waits | Takeover, s | 2.36, 2.41 | 2.27, 2.02 |
| D. A standby touches the heap that a takeover needs | Takeover, s | 2.27, 2.02 | 1.92, 1.90, 1.99 |

B adds up to 15 ms to a gap at ten groups, and under 1 ms at one. C did not help the real cluster: the guess
that reads dominate was wrong. A profile with stand-in groups showed over 40% of a takeover in four functions that copy
prompts into new memory, which suggests page faults and led to D. D costs 32 MiB per group at the default
limits. **It has not been measured with real workers.** C and D ran on machines whose memory had been used
before, which may explain why their baseline is lower.

**One run never recovered from its takeover.** etcd's JSON gateway refuses a response above 4 MiB, a page of
128 batch records exceeded that, and the new leader retried forever. This may also be the unexamined stall
in [group-processes.md](group-processes.md). Reads now bisect such a request.

## Rejected

**Fewer steps in flight.** `benchmarks.scheduler_model` with 1.7 ms per message gave 20.1 instead of 19.5
tokens/s if steps kept at least ten rows. The cluster did not confirm it. With 10 s per depth, the medians
at depths 8, 9, 10, 11, 12 and 14 were 16.1, 17.1, 17.7, 17.6, 17.7 and 16.8.

**A probation of 50 ms plus twice the evidence's duration,** instead of 0.5 s. `/status` was healthy in 88%
of the samples, against 87 and 81% without it; each run had a takeover. In the model, the mean stall of
twelve pauses was 129 ms either way. False suspicions were rarer than with full-size shards: none in one
group's first run, and 17 in a minute at ten groups. Several came in bursts that named whole groups at once,
which points at the coordinator's machine. Under 0.1% of the steps were repeated.

## The next bottleneck

The rate per session is bound by latency: about 34 ms of a token's 52 are the profile's, and the rest
is seven hops and their queues. The further 5 ms at ten groups were not traced. Every step passes through
the coordinator's machine, whose two tunnel processes took half a core each.

**That machine is the next bottleneck.** With the tunnels, it used 5.0 of 8 cores, so it would saturate at about 16 groups.
[hundred-groups.md](hundred-groups.md) simulates what 1,200 workers would need.
