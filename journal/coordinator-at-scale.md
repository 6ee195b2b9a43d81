# The coordinator at 2,000 and 3,000 sessions

The targets are 60,000 tokens/s without a saturated process, a takeover within 1 s, and no delay from a burst of new
sessions. **The rate was reached with the main process nearly saturated, and the takeover was missed.**

## Method

`python -m benchmarks.coordinator run --group-count G --run-count 1` has real coordinators, schedulers and log nodes,
stub workers and contexts of over 7,000 tokens. It checks every token. A burst opens 200 sessions with new documents in
0.1 s. Each column is **one run**, and all precede the journal's redo log. The busy host had a load average of 70 on its
other cores; each run had 15 or 16 vCPUs. The quiet run's burst and takeover had a sampling profiler attached.

| | Quiet, changes A to C | Busy, before | Busy, A to E |
|---|--:|--:|--:|
| Sessions | 3,000 | 2,000 | 2,000 |
| Tokens/s | 63,913 | 39,532 | 40,022 |
| **Cores (µs per token)** | | | |
| Active main process | **0.92** (14.4) | 0.84 (21.2) | 0.85 (21.2) |
| Its schedulers and shadows | 4.67 (73) | 4.03 (102) | 4.06 (101) |
| Standby | 0.36 (5.6) | 0.32 (8.2) | 0.26 (6.4) |
| Its shadows | 0.44 (6.9) | 0.47 (11.9) | 0.52 (13.0) |
| Three log nodes | 1.37 (21) | 1.31 (33) | 1.29 (32) |
| **Longest gap, s** | | | |
| No fault | 0.34 | 0.26 | 0.23 |
| Burst | 0.26 | 0.34 | 0.28 |
| Coordinator killed: the median session | 0.96 | 1.88 | 1.30 |
| The worst session | **1.49** | 8.19 | 3.38 |

The burst overfills the KV pools just before the takeover, so the worst sessions may have waited for memory.

A gateway took 19 µs per token in `benchmarks.gateway` on the busy host, so 60,000 tokens/s need at least two.

## What went wrong at 3,000 sessions

On the busy host, the coordinators deposed each other every few seconds, and delivered 2,500 to 34,000 tokens/s.

| Finding | Change |
|---|---|
| Every fetch of the follower compared the whole tail with every session: 14% of the active process's samples | A. It compares each token once. Then 6% |
| TLS handshakes for 180 spare connections took up to 17% of a coordinator's samples | B. Spares are dialled 25 ms apart |
| All new shadows started 0.3 s after the election, and were sent 3,000 prompts | C. They wait 0.1 s more per group, and start one per fetch |
| A fetch visits every session | D. Above 1,000 sessions, fetches are less frequent |
| A saturated leader's probes were late, so the standby deposed it as degraded | E. A probe counts as 0 while the process gets over 60% of a core |

Only A has a figure of its own. The quiet run had an earlier form of E. **The busy host still flapped at 3,000 sessions
with all five changes.** Its 15 vCPUs were nearly all in use, so the leader was probably starved as well as busy.

At first E applied to every use of the probes. A busy standby then had a latency of 0, which is below any leader's, and a
busy leader compared its scheduler nodes with workers at 0 ms. It now applies only where the leader itself is judged.

## What is left

- **The main process has no single large cost.** In the quiet run, delivering committed tokens took 24% of its samples,
  following the log and feeding its own shadows 19%, building transactions 12%, and the groups' outputs 7%. Most lines
  that stand out look up one session's scattered objects. The next step is a [partition](hundred-groups.md) of the sessions.
- **A takeover is serial work per session.** The replay ended 0.26 s after the election, and the last sequence started
  after 1.04 s. Without CPU time, the simulated gap at 2,000 sessions is 167 ms.
- **Checkpoints lag.** A transaction takes at most 26 sessions, a limit chosen for etcd, so that replay had 277 batch
  records with 4,581 sessions.
