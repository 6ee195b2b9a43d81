# A takeover by a coordinator that has just started

## Problem

In [the fourth run on 120 workers](scale-run.md#where-the-time-goes), a coordinator was elected with 128 of 2,402
sessions. It loaded about 220 a second, and streams were silent for up to 26 s, which violated P5.

## Reporting the pause

A gateway reported a pause only while no coordinator was active, and a coordinator only for sessions that it had loaded.

| Option | Result |
|---|---|
| A standby that lags waits longer (branch `cold-standby-delay`) | Not merged: it prolongs a real loss, and reports nothing |
| The coordinator reports the requests that wait for a load | Not built: it covers one cause, and needs the process that is saturated |
| The gateway times each stream | Chosen. It also covers successive coordinators that each reply and deliver nothing |

The gateway waits 5 s, so the coordinator's more precise reason, after 3 s, comes first. A request to resume has no response
headers before the first reply, so it gets a 503 after 7.5 s instead.

## The roofline

For 2,400 prompts of 8,000 tokens, which are 19,200 chunks and 28,800 rows:

| Resource | Cost |
|---|---|
| Bytes | 40 MB from each of two nodes: 0.64 s at 1 Gbit/s (computed) |
| Checksums; decryption; checking and unpacking the chunks | 0.014; 0.033; 0.08 s of CPU time |
| Round trips | About twelve per page of 64 sessions, so 450 queries |
| A log node's row lookups and replies | 1.3 to 1.7 s of CPU time, or about 50 µs per row |

Hashing was a wrong guess. **The queries of one load ran one after another,** and each also waits for an iteration of a
saturated event loop. The follower read the same sessions beside them. So did the index scan: it paused above 64
loading sessions, and a load counted only its current page of 64.

Now four pages load at once, a page reads its records and its prompts together, a large read has up to four queries in
flight, and background reads wait. `python -m benchmarks.session_loading` has idle log nodes, and can add a delay to each
query. Both versions were started together on a host with a load average of 45 on 32 cores, so the durations are only diagnostic.

| Three runs each | Before | After |
|---|---|---|
| Queries | 913 to 929 | 452 |
| Coordinator's CPU time, s | 1.19, 1.37, 1.27 | 0.77, 0.87, 0.79 |
| Busiest log node's CPU time, s | 1.92, 2.22, 2.24 | 1.34, 1.66, 1.45 |
| Duration, s | 3.5, 4.4, 3.0 | 1.9, 1.8, 1.8 |
| Duration with 20 ms per query, s | 13.3, 13.1, 13.1 | 2.0, 2.1, 2.4 |

With the delay, the old code loads 180 sessions a second, near the rate of the incident. The limit is now the log node,
which runs three SQL statements per row. That is over ten times the cost of the bytes' own processing, and was left alone.

More queries in flight have a cost: a client resends one after 0.5 s, so a slow node's backlog would multiply itself. That
was reasoned and not observed. A resent query now replaces its queued copy.

## CPU time per token, and warm takeovers: missed

A sampling profile at 1,000 sessions, on the same busy host, had 31% of the main process in sending frames, mostly to the
log nodes, 15% in following its own log, 7% in delivering tokens and 5% in the sweep. The samples include waits for a core.

| Change | Own gain |
|---|---|
| The sweep skips sessions that have just delivered a token | 7.2, 9.6 and 8.5 ms of CPU time per sweep of 2,000 sessions became 0.39, 0.29 and 0.35, with cold caches: about 0.03 cores |
| The shadows of several groups share one load | Not measured alone |
| A takeover resumes 28 sessions per group in each event, up to 140, instead of 28 in all | Not measured alone; no gain is visible below |

`python -m benchmarks.coordinator run --group-count 3 --run-count 1 --burst-size 0`, one run of each version at the same
time on the shared host, with 600 sessions and every token checked:

| | Before | After |
|---|--:|--:|
| Main process, µs per token, two intervals | 40.0, 38.3 | 39.3, 37.5 |
| Warm takeover: median and worst gap, s | 0.31, 0.37 | 0.35, 0.38 |
| Cold takeover: median and worst gap, s | 1.82, 2.73 | 1.47, 1.82 |

The later version also has other changes to the scheduler. With five groups, the host could not carry the benchmark. The old
code's one run, at a load average of 40, had no unplanned takeover. The new code's two runs, at 57 and 62, had one and seven.
In all three, the cold takeover was incomplete after 8 s.

On the idle host, ten groups with 2,000 running sessions had no unplanned takeover in either version. One run each:

| | Before (d2c8647) | After (64cd2b0) |
|---|--:|--:|
| Main process at 42,700 tokens/s, µs per token | 15.6 | 16.1 |
| Warm takeover: median and worst gap, s | 1.25, 2.28 | 0.82, 1.20 |
| Cold takeover: median and worst gap, s | Not in that benchmark | 2.77, 4.34 |

**The CPU time per token did not fall, and the warm takeover still misses its target of 1 s.**

Not tried: fewer commits, which cost a frame per log node and gateway 75 times a second at 600 sessions; and preparing each
session's token array and request digest on the standby, which each had 8% of a warm takeover's samples.
