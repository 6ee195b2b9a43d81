# The order of admission

## Problems

Both were found by reading the code, and then reproduced on local clusters.

1. Every resumed session went to a queue without a limit that preceded all tenants. A client's timeout and a
   retry with an `Idempotency-Key` were enough. With `--max-queued 2`, one key queued 20 sessions ahead of a
   key that had come first.
2. Admission stopped at the first request that did not fit. A chat without `max_tokens` reserves a whole
   context, so one waiting chat blocked the one-token requests of every key, although blocks were free.

## Priority of a resumed session

| Rule | Outcome |
|---|---|
| Every resumed session has priority | The first problem |
| A session with at least one token has priority | Not built. A client could read one token of many sessions, and later resume them all at once |
| No session has priority | Not built. After a takeover, another key's new session would take the capacity of an answer that was running |
| A started answer has priority if a fault stopped it (chosen) | With and without retries, 2 of 20 sessions are accepted, and the other key goes first |

A fault is recognized by an open stream on a gateway, by the 0.5 s reservation of a client that reconnects,
or by a takeover in progress. Any other resumed answer counts against `--max-queued`, and precedes only the new
sessions of its own key. The cost is that a client can get a 429 for a resume while its own key's queue is full.

## A request that does not fit

| Rule | Outcome |
|---|---|
| Stop at the head of the queue | The second problem |
| Start whatever fits | The head starves, because small requests take each block that becomes free. `tests/sessions/test_manager.py` fails with this rule |
| Backfill only requests that end before the head could start, as batch schedulers do | Not built. `max_tokens` is only an upper bound, and for a default chat it is the whole context |
| Stop backfilling after a timeout | Not built. A head can wait for minutes, and small requests would be blocked for all of that time after the timeout |
| Backfill within a budget of blocks (chosen) | With 78 default chats running and one waiting, one-token requests of three keys started at once |

In each group, the backfilled sessions hold at most as many blocks as the head needs. The head therefore starts
at the latest when other sessions have freed twice its size. In a pool of less than twice its size the budget is
smaller, so that the head still fits beside the backfilled sessions.

A first test of starvation used the simulation with random lengths. It also passed without the budget, so it
proved nothing. The present test frees one block at a time.

## A started answer that does not fit

A fault simulation measured a stall of 3.2 s. A client had disconnected and resumed, and smaller new sessions were
backfilled while its answer waited for 15 blocks. Backfill now ends at the first started answer in the queue's order,
which cut the wait to 1.9 s. The stream also reports the wait as queued at once. The cost is that small requests wait
behind such an answer, even those of other keys. It gets no priority over a key with fewer running sessions, because
of the first problem above.

The first guess, that this would fix the simulation, was wrong: the pool was full for the rest of the wait. Without any
fault, 2 of 80 seeds failed the same check, so it did not measure a fault's stall. The simulated client now excludes
the time from its own resume to its next token, and only while the stream says that it is queued. A second reading found
that a fault could hide behind that reason, and a third that it could hide behind the coordinator's count of free blocks.
The sessions that other clients see advancing must therefore also fill the pools. That count still includes a shared
prefix once per session, so it can excuse a wait beside a few free blocks.

## Not solved

Reserving `max_tokens` is what limits the pool to 78 default chats. Allocation on demand would remove that limit,
but it needs preemption.
