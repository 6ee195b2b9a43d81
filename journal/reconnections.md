# The stall of a client that reconnects

## Problem

With skewed traffic on separate machines, connected streams stalled for at most 451 ms, but a client that
reconnected saw 2.06 s. A session stops with its last subscriber, so a reconnection is a new admission.

## Results

`python -m benchmarks.reconnection_model` runs the `skewed` workload on three groups in virtual time, with
six worker faults in 60 s. Each row is one run of seed 51.

| Load | Admission of a resumed answer | Reconnections | Above 300 ms | Longest, ms |
|---|---|--:|--:|--:|
| 200 clients per group | Weighs load against cached blocks | 212 | 10 | 12,550 |
| | Goes where most is cached | 209 | 0 | 278 |
| | Keeps its capacity for 0.5 s | 204 | 0 | 151 |
| Full groups: 100 clients each, `--max-running 50` | Goes where most is cached | 93 | 47 | 6,831 |
| | Keeps its capacity for 0.5 s | 92 | 0 | 141 |

Connected streams stalled for at most 217 ms in every row. At the real run's 100 clients per group, the
first rule gave 2,725 ms and the second 186 ms, which confirms the cause.

The second rule fails in a full group: a queued session takes the slot at once, and the resumed one
waits or moves. The slot and the blocks are therefore held. A client that never returns idles them for 0.5 s.

Generating for a while without a subscriber was not built. A gateway also subscribes for requests that it
then rejects, and those must not advance a session.

## Not solved

200 skewed clients per group saturate it with prompts. The 99th percentile of the first token was 13 to
14 s under every rule, and up to three restarted workers were still restoring their KV at the end. In
another run, one took over 60 s. A second fault of the same shard in that time exceeds the redundancy.
