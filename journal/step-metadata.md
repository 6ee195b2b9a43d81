# The cost of a hop: metadata travels ahead of the activations

## Problem

A `roverlake` token took 37 ms, of which the devices and the activations' transmission need 30. The goals were 28
tokens/s, 20 with one worker down, and half of the workers' CPU time outside the kernels. With no overhead per
message, `python -m benchmarks.scheduler_model --seeds 2` gave 27.9 and 21.1, and 26.5 and 20.8 at 0.4 ms. So at full
contexts, **the first goal leaves no time for software**. The roofline of 29.8 has no
prompts, metadata or KV traffic.

## Account

Timestamps in every worker and relay, with twelve workers and 200 sessions on a 32-vCPU AMD EPYC virtual machine. The
tracing was on in all runs of this entry, and their tokens were not compared with the reference.

Mean µs per hop, with short prompts and 12 rows per step. Two runs each:

| Part | Before | After | Changed by |
|---|---|---|---|
| From the step's deadline to its callback | 92, 97 | 61, 56 | A |
| Checks and encoding | 47, 58 | 41, 41 | C |
| From the write until the kernel has the data | 169, 179 | 38, 39 | A |
| Link time of everything but the activations | 102, 102 | 18, 18 | B |
| Waiting for the link | 68, 69 | 64, 62 | |
| The relay's lateness | 9, 12 | 18, 17 | |
| Waking the receiver, reading and decrypting | 155, 175 | **197, 190** | |
| Decoding | 20, 23 | 21, 20 | |
| Checks, until the device has the step | 134, 156 | 115, 121 | B, C |
| Total, without the activations' 1.55 ms on the link | 795, 872 | 576, 569 | |

Per step, a worker sends 6.5 kB of activations, 2.9 kB of KV, 0.43 kB of metadata and 0.32 kB of reports and block
lists. A token also waits 1.8 ms for devices that are busy with the step before it.

## Changes

**A. The emulator no longer competes with the send.** With a step queued, the device thread woke at the deadline too.
It took the GIL when the event loop released it for TLS, so a write had a median of 40 µs and a mean of 170. The next
run's kernels now start after the result has left. Its step time still starts at the previous deadline, so they have
less of it. The thread also wakes the loop only after an overrun. This does nothing for a real device.

**B. `StepMetadata` leaves while the sender computes.** The receiver checks the step and builds its batch. The first
worker does the same for a chained step. Switched off at random, it cost 0.3 and 0.4 ms per token (±0.3), and 0.9, 0.3
and 1.3 ms (±0.6) with one worker down. The [estimate](token-time.md#next) had been 1.2 ms.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Blocks can change after the check | The plan has the inventory version of its check, and is rebuilt if one of its blocks has a later one | Pinning them: a failed sender would block drops and copies until a timeout |
| Which metadata belongs to which inputs | A counter of the sender's process | The step id: two runs of a chained step can differ in their rows |
| When it is sent | With the previous step's KV, or at once if that has left | In the previous step's message: it would delay that step instead |
| Who sends it | The previous worker | The scheduler: five more messages per step in one process |

**C. Events and effects are `msgspec` structs,** and a route's stages are cached. This was not measured alone.

## Result

Alternating runs, of 5 or 6 s per figure:

| | Before | After |
|---|---|---|
| Tokens/s, short prompts | 17.6 (a), 27.2, 26.8 | 9.3 (a), 28.3, 28.4 |
| Tokens/s, contexts of 7,000 tokens | 25.7, 26.1, 25.8 | 26.9, 26.9, 26.7 |
| The same with one worker down | 19.4, 19.6, 19.4 | 19.9, 19.9, 20.5 |
| The event loop's CPU time per step, short prompts, ms | 2.0 (a), 1.1, 1.3 | 2.8 (a), **1.5, 1.4** |
| The same with full contexts and one worker down | 1.8, 1.6, 1.7 | 1.8, 1.9, 1.6 |

(a) The host was contended: the virtual CPUs waited for 87 s in the first run and 531 s in the second.

**The CPU goal was missed, and in the wrong direction.** After the kernels have swept the caches, any message costs its
receiver 0.1 to 0.2 ms and its sender 0.05 ms, and B adds one. Of the loop's 1.4 ms, the KV stream takes about 0.33, the
step and its result 0.38, and the metadata 0.15. About 0.5 ms is outside the handlers: reads, TLS, the emulator's spin,
the scrubber and the write-back. In a profile, no function but the interpreter's loop had more than 5%. Halving it
needs fewer messages or native code from the socket to the device.

## Tried, and not kept

Each was switched at random every 0.5 s. Change in ms per token:

| Variant | Short prompts, ±0.3 | One worker down, ±0.6 | One lane on a busy host, ±0.8 |
|---|---|---|---|
| The loop polls for up to 3 ms while the device is idle | −0.7, −0.4 | −0.8, +1.0, +1.0 | −0.1 |
| Each kernel thread is pinned to its own core | −0.3, −0.3 | −0.1, −1.2, −1.4 | +1.1 |
| Kernel threads use `SCHED_BATCH` | | −0.2, −1.5, +0.1 | |
| Relays always poll | 0.0, +0.3 | | −0.3 |

None gains everywhere. Pinning is the best candidate: the second kernel thread waits 0.3 to 1 ms per step for a core,
probably because the guest kernel wakes it on the first one's.

Lossless compression of the activations was not built. It might save an eighth of their 7.7 ms on the links, but the
profile fixes their size.

## What the simulation found

The extra message changes the timing of every seeded run, which exposed three checks in `test_gray_faults.py` that
depend on chance. One looked at the routes in the instant between two sessions, and now waits for the next session. The
other two failed with an intermediate message size, and are unchanged:

- A worker with 20 to 50 ms of jitter was still suspect 5 s after it healed. Its hold-down may grow to 8 s by design.
- A ring's rate over 0.5 s must be 90% of a later rate, but varies from 16.9 to 19.6 in the steady state, also without
  `StepMetadata`.
