# Ten groups on separate machines

One service of 120 workers served 2,000 sessions, in four runs on different virtual machines. The [fourth](#fourth-run)
is the newest. The [third](#third-run) was
short and had a faulty set-up; its median was 19.9 tokens/s. The table has the first two. The code, the
MTU and the selection of machines all changed in between, so **the columns do not isolate any one change.**

| Target | Second run | | First run |
|---|---|---|---|
| A median of 20 tokens/s per session | 17.9, 18.6 and 18.6. One group alone had 19.4 to 19.8 | **Missed** | 17.4, 16.1 and 17.0. One group alone had 19.1 and 17.6. **Missed** |
| 90% of ten times one group's total | 92.3% over three minutes: **89.9**, 93.1 and 93.8% | Met narrowly | 90.3, **85 and 88%** of the faster single group; at best 97% of the slower |
| Worker faults stall for under 1 s (goal: 300 ms) | 562 ms with 2,000 clients; 367 ms for one that reconnected | Met; **goal missed** | 451 ms with 1,000 clients; **2.06 s** for one that reconnected |
| A takeover within 5 s | 2.09, 2.41 and 2.28 s | Met | **5.53**, 4.71 and **5.66 s** |
| A cold start of 120 workers in twice the time of 12 | Not repeated with the caps | | 153 and 108 s from the placement |
| Every token equals the reference | All 18,814,824 of the five loads | Met | All 17,550,788 of the eleven loads |

## Fourth run

**Every target was missed or not measured, and one stall violated P5.** All 9,727,050 tokens of the measured loads equal
the reference. Pairs ran commit 26bbfbc, before the workers' run queue, and rings cddc1cb. Each load ran once.

| Target | Result |
|---|---|
| A median of 20 tokens/s at 2,000 sessions | 19.2 over 40 s; 37,852 in total |
| Worker faults stall for under 300 ms | 402 ms; 421 ms across a reconnection |
| Skewed first tokens within 5 s at p99 | 21.8 s; 7.4 s after the first minute; follow-ups 4.5 s |
| A burst delays no stream | 400 new sessions lowered the median to 16.2 for 15 s. The gaps' p99 went from 192 to 203 ms, and the longest from 380 to 419 |
| A coordinator's loss costs under 1 s | Median and worst session: 1.5 and 3.2 s (kill), 1.4 and 3.1 s (freeze), 1.3 and 2.5 s (kill, with the standby still `starting`) |
| Fifteen rings at 90% of one | Not measured: they did not start |

### Method

Separate virtual machines, none selected or ordered: 128 workers with 3 cores and 40 Mbit/s, three log nodes (3 cores),
two coordinators (4), three scheduler nodes (6), and three machines (8) with three gateways each and the clients, which
used loopback. The MTU was 1,500, and the caps followed the preload. Idle round trips between workers were 1.7 to 4.7 ms,
with a median of 3.0. Hosts stole up to 0.5 cores from a worker. The load started 19 s late, which shortened its interval
without a fault. `skewed` followed on the same cluster, for 310 s with 28 faults of the first run's kinds.

A rehearsal on other machines, at bcc67c3, gave the figures of one group. The ceiling is 35.6 ms plus six hops at half a
round trip, as in [vm-token-time.md](vm-token-time.md#what-is-left). The 522,560 tokens of its two rows equal the reference.

| Groups | Round trip, ms | Median tokens/s | Ceiling | Steps that overran | Longest gap, ms |
|---|--:|--:|--:|--:|--:|
| One of pairs (rehearsal) | 3.3 | 18.9 | 22.0 | 15% | 203; 318 at a coordinator's kill |
| Ten of pairs | 3.0 | 19.2 | 22.5 | 13% | 380 |
| One ring of eight (rehearsal) | 3.9 under load | 11.7 | | 36% | 216 |
| One ring of eight, beside the fifteen that were loading | 5.0 under load | 10.8 | | 17% | 370 |

The second ring had 12.6 tokens/s for 20 s. One worker was then repeatedly judged to have 10 to 22 ms more network delay,
and the route changed 24 times. The first ring also lost rate once a worker was judged slow.

### Where the time goes

**The main process is the bottleneck.** It used 0.9 cores for `long-context` and 0.86 for `skewed`, against 0.58 in the
second run, and 1.0 after a takeover. A profile of `skewed` had 24% in commits, 15% in sending frames and 10% in following
its own log. The gaps' p99 was 192 ms, and 76 ms for one group.

The worst gaps without a takeover hit half or all of the streams at once, also without a fault, and no machine's timer
was over 40 ms late then. That points at the main process or a commit; a garbage collection is an untested guess. The
402 ms began 7 s after a fault. A profiler sampled the coordinator for 15 s of that load.

In a takeover, the first tokens came 0.94 to 1.38 s after the election, of which starting the sequences took 0.4 to 0.75 s.

**An unplanned takeover stalled streams for 2 to 11 s, and a few for up to 26 s.** The killed coordinator had been standing
by again for 2.5 s when the log reported its saturated successor as silent. It had 128 of 2,402 sessions, and the streams
resumed at about 220 a second. For 131 of them, over 10 s passed without a reported pause, which violates P5; three more
gaps exceeded P3's limit. Requests that waited for their session's load were silent for over 7 s.
A standby that waits 1.2 s longer while it lacks over 256 running sessions was built and not merged (branch
`cold-standby-delay`). It makes the trigger rarer, prolongs a real loss, and reports no pause either. The violation was [fixed later](cold-takeover.md).

First tokens are bound by the rows that a group computes, as [before](skewed-first-tokens.md). In `benchmarks.balancer_model`
at 7,000 rows a second, an aging of 2, 0.5, 0.2 and 0 ms per token gave first turns a p99 of 7.7, 6.9, 6.7 and 6.9 s, and
follow-ups 4.4, 5.1, 5.2 and 5.2 s. It was left unchanged.

### Fifteen rings

After six minutes, no ring had all of its layers, because every worker read its weights from the coordinator
([weight-distribution.md](weight-distribution.md)). The rehearsal had only one ring, so it could not show that.

## Third run

Commit b4bd497, which adds Reno, [several chained steps](chained-steps.md#several-steps-ahead), a new
[depth rule](batching.md#waiting-time-as-load) and smaller changes. One interval of 60 s of `long-context` with 2,000
sessions, without faults.

### Method

- 124 machines with 3 cores and two with 8; only one was discarded. The slower large one ran the standby, four
  gateways and the load, and lost 0.5 to 1.4 cores to its host.
- **Workers were ordered by a measurement of 6 s,** so that each route lay in one
  [zone](vm-token-time.md#placement) where possible, and had machines of similar speed. That favours the median
  over the slowest sessions. The routes' mean scores ranged from 1.4 to 4.2 ms.
- To shorten the set-up, the weights were already on disk, and the uncapped preload used steps of 256 rows. The open
  turns were abandoned at the end.
- **By mistake, the log nodes got the workers' cap of 40 Mbit/s.** They were also the slowest three of fifteen machines.

### Result

| Seconds | Tokens/s | Per session: p5 | Median | p95 |
|---|--:|--:|--:|--:|
| 0 to 60, as `splitserve bench` reports | 35,663 | 14.7 | **19.9** | 25.4 |
| 15 to 60 | 35,504 | 14.5 | **19.6** | 23.0 |

All 2,153,551 tokens equal the reference. The target is missed. The second row is the better estimate: the log fell seconds behind during the ramp-up, and its
backlog was delivered within the first 15 s. The later quarters had medians of 20.1, 20.5 and 18.3.

The log was the bottleneck throughout, most likely because of its cap; that was not confirmed by another run. Tokens
arrived in bursts, with gaps of 286 ms at p99 and at most 969 ms. A follow-up turn's first token took a median of
1.25 s, which idles a session for about 5% of the time. So the total is lower than the workers allowed, and their
load, at the rates above, was about 5% below that of 2,000 streaming sessions. The kernels outlasted the emulated
time in 5.8% of the steps.

Tokens wait in one queue with the sessions being opened, so a burst of openings on a slow log delays running streams.
Letting tokens overtake openings was not built. A run of one group on the same machines failed in its script, so this
run has no scaling ratio.

## Second run

### Method

Commit 14cc3a5 with its defaults. The set-up is that of the first run below, including clients on loopback, except:

- The MTU was 1,500 instead of 60,000; [vm-token-time.md](vm-token-time.md) says why.
- **The machines were selected** before any load: the best 120 of 165 for the workers, 4 of 8 for the
  coordinators and gateways, and 3 of 4 for the log nodes, which had 3 cores. A machine's score was the sum of its
  share of the round trips to 24 others, its timer lateness and the time of a 1 ms computation.
- Workers were assigned without regard to their score, except that the group which later ran alone was
  drawn to match the mean of all 120.
- The cold start (29 s from the placement) and the preload (100 s) preceded the caps. Each load ran once.

| Workers' machines | Median round trip, ms: least, median, most | Most stolen cores | Mean score, ms |
|---|---|--:|--:|
| The 120 kept | 1.7, 2.2, 2.6 | 0.05 | 2.36 |
| The single group's 12 | 1.8, 2.1, 2.5 | 0.03 | 2.36 |
| The 45 discarded | 2.0, 2.6, 4.7 | 0.43 | 3.26 |

### Throughput

| Groups | Sessions | Tokens/s | Median per session | Longest gap, ms | After a worker kill, ms | Main process | Group processes | Gateways | Log leader | Median worker |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 200 | 3,896, 3,845, 3,885 | 19.8, 19.4, 19.7 | 197 | 121 | 0.28 | 0.40 | 0.32 | 0.45 | 0.81 |
| 2 | 400 | 7,443 | 18.6 | 198 | 181 | 0.29 | 0.68 | 0.55 | 0.36 | 0.77 |
| 5 | 1,000 | 18,540 | 19.0 | 332 | 153 | 0.50 | 2.10 | 0.73 | 0.42 | 0.81 |
| 10 | 2,000 | 34,832, 36,092, 36,363 | 17.9, 18.6, 18.6 | 295 | | 0.58 | 3.31 | 1.47 | 0.59 | 0.78 |

Each rate is one interval of 60 s without a fault, and the last five columns are CPU cores. A worker was
then killed, and its column is the longest gap of the last 15 s. Two and five groups ran at the same time
on disjoint subsets of the 120 workers, and one group alone on twelve of average speed.
Each of these had one coordinator and a log of its own, on the same three machines.

**The guess that selected machines would reach 20 tokens/s was wrong.** One group had about 19.8 on unselected
ones too. A measurement of 15 s predicted the hosts badly: under load, they stole over 0.2 cores from a tenth
of the kept workers, and 0.73 from the worst. The coordinator's host stole 0.95, 0.43 and 0.18 cores in the three
intervals, which may explain the slow first one. Two groups were no faster per session than ten, so these figures
cannot separate the cost of size from the differences between machines.

### Worker faults

`skewed` with 2,000 clients, of which about 1,250 had a turn open, for 310 s: 16,871 tokens/s, a median of 14.2 per
session, no refusal and no failed turn. The 30 faults followed the first run's schedule.

| Gaps, including the ramp-up and the drain | Count | Median, ms | p99 | Longest | Over 300 ms |
|---|--:|--:|--:|--:|--:|
| In a connected stream | 5,515,989 | 70 | 147 | 562 | 192 |
| Across a client's own [reconnection](reconnections.md) | 3,650 | 147 | 251 | 367 | 9 |

The five gaps above 400 ms each hit one stream, and the two longest preceded the first fault. Their cause was not
traced. 252 of the 35,949 turns reported a pause, probably the one that a session has while its client reconnects. A conversation's first token took a median of 0.77 s, 21 s
at p99 and at most 46 s; no document was cached at the start.

**Healthy links were often suspected.** The detector reported 646 times that a link loses steps, typically for
0.6 s, and 1.7% of the steps were repeated. Three minutes of `long-context` without a fault had 31 such reports, and
200 about workers. An untested guess: a prefill step's transmission at 40 Mbit/s outlasts the timeout for a lost step.

### Takeovers at 2,000 sessions

They were 30 s apart, directly after the three intervals. [takeover.md](takeover.md) has the changes since the first run.

| Fault | Election | All groups adopted | Stall: shortest | Median | Longest |
|---|--:|--:|--:|--:|--:|
| SIGKILL | 0.74 s | 1.5 s | 1.61 s | 1.83 s | 2.09 s |
| SIGSTOP | 0.76 s | 1.7 s | 1.70 s | 2.06 s | 2.41 s |
| SIGKILL | 0.75 s | 1.7 s | 1.37 s | 1.94 s | 2.28 s |

No request was refused, and a new turn's first token took at most 3.9 s.

### The next bottleneck

It is still the coordinator's machine, which used 5.1 of 8 cores: 3.3 for the group processes, 0.6 for the main
process, and most of the rest for the tunnels. [hundred-groups.md](hundred-groups.md) simulates what 1,200 workers would need.

## First run

Each figure is one observation. The MTU was 60,000 bytes.

### Method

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

### Throughput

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

### Worker faults

`skewed` with 1,000 sessions, for 310 s: 9,597 tokens/s, a median of 17.3 per session, no refusal and no
failed turn. Every 10 s, a fault hit a random worker of another shard. There were five each of a kill
(10 s down), a restart, a restart with an empty disk, and 5 s of a pause, an isolation and a cut link.

A connected stream stalled for at most 451 ms; 35 gaps exceeded 300 ms, on three occasions. Another 110
did so directly after a client's own reconnection, nine of them for over 1 s and one for 2.06 s. The likely
cause: admission weighed load against cached blocks for a resumed answer too, and could move it to a group
that had to recompute it. An answer that has begun now goes where most of it is cached.

With that change, five groups and 500 sessions ran for 50 s without faults, and the longest gap after a
reconnection was 0.38 s. That run is too short to prove the cause, but [a model](reconnections.md) confirmed it.

### Takeovers at 2,000 sessions

| Fault | Election | All inventories | Stall: shortest | Median | Longest |
|---|--:|--:|--:|--:|--:|
| SIGKILL | 0.74 s | 1.9 s | 2.2 s | 3.4 s | 5.53 s |
| SIGSTOP | 0.81 s | 2.1 s | 2.1 s | 3.3 s | 4.71 s |
| SIGKILL, with change C below | | | | | 5.66 s |

No request was refused. A new turn's first token took up to 9.4, 5.2 and 5.6 s.
[takeover.md](takeover.md#ten-groups) has the causes.

Restarting the only coordinator of the five groups, after their measured period, stalled them for 8.7 s.

### A hot document, and overload

Both ran on two groups, beside the other small clusters.

- `long-context-hot`, 400 sessions for 25 s: 6,527 tokens/s, a median of 17.0 and a longest gap of 203 ms.
- `overload`, 1,024 clients for 30 s, twice what is admitted: 6,561 tokens/s. Admitted sessions had a median
  of 12.8, because a group then runs 256; there was no run at exactly that limit to compare with. The key with
  nine tenths of the clients got all 16,588 refusals. A follow-up turn's median first token took 17.9 s
  for it, and 0.34 s for the other key.

### Changes to the main process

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

### Rejected

**Fewer steps in flight.** `benchmarks.scheduler_model` with 1.7 ms per message gave 20.1 instead of 19.5
tokens/s if steps kept at least ten rows. The cluster did not confirm it. With 10 s per depth, the medians
at depths 8, 9, 10, 11, 12 and 14 were 16.1, 17.1, 17.7, 17.6, 17.7 and 16.8.

**A probation of 50 ms plus twice the evidence's duration,** instead of 0.5 s. `/status` was healthy in 88%
of the samples, against 87 and 81% without it; each run had a takeover. In the model, the mean stall of
twelve pauses was 129 ms either way. False suspicions were rarer than with full-size shards: none in one
group's first run, and 17 in a minute at ten groups. Several came in bursts that named whole groups at once,
which points at the coordinator's machine. Under 0.1% of the steps were repeated.

### The next bottleneck

The rate per session is bound by latency: about 34 ms of a token's 52 are the profile's, and the rest
is seven hops and their queues. The further 5 ms at ten groups were not traced. Every step passes through
the coordinator's machine, whose two tunnel processes took half a core each.

**That machine is the next bottleneck.** With the tunnels, it used 5.0 of 8 cores, so it would saturate at about 16 groups.
[hundred-groups.md](hundred-groups.md) simulates what 1,200 workers would need.
