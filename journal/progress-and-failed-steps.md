# Groups without progress, and steps that fail

All figures are from the simulation, in virtual time, with one run each.

## A group that completes nothing

With 20% packet loss on a worker and its twin frozen, a cluster on separate machines served nothing for 40 s,
refused nothing, and answered `/health` with 200. Availability was derived from the health of single workers
and links, and none of them was down.

The simulation shows the same symptoms when one worker's steps take 4 s to reach the next shard while its small
messages are on time. Each step is declared lost and is sent again, and link probes keep the link from going down.
That this was also the mechanism on the real machines is an inference.

| Over 40 s, with one new session per second | Tokens | Refused | `unavailable` after | Available again after the fault |
|---|--:|--:|--:|--:|
| Health of workers and links only | 0 | 0 of 40 | Never | |
| With a progress timeout (chosen) | 0 | 37 of 40 | 3.1 s | Within 0.1 s |

| Question | Choice | Rejected, without being built |
|---|---|---|
| What is progress? | An accepted step result | A token, because a long prefill yields none |
| How long is the timeout? | The largest of 3 s, 4 step latencies, and 8 device step times per shard | A constant, because a real model on a CPU can take longer for one step |
| What resets the timer? | Only progress | Idle time, because clients with short timeouts would hide the stall |
| How does an idle group recover? | A probe step: one row that belongs to no session | Reopening after a delay, because it accepts sessions that then pause |

The device term is needed before the first result, when no latency is known. While it was missing, a model with
15 s steps was reported as an outage.

The group later learned to accept the results of steps that it has declared lost (gray-workers.md), so it now
refuses only while no step arrives. A group that completes one step every few seconds counts as available.

## A step that fails

Any rejection without block states marked its worker as down, even "the queue is full", and retries had no limit.
A session whose steps always fail would have stopped both copies of a shard, and then the next group. No such
input is known, so the tests inject one.

The difficulty is attribution. A session must not end because of a broken device, not even the last copy of a
shard, and a device must not go down because of a session.

| Evidence against the session | Flaw |
|---|---|
| A number of failures | A broken last copy ends every session |
| A failure on every copy | The same, with one copy or with a fault that all copies share |
| The worker completes other sessions' steps | There is no verdict if the session is alone, or if all sessions are bad |
| It fails alone, and a later probe step on the same route succeeds (chosen) | A broken device is detected one step latency later |

Only the last was built. A session has a budget of 8 such failures at one position, and alternates between the
copies meanwhile, so it completes if one copy can run it.

| Fault | Result |
|---|---|
| One session always fails, beside five clients | It ends after 0.6 s. The others' longest gap is 76 ms |
| One of two copies fails every step | The longest gap is 55 ms |
| Every copy of a shard fails every step for 10 s | The sessions pause, and then complete |
| The only copy fails 10% of its steps at random | 0 of 672 sessions end with an error |
| The only copy fails 50% of its steps at random | 0 of 135 sessions end with an error |

A probe needs a KV block. In a full pool it repeats position 0 of a running session, which changes no KV.

## Exceptions

An exception in a core ends the term, because the core's state may be inconsistent. If one session's data causes
it, the next term fails too. Catching every exception was rejected for the first reason. The code that interprets a
session's data and changes no shared state is guarded instead: validation, loading, building a reply, prefix
recovery, and the creation of the scheduler's sequence.
