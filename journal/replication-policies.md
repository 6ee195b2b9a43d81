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

## Comparison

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

**Not measured:** real processes, link bytes, CPU time, `large-kv` and skewed traffic. In `large-kv` a
row's KV is 3.5 times its activation, so `mirror` may win there.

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
