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

## Not built

A survivor could merge the steps that wait in its queue and pay the fixed cost once. A rough estimate
is 24 tokens/s with one worker down. The `roverlake` profile specifies one step at a time, so this
would change the profile instead of approaching it.
