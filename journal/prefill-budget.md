# The prefill budget

## Problem

Prompts filled every step to 32 rows. That suits `roverlake`, where a row costs a fortieth of a step's fixed time.
With SmolLM2-1.7B on CPUs, one prompt of 5,000 tokens slowed the other sessions from 23 to 2.6 tokens/s.

## Options

| Option | Verdict |
|---|---|
| Fit step time to rows and positions from the workers' reports | Not built. It misses links and shared memory bandwidth, and a CPU's step time is not linear in rows |
| Control the rows per step | Not built. On a compute-bound device, even one row in every step can be too much |
| Control the rows in flight from the measured token time | Chosen. It is a delay-based congestion window, and needs no cost model |

The 32 rows remain as an upper bound, since `roverlake` would otherwise trade its rate for first-token time.

## Results

`python -m benchmarks.long_prompt_model`, in virtual time. Each cell is `--min-decode-share` 0, which is the old
behaviour, and then 0.5.

| Device, sessions, prompt | Share that the slowest session kept | Worst gap, token times | First token, s |
|---|--:|--:|--:|
| cpu, 2, 5,000 | 0.12, 0.60 | 11.1, 2.3 | 8.0, 21.1 |
| cpu, 32, 5,000 | 0.17, 0.61 | 8.0, 2.2 | 8.4, 19.9 |
| compute-bound, 8, 500 | 0.05, 0.61 | 56.2, 2.7 | 8.8, 35.1 |
| roverlake, 200, 8,000 | 0.65, 0.68 | 2.1, 2.0 | 2.93, 3.11 |

One rough run of an earlier version through HTTP, with SmolLM2-135M and 1,500 tokens on an overloaded host, gave
shares of 0.28 and 0.61, gaps of 5.8 and 2.9 token times, and first tokens after 1.9 and 3.8 s.

`benchmarks.scheduler_model` with seeds 6 to 11, as mean and range:

| Setting | Healthy tokens/s | One worker down | Stall, ms | First token p95, ms |
|---|--:|--:|--:|--:|
| 0 | 25.85 | 19.97 | 127 (109 to 141) | 197 (183 to 213) |
| 0.5 | 25.90 | 20.09 | 134 (113 to 142) | 191 (178 to 222) |

The differences are within the noise: a few commits earlier, setting 0 gave stalls of 140 (125 to 151). These runs
exclude the ramp-up. In a trace of an earlier version, the window delayed prompts in the first second of the load and
just after the ramp-up, while it grew from 8 rows.

## What failed

| Attempt | Result | Fix |
|---|---|---|
| One window per group | Gaps of 11 token times remained. The sessions on the other replica saw no slowdown, and enlarged the window | One window per route, which limits the routes that share a worker with it |
| Rows per step rounded up | Gaps of up to 3.75 token times, when one row per step became two | Rounded down: 2.3 to 2.7 |
| All prompts pause while the token time is measured again | `roverlake`'s first-token p95 was 222 ms against 205 | Only a long backlog pauses, and only if the window limits it |
| The window kept what it learned during a burst of new sessions | It reached 446 rows on `roverlake`. After 64 sessions had started on CPUs, the next prompt caused a gap of 3.7 token times | Growth under an extrapolated token time is dropped at the next measurement |
| A waiting prompt blocked the queue, and steps on an abandoned route counted as in flight | The stall test of a slow device gave 372 ms: prompts paused for a measurement that could not end, and an interrupted answer waited behind one | Answers pass waiting prompts, abandoned routes do not count, and a pause is never renewed at once |

## Open

The window counts rows, whatever their position, so a prompt that starts deep in a cached context overshoots for a few
round trips. The sessions keep 0.6 rather than 0.5, and the long prompt pays for that margin.

## The minimum window

With a minimum of one row, the replica group test measured a stall of 12.6 s, in which a prompt of 300 tokens joins
three answers. The minimum is now four rows, and the test passes. The cost is that a few sequences on a compute-bound
device can fall below their share. The figures above were measured with a minimum of one row.

