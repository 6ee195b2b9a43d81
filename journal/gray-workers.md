# Gray failures of workers and links

## Problem

The failure detector judged single steps against a deadline that adapts. A worker that was three times slower, or
35 ms farther away, became the norm: half of the sessions were slower than without it, and the status was `healthy`.

## Result

`python -m benchmarks.gray_model` runs the production cores on `roverlake` with 200 sessions, in virtual time. The
figures are the slowest session's tokens/s from 5 to 9 s after the fault, with one run each.

| Fault | Before | After |
|---|--:|--:|
| None (mean) | 25.9 | 25.7 |
| The worker is dead | 20.2 | 19.9 |
| 1.5 times slower | 22.6 | 21.5 |
| 3 times slower | 15.1 | 20.0 |
| 15 ms of delay | 19.4 | 20.1 |
| 20 to 50 ms of delay | 12.9 | 20.2 |
| 20 ms on one link | 17.5 | 20.1 |
| 5% loss | 24.8 | 24.7 |
| 20% loss | 18.7 | 18.9 |
| 1% loss on all links | 11.5 | 24.3 |

The 1.5 row pays for its trial: the rate is near 20 for 2.3 s before the sessions move back. With real processes, six
sessions and a worker that is three times slower, the slowest had 19.1 tokens/s, and 17.8 after that worker was killed.

A ring of eight at full load has a mean of 11.7 tokens/s while a worker that is three times slower keeps its ten
layers, 18.8 once it has four, and about 18 with that worker dead. With 20% loss the ring has 34 tokens/s, against
40 without the worker, which misses the target of 90% within 5 s.

A worker that is ten times slower at first needed about 6 s to get down to one layer. A later run needed 3.7 s: 1.85 s
to be detected, and then three reads per neighbour. At full load its queue also lowered the pipeline depth, so the
fifth second had 14.4 tokens/s, against 18.6 with that worker dead. The depth now stays at least at its default until
the old route is empty. Restoring the depth from before the fault instead gained nothing in the test.

That last layer was kept so that the worker stayed measured. But it takes as long as a whole stage: six sessions had
36 to 38 tokens/s instead of 41, and once hops became cheaper, the test's 90% failed. A device that is over six times
slower now leaves the route, and probe steps run through its own layers, which it keeps in memory. The sessions have
40 to 42 tokens/s, and the layers are back 3 s after the recovery. The factor of six is not tuned: there, the device
adds about 2% to the capacity of eight workers, and 8% to an unloaded token time.

A recovered worker could stay marked as slow for ever: with a fixed cost of 4 ms per stage, its short stage looked
2.1 times slower. A degradation now also ends once the device is 1.3 times faster than recorded, and a fixed cost can
explain the rest. By calculation that still fails if about two thirds of a stage's time are fixed. A periodic retry
would cover that case, but would give a really slow worker all of its layers back each time.

## Design

| Question | Choice | Rejected, without being built |
|---|---|---|
| Who is slow? | Device times, round trips and link times, each against its peers' | Route latency alone, which cannot name one of six workers |
| Is it worse than its alternative? | Measure the slowest route with and without it | A threshold: the loss of a worker costs 3% with six sessions and 22% with 200 |
| How much work does it keep? | All or none; in a ring, layers by speed | A share of the sessions, which adds a third route with its own fixed cost per step |
| How is a recovery seen? | One-row probes on every lane | A canary session, which would be the slowest session |

A peer's step time is scaled up by the larger of the ratios of rows and of context, so a long context is not slowness.

## Why 1% loss cost 40%

Twelve workers exchange 240 polls and reports a second, so 2.4 were lost each second. No packet followed a lost one,
so TCP waited for its 200 ms timeout. The worker became suspect, its hold-down doubled, and several workers were
avoided at any time. Steps were rarely the cause at full load, because the next one follows within 5 ms.

The scheduler now repeats an unanswered poll twice within its deadline. That alone raised the model's mean from 14.1
to 24.6 tokens/s. It also has to accept the repeated polls' reports, because each lists other finished steps.

