# Retention without wall clocks

## Problem

An index record held the Unix time of its last write, and the leader compared it with its own clock.
Fault tests of release 0.1.0 lost sessions in both directions. With the active coordinator two hours
behind, its successor expired a session that was 25 s old. A clock three hours ahead for 20 s erased 230
of 500 finished sessions. Separately, only a cluster's own leader expired its sessions, so a change of
`cluster-name` kept the old prompts forever.

## The clock

Only the last option was built; the others were rejected by reasoning.

| Option | Assessment |
|---|---|
| Refuse to expire while the clocks disagree | Two coordinators cannot tell which is right, and one NTP server steps all clocks together |
| etcd leases | Specific to etcd. A lease deletes without the fence, and knows no chunk references |
| Restart every session's age at a takeover | Needs no new format, but nothing expires if terms are shorter than the retention |
| A log time in the leader record | Every transaction rewrites that record anyway, so it costs 9 bytes and no request |

Each transaction adds the monotonic time since the previous one, at most 1 s. An election adds the time
for which the candidate saw no change. Both are lower bounds of real time, so expiry is never early. The
cost is that outages do not count: a cluster that was off for a week keeps its sessions for the rest of
their retention. No client could resume in that week, and only a wall clock could measure it.

A version 1 record's Unix time may itself be wrong, so it is read as log time 0, the upgrade. Such a
session lives for at most twice the retention. The checksum now covers the version byte; otherwise a
damaged 2 that reads as 1 would reset a session's write time and expire it early.

The seeded test (`tests/tokenlog/test_retention.py`) has terms of about 1 s. It first timed out for a
reason that I had not expected: each term scanned the index from bucket 0 and ended before the last
buckets, whose sessions never expired. The scan now has a random order. Chunks still need one complete
scan, because any session may refer to any chunk.

## Orphaned clusters

| Option | Assessment |
|---|---|
| Delete other names' keys at startup | Destroys live clusters that share the etcd |
| Delete a whole cluster after a silence of its retention | Keeps sessions for up to twice the retention, and the timer restarts with the observer |
| Become the orphan's leader and run an ordinary `TokenLog` | Chosen. It reuses fencing, checkpoints and expiry, and its progress is stored as log time |

The leader record holds the cluster's retention, and a flag that makes a returning coordinator replace the
collector without the takeover timeout. A cluster whose coordinators are all stopped cannot be told from a
renamed one, so its sessions do age while another cluster shares the etcd.

Version 1 does not store the retention, and a 0.1.0 coordinator exits on a version 2 leader record. A
collector therefore leaves such a log untouched for 24 hours, or its own retention if that is longer.

etcd 3.4 visits every key of a range, even with a limit, so polling `/splitserve/` for names would load a
neighbouring cluster. An election registers its name under `/splitserve-clusters/`, and the full scan runs
once per process, for version 1 logs.

## Skew

Skew is a status field and a metric, not a degradation, because it no longer endangers a session. Only a
gateway hears both coordinators, so it compares their clocks with its own.
