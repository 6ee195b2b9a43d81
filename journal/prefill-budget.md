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

**Open.** That run had gaps of up to 7.6 token times. It was not traced, and the traced run had no such gap, so the cause is
unknown. The prompt takes at least three times as long as without a limit, where sharing the time evenly would take twice
as long. The window follows the slowest step of each round trip, so jitter probably keeps it too small.