## The fixed cost of a step

The minimum window only reduced a symptom. A trace of the `demo` profile on one shard showed the cause: a step without
decode rows doubled the token time from 44 ms to 88 ms, whether it had 4 rows or 27. That excess of 1.0 is above the
target of 0.8 at every size, so the window shrank to its minimum, and the answers gained almost nothing. It happened
only once the token time estimate had converged, which made it intermittent. The first guesses, a silent connection
and a paced recomputation, were wrong: the stall was the time to the first token of a new prompt.

Steps without decode rows now get half of the target excess. Beyond that, prompt rows only join decode steps. These
figures are in virtual time, for a prompt of 300 tokens (1,000 on six stages) beside two answers.

| Device, stages, depth, share | First token before, s | After, s | Share before | After |
|---|--:|--:|--:|--:|
| memory-bound, 1, 2, 0.5, minimum of one row | 12.27 | 0.77 | 0.67 | 0.98 |
| memory-bound, 1, 2, 0.5 | 6.52 | 0.77 | 0.52 | 0.98 |
| memory-bound, 2, 4, 0.5 | 6.58 | 0.69 | 0.54 | 0.98 |
| memory-bound, 2, default, 0.75 | 6.63 | 0.65 | 0.70 | 0.95 |
| cpu, 2, default, 0.5 | 3.73 | 2.22 | 0.59 | 0.60 |
| cpu, 6, default, 0.5 | 3.41 | 3.41 | 0.61 | 0.61 |
| cpu, 6, default, 0.75 | 7.90 | 6.24 | 0.81 | 0.81 |

Reading the code showed one way in which pacing did delay a recomputation: an interrupted answer waited for a new
prompt that was computing their shared prefix. Such an answer now computes the prefix itself. Exempting that prompt
from pacing was rejected, because the answer would still wait for all of it, and not only for the shared blocks.

## One row per step on a shared memory bus

The first runs with SmolLM2-1.7B in bfloat16, on twelve workers of one host, all timed out after 240 s. Version 0.1.0
read the same 5,000 tokens in 38 s. No modelled device had shown this.

A trace had the window between 4 and 16 rows, spread over eight steps as one row each. On that device a step takes about
35 ms with one row or with four. Four such steps added about 0.3 to the token time and eight about 0.9, so the steps
alone used up the target. The first guess, the last stage's larger weights, was wrong: a model with jitter did not
collapse either, until its workers also shared their memory bandwidth.

These are seconds to the first token of 1,000, in virtual time. The shared device has a jitter of 25%.

| Steps in flight, at most eight | Shared bus, 4 sessions | Shared bus, 1 session | `cpu`, 2 sessions |
|---|--:|--:|--:|
| One per row | 19.9 | 3.6 | 3.4 |
| One per 2 rows | 7.4 | 2.0 | 3.3 |
| One per 4 rows | 4.2 | 2.0 | 8.3 |
| One per 6 rows | 3.8 | 2.1 | 16.4 |
| One per 4 rows, but at least 4 | 4.4 | 5.1 | 2.8 |
| The same, from an initial window of 7 instead of 8 (chosen) | 4.5 | 2.0 | 2.9 |

With 8 rows, the first steps had two prompt rows each, and the compute-bound device had a gap of 3.3 token times. Learning
the free rows per step from the workers' reports was not built. It could also help the single session, which keeps only
0.42 of its rate when two workers fill the bus.

With the real model, the window now moves between 10 and 50 rows, in steps of 4. A traced run of 4,000 tokens on 18 cores
had a share of 0.63, a worst gap of 3.2 token times and a first token after 73 s. Of three runs of 5,000 tokens on another
host, one took 107 s, and two were stopped at a timeout that was too short to show their times.

## The window still collapses

