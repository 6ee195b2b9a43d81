# The token log on two stores

## Problem

A fault of etcd's leader stalled every stream for 0.5 to 0.8 s, and an idle cluster wrote about 100 GB a
day, because each heartbeat was a transaction. The log's code also spoke etcd's JSON everywhere, so no other
store could be tried.

## Comparison

`python -m benchmarks.token_log VARIANT --hours 0.02 --run-count 1`. **These are single runs on a loaded
machine** (32 cores, load average 12 to 20), and the two etcd runs were concurrent. They show the order of
magnitude only. Times run from the append of a token to its commit, as p50 / maximum in ms.

| | etcd | etcd tuned | Journal |
|---|--:|--:|--:|
| Full load, no fault | 16 / 528 | 15 / 542 | 10 / 93 |
| Leading node paused | 14 / 669 | 14 / 190 | 10 / 22 |
| Leading node at a tenth of its speed | 187 / 412 | 116 / 314 | 11 / 27 |
| Leading node unable to write | 17 / 394 | 58 / 320 | 11 / 27 |
| Leading node killed | 22 / 814 | 17 / 230 | 12 / 38 |
| Rejoin of that node | 3.8 s | 3.6 s | 0.9 s |
| Size of 941 sessions | 18 MB | 18 MB | 29 MB |

The tuned etcd has the lowest election timeout that a log node accepts (100 ms, with 10 ms heartbeats), a
hedge after 30 ms and a retry after 10 ms. It still exceeds 200 ms for three of the four faults, and
does little for a slow leader, which keeps its heartbeats going. The journal is therefore the default.

The size row suggested that the journal needs more space, but it includes the last 15 s of transactions.
After a migration, 10,003 sessions took 154 MB, against 163 MB in etcd.

With 23,504 sessions (388 MB) instead of 941, a takeover on the journal loaded 200 sessions in 0.19 and
0.30 s instead of 0.25 and 0.30 s. The run with 24 hours of sessions is `--hours 24`; by extrapolation it needs
19 GB per node.

With an idle leader and an empty log, three journal nodes used 3.8% of a core and wrote 0.74 GB a day
(over 20 s). etcd used 24% and wrote 83 GB a day, and the tuned one 39% and 84 GB (over 5 s). With 367 MB,
20 to 40 s after the load, the journal still used 16% and wrote at 24 GB a day. Its scrubbing and erasure
run in that window, but their shares were not measured. On a small `demo` log the writes ended: in successive
20 s after a load, the three nodes wrote at 56, 3.3, 1.4, 0.9, 0.9 and 1.4 GB a day.

## 24 hours of retention

Writing a day's 485 million tokens through the log takes too long, so `benchmarks.log_history` imports the records
that they leave: 1.13 million sessions in 17 GB. [docs/performance.md](../docs/performance.md#the-token-log) has the
comparison. With all files in memory, an election and the load of 200 sessions took 0.51 and 0.20 s, against 0.40 and
0.30 s with 941 sessions. etcd was not run at that size.

A first run with 619,000 sessions paused the leader for up to 354 ms, more as its catalog grew. The garbage collector
scans every key of a `Counter`, but skips a plain dictionary of bytes. With plain ones, a full collection of a day's
catalog takes 136 instead of 718 ms; the expiry heap is still scanned. The benchmark also lacked the coordinator's
collection threshold. With both changes, the longest pause was 61 ms.

Each new leader still indexes every session, which took 122 s and about 0.6 cores on each log node. A standby that kept
the catalog current would avoid that.

## Decisions

**Fencing belongs to the store.** The leader record used to be both the fence and the log's metadata. On
etcd, a term key and a heartbeat key now do the fencing. Two keys let a candidate replace a live leader with
a comparison that heartbeats do not invalidate, so the orphan collector lost its special, slow heartbeat.
They also allow a resignation, after which a standby needs no timeout. An election has one more transaction.

A wrong guess: after a failed comparison, the first version always made a read that two members confirm.
After the loss of a quorum, that read waited 3 s for a restarting member, and the standby deposed the
healthy leader. A response that holds the writer's own heartbeat now suffices.

**An idle log confirms its term instead of committing.** Log time still has to reach the disk, or takeovers
would keep sessions from expiring. It is stored every 30 s, or every 2% of a short retention: 120
transactions an hour instead of 36,000.

**Tokens overtake openings and deletions.** A transaction holds about six new 8,000-token prompts, so 200
of them took over 30 transactions, and every stream waited. There were three options:

| Option | Verdict |
|---|---|
| Larger transactions | etcd's default limits forbid them, and a large transaction delays the next one |
| Hold openings back in the commit queue | It cannot know which chunks are stored already, so it must budget for the worst case: about half the openings per commit for resent histories |
| **A second queue in the writer** | Chosen. A commit reports its entry count and the sessions that still wait. The commit queue defers only those sessions' deliveries |

With 199 openings or deletions queued, each token of a running session is now in the next transaction
(`tests/tokenlog/test_writer.py`).

**Coordinators detect the store.** `--etcd` names log nodes in every command line of 0.1.0, and a user's own
etcd too, so no flag could tell them apart. A coordinator probes for the journal first.
