# The routes of a ring after a failure

## Problem

Through five faults in 140 s, seven workers gave a median of 14.9 tokens/s, against a lower limit of 15. After each
stall, the third worker of the `mixed` layout ran two ranges for 4 to 8 s, at [about 12 tokens/s](ring-token-time.md).
Eight healthy workers were slower than six, for no known reason.

## Merging the extra range

Six survivors have room for 84 of 80 layers. The neighbours are full after the failover, so they must give layers away
before they can take the extra range. Those moves ran one after the other, and towards the balanced route, which is not
the nearest one. Three disks had been idle during the stall.

The mover now plans the merged route together with the failover. Idle disks load for it, and each boundary moves as soon
as its layer is in memory. Seconds with an extra range, by victim, in the disk model of `tests/scheduler/test_mover.py`:

| Variant | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Straight to the balanced route | 3.0 | 1.8 | 3.05 | 3.0 | 3.0 | 3.0 | 1.2 |
| Planned 0.2 s into the stall, so that a false suspicion moves no more layers than before | 1.8 | 1.2 | 2.05 | 1.8 | 1.8 | 1.8 | 0.6 |
| **Planned with the failover** | 1.2 | 1.2 | 1.2 | 1.2 | 1.8 | 1.2 | 0.6 |

With real processes, the five faults had 2.0 to 6.2 s before, and 0.9 to 1.4 s after. Planning adds about 2 ms to the
stall. Eight workers need one load either way.

| Mistake | Effect | Now |
|---|---|---|
| Loading ahead, but moving no boundary during the stall | Little gain: most workers have one free layer, which the first load fills | Boundaries move during the stall |
| Merging even if the third worker has no room for its new range beside the extra one | `wide` took up to 6.05 s instead of 3.6 | It then goes to the balanced route |
| Always taking the nearest route first | A further change of route on eight workers, for nothing | The balanced route wins a tie |

## A range that wraps around

With one worker down, the most even ranges nearly always wrapped around from the last layer to the first. The planner
counted only layers, but such a range is two stages. It adds a hop, and its worker used 1.5 cores where the others
used 1.1 to 1.3.

A route without a wrapped range now wins unless its longest stage is over a ninth longer. Where none exists, the wrapped
range counts half a layer more. Tokens/s in the timed model, at 0.8 ms per message, from one run of 4 s each:

| Workers | Victim | Stages before | After | Rate before | After |
|--:|--:|---|---|--:|--:|
| 8 | 2 | 2, 11, 12, 12, 11, 11, 11, 10 | 12, 13, 11, 11, 11, 11, 11 | 17.9 | 19.1 |
| 10 | 2 | 3, 8, seven of 9, 6 | 10, 10, 9, 8, 8, 8, 9, 9, 9 | 18.3 | 19.1 |
| 7 | 6 | 8, 13, 13, 13, 13, 14, 6 | 7, 14, 13, 13, 13, 14, 6 | 18.6 | 18.9 |
| 8 | 7 | 7, 11, 11, 11, 11, 12, 12, 5 | 6, 12, 11, 11, 11, 12, 12, 5 | 18.8 | 18.7 |

The cost is up to four more changes of route per failure and return. Only two of seven victims, and four of eight, leave an
unwrapped route. For the others, every boundary would have to move by up to six layers, onto further backups. That was not built.

**So a hop costs about 5% of the rate, which is more than a shorter stage gains.** That is the likely reason why eight
workers are no faster than six, which also serve only 170 sessions. On a quiet host, eight gave 18.1 tokens/s.

## Result

The host was a 32-vCPU AMD EPYC virtual machine with AVX2. Two others were discarded first, because they lost 16 to 48% of
their time to other tenants. The same five faults on seven workers, with tokens not compared with the reference:

| Order | Source | Stolen cores, mean | Median, tokens/s | Worst stall, s |
|--:|---|--:|--:|--:|
| 1 | Before, and disturbed by a profiler for 20 s | 3.0 | 9.9 | 2.33 |
| 2 | The merge | 1.2 | 12.8 | 2.31 |
| 3 | Before | 0.3 | 13.4 | 2.35 |
| 4 | Both changes, and [fewer moves for slow workers](ring-convergence.md) | 0.1 | 14.9 | 2.30 |

