# A hundred groups in virtual time

What would 1,200 workers and 20,000 sessions need? **The work per token does not grow with the cluster,
but one main process and one log cannot do a hundred groups' share of it.**
The [second run](#second-run) has the newer figures.

## Method

`python -m benchmarks.scaling_model 1 10 100` takes about half an hour on one core. It runs the
production coordinator, group and worker cores and the log's writer, with the `roverlake` profile's step
times and links, 200 sessions and one gateway per group, and counts for 5 s of virtual time.

- Counts are exact for the seed. CPU times are rough (busy host), and exclude sockets, TLS, kernels and etcd.
  At ten groups, the model's main process uses 0.24 cores and its groups 1.4; [real ones](scale-run.md) used 0.62 and 3.1.
- CPU time does not advance the clock, and the log commits any backlog at once. The figures are demand, not what a machine achieves.
- Prompts have 30 tokens, and nothing expires. Long prompts add 28 kB per turn on two hops, and expiry adds about four log operations.
- The runs precede chained steps. At one group, those add 109 messages per 1,000 tokens from a group to its workers.

## Results

| Groups | 1 | 10 | 100 |
|---|--:|--:|--:|
| Tokens/s | 3,897 | 38,678 | 390,573 |
| Longest gap, ms | 81 | 103 | 235 |
| **CPU per token, µs** | | | |
| Main process: core | 9.4 | 4.9 | 5.1 |
| Main process: log writer | 5.2 | 1.1 | 1.3 |
| Main process: announcements | 0.6 | 0.2 | 0.2 |
| Group processes | 45.8 | 36.7 | 45.5 |
| Worker cores | 101.1 | 86.2 | 106.9 |
| **Per 1,000 tokens** | | | |
| Steps | 113.6 | 114.5 | 113.1 |
| Polls, which are the heartbeats | 31.4 | 31.8 | 31.1 |
| Outputs from groups | 51.9 | 15.4 | 3.9 |
| Frames of tokens to gateways | 22.0 | 10.3 | 9.8 |
| Log transactions | 22.4 | 1.5 | 0.7 |
| Log operations | 78.4 | 36.1 | 33.5 |
| **Bytes per token** | | | |
| Log values | 5.8 | 5.4 | 5.3 |
| Tokens to gateways | 10.3 | 9.4 | 9.3 |
| Announcements | 1.5 | 2.4 | 11.5 |
| Steps from groups | 48.6 | 48.9 | 49.7 |
| Reports to groups | 97.2 | 97.2 | 95.9 |
| Activations | 3682.3 | 3691.1 | 3661.9 |
| **Most peers of one process** | | | |
| Main process | 14 | 140 | 1400 |
| Group process | 13 | 13 | 13 |
| Worker | 5 | 5 | 7 |
| **Cluster record per epoch, bytes** | 914 | 7,155 | 70,627 |

A worker has more peers once a route crosses between the copies. That is bounded by its group.

## What grew, and was fixed

| Cost | Version | 10 groups | 100 groups |
|---|---|--:|--:|
| Announcements, bytes per token | Every worker, to every gateway, every 100 ms | 33.0 | 320.5 |
| | Only the workers that changed | 2.4 | 11.5 |
| A takeover, seconds of the main core | Before | 0.37 | 13.2 |
| | A connection scans no other worker, and an event no other group | 0.27 | 8.2 |
| | An index from adopted tags to their groups | 0.27 | 3.8 |

Announcements had reached 125 MB/s. A status on request was not built, because gateways derive events and
outage reports from each change.

Three costs still grow. An announcement lists every group, and a new turn compares every group. The groups
share 600 periodic outputs a second, so each holds its tokens for up to 167 ms at a hundred groups.

## What 1,200 workers would need

| Part | Demand at 100 groups | Need |
|---|---|---|
| Main process | 2.6 cores in the model, or about 7 at the ratio of the real run | About ten partitions of the sessions, with one owner of the membership and the spares |
| Log | 272 transactions/s with 13,090 operations. One is in flight at a time, and took 10 ms at ten groups | A log per partition |
| Group processes | 17.8 cores in the model, or about 39; 0.5 Gbit/s to and from the workers | A machine per partition |
| Takeover | 3.8 s of the core alone, against 0.27 s at ten groups, where the whole takes 1 s after the election | Partitions that fail over independently |
| Connections | 1,400 at the main process, 13 at a group | Nothing |
| Workers | The same as in one group | Nothing |

Partitions of ten groups would also remove the three costs above. Gateways' CPU and the cold start were
not simulated. Weights travel along a chain, in which each further worker cost 2.5 s on real machines, so
200 copies of a shard would need a tree.

## Second run

The simulation now has chained steps, shadows, and the production commit loop with one transaction in flight. The host
was overloaded, so the CPU times cannot be compared with the first run's. Thirty groups ran at 7dfdaa0, and the others
just before 6d998ed.

| | 1 group | 10 | 30 | 100 | 1 ring of 8 | 15 rings |
|---|--:|--:|--:|--:|--:|--:|
| Tokens/s | 4,197 | 41,807 | 124,646 | **32,480** | 3,004 | 45,516 |
| Per session | 21.0 | 20.9 | 20.8 | | 15.0 | 15.2 |
| Steps/s | 363 | 3,608 | 10,658 | 36,237 | 193 | 2,951 |
| Longest gap, ms | 73 | 104 | 135 | | 99 | 130 |
| Main process, cores | 0.09 | 0.56 | 1.6 | | 0.08 | 0.66 |
| Schedulers, cores | 0.34 | 4.7 | 13 | 43 | 0.36 | 6.0 |
| Takeover: the main core's CPU time, s | 0.07 | 0.60 | 1.57 | | 0.05 | 0.75 |
| Takeover: longest gap without CPU time, ms | 187 | 167 | 237 | | 425 | 531 |
| Cluster record, kB | 2.3 | 21 | 62 | 208 | 3.8 | 34 |

**The run of a hundred groups measured their start, not their steady state.** The workers ran at the full rate, but the
tokens waited in the log. Each worker's join is an epoch, each epoch takes a transaction with the whole cluster record,
and tokens queue behind them: 1,200 transactions of 208 kB, at about 150 a second. The benchmark now waits for those
commits, but only thirty groups were run with that. One epoch for all pending joins would remove the delay; it was not built.

[Scheduler nodes](scheduler-nodes.md) now provide the schedulers' cores. The main process remains the limit, at
[about fifteen groups](coordinator-at-scale.md). Why a ring's takeover is slower was not traced.

## Third run

Commit bcc67c3, on otherwise idle virtual machines. A hundred groups ran twice, for 14 and 20 minutes, and were stopped
before their first figures, so 1,200 workers remain an extrapolation: about 3 cores for the main process and 25 for the schedulers.

| | 1 group | 10 | 30 | 1 ring of 8 | 15 rings |
|---|--:|--:|--:|--:|--:|
| Tokens/s | 4,192 | 41,600 | 124,646 | 3,054 | 45,828 |
| Longest gap, ms | 81 | 104 | 135 | 95 | 137 |
| Main process, cores | 0.05 | 0.29 | 0.94 | 0.04 | 0.39 |
| Schedulers, cores | 0.22 | 2.0 | 7.4 | 0.19 | 4.0 |
| Takeover: the main core's CPU time, s | 0.05 | 0.29 | 0.99 | 0.05 | 0.51 |
| Takeover: longest gap without CPU time, ms | 201 | 188 | 237 | 208 | 522 |

A [real main process](scale-run.md#fourth-run) used three times the model's CPU time at ten groups.
