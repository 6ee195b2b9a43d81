# Batching: equal steps, thinly spread prompts, and a depth that follows the load

## Problem

A step costs each device 3 ms plus 0.08 ms per row, and each link 0.13 ms per row. Few steps in flight
are large and slow to cross the pipeline. Many saturate the devices with their fixed cost. Steps cannot
overtake each other, so one large step delays its whole lane.

## Prompts

Adding a 20-row question to one 12-row step lengthens that round by about 20 ms (computed). At six new
turns per lane and second, that is 12% of the rate. So a prompt is divided over all the steps in flight,
at least four rows each, which costs about one more token time until the first token. The variant with
whole prompts was not measured.

## Depth

`python -m benchmarks.scheduler_model` runs the production cores in virtual time, with a fixed delay
per message in place of software overhead. Tokens/s per session, healthy and with one worker down; one
seed each:

| Depth | No overhead | 0.6 ms | 1.5 ms |
|---|---|---|---|
| 8 | 28.3, 19.6 | 25.7, 18.4 | 22.3, 16.5 |
| 9 | 26.7, 19.5 | 26.4, 18.0 | |
| 10 | 24.8, 20.4 | 24.8, 20.0 | |
| Adaptive, busiest device at 95% | 28.1, 19.8 | 26.1, 19.7 | 23.7, 18.0 |
| Adaptive, at 85% | | 26.3, 18.7 (at 0.5 ms) | 22.9, 17.7 |

No fixed depth is best in every column, so the depth follows the busiest device's utilization.

**The 95% target won in the model and failed on real processes.** The model has no jitter. With jitter
no device reaches 95%, so the depth rose to about 14. Steps had 7 rows and spent over 20 ms of a 62 ms
round in queues. The target became 85%, and the depth stayed between 4/3 and 2 per shard.
[A real model](real-model.md) later lowered the minimum.

## With jitter in the model

The model's delay per message is now log-normal, like the measured one. At a mean of 0.7 ms, one seed:

| Variant | Healthy | One down | First token, p95 |
|---|--:|--:|--:|
| Target 85% | 24.5 | 18.7 | 193 ms |
| **Target 92%** | 24.7 | 19.2 | 185 ms |
| Target 95% | 24.6 | 19.4 | 196 ms |
| Depth 9 | 24.9 | 17.5 | 202 ms |
| Depth 10 | 24.3 | 19.7 | 168 ms |
| 92%; prompts fill all steps to one size, over 2 rounds | 24.9 | 19.3 | 263 ms |
| The same over 4 rounds | 25.0 | 19.3 | 333 ms |

The target rose to 92% once the workers' overhead had fallen. The guess was that steps enlarged by a
prompt cost 1 to 2 ms a token. Levelling them gained 0.3 to 0.5 ms for 80 to 150 ms of first-token
time, and was not kept.

## Waiting time as load

On virtual machines, steps waited 0.2 to 1.4 ms in each worker's queue, and the depth stayed near its maximum.
**A utilization target is wrong when delays have a long tail:** no device reaches 92%, so the depth grows past its
optimum. The model was given a constant delay plus a log-normal one, limited to 12 ms. Healthy token time in ms,
as the mean of three seeds:

| Constant, mean jitter, sigma | Best fixed depth | Its utilization | Its waiting time | 92% utilization | Waiting at 10% | At 15% | **Both** |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.1, 0.1, 0.5 | 36.3 (8) | 94% | 0.9 | 36.6 | 36.7 | 37.1 | 36.6 |
| 0, 0.55, 0.7 | 38.3 (9) | 97% | 2.5 | 38.8 | 38.7 | 38.7 | 38.7 |
| 1.9, 0.1, 0.5 | 43.3 (10) | 93% | 0.4 | 43.7 | 44.0 | 44.8 | 44.1 |
| 1.2, 0.8, 0.8 | 45.9 (10) | 88% | 2.7 | 46.4 | 46.2 | 45.9 | 46.1 |
| 1.5, 0.9, 1.2 | 50.5 (9) | 74% | 2.9 | 52.6 | 52.8 | 51.4 | 50.7 |
| 1.5, 0.7, 1.8 | 49.6 (9) | 75% | 3.2 | 52.6 | 51.7 | 50.4 | 49.9 |
| 0.2, 0.6, 1.8 | 43.0 (8) | 79% | 3.1 | 44.6 | 45.0 | 43.3 | 43.3 |

The first guess was that the optimum has a constant waiting time, as a share of the device time. It varies less
than the utilization does, but in the opposite direction, so the rule uses both: utilization plus twice that share
aims at 1.15. Weights of 1 to 4, with matching targets, were within 0.6 ms of it.

With one worker down, the new rule gained 0.2 to 0.9 ms in the first four rows, and **lost 0.3 to 1.1 ms** in the
last three.

Also tried in the fifth row, over ten seeds, against 52.3 ms:

| Variant | Token, ms |
|---|--:|
| Batches that differ by at most one row, instead of a full size and one remainder | 52.2 |
| No step for a small remainder | 52.8 |
| At least 1, 2 or 8 prompt rows per step, instead of 4 | 52.2, 52.3, 52.5 |
| A KV stream that takes no link time (an upper bound for scheduling it) | 52.0 |

## Not built

A survivor could merge the steps that wait in its queue and pay the fixed cost once. A rough estimate
is 24 tokens/s with one worker down. The `roverlake` profile specifies one step at a time, so this
would change the profile instead of approaching it.
