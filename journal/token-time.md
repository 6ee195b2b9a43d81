# Where a token's time goes

## Problem

The first quiet run gave 21.5 tokens/s per session: 46.6 ms a token, against a roofline of 33.6 ms.

## Account

Timestamps in every process, for 1,200 steps of 15 rows with one worker isolated. The host was a 32-vCPU
virtual machine whose other tenants took 7% of its CPU time. Means, summed over the route:

| Part | ms | Per hop, median |
|---|--:|--:|
| Emulated device time | 25.1 | |
| Emulated link time of the activations | 9.7 | |
| TLS, system calls, the proxy, metadata and other traffic on the link | 9.8 | 1.1 |
| From arrival to the device's queue: decoding and the KV check | 9.0, half of it waiting at the survivor | 0.7 |
| The device's queue, and the return from its thread | 6.7, of which 2.8 at the survivor | 0.4 |
| Kernels that outlast the emulated time | 2.4 | 0 |
| From the result to the send | 0.3 | 0.04 |
| Total | 63.0 | |

The profile of the Python code is flat: no function has more than a tenth of a worker's time. A socket
write takes 0.2 ms on this host. `perf` gave Python as many cycles as the kernels.

## The host moves more than any change did

Within half an hour, one thread's sequential read rate fell from 27 to 10 GB/s, and stolen time rose to
17%. Twelve workers' 12-row steps went from 1.8 ms to 4.6 ms, against an emulated 4.1 ms. At that point
23 to 31% of all steps overran. A figure from a shared host needs its stolen time beside it.

## Tried, without a gain

Twelve kernel processes of two threads with contiguous contexts. Median ms for 12 rows, two rounds:

| Variant | Round 1 | Round 2 |
|---|--:|--:|
| Unchanged | 3.28 | 3.35 |
| A: each thread takes its own rows through all layers, with no barrier | 3.27 | 3.70 |
| A, non-temporal prefetch, to leave Python's data in the cache | 3.48 | 4.18 |
| A, prefetch into L2, three times as far ahead | 4.17 | 4.31 |
| A, prefetch twice as far ahead | 3.71 | 4.14 |
| A, touch each page of the context first | 3.47 | 3.50 |

The guess was that a preempted thread holds up 28 barriers. Removing them changed nothing, and none of
these was kept. A thread reads about 4 GB/s of KV where it could read 8, which suggests that its
arithmetic and its reads do not overlap.

## Changes, one at a time

All of these figures are rough: other jobs used 2 to 10 of the 32 cores. Sums are over one route.

| Change | Measured part | Before | After | Kept |
|---|---|--:|--:|---|
| Check steps and KV ranges in Numba, on packed records | Arrival to the device's queue, median per hop, 10 and 21 rows | 0.37, 0.55 ms | 0.18, 0.21 ms | Yes |
| Pin each worker to one core and each relay to one, on 20 cores | A step's round trip | 62.4 ms | 49.3 ms | |
| Pin each worker to two cores, on 32 | Tokens/s | 23.5 | 24.5 | Yes |
| Give the event loop one of those cores, and the kernels the other | Tokens/s | 23.5 | 22.6 | No |
| Relays poll instead of sleeping | Network time beyond the emulated link | 4.7 ms | 3.8 ms | Yes |
| [Single-pass attention](attention.md) | CPU time of 16 rows | 2.9 ms | 1.8 ms | Yes |
| [Aim at 92% utilization](batching.md) | Tokens/s with one worker down, in the model | 18.7 | 19.2 | Yes |
| Apply finished steps to the inventory in batches | Its share of the group process's samples | 9% | Not measured | Yes |

**Pinning was the surprise.** `/proc/PID/task/*/schedstat` showed threads waiting for a core half as
long as they ran, and relays as long, while a third of the cores were idle. This guest kernel packs
lightly loaded threads onto few cores. Pinning and polling correct the emulation; they do nothing for
separate machines. In the pair of runs for polling, the token rate fell from 24.5 to 23.5 as overruns
quadrupled, so its end-to-end gain is unproven.

### A factorial experiment

Between two runs, the host moved the rate from 17 to 24 tokens/s with no change at all. So each
candidate was switched on and off at random every 0.5 s within one run, and the mean token interval was
regressed on the switches. Change in ms per token:

| Candidate | Run 1: 47 ms, ±0.6 | Run 2: 80 ms, ±2.0, 23% stolen time |
|---|--:|--:|
| Relays poll | −0.3 | −2.0 |
| Stream KV 1 ms after the forward, so that it does not delay an arriving step | 0.0 | −1.7 |
| No background integrity checks (an upper bound for scheduling them better) | −1.0 | −2.3 |
| Update the inventory after sending the next step | −0.9 | +1.0 |
| Wake 0.4 ms before the emulated deadline instead of 0.25 | −0.4 | +0.5 |
| GIL switch interval of 0.1 ms | +0.5 | |
| Idle-priority spinners, so that workers' cores never halt | **+3.8** | |
| One kernel thread | | −2.2 |
| Workers not pinned | | +2.6 |

Only the spinners are clearly outside the noise, and in the wrong direction. The guess was that waking
a halted virtual core costs more than spinning. The spinners probably take cycles from sibling
hyperthreads. Busy polling in the workers was dropped for that reason.

## Next

- [Chained steps](chained-steps.md) later removed one of the seven messages.
- Send a step's metadata to the next worker when the step starts, so that only activations and no check
  remain on the path. The estimate is 1.2 ms a token, for one more message per hop. It was
  [built later](step-metadata.md).
- In the scheduler model, 0.6 ms of jittery overhead per message gives 25.2 tokens/s and 1.0 ms gives
  23.3. The measured overhead is about 1 ms, with no part above 0.2 ms.
