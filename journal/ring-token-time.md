# Where a ring's token time goes

## Problem

Six workers with 170 sessions gave 14.3 tokens/s while healthy. The target is 19, the model had 21, and the
profile's ceiling is 21.8. Seven separate machines without link caps had given 19.5, so the first guesses were the
bytes on the capped links, and the link emulator.

## Account

Every worker recorded when each step arrived, ran and left. Means in ms, summed over the route, from windows of 4 to
8 s. The tokens of these runs were not compared with the reference. All hosts were 32-vCPU virtual machines.

| | Busy host | Otherwise idle host | The same, one down | After the changes | After, one down |
|---|--:|--:|--:|--:|--:|
| Stolen cores | 2.7 | 0.2 | 0.1 | 0.2 | 0.1 |
| Stages whose kernels outlast the emulated time | 27% | 9% | 14% | 1% | 2% |
| Steps in flight | 7.9 | 8.2 | 7.1 | 9.9 | 8.7 |
| Rows per step | 23.0 | 21.4 | 27.0 | 18.5 | 20.3 |
| Devices | 31.7 | 28.8 | 31.9 | 26.8 | 27.5 |
| Activations on the links | 14.7 | 13.7 | 17.3 | 11.8 | 13.0 |
| Other time between workers | 7.3 | 4.1 | 4.4 | 3.1 | 3.3 |
| Queues and software in the workers | 10.7 | 6.7 | 9.1 | 5.9 | 7.3 |
| From the last worker to the first | 1.5 | 0.9 | 0.7 | 0.7 | 0.3 |
| **Tokens/s** | **15.2** | **18.4** | **15.8** | **20.7** | **19.4** |

**Both guesses were wrong: most of the gap was the host.** The unchanged source gave 15.2 tokens/s on the busy host,
with shared prefixes, and 18.4 to 19.5 on the idle one. A link carries 3.2 of its 5 MB/s, of which activations are
2.1, KV 0.73, and reports and block listings 0.08 to 0.13. A worker's kernels read 5.7 GB/s of KV and fill about
half of its two cores, so a slower host turns into overruns, and those into queues.

The last two columns are 18 minutes later than the two before. Overruns had fallen, which no change explains, so
**the host caused part of that gain too**. Ten workers with shared prefixes, at a depth of 17 or 18, gave 16.5, 18.1 and 19.9
tokens/s within half a minute, while 3.4, 1.6 and 0.4 cores were stolen.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| A depth rule for rings | Under jitter, the busiest device was only 80% busy | In the model, 17.6 to 18.0 tokens/s with one of six down, and 16.8 to 17.0 on seven. With little jitter, 20.3 to 20.2 |
| Spare cores add relays | Six workers had one relay, for the traffic of all 13 nodes | Not measured alone. A relay is now 0.01 ms late |
| The disk tier reads a block's pages in one job | A full pool made workers save two conversations a second. Each page on disk took a thread job and 16 tasks, and 30% of the stages overran | Not measured alone |

### Depth

