# Silent connections

## Problem

A stream stalled for 12.2 s after 0.5 s of bit flips in the active coordinator's traffic. The logs of that run were
lost, so its cause is inferred. Reading the code gave two candidates, and both were real faults.

| Fault | Effect | Fix |
|---|---|---|
| A bit flip lengthens a TLS record | The receiver waits for up to 16 KiB. TCP acknowledges everything, so its timeouts do not apply | Reconnect after 4 s without data |
| Every `Commit` of a term's first transaction is lost | The replay waits for a revision that no node applies until the next transaction | Resend `Commit` to a node whose status is one revision behind |

The second was the first guess. By the code it stalls for 30 s at the default retention, so it does not explain 12.2 s.

To provoke the first, the relay added 8 KiB to the length of 30% of the corrupted records. Of six such faults, the
longest took 11.6 s from injection to progress before the fix, and 5.8 s after it. That is one run each, on a loaded machine.

## Choice

The timeout applies where the peer sends periodically: from gateways to coordinators, from coordinators to journal
nodes, from schedulers to workers, and on spare connections. It also applies to a worker's reply to `Hello`.
It equals the TCP timeout, so a silent peer is handled like a partition.

Two options were rejected without being built. Detecting a partial record needs a Python hook in every TLS read.
Heartbeats on all connections would also cover the remaining ones, but add traffic between every pair of workers.

## Reconnections postponed evictions

A system test then waited 60 s in vain for the eviction of a worker that answered `Hello` but no poll. Its log showed a
cycle of 4.6 s: healthy for 2 s after each reconnection, then down for 2.5 s, less than the eviction timeout of 3 s.

The scheduler now reports the state `down` from a disconnection until the next report, and membership counts all of
that time. Keeping the health at `DOWN` as well was rejected without being built: before its inventory arrives, a
returning worker appears to have no exclusive KV, so it could be evicted just as that KV becomes available.
