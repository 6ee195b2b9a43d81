# Weight distribution

## Problem

At a cold start, every worker read its shard from the coordinator, whose link thus carried one copy
of the model per replica: 2 for 12 workers, 20 for 120. A worker could read from a peer, but only
from a fully loaded one of its own group, and a cold start has none.

## Options

Only the first and the last were built. The others were rejected by calculation.

| Option | Assessment |
|---|---|
| Everything from the store | The time grows with the number of workers. It remains the fall-back |
| A binary tree | Each inner worker sends its shard twice, which alone doubles the time if worker links are the limit |
| The coordinator as a tracker that assigns a source per blob | Needs live state of all groups |
| A chain that forwards verified blobs | Each hop adds one blob's time: (14 + 19) / (14 + 1) = 2.2 times as long for 20 copies of 14 blobs as for 2 |
| **A chain that forwards chunks** | Each hop adds one chunk's time. Unverified bytes are forwarded, so one damaged blob sends the rest of the chain to the store for that blob |

A minimum rate cannot identify a slow peer: when the store is the limit, every peer is slow, and all
workers would turn to the store. A worker instead compares its peer with the next source for 0.25 s
in every 5 s. That source is the store only for the second worker of a chain, or while no peer
supplies anything, which accounts for the store's few percent above one copy.

The coordinator used to decide once, before a load, whether a peer was idle. The peer now decides at
each request, so it also stops sending when traffic arrives during the transfer.

## Measurements

All are single runs of `benchmarks/cold_start.py`, and rough (busy host, load average 12 to 25 on 32
cores). The first rows use six shards of 14 blobs of 1 MB.

| Store link | Worker links | Workers | Sources | Time | Copies sent by the store |
|---|---|--:|---|--:|--:|
| 40 Mbit/s | 40 Mbit/s | 12 | Store | 34.2 s | 2.00 |
| | | 12 | Chain | 17.7 s | 1.02 |
| | | 120 | Chain | 18.5 s | 1.02 |
| No cap | 10 Mbit/s | 12 | Chain | 18.2 s | 1.05 |
| | | 120 | Chain | 31.5 s | 1.04 |

With one shard of 20 blobs of 32 MiB, two workers and 1 Gbit/s worker links:

| Store link | Sources | Time |
|---|---|--:|
| 1 Gbit/s | Store | 11.7 s |
| 1 Gbit/s | Chain | 7.2 s |
| No cap | Store | 6.8 s |

## Misses

- When worker links are the limit, a chain does not fill them: the ideal for the 10 Mbit/s rows is
  11.2 s. The cause was not isolated. A store with a much faster link than all workers together
  would do better without chains.
- Paced transfers are sensitive to CPU contention. At a load average of up to 70, the 120 workers took
  57.3 s instead of 18.5 s. At about 38, a full shard of 7 GB took 141 s to reach two workers at
  1 Gbit/s, against an ideal of 56 s; the store sent 1.03 copies.

## Unsolved: a contended host

With three groups on one host, at about 40% stolen time, both copies of a shard were wiped. Twice, their recovery
exceeded a check's timeout of 120 s; the second time by 3 s. Each worker read 2.1 MB/s of its link's 5 MB/s from the model
store, while the other groups served every session. The likely cause is that the pacer takes scheduling delays for a
queue. A larger target delay for weights was not tried: that queue would also delay the coordinator's steps.

## Rings read everything from the store

Fifteen rings had [no route after six minutes](scale-run.md#fifteen-rings). The first guess was a chain whose workers
download in different orders. In fact there was no chain: a ring's scheduler replaces the coordinator's assignment
within a second, and its own has no sources. Workers now keep the sources. One cold start each, of four rings of eight
on separate virtual machines without caps:

| | Sent by the store | From the placement until healthy |
|---|--:|--:|
| Before | 13.8 GB | Over 85 s; stopped with two workers still loading |
| After | 2.6 GB | 22 s |
