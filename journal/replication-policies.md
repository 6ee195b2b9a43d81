# Replication policies

## Problem

A copy can stay ready by receiving KV, by computing the same steps, or not at all. The policies should
be settings of one mechanism, not five schedulers.

## Mechanism

A sequence has one cursor per lane that it runs on, and every cursor follows the one scheduling rule.

| Policy | Lanes of a sequence | KV stream | Catch-up | A token is accepted |
|---|---|---|---|---|
| `stream` | The least loaded | yes | yes | From the first result |
| `standby` | Lane 0 | yes | yes | From the first result |
| `mirror` | All | no | yes | From the first result |
| `verify` | All | no | yes | When all lanes agree, hop by hop |
| `replay` | The least loaded | no | no | From the first result |

## Comparison in the model

`python -m benchmarks.scheduler_model --replication POLICY`: the production cores in **virtual time**, on
the `roverlake` profile with 0.5 ms per message, through a 4 s freeze. Ranges over three workers.

| Policy | Healthy, tokens/s | One down | Stall, ms | At the rejoin | First token p95, ms |
|---|--:|--:|--:|--:|--:|
| **`stream`** | 26.0–26.3 | 18.7–19.6 | 95–127 | 87–105 | 186–201 |
| `standby` | 19.0–19.2 | 19.0–19.3 | 150–177 | 105–119 | 213–280 |
| `mirror` | 19.1–19.4 | 13.2–13.6 | 121–129 | 105–128 | 284–526 |
| `verify` | 17.8–18.1 | 12.0–12.2 | 170–176 | 168–218 | 293–329 |
| `replay` | 26.2–26.3 | 15.4–15.6 | the whole freeze | | 195–223 |

The model's contexts are short, which flatters `replay`.

The expectation was that `mirror` has the shortest stall, since it needs no detection. At full load it
does not: both lanes then cross the survivor, and the ordinary gap between tokens grows beyond the
failover of `stream`. `stream` is the default.

## Comparison on real processes

`python -m benchmarks.compare_settings --replication stream standby mirror verify replay`, on an otherwise
idle 32-vCPU host with at most 2% stolen time. One run each: 12 s without a fault, two freezes of 2 s, then
a crash without a restart. Rates are per session. All 941,527 tokens equalled the reference.

`roverlake`, 200 sessions:

| Policy | Tokens/s | Follow-up's first token, s: median, p95 | Workers send, MB/s | Worker cores | Coordinator cores | Overruns, % | Freezes, ms | Crash, ms | Tokens/s after it |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `stream` | 26.4 | 0.112, 0.171 | 26.9 | 8.1 | 0.65 | 0.112 | 144, 137 | 136 | 19.6 |
| `standby` | 20.2 | 0.15, 0.351 | 20.1 | 5.36 | 0.532 | 0.008 | 155, 181 | 147 | 19.3 |
| `mirror` | 19 | 0.158, 0.346 | 26.7 | 9.41 | 0.736 | 0.142 | 169, 156 | 151 | 10.7 |
| `verify` | 19 | 0.183, 0.286 | 28 | 9.54 | 0.673 | 0.068 | 208, 179 | 154 | 12 |
| `replay` | 26.1 | 0.109, 0.17 | 18.7 | 7.99 | 0.744 | 0.231 | 2047, 2052 | >20209 | 8.72 |

`--profile large-kv`, 20 sessions:

| Policy | Tokens/s | Follow-up's first token, s: median, p95 | Workers send, MB/s | Worker cores | Coordinator cores | Overruns, % | Freezes, ms | Crash, ms | Tokens/s after it |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `stream` | 38.7 | 0.096, 0.141 | 13.8 | 11.9 | 0.527 | 14.6 | 92, 93 | 81 | 30.8 |
| `standby` | 25 | 0.14, 0.188 | 8.59 | 9.79 | 0.599 | 69.2 | 164, 133 | 104 | 19.8 |
| `mirror` | 21.7 | 0.158, 0.162 | 3.14 | 15.2 | 0.623 | 81.6 | 105, 86 | 88 | 19.1 |
| `verify` | 27.1 | 0.114, 0.135 | 4.23 | 15.9 | 0.568 | 49 | 105, 84 | 93 | 19.3 |
| `replay` | 37.7 | 0.098, 0.159 | 3.08 | 11.8 | 0.725 | 8.2 | 2036, 2034 | >20070 | 12.1 |

`--workload skewed --duration 20`, 100 clients with long prompts and short answers:

| Policy | Tokens/s | Follow-up's first token, s: median, p95 | Workers send, MB/s | Worker cores | Coordinator cores | Overruns, % | Freezes, ms | Crash, ms | Tokens/s after it |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `stream` | 32.4 | 0.12, 0.253 | 16.4 | 5.14 | 0.568 | 0.007 | 146, 105 | 107 | 25 |
| `standby` | 18.4 | 5.63, 8.39 | 21.6 | 3.04 | 0.44 | 0.024 | 153, 119 | 130 | 19.6 |
| `mirror` | 18.3 | 6.29, 9.08 | 30.6 | 4.96 | 0.503 | 0.012 | 114, 100 | 148 | 20 |
| `verify` | 16.6 | 5.76, 8.66 | 30.2 | 4.83 | 0.505 | 0.009 | 186, 108 | 101 | 17.2 |
| `replay` | 32.3 | 0.119, 0.256 | 11.4 | 4.42 | 0.574 | 0.003 | 2038, 2033 | >20090 | 9.91 |

- `stream` has the highest rate in all three, before and after the crash. Against `replay`, it costs no
  measurable rate, and 1.4 to 4.5 times the link bytes.
- **The guess that `mirror` wins on `large-kv` was wrong.** It sends a quarter of the bytes, but `stream`
  uses only 23% of the links. The real kernels often outlasted the emulated step time on this profile, so
  these rates are partly the host's. That may be why `verify` beat `mirror` there; it was not traced.
- Under prompt-heavy traffic, the three policies with half the capacity fall behind on prefill, and a
  follow-up turn waits 6 s.
- `verify` costs 28% of `stream`'s rate on `roverlake`, and nothing beyond `mirror`.
- `replay` waits out a freeze, and had not recovered from the crash after 20 s. It breaks the 10 s promise.

## Finding the worker that is wrong

Two copies cannot outvote each other, and equal tokens can hide different activations. So under `verify`
each worker appends a digest of its output to the step. On a difference, the sequence is recomputed in
new blocks. The digests on which the lanes then agree show the first hop that was wrong before, and that
worker is fenced until it restarts.

The first version kept the dispute in the group. The simulation readmitted the sequence to another group
and blamed nobody, so the dispute now travels with the sequence.

The test's ten seeds hid two defects. Of 120 seeds, nine failed, two of them with a wrong token:

- A recomputation could copy its first tokens from another session's damaged block. The dispute then
  repeated without end, until a suspicion put both lanes on the damaged worker, which agreed with itself.
  A disputed sequence now uses no cached block.
- The later shards kept KV that they had computed from the wrong activations, and were blamed for it.
  A fence for a defect now invalidates the group's KV, as under the other policies.

With only the second fix, four of 120 seeds failed; with both, none of 240.

Limits: a shard with one usable copy is not verified. A worker that is always wrong keeps the dispute
open until its own integrity check fences it; its sessions pause meanwhile, and get no wrong token.
