# A failure during a neighbour's rejoin

The [check on separate machines](separate-machine-check.md) had a stall of 37 s without a refusal, and 54 first tokens
that took 18 to 293 s. This entry has the causes, from that run's logs and client records.

## The stall

| Seconds after worker 5's power loss | Event |
|---|---|
| 0.1 | Worker 0 joins, after 41 s. The layers that it shares with worker 5 have weights again, but not the recent KV |
| 10.4 | Worker 0 has read 708 MB from its disk. The route is complete, and 80 sessions must recompute KV |
| 10.6 to 36.8 | They continue one by one: 0.13 s apart at first, and 1 s at the end. New sessions get a token in 0.2 s |

Both copies of some KV were gone, so the faults exceeded the redundancy, and the state before them was `degraded`. The
defect was the missing refusal: a shard counted as live once any worker had its weights. Pairs had the same rule.

| Option | Verdict |
|---|---|
| An outage until worker 5 returns with the KV | Rejected. It may never return |
| An outage during the rebuild | Rejected. An outage reports every session as paused and migrates it, also those that have continued |
| Refuse during any rebuild | Rejected. A failover to a lagging replica, a preemption and a late resume also recompute KV, and must refuse nobody |
| Refuse while a rebuild has stalled an answer for more than 10 s | Chosen. It cannot refuse while the stall limit holds |

The stall counts from the answer's last token. A new scheduler has seen none, so it counts from its own start for the
answers that it gets in its first 3 s. The rule does not shorten the stall, except that new sessions no longer compete
with the rebuild. That gain was not measured.

## Is `healthy` reported too early?

In virtual time, worker 0 of six was killed or frozen for 3 s. Either neighbour was then killed at 28 offsets of
0.15 s from its return, which gives 112 runs with one seed. None had a wrong token or a refusal.

| State at the second fault | Runs | Stall, s |
|---|--:|--:|
| `healthy` | 68 | 0.3 to 0.4 |
| `degraded` | 44 | 0.3 to 1.7 |

These contexts have at most 128 tokens, so no rebuild is long. `simulation/test_ring_rejoin.py` therefore slows the
disks and devices to test the refusal.

## The slow first tokens

Only 80 clients decoded because the checker held the other 80 until the last of their prompts had been read. Their
contexts were idle for up to six minutes. When they all returned within 3 s, 54 waited for a recomputation, at about
5 s per context beside the decoding sessions. The queue advanced throughout, so nothing starved.

- The pool was full: in five counts, stored blocks plus those of unread prompts were between 5,295 and 5,311. The 38
  oldest idle contexts were all slow, as eviction in LRU order predicts.
- The other 16 were computed between 26 s before worker 0's power loss and worker 5's, so both copies were probably lost.
- The disk tier should have restored the evicted ones, but worker 4 had since restarted with an empty disk. The run has no
  record of its loads. In virtual time, three follow-ups on a ring compute 18 rows after one worker's reboot, and 267,
  which is everything, if that worker has lost its tier.

Wrong guesses were starvation by the prefill budget, and a prefix index lost in a takeover. Idle contexts kept their KV
through two takeovers with simultaneous worker failures, both in virtual time and on a local ring.

## One empty tier

A sequence starts at the least KV along its route, so one empty tier cost each evicted conversation a whole recomputation,
although the neighbours' tiers had those layers. In the simulation, a follow-up ran 89 rows instead of 6, and its
`cached_tokens` was still 83.

**The count** came from the best replica of each shard, or without a load from the prefix index alone. Pairs therefore had
the same error once both replicas of a shard had lost a cached block. It is now the sequence's first position on its
route. Up to seven rows that are repeated only because a replica's report is pending still count as cached, so that an
immediate follow-up has a stable count.

| Option for the load | Verdict |
|---|---|
| After the load, wait until the repair has brought the route what the loaded backups have | Chosen. It needs no new message. The wait ends after 3 s without progress. The follow-up runs 6 rows again |
| The repair also fetches from backups on disk | Not built. A fetch is answered at once from memory, in another format than the stored pages, and the rules for lag assume that |
| The tiers exchange pages | Not built. It is a second path for KV between workers, with its own pacing and fencing |
| Relay the pages through the scheduler | Rejected. They would delay its polls and steps |

**Open.** If any backup of the worker's layers is only on disk, as with a large model in little memory, each such
conversation is still recomputed once.