The [rule for pairs](batching.md#waiting-time-as-load) aims at utilization plus twice the waiting share being 1.15.
What smaller steps can save is the time that grows with the rows: 12 ms of a pair's token, but 25 ms of a ring's.
Token time in ms at fixed depths, each from 3 or 4 s:

| Depth | 7 | 8 | 9 | 10 | 11 | 12 |
|---|--:|--:|--:|--:|--:|--:|
| Six workers | | | 46.3 | 47.9 to 52.8 | 52.3 | |
| The same host earlier, with 13 to 22% overruns | | 52.4 | | 57.8 | | 61.6 |
| One of six down | 52.5 | 51.1 | 52.7 | 55.2 | | |
| Busy host | | 68.0 | | 64.7 | | 69.5 |

Halving only the weight was tried first, and is in the account's last two columns. It overshot by about one step. A weight
of 0.5 with a target of 0.99 fits the optimum of every row but the second. The curves are flat: one step costs 1 to 2 ms.

## Tried, without a gain

| Variant | Result |
|---|---|
| After each step, send KV to only one of the two or three replicas, merged over the steps between | Six workers: 50.2 and 52.8 ms with it, 48.8 and 54.1 without. Ten: 51.0 and 50.3 |
| Relays sleep until 0.25 ms before a delivery, instead of polling | The same lateness and token time |
| Prompts fill all steps to one size (model) | 0.0 to 0.6 ms per token, for over 100 ms more until the first token |
| One prompt row per step instead of four (model) | 0.0 to 0.4 ms, at a similar cost |
| Block states of a third of their size (model) | 0.3 ms |
| That, and segments, routes and KV ranges of a third (model) | 0.8 ms |

The profile divides activations and the link rate by 25, but not these records. Compressing them would cost a real
worker more CPU time than it saves on a 1 Gbit/s link.

## Ten workers, every victim

One run at 0ba917f, before workers sent a step's metadata ahead
(`python -m benchmarks.ring_failover --workers 10 --duration 6 --reboots 4`). All 656,737 tokens equalled the reference.

| Fault | Stalls, s | `plan`, s |
|---|---|--:|
| Crash | 0.75, 0.77, 0.79 | 0.8 |
| Corrupted frames | 0.76, 0.80 | 0.8 |
| Freeze | 0.82, 0.83, 0.85 | 0.8 |
| Isolation | 0.85, 0.89 | 0.8 |
| Freeze, with disks of 0.5 GB/s | 2.57 | 2.5 |
| Drain, reboot and return | 0.25 | |

**Silent faults miss the target of 0.8 s by up to 0.09 s.** Both neighbours read one layer, which takes 0.58 s, and
silence takes about 0.08 s longer to detect than a closed connection. One of the eleven other rejoins stalled for 0.36 s.
Not built: a worker has 36 MB left beside its 14 layers, 4 MB too little for the weights of both layers on disk. With
them in memory, a failover would read only KV, and take 0.25 s less.

**The rates missed their targets of 20 and 17 tokens/s.** Windows of 3 s gave 15.2 to 19.8 while healthy (median 17.1), and
13.0 to 19.3 with one worker down (median 16.5). The run did not record stolen time, so the benchmark now does.

## Eight workers, every victim

One run of `python -m benchmarks.ring_failover --workers 8`, with the workers' run queue and before 61e5dc9, stalled for
1.44 to 1.56 s, and for 4.93 s with disks of 0.5 GB/s. `plan` has 1.4 and 4.8. A rejoin stalled for at most 293 ms, and
redundancy returned within 17 s. All 582,393 tokens were correct. **The rates missed their targets:** 14.9 to 18.1 tokens/s
while healthy, and 12.5 to 16.4 with one worker down.

## The same faults on a second machine

The guess was that a noisy host caused the low rates. Commit bfec225 therefore ran once per size on another virtual
machine of 32 cores, which ran nothing else. Its stolen time was not recorded. Every token was correct, and nothing was
refused. The cells are tokens/s.

| Workers | Median | Freeze | Crash | Restart | Isolation | Corruption | Second crash | Median on the first host |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 15.3 | 15.6 | 11.3 | 15.8 | 15.2 | 14.3 | 15.1 | 11.6 |
| 7 | 10.6 | 8.6 | 7.6 | 10.9 | 11.4 | 11.7 | 9.1 | 10.8 |
| 8 | 13.9 | 16.3 | 12.9 | 16.1 | 11.3 | 7.3 | 9.8 | 13.3 |

The guess does not hold for seven and eight workers, and the removal of hole punching (08dffbb) did not help them
either. Eight workers lose a third of their rate from the isolation onward.

## Why faults lowered the rate for so long

Seven workers reproduced it. These runs shared the host with other work, and their tokens were not checked.

| Cause | Evidence | Change | Its own gain |
|---|---|---|---|
| Kernels overran, because their thread waited for the GIL | [native-run-queue.md](native-run-queue.md) | The run queue | See there |
| A worker that loads layers for a move has slower steps. It was judged 1.8 to 2.7 times slower, and gave layers to neighbours, which then had to load | 18 further changes of the route in 7 s, after one isolation | No device becomes degraded by steps that ran while it loaded | Not measured alone. With both changes, four faults gave no verdict |
| Every tick examined the tails of all layers on disk, for 1 ms | The longest callback of the event loop | One layer per tick, unless a tail is nearly full | The loop's time in ticks fell from 4.6 to 3.9%. Its effect on the rate is below the noise |

What remains is the `mixed` layout's cost. After a stall of 2.0 to 2.3 s, the third worker runs two ranges, so its link
carries the activations twice and allows about 12 tokens/s. That lasts for 4 to 8 s: all memories are full, so up to nine layers
must move one after the other before the stray ones fit. The returning worker's catch-up then costs a further 2 tokens/s.
That period has since [fallen to about 1.3 s](ring-routes-after-a-failure.md).

In one of two runs, five workers lagged briefly behind that link. The move's target was planned again, and a running load
was lost, which cost 1.6 s. Keeping the target through a small lag was built and not kept: the lag did not occur in
its run, so it has no measured gain, and it lets a move wait for a replica without a limit.

With these changes, the faults of the table above gave seven workers a median of 15.2 tokens/s beside other work, and a
[stall of 4.1 s](layer-moves.md#short-pauses). After that fix, they gave 14.9 and 2.3 s. Every token was correct in both runs.
**The rate misses its target of 20, and the second run even the lower limit of 15.**

On separate machines, a ring of eight still changed its route 24 times in a minute, after verdicts on one worker's network
delay ([scale-run.md](scale-run.md#fourth-run)). Whether those were false is unknown.