On real TCP, steps on quiet links then had the same problem, so a ping now follows each of them. These are counts
over 20 s for the `demo` profile with 48 sessions, in a network namespace that drops 0.5% of the packets on each side
of the proxy. Every token equalled the reference. There was one run each, on a host too loaded for rates.

| | Late workers | Links that lose steps | Repeated steps | Reroutes |
|---|--:|--:|--:|--:|
| Release 0.1.0 | 31 | 3 | 73 | 578 |
| Repeated polls | 1 | 27 | 194 | 924 |
| And trailing pings | 1 | 2 | 22 | 95 |

`TCP_RTO_MIN_US` is an alternative. Of 3,000 polls with 1% loss, 66 and 86 took over 150 ms in two runs, 21 and 5
with repeated polls, and 2 and 29 with a 20 ms minimum. It needs Linux 6.15, and is not used.

The result of a step that was declared lost is now accepted. A last replica whose steps arrive 0.2 to 4 s late
completes its answers. At first the next row still waited for the late step's repetition, until that counted as lost too.
With a delay of 0.2 s, 27 tokens took 9.8 s of virtual time. They take 6.2 s now that a late result ends that wait.

## Why 20% loss had no margin

With six sessions, one seed had 38.9 tokens/s, against 43.5 with the worker dead. The worker and its outgoing link each
had a hold-down that grew from 0.5 to 2 to 8 s, so one fault got up to four early retries, each with a stall. A new
late poll during a hold-down extended it, but did not make it grow. Now a worker and its outgoing links share one
backoff, which grows with each new symptom. Symptoms that start within 0.5 s count as one incident.

| Slowest session's tokens/s from 5 to 7 s after the fault, seeds 1 to 14 | Worst three | Median |
|---|--:|--:|
| Separate backoffs | 38.9, 39.2, 40.8 | 42.9 |
| A shared backoff (chosen) | 41.8, 43.0, 43.2 | 43.7 |

Remembering a relapse for 10 s instead of 2 s changed nothing in three seeds. The two parts of the change were not
measured separately.

## The stall of one worker's fault

Median and worst of 18 faults in the model, in ms. 1.7 ms per message is like separate machines.

| | Freeze, 0.5 ms | Crash, 0.5 ms | Freeze, 1.7 ms | Crash, 1.7 ms |
|---|--:|--:|--:|--:|
| Before | 139, 145 | 100, 151 | 158, 176 | 124, 193 |
| Rerouted rows are sent at once, without prompts or chaining | 140, 149 | 108, 227 | 152, 165 | 120, 244 |
| And the reroute waits for the replica's report (chosen) | | 103, 122 | | 117, 143 |
| Instead, a fixed 12 ms deadline, and polls when a step is 10% late | 128, 140 | 103, 140 | 135, 172 | 117, 141 |

The outliers were a session that had just finished its prompt. The reroute came 4 ms after the crash, before the
replica's report, so it recomputed the prompt at a few rows per step. A freeze does not take that path.

**A freeze misses the goal of 130 ms.** The step is a quarter late after 49 ms, the deadline and the ticks add 33,
the repeated rows take 52 to 80 ms beside the survivor's own, and the commit takes up to 10. The shorter deadline
gains 12 to 17 ms in the median and not reliably in the worst case, and failure-detection.md shows its false suspicions.

## Wrong guesses

- **"The latest comparison is the best."** A worker with fewer rows than its peer looked recovered, and flapped.
  Every comparison is a lower bound, so the largest counts.
- **"Half a window shows which choice is faster."** The first second after a switch is slow, so a delayed link was
  taken back. A ring's layer move had the same effect, and no longer counts.
- **"Avoid the link."** A lossy sender then lost steps on its other link. Both ends now cost extra.
- **"A link's delay is its own."** A restoration delayed its source's link by 13 ms. Links are not judged meanwhile.
