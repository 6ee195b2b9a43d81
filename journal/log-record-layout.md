# Token log layout

Figures are rough: three etcd 3.4.16 members with TLS on loopback, on a busy 32-core host.

## Problem

Full load is 5,500 tokens/s and 13 sessions/s with 8,000-token prompts. An hour is 47,000 sessions,
or 1.5 GB of int32 prompts. etcd allows 128 operations per transaction, and a takeover has about
1 s to read what it needs.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Tokens | One batch record per transaction, moved into per-session segments every 5 s | A put per session and batch: p50 14.1 ms against 3.5 ms in a prototype, and over the operation limit |
| Prompts | Chunks of 1,024 tokens, named by a hash keyed per tenant, without all-zero byte planes | Whole prompts: 1.5 GB before page overhead |
| Chunk references | Counted in memory, rebuilt by a background scan after an election | A key per reference (not built): doubles the operations per session, and etcd 3.4 visits all references of a popular chunk to find one |
| Maintenance | A fixed share of each commit | Separate transactions (not built): they would race with commits for the leader record |
| Reads | Serializable, at the last committed revision | Linearizable: etcd issue 20418 reports stale results after a process pause |
| Compaction | etcd's periodic compaction, on log nodes only | By the coordinator: it would remove other applications' history from a shared etcd |

The minimum interval between commits trades latency for event-loop time. Three alternating runs of
5 s each; the load generator alone takes about 9% of a core:

| Interval | Commit p50 | Commit p99 | CPU |
|---|---|---|---|
| None | 5.0 to 5.8 ms | 12 to 28 ms | 32 to 33% |
| **10 ms** | 10.2 to 10.5 ms | 16 to 18 ms | 22% |
| 20 ms | 15.9 to 16.7 ms | 27 to 28 ms | 15 to 18% |

An earlier comparison at a load average of 77 was unusable: p50 ranged from 7 to 600 ms.

## Results

`benchmarks/token_log.py`: a vocabulary of 128,256, and four turns per conversation on average.

| With 47,000 sessions | |
|---|---|
| Database | 739 MB |
| Growth of the writing process | 66 MB |
| Replay and 200 sessions by id, after an election | 0.25 to 0.40 s (six runs) |
| 1,000 sessions by tag | 0.87 to 0.99 s (six runs) |
| Background scan | About 2.5 s of CPU |

With 8,000 sessions the loads took as long, so they do not depend on the log's size; the worst run,
on an overloaded host, took 0.53 s and 1.54 s. With a retention of 20 s at over ten times the
session rate, the database was 106, 141, 141 and 160 MB after each 6,000 sessions; the last
quarter was also written fastest.

## Mistakes

- Cleanup first had limits of 4 sessions and 24 chunks per transaction, below what a saturated
  transaction opens. In the run above, bytes in use rose 96, 130, 139, 169 MB. Cleanup now has a
  larger share of operations than entries have: 106, 120, 121, 138 MB.
- The first run showed event-loop delays of 130 ms after takeovers. The benchmark holds both terms
  in one process, and a full collection that frees the old one takes about 70 ms. With that moved
  out of the measurement, and the scan yielding every 32 records, the maxima were 5 and 14 ms. The
  two changes were not measured separately. A full collection with only the live catalog still
  took 57 ms on the overloaded host.
