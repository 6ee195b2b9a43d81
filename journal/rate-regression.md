# The token rate that pairs lost to later features

## Problem

With twelve workers in pairs and 200 sessions, 8f45e9d gave 26.8 to 27.4 tokens/s and fdf4818 gave 25.1 to 26.1. In
the 11 s from the start of a worker's 3 s pause, they gave 24.4 to 24.9 and 22.4 to 22.8.

The rates below are from `python -m benchmarks.pause_recovery --skip-check`, with `--duration` 8 or 9, on a 32-vCPU
AMD EPYC virtual machine whose host had other tenants. The tokens of these runs were not compared with the reference.

## Causes

In a first series, 81eb542 (as fast as 8f45e9d) gave 27.3, 27.4 and 27.1, and the regressed source 26.5, 23.0 and
26.5. The host was contended during the 23.0.

Each suspect was then switched at random every 0.5 s for 30 s, and the token interval was regressed on the switches.

| Change in ms per token | Run 1, ±0.4 | Run 2, contended, ±0.9 | Run 3, ±0.4 |
|---|--:|--:|--:|
| No measurement of degradations | −0.7 | −0.1 | −0.9 |
| Send a step's output before committing its KV | −0.4 | +0.6 | −0.4 |
| No trailing pings | +0.2 | −0.5 | +0.1 |
| No repeated polls | +1.6 | −0.5 | +0.3 |
| No block listings by shadows | +0.6 | +0.9 | −0.5 |
| No write-back | −0.5 | +0.1 | +0.2 |
| No scrubbing | +0.8 | +0.6 | −0.4 |

Only the first two gained in both quiet runs, and by no more than two standard errors. The guesses about pings and
background work found no support: at full load, the simulation sends less than one ping a second. The scheduler's log
was more informative, because **it showed a healthy worker being avoided in all three runs**.

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| A resumed worker answers all of its repeated polls at once. They filled the sample window: "2452 ms more network delay" | Overlapping round trips are one sample | That worker had been avoided for another 3 s, in one run of three |
| The worker that carries both lanes answers polls 5 to 7 ms later than its idle peer. Avoiding it moved the load, and then the peer was reported too | The threshold grows by up to 10 ms with utilization and the share of rows beyond the peer's | Such reports had appeared in every run |
| With effects returned as one list, a step left only after its KV commit, and a queued step waited for another loop iteration | `WorkerCore.handle_event` yields the send first | About 0.4 ms per token, from the table above |
| Every 250 ms, the scheduler rebuilt a dictionary of 4,000 stage reports | Reports expire by interval | CPU time per update on a loaded host, in alternating runs: 1.7 to 3.6 ms before, 0.9 to 2.4 after |

The allowance has a cost: a saturated worker with an idle peer is reported from about 14 ms of extra delay instead of
4. At equal load, or with a few sessions, the threshold hardly changes. Comparing minimum round trips was rejected
without being built, because it would miss jitter. So was a separate commit event, because a layer's eviction could
run between the two events.

## Result

Three alternating runs:

| | 81eb542 | Before | After |
|---|---|---|---|
| Tokens/s without a fault | 21.5 (a), 25.9, 28.3 | 25.9, 26.0, 27.0 | 27.0, 27.7, 25.6 |
| Gap at p99, ms | 85 (a), 58, 47 | 62, 57, 51 | 56, 50, 58 |
| Tokens/s from 1 to 4 s after the pause ends | 17.4 (a), 26.2, 24.6 | 20.8, 18.7, 21.1 | 25.7, 25.6, 24.2 |
| Workers' cores | 5.9 (a), 6.6, 5.1 | 6.6, 7.0, 6.0 | 6.6, 6.0, 7.8 |

(a) The host was contended.

Traffic returns after a pause as early as it used to. Without a fault, the median rose from 26.0 to 27.0, but the
host moved the rate by more than that, so parity with 81eb542 is likely and not proven. The workers' CPU time was not
reduced: in the quiet runs of the first series it was 6.4 cores, against 5.9 to 6.4 for 81eb542.
