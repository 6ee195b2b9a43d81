# Coordinator election

Figures are rough: three etcd 3.4.16 members on loopback, on a busy 32-core host.

## Problem

A standby must take over within 2 s. A deposed coordinator must be unable to commit, and a fault
of etcd should not depose a healthy one.

## Options

From a prototype, with etcd's timers at 30/300 ms and four trials each:

| Option | Takeover | With the etcd leader also killed |
|---|---|---|
| Lease with a 1 s TTL | 1.0 to 1.5 s | 2.7 to 2.8 s |
| Compare-and-swap after 1 s without a write | 1.1 s | 1.3 to 1.4 s |

In 1 of 12 prototype trials, a renewed lease vanished when a paused etcd leader woke.

## Decision

Compare-and-swap. Every transaction requires the leader record to have the value that this
coordinator last wrote, and replaces it. That one comparison is the fence, the heartbeat and the
duplicate filter. On failure the transaction returns the current record: if that is the value being
written, an earlier attempt was applied. An election is the same transaction with no other writes.

The standby's timeout restarts when etcd's Raft term changes, and counts at most 150 ms between
two polls, so an outage of etcd or the standby's own pause is not blamed on the leader.

Since duplicates are harmless, the client hedges instead of timing out: every 150 ms the next member
gets a copy, and earlier attempts stay open for up to 3 s. The prototype's fixed 250 ms timeout
would never see a response from a member whose disk sync takes longer.

etcd's timers are 30/300 ms. The prototype's longest commit gap across a leader fault was 2.5 s at
100/1000, 1.08 s at 50/500 and 0.58 s at 30/300. Only the last leaves room for a split vote
within 1.5 s.

## Results

`benchmarks/token_log.py` at full load with 47,000 stored sessions, three runs each:

| Event | Time |
|---|---|
| Election after the leader's last write | 1.05 to 1.06 s |
| Longest commit, etcd leader paused | 0.47 to 0.67 s |
| Longest commit, etcd leader killed | 0.36 to 0.59 s |

## Mistakes

- The commit loop first waited for a read when an entry named a session that it had not seen. Reads
  use the last committed revision, so a coordinator that slept through a compaction would retry
  forever and never learn that it was deposed. The read now runs in its own task.
- `get_leader_name` once named a paused, deposed etcd leader: the status poll had waited for that
  member across the election. Statuses from an older Raft term are now ignored.

## The timeout went from 1 s to 0.7 s

On separate virtual machines, partitioning the active coordinator stalled 200 short sessions for 1.84
to 2.02 s, and 200 long ones for 2.34 s, against a target of 2 s. The timeout was the largest part.
0.7 s is still seven heartbeats, and more than four times the delay after which a commit tries
another member.
