# The simulation

## Problem

The dangerous bugs need a late message, a reused block and a change of membership at the same moment.
Real-process tests reach a few such schedules a minute.

## Design

The production coordinator and worker cores run in virtual time. The model is a hash over every earlier
KV position, so any stale position changes the output. Pools have 24 to 96 blocks of 8 tokens, so blocks
are reused within a second. Each seed draws its topology and a subset of the fault kinds.

Stale data from a deterministic model is usually correct data, so removing the fencing would go
unnoticed. The network therefore alters every message from a worker that its receiver knows to be fenced.

The log's store, the gateway and the device are models. The servers around the cores, the KV checkpoints and
etcd are covered only by real-process tests.

## What it found

| Finding | Frequency | Fix |
|---|---|---|
| A wrong token: KV writes deferred behind a hung step landed in the worker's next pool, after it changed shard. Only the server's wait for an idle device prevented this in production | 2 of 3,000 seeds; none of the first 200 | A detached pool discards its deferred writes |
| A deleted session's KV stayed on a worker after one lost `DropBlocks` | Within 25 seeds, under `replay` | The coordinator remembers the generations that each worker holds, and repeats the command. This replaced three special cases |
| A result was accepted from a worker that had missed the new term's configuration | 2 or 3 of about 5,500 seeds | The coordinator checks each frame's epoch against the worker's join epoch |
| Cancelling a drain after a spare had joined left one slot with two workers and another with none | 3 of about 5,500 seeds | The surplus copy becomes a spare |
| A late rejection hid a block from the coordinator, so the block was never erased | 1 of 500 seeds, under `replay` | A rejection older than the last report changes no hint |
| `verify` blamed nobody when the sequence moved to another group | 1 of 10 seeds | See replication-policies.md |

The first guess for the wrong token was that queued steps ran on the new pool. That was possible too and
is fixed, but both seeds still failed.

Two more wrong tokens were the simulator's own: its device told pools apart by handle, and a new pool
can have the same handle. It now compares the pool objects.

A regression test pinned to the first two seeds stopped reaching the state after the next change to the
scheduler. Two direct tests of the worker core replaced it.

## The strictness of the fencing check

The check began only when an epoch went to the log, and covered only a result's sender. It now begins
when the group is told, covers every worker on the route, and requires that tokens accepted before a
fence reach the log before its epoch. It cannot begin at the main process's decision, of which the group
learns by a message.

The production code passed unchanged. But so did 300 random seeds with the fencing of routes removed.
`test_fencing.py` evicts healthy workers with steps in flight, and detected that mutation in 11 of 40 seeds.
With eight seeds, about one scheduling change in thirteen would have failed the test, and one did. It now withholds one
message across an eviction, so every seed detects it. Of the other tests that search seeds for a removed safeguard's
violation, the weakest finds it in 6 of 229 seeds and may try 300, so its chance of finding none is about 0.04%.

## The production election and log

The simulation had its own election, and applied log entries directly. Calling only `LogWriter` would have left out
the replay, the reader and the commit loop, which are coroutines. Each coordinator therefore has a small asyncio loop
in virtual time, which pauses and dies with it, and runs `win_election` and `TokenLog` on a model of `LogStore`.
The checks decode the committed transactions themselves. The log takes about 14% of the CPU time.

Most seeds still have one to three shards and evict after 1 s, because they reach more states per CPU second. A third
of them has the adaptive depth, and twelve further seeds have six shards and every default.

`test_stall.py` holds 200 ms for eleven worker faults at full load. A test that needs a rare state does not rely on pinned
seeds: it searches for one that fails without the safeguard, and then requires that seed to pass with it.

## Checks that were loosened, and restored

| Check | Why it had failed | Now |
|---|---|---|
| The first gap of a resumed answer counts as a stall | Seed 4 with six shards had a gap of 1.13 s, over 3 s after its fault had ended. A trace shows the session in the admission queue of a pool of 24 blocks for 0.85 s of it | Restored, because the exemption also hid real stalls. 75 single-fault seeds pass, and the longest gap is 0.62 s. If a queue causes such a failure again, exclude only the time in the queue |
| All blocks are free 0.1 s after the last session | A probe step held a block, and a save to disk pins blocks | The count is exact at 0.1 s apart from those blocks, which must be free within 5 s |
| A late checkpoint yields a wrong token without the header comparison | An earlier seed got stuck first | Restored. The search skips the recovery check, and seeds 2 and 4 yield wrong tokens |
| A popular document is computed once per group | Seven sessions moved to their preferred lane and repeated 24 rows | Exact again, since [waiters resume after their lane's reports](shared-prefix-waiters.md) |

## What a long run of seeds found

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 4635, 4745 | A spare was evicted every 3 s for ever, also on real machines after `groups drain` | Each group counts its own configuration versions, and the worker kept the higher one of its former group | A new KV pool resets the version. One counter for all groups was rejected: workers read a new scheduler from it |
| Ring 680 | The scheduler ended with a `KeyError` | A step finished after a new layout had removed a replica of its route | The inventory skips that replica |

With the first fix, seed 4635 reported a wrong token. The simulated worker corrupts the frames that its core should fence,
and tracked the membership by the same version rule, so it corrupted those of its new peers. It now orders by epoch first.

The test that removes the content digests had relied on 40 random rollbacks, of which 7% find a wrong token (19 of 260). One
more message per session left it with none. It now uses a script in which the tags repeat while all workers are paused,
which found one in 11 of 12 seeds. The 40 random rollbacks still run with the digests.