Traces of the 5,000 tokens, on 18 cores of a host with other load, show two faults. A model of a host with jitter shows
a third. The fixes are [merged](#the-merged-window).

1. **A window below 16 rows keeps its four steps.** It only removes their rows, which cost almost nothing. Late in one
   prompt, the window fell to 4 to 7 rows and stayed there for 40 s. The prompt got 18 rows/s instead of 80, and the token
   time stayed at 0.21 s. That run already had the averages described below; one without them fell to 30 rows/s for 8 s.
   At 18 rows/s the whole prompt takes 280 s, which would explain the timeouts. No trace had a prompt that stopped.
2. **One sample resizes the window.** Two sessions give a round trip one or two samples. The window moved between 12 and
   40 rows within a second, and the token time between 0.15 and 0.40 s.
3. **A new route measures its idle token time behind the steps of an abandoned route,** whose rows are not counted. In the
   model, false suspicions changed the routes, the estimate reached 0.9 s instead of 0.14, and the window 300 rows. No
   trace of the real model had a route change, so this is only a candidate for its gaps of 7 token times.

One change was built for each:

1. The cost of a further row is estimated from the workers' reports. If it is low, a shrinking window uses fewer steps.
2. The window moves only as far as moving averages of the excess and the rows agree, with a gain of 1/8 per round trip.
3. A sample counts as idle only if no abandoned route has prompt rows on its workers.

These are the first token in seconds and the worst gap in token times, in virtual time. The first two columns have
500 tokens and two sessions. The last has 2,000 tokens, four sessions and four seeds.

| Changes | `cpu` | A bus that two workers fill | Log-normal jitter, sigma 0.4 |
|---|--:|--:|--:|
| None | 1.6, 2.1 | 12.6, 2.6 | 23 to 48, 4.6 to 17.5 |
| 1 | 2.2, 2.1 | 3.7, 3.2 | 18 to 32, 5.7 to 14.4 |
| 1 and 3 | 2.2, 2.1 | 3.7, 3.2 | 18 to 30, 5.4 to 12.1 |
| All | 3.6, 2.0 | 3.8, 2.5 | 16 to 31, 3.4 to 12.2 |

These are all runs through the HTTP API, in their order. The host's load varied, so they are only a rough comparison.

| Changes | Share kept | Worst gap, token times | First token, s |
|---|--:|--:|--:|
| None | 0.67 | 3.9 | 62 |
| 2 | 0.68 | 3.1 | 91 |
| All | 0.66 | 2.7 | 62 |
| All | 0.63 | 2.7 | 56 |
| None | 0.60 | 3.8 | 88 |
| All | 0.59 | 3.04 | 78 |
| None | 0.56 | 7.0 | 64 |

Without a limit, two runs took 19 and 20 s, so the prompt would still take three to four times as long. The first guess,
that averaging alone would end the collapse, was wrong. With all changes, `benchmarks.scheduler_model` on seeds 6 to 11
gave 26.05 tokens/s against 26.15, and stalls of 120 to 152 ms against 116 to 138.

The changes were not merged at first, because together they failed two fault simulations. The next section traces the first.

| Test | Failure | Passes without |
|---|---|---|
| `test_promises_hold_with_six_shards_and_the_default_settings[8]` | A hung device stalls for 1.37 s | Change 1 or 3 |
| `test_ring_moves_layers_off_a_degraded_worker_until_it_recovers[slow:3-7]` | 0.899 of the healthy rate, with a limit of 0.9 | Change 1 or 2 |

## The token time was the larger error

Traces in virtual time, with those three changes and a jitter of sigma 0.2, showed why gaps remained. The figures in
this section are from a model only.

| Finding | Change |
|---|---|
| The token time is an average of four tokens, which a prompt freezes. It was 1.42 times the true one for 12 s, and the window aimed at 1.8 times that | It covers up to 32 tokens, unless the load changes or outliers last for three |
| On a shared bus, the prompt raised the other route's token time to 2.5 times the true one. A prompt or a session that moves there gets that target | While the group has a long backlog, a route's token time rises only in its own pause |
| The window doubled from 24 to 48 rows at an excess of 0.3, although the first rows are the cheapest | It grows at most in proportion to the permitted token time |
| Jitter alone gave gaps of 1.6 to 1.7 token times, which the slowdown multiplies | The target leaves room for five mean deviations, down to half of its value |
| From 16 to 32 rows, the window added steps of four rows, which cost more than larger steps | Four steps grow to eight rows each first, if rows are cheap |

These are the first token in seconds and the worst gap in token times. The seeds with jitter were not used for tuning.

| Device, sessions, prompt | Before | All changes | Least share kept |
|---|--:|--:|--:|
| Sigma 0.2, 4, 2,000, four seeds | 24 to 33, 3.7 to 4.9 | 17 to 29, 2.5 to 2.8 | 0.54, 0.58 |
| Sigma 0.4, 4, 1,000, two seeds | 14 to 29, 7.1 to 8.4 | 24 to 27, 4.2 to 10.9 | 0.33, 0.56 |
| A bus that two workers fill, 2, 500 | 10.1, 2.5 | 3.9, 2.0 | 0.46, 0.65 |
| `cpu`, 2, 5,000 | 20.4, 2.3 | 21.6, 2.4 | 0.59, 0.60 |
| `cpu`, 2, 5,000, with a setting of 0.25 | 10.8, 4.5 | 10.8, 5.1 | 0.34, 0.33 |

The four seeds of the tuning gave gaps of 2.4 to 3.1 at sigma 0.2. At 0.4, false suspicions moved sessions about a hundred
times per run, including the warm-up. `benchmarks.scheduler_model` on seeds 6 to 11 gave 26.00 tokens/s against 26.15, and
stalls of 111 to 138 ms against 116 to 138.

| Attempt | Result |
|---|---|
| Fill steps to eight rows before using a third step | Two large steps queue behind each other: 45 to 54 s for 3,000 tokens, against 35 |
| Scale the growth from the rows in flight, not from the window | Rounding kept a window of 6 at 4 rows, so it never grew: 7.1 s for 500 tokens on `cpu`, against 1.7 |
| Round the count of steps up | The bus that two workers fill took 6.8 to 10.5 s. Contention on the bus looks like a cost of rows |
| Restart the average at one outlier | One slow token in a pause raised the token time by 41%, and a gap was 3.8 |

The two earlier failures are gone, but two other simulations fail. In both, the changes only alter which events a seed gets.

| Test | Cause |
|---|---|
| `test_promises_hold_with_six_shards_and_the_default_settings[4]`, and `[8]` before | A client disconnects and resumes. Its answer is then queued for KV blocks for over 1.1 s, while new sessions overtake it. The test counts that wait as the stall of the worker's fault |
| `test_fencing.py::test_simulation_fails_without_a_safeguard[remove_route_fencing]` | It needs a race in one of eight seeds, and only the last one had it. Of 40 seeds, 14 find the race with the changes, and 11 without |

One flaw remains in the third change of the previous section: rows that are stuck at a slow worker of an abandoned route
delay nobody, so the new route's window grows as if they were free.

## The merged window

Both failures were real defects, [one of admission and of its test](admission.md#a-started-answer-that-does-not-fit) and
[one of a test](simulation.md). With those fixed, all changes of the last two sections were merged.

They had one cost that `benchmarks.scheduler_model` hides, because it excludes the ramp-up. Removing one change at a time
traced it to the step limit for cheap rows: prompts that outnumber the answers got more rows, but not more steps. The step
limit now scales too. These are means in virtual time, with 200 sessions on `roverlake`.

| | Before | New window | With the scaled step limit |
|---|--:|--:|--:|
| Pairs, eight seeds: tokens/s | 26.11 | 26.06 | 26.09 |
| First token p95, ms | 155 | 159 | 154 |
| The same during the ramp-up | 206 | 259 | 223 |
| Ring of eight, eight seeds: tokens/s | 20.38 | 20.39 | 20.43 |
| First token p95, ms | 165 | 169 | 170 |
| The same during the ramp-up | 429 | 467 | 422 |
| `scheduler_model`, seeds 6 to 11: stall, ms | 116 to 138 | 111 to 138 | 119 to 148 |
| Tokens/s with one worker down | 20.2 | 20.3 | 20.2 |
| `ring_model`, 7, 8 and 10 workers, one seed: stall, s | 2.19, 1.37, 0.79 | 2.15, 1.38, 0.79 | 2.19, 1.38, 0.79 |

### Rows on an abandoned route

The branch `prefill-abandoned-rows` fixes the flaw above: such rows only disqualify an idle sample. It is not merged,
because it showed no clear gain. One worker of the prompt's route was slowed, on `cpu` with nine seeds per factor.

| | Rows count (kept) | The branch |
|---|--:|--:|
| Five times slower: mean worst gap after the first 0.5 s, token times | 6.5 | 5.6 |
| Ten times slower | 2.3 | 2.5 |
| Largest window, from about 24 rows | 80 | 76 |

With a paused or hung worker, the window grew by one row in both. So those rows are not the main cause of the growth.

## Three and five rows were slower than four and six

With the merged window, SmolLM2-1.7B still needed 208 s for the prompt, six times as long as without a limit. The model
with little jitter needs 1.7 times. A trace had the window between 9 and 25 rows, and steps of 3 to 7 rows. Steps with an odd count were
the slower ones: float weights had kernels for 6, 4, 2 and 1 rows, so five rows took two passes. A decode row with four
prompt rows is the most common step. The counts 3 and 5 now have kernels too, which changes no bit of any output.

These are milliseconds for four layers on two threads, from `benchmarks.kernels` changed to report the 10th percentile.
There were three alternating runs on an overloaded host.

| Rows | 1 | 3 | 4 | 5 | 6 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 17 to 19 | 21 to 26 | 17 to 19 | 22 to 24 | 17 to 21 | 84 to 95 |
| After | 15 to 21 | 17 to 20 | 16 to 21 | 18 to 20 | 19 to 20 | 86 to 97 |

These are all complete runs of `benchmarks.long_prompt`, in their order. The host had a load of 40 to 60 on 32 cores and the
runs did not alternate, so they do not measure the kernels' gain. The traced run, without the new kernels, was stopped
after 3,250 tokens in 80 s.

| Version | Share kept | Worst gap, token times | First token, s | Without a limit, s |
|---|--:|--:|--:|--:|
| New window | 0.73 | 4.7 | 207 | 37 |
| With the scaled step limit | 0.61 | 2.9 | 208 | 32 |
| With the kernels | 0.62 | 2.8 | 92 | 34 |
| The same | 0.61 | 2.9 | 132 | |

The prompt still takes about three times as long as without a limit, or more, where two would be the bound. Aiming at all of the
permitted excess instead of 0.8 of it was rejected: in the model it saved at most 5%, and lowered the share from 0.63 to
0.57. Steps of seven to eleven rows still take two passes.

## On an idle host

`python -m benchmarks.long_prompt --model HuggingFaceTB/SmolLM2-1.7B-Instruct` at 64cd2b0, in the order of the runs:

| Setting | Tokens/s before | Share kept | Worst gap, token times | First token, s |
|--:|--:|--:|--:|--:|
| 0 | 5.54 | 0.23 | 7.85 | 33.6 |
| 0.5 | 7.09 | 0.62 | 2.80 | 83.1 |
| 0 | 6.43 | 0.13 | 11.3 | 26.9 |
| 0.5 | 6.23 | 0.63 | 2.96 | 73.0 |
| 0 | 6.99 | 0.12 | 11.6 | 26.0 |
| 0.5 | 6.25 | 0.66 | 2.57 | 113 |

Both goals hold in all three runs, the gap narrowly. The prompt takes 2.5 to 4.3 times as long.
