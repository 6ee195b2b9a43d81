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

At first the timeout applied only where the peer sends periodically, with a task per connection. That left out the
links between workers, those between log nodes, a worker's control link, and every accepting end. Heartbeats had been
rejected for their traffic, but on a link that carries little, 16 KiB can take minutes to arrive.

Now `Connection` does it for every TCP connection, at both ends, and the three separate watchdogs are gone. It sends a
37-byte heartbeat after 1 s without a write, and closes after 4 s without a read. That equals the TCP timeout, so a
silent peer is handled like a partition. A busy link sends no heartbeat, and pays one attribute store per write. The
checks of all connections fall on multiples of 0.5 s, so they wake a process twice a second.
`tests/rpc/test_silence.py` lengthens a real TLS record in each direction.

| Rejected without being built | Reason |
|---|---|
| Detect a partial record | It needs a Python hook in every TLS read |
| Send 16 KiB of padding when a ping is unanswered | A frozen peer would keep its connections, but other causes of silence, such as a hung proxy, remain |

The price is that a node which was frozen for more than 3 to 4 s repeats all of its handshakes, as after a partition.

## Reconnections postponed evictions

A system test then waited 60 s in vain for the eviction of a worker that answered `Hello` but no poll. Its log showed a
cycle of 4.6 s: healthy for 2 s after each reconnection, then down for 2.5 s, less than the eviction timeout of 3 s.

The scheduler now reports the state `down` from a disconnection until the next report, and membership counts all of
that time. Keeping the health at `DOWN` as well was rejected without being built: before its inventory arrives, a
returning worker appears to have no exclusive KV, so it could be evicted just as that KV becomes available.
