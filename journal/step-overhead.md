# Step overhead in the worker

**Problem.** A `roverlake` step takes about 4 ms, and each 0.5 ms that a worker adds costs about a
tenth of the token rate.

## Design

- The core checks the next step while one runs, if the two are independent. The device thread then
  starts it without a round trip through the event loop.
- A finished step is forwarded first. Its KV is committed and streamed afterwards.
- The GIL switch interval is 0.5 ms, the device thread has no timer slack, and the compiler's objects
  are frozen out of garbage collection.

These were in the first version, so their separate gains were not measured.

With `--step-time`, a step's time starts when it has been checked and submitted, or when the previous
step ends if that is later. The kernels run inside that time, and no result is released before it ends.

## Waking before the deadline

At first the device thread slept until the deadline and then woke the event loop. Now it wakes the
loop 250 µs early, and the loop spins through what is left. This makes the emulation more exact; it
does nothing for a real device. The lead has since become adaptive; see [vm-token-time.md](vm-token-time.md).

`python -m benchmarks.step_overhead`: three alternating runs on an otherwise idle 32-core AMD
EPYC VM, with TLS and one replica, in µs. Round trips include the Python client and both directions.

| | Wake at the deadline | Wake early |
|---|---|---|
| One step's round trip beyond its step time, median | 725, 861, 898 | 527, 579, 732 |
| The same, p99 | 1,198, 1,461, 1,603 | 1,242, 1,118, 1,427 |
| A poll's round trip, median | 290, 355, 298 | 254, 280, 531 |
| Time lost between queued steps, mean | 57, 57, 75 | 14, 4, 5 |
| Overruns in 600 steps | 0, 6, 2 | 1, 0, 0 |

While blobs loaded over the same connection at 250 to 640 MB/s, a poll took a median of 1.3 to
1.9 ms, and at worst 3 to 11 ms.

## Where the time goes

Medians inside a worker before that change, in µs (rough, busy host):

| Part | Idle device | Next step queued |
|---|--:|--:|
| Check the step and build its batch | 226 | 192, off the critical path |
| Kernels, inside the step time | 1,450 | 1,423 |
| Sleep overshoot | 85 | 79 |
| Handoff to the event loop | 149 | 318 |
| Encode, encrypt and send the result | 162 | 138 |
| Stream KV, after the forward | 318 | 285 |

The handoff is probably slower with a queued step because the device thread holds the GIL while it
prepares that step's run. Moving that preparation and the batch building into native code is the
next thing to try.

## A timer on the event loop

The end of an emulated step took two wake-ups: the device thread's, and then the event loop's. The thread now
hands its result over at once, and the loop holds it until a timerfd expires. Switched every 0.5 s under full load,
the mean lateness of a result fell from 0.14 or 0.15 ms to 0.05. A token gained 0.1 and 0.6 ms (±0.4) in two runs.
Like the lead, this only makes the emulation more exact.

The thread [later stopped](step-metadata.md#changes) waking the loop for a result that must wait.