These runs do not separate the gain from the host's drift. Each stolen core cost 0.8 to 1.0 tokens/s, and even without
any, the same route gave 13 tokens/s in run 3 and 16 in run 2.

Afterwards, each size ran once on a new directory. Every token equalled the reference, and nothing was refused.

| Workers | Commit | Tokens | Stolen cores, mean (peak) | Median, tokens/s | Worst stall, s | Its limit | Restored after a restart, s |
|--:|---|--:|--:|--:|--:|--:|--:|
| 6 | 394d84e | 413,367 | 0.5 (1.3) | 16.0 | 3.46 | 4.5 | 20 |
| 7 | 20c4631 | 452,450 | 1.0 (6.1) | 15.3 | 2.22 | 3 | 24 |
| 8 | 394d84e | 484,560 | 0.2 (1.6) | 16.4 | 1.44 | 2 | 18 |

**All three reach the limit of 15, but seven workers by only 2%, and run 4 missed it.** On a quiet host, they gave 17 to 19 tokens/s
while healthy and 15 to 17 with one down, so the targets of 20 and 17 are still missed.

`python -m benchmarks.ring_failover --workers 7 --reboots`, with the source of 394d84e and the earlier runs' contexts, made each worker the
victim. The stalls were 2.05 to 2.67 s, and 7.33 s with disks of 0.5 GB/s, where `plan` has 1.9 and 7.1. All 450,508 tokens were correct.
From 1 to 12 cores were stolen, and the rates were 5 to 16 tokens/s. Three rejoins stalled for 0.44 to 0.65 s, above the limit of 0.3 s, and three
stalls exceeded the plan by over 25%. Each of these followed a window with about ten or more stolen cores.

## Tried, without a gain

In the timed model, seven workers:

| Variant | Result |
|---|---|
| One pacing window per source for a catch-up, instead of one per range | 17 s at 17.8 tokens/s instead of 14 s at 17.3: the same loss. The sources' links are 85% busy without it |
| KV ranges of a quarter, and block states of a third of their size | 19.4 instead of 19.1 while healthy, and 18.9 instead of 18.3 with one down. Not built: at full scale these records are 25 times less significant |
| The KV stream takes no link time at all, as a bound for any prioritization | 19.3 and 18.9. So KV hardly queues before activations |

With real processes, variants were switched every 0.5 s, and the rate was regressed on them and on stolen time.
Several only bound a gain, by removing necessary work. Change in tokens/s:

| Variant | Healthy, ±0.2 to 0.3 | One down, ±0.2 to 0.4 |
|---|--:|--:|
| No verification of memory | −0.1 | +0.1 |
| No verification of backups on disk | | +0.1 |
| Each tick counts the tail of only one layer | −0.2 | +0.1 |
| No saves to the disk tier | +0.3 | |
| No scan of the replicas, which takes the scheduler 7 to 11 ms four times a second | +0.1 | |
| A lookahead of 60% of the steps | −0.2 | |
| KV leaves 1 ms after its step instead of 2 | +0.1 | 0.0 |
| A queued run's kernels start before its step time, which the profile forbids | | +0.2 |
| Relays sleep instead of polling | 0.0 | |
| Kernel threads at idle priority | −1.3 | |
| The event loop has a time slice of 0.1 ms | −0.2 | |
| Five ways to pin a worker's three threads | −0.6 | −0.5 to −1.1 |
| A depth of 8, 9, 10 and 12, against 11. The rule chose 11.5 | −1.7, −0.6, +0.1, +0.3 | |
| A depth of 8, 10 and 11, against 9. The rule chose 9.1 | | −0.4, −0.2, 0.0 |

With one worker down, about a fifth of the stages outlasted their emulated time on this CPU. A stage of 14 layers and 22 rows
may take 5.0 ms, and its kernels need 4.6 ms on one thread and 3.3 on two. The second thread mostly waits for a core.
The guess that register spills cause this was wrong. Attention in two passes, whose sums fit AVX2's registers, took 23 ns per
16 tokens instead of 24, and was slower with AVX-512.
