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

## Next

1. Check steps and pack KV ranges in Numba, on arrays instead of a struct per row: up to 0.5 ms a hop.
2. Forward from the device thread: up to 0.4 ms a hop.
3. A single-pass attention kernel for small heads. It changes the bits, so it needs a new self-test digest.
