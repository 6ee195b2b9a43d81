# Moving layers at run time

## The problem

With six workers and a spare, a kill paused every chat for over a minute, because the spare had to recompute
all KV. A ring avoids that only if layers can change workers: at a failure, afterwards to rebalance, when the
worker returns, and for a drain. Each move must survive a takeover and a second fault, and a failover must
not wait for the log, whose node may have died with the worker.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Commit each new set of ranges as an epoch | The failover waits for the log, and each half-finished move is a durable state with its own recovery |
| Shards with movable boundaries | Inventories, routes and repairs all identify KV by shard, and would need splitting and merging |
| Fixed half-shards | After a failure, five of six workers hold exactly 16 layers each, so boundaries must shift by single layers |
| **One layer per shard. The log stores who has a replica, and the scheduler decides which are in memory** | |

A route is still one worker per shard, so a ring and pairs share the inventory, the repair, the fencing and the
scheduling rule. They differ in the router: pairs choose per sequence, and a ring has one route, because
several would split the batches. The mover computes its next step from what workers report, so there is no
move protocol to recover. A wrong decision costs a rejected step, since workers check residency and KV.

## Rules, and what each is for

| Rule | Without it |
|---|---|
| Start loading after 75 ms of silence, but evict only idle backups for the next 0.2 s, and a served layer only once another worker has it | Waiting for the 0.3 s threshold adds 0.2 s to every freeze. Evicting at once makes a 0.2 s pause cost a reload of seconds. With 0.4 s instead of 0.2, a worker without idle backups started late, and seven workers stalled for 2.4 s |
| A returning worker gets layers only when all of its replicas are in sync | Its link would carry activations while it still catches up |
| Lag is measured against replicas in memory, but being in sync also needs 99% of what replicas on disk have | Only memory can be fetched from. A worker that restarts empty would be its own reference, end the failover, and have every context recomputed |
| Hold a worker down for twice its recent downtime, from the second failure on | Each flap is a stall. In the simulation, pauses of 1.5 s every 4 s stall nobody from the fourth on |
| A sequence changes route after a token, and assumes that the KV stream has arrived | Reports are up to 100 ms old, so every sequence would repeat two or three tokens in one round |
| If full workers wait for each other, one first passes a layer to a third | The route keeps its extra hops. It happened in 1 of 120 random unequal rings, and for one victim of seven with `wide` |

## Mistakes

- **A frozen worker blocked the consolidation for ever.** A layer stayed in memory while any step used its
  old route, and a frozen worker's steps never end. Kills worked, and the mover's unit test has no steps. Only the
  timed model showed it: 12.3 tokens/s with one of seven workers down, against 18.8 after the fix.
- **A worker that restarted in mid-failover stayed the owner of a layer that it had lost,** so nobody loaded it.
  Some 100 random fault schedules missed it, because every fault in them ends. A scripted second fault found it.
- **Moving layers off slow workers fed itself.** Step times were compared per layer, so on an overloaded machine the
  fixed cost made a failover's two-layer stage look three times slower. Its worker then got fewer layers, and looked
  slower still. Eight workers changed their route about 90 times in a minute. A stage now counts as slow only if it also
  takes longer than its peers' whole stages.
- **An eviction restarted the worker's running loads,** and a boundary shift evicts in mid-promotion. One disk read four
  layers instead of three: 4.49 s instead of 3.52 s on seven workers with 0.5 GB/s disks and short contexts. The first
  guess, that the mover replanned in mid-failover, was true but changed nothing. The model has no such loader.
- **A returning worker made all others appear to lag,** probably because its fresh report counted as missed KV.
  Blocks that are still growing are now exempt. The machine was overloaded, so the cause is not certain.

## Short pauses

On seven separate machines, healthy workers were often silent for about 120 ms. The simulation had no such pauses.

| Observed | Cause | Change |
|---|---|---|
| The route was interrupted for 20 ms, and backups were read again | Loading started after a fixed 0.1 s | The delay is 1.5 times the group's longest recent pause, with a half-life of 2 min |
| One pause moved all of a worker's layers away for 12 s | It counted as the second failure after a reboot | Pauses have a damper of their own |
| The state was `degraded` for 0.5 s every few seconds | Any suspicion counted as lost redundancy | In a ring, a single brief suspicion does not |
| A returned worker was drained again while its layers moved back | It had 9 ms more delay than its peers | Only a severe delay, 12 ms, drains a worker |

A fixed delay of 0.2 s would add 0.1 s to every freeze. The adaptive one costs that only on hosts that pause, and lets
its minimum fall to 75 ms: ten modelled workers stall for 0.77 s instead of 0.815 s (one run each). The first pause
after a quiet period still evicts backups.

A pause also cost 4.1 s while a returned worker was still catching up. Another worker was silent for just over 75 ms, and the
only route without it used the lagging one, whose layers were in memory and so moved at once. The silent worker answered
20 ms later, but all 200 sessions then recomputed the 5 s that they had produced meanwhile. No layer now moves to a lagging
replica during the first 0.5 s of a silence, or while the route is intact. A crash does not wait.

After a power loss of all seven, workers read 830 to 940 MB for ranges of 500 MB. Replicas lagged briefly as their
peers' layers reached memory, and each lag planned the failover again. A failover now keeps its target while that can
run. A test of the mover reproduces the delay, but the loader's restarted reads may have caused part of it.

## Changing the layout

A layout changes when a worker is added or has been gone for 75 s. Workers keep their old replicas until the new
ones are in sync. An added worker first catches up alone: each replica on disk takes memory for its tails, and
six workers have none to spare, so they could not have failed over in the meantime.

Not built: shrinking the KV pool so that survivors without room can protect each other. Seven `roverlake` workers
that lose one stay degraded, although six could protect 168 sessions.

## Restoration

A returning worker fetches the KV that it missed for about 27 layers, over links that are two thirds busy. On a
loaded machine, 13.5 s of downtime took 31 s on six workers with 170 full contexts. In the model, 9 s take 9 to
11 s. **So at full load, redundancy is back within 60 s only after a downtime of 30 to 50 s.** The limit is the
spare bandwidth of the two neighbours, and going faster would lower the token rate.

## A resumed ring that stayed degraded

A ring of seven at afa49d9 was stopped about 1 s after it had recovered from an isolation, on a contended host.
Started again without load, it reported two workers as `restoring` for 600 s, and again at the next start. The logs were
lost, and over fifteen other resumptions became healthy. [The simulation later reproduced it](ring-convergence.md#a-ring-that-stayed-restoring), and it is fixed there.
