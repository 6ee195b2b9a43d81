# Runs on a thread that never takes the GIL

## Problem

Seven workers gave 10.6 tokens/s through faults, and 13 to 17 while healthy, against a ceiling of 22.6. Timestamps in
every worker showed that a third to three quarters of the stages outlasted their emulated time, although the kernels
needed only 2.4 of its 3.8 ms. The device thread started a median of 0.4 ms late, and 0.6 ms late behind a queued
step. It needed the GIL to prepare a run, and again to report its end. A ring's event loop holds the GIL for almost
half of the time, mostly right after it has submitted a run. An overrun then took a further 0.56 ms to reach the loop.

The figures on this page are diagnostic unless stated: other work ran on 9 of the host's 32 virtual cores, and
the tokens were not compared with the reference. Variants were switched every second within one run of 200 sessions, so
that they shared the host's drift. Rates are rows per second and session, which include about 7% of prompt rows.

## What did not help

| Variant, with the Python thread | Rows/s | Without it |
|---|--:|--:|
| The device thread on one core, and all others on the second | 14.7 ± 0.3 | 15.2 ± 0.3 |
| Six more cores for each worker, shared | 14.7 ± 0.6 | 15.2 ± 0.3 |
| A GIL switch interval of 0.05 ms instead of 0.5 | 15.0 ± 0.5 | 15.2 ± 0.3 |
| An idle-priority loop on each core, so that no virtual CPU halts | 16.1 ± 0.4 | 17.2 ± 0.4 |
| One kernel thread instead of two | 16.5 ± 0.5 | 17.5 ± 0.5 |
| The second kernel thread at idle priority | 16.7 ± 0.3 | 17.5 ± 0.5 |

The guesses behind these were a lack of cores and the wake-up time of a halted virtual CPU. Both were wrong.
A non-temporal prefetch of the KV, in a run of its own, again left the loop's CPU time per message unchanged.

A cache line takes 120 ns to go to some other cores of this host and back, and 450 ns to most. That may be why a second
kernel thread gains only 12%, and why the interpreter is slow on a second thread.

## Design

The event loop validates the batch and builds the run's record (`prepare_run`). A compiled loop on another thread takes
the record from a ring of four slots, runs it, stores the end time and signals an eventfd. The emulator holds the next
run back until the previous one's deadline, so the kernels still run inside their own step time.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| How runs reach the thread | Shared slots and a semaphore | A pipe: its wake-up asks the scheduler for the writer's core |
| A batch that fails validation | An empty slot, so results keep their order | A second queue in Python |
| Who links the graphs of a new stage | The event loop: 0.4 ms per layer, once per range | A thread: runs would have to wait for it in order |
| Who waits for the emulated deadline | The event loop, as before | The compiled loop: the device would then contain the emulator |

## Result

Means per token, in ms, from windows of 3 s with at most 0.3 stolen cores. The two columns are 25 minutes apart.

| | Python thread | Run queue |
|---|--:|--:|
| Stages that overrun | 19 to 56% | 2 to 12% |
| Time beyond the emulated deadlines | 1.1 to 4.5 | 0.1 to 1.0 |
| Waiting for busy devices | 4.6 to 11.3 | 4.1 to 9.3 |
| Tokens/s | 15.0 to 19.0 | 16.2 to 19.9 |

An alternating comparison on another machine gave no valid figure. The old commit's only finished run had 9.8 tokens/s
with 6 stolen cores, and the new one had 19.0 with none and 12.6 with 4.9. The old commit's other runs
[never became healthy](layer-moves.md#a-resumed-ring-that-stayed-degraded).

## Tried afterwards, and not kept

The run queue alone had 18.9 ± 0.3 rows/s.

| Variant | Rows/s | Remark |
|---|--:|---|
| One kernel thread | 19.3 ± 0.2 | The profile prescribes two |
| KV sent every 13 ms, merged | 18.1 ± 0.2 | The bursts delay activations by 2.6 ms per token |
| The result leaves before the next run starts | 19.1 ± 0.4 | |
| The emulator spins for at most 0.2 ms | 19.1 ± 0.2 | |

With three stolen cores, lower priorities, shorter time slices and pinning all lay within their error of ±1.2.

## What is left

Of a token's 54 ms, the emulated devices take 26 and the activations' transmission 14. Waiting for devices takes 6,
other time on the links 4.5, and the event loop 2.5 after a deadline. The loop is busy for half of the time, with about
1,000 reads a second, and no handler has more than a fifth of that.
