# The cost of a journal commit, and a disk shared with workers

## Problem

A log node wrote about 100 kB for each commit of about 2 kB. On a disk shared with twelve workers, its syncs took
25 to 151 ms in bursts, and one stall of 309 ms coincided with them. Release 0.1.0 had shown neither. The floor is
one sync of one or two blocks, 4 to 8 kB, in a file whose size does not change.

Unless stated, the figures are single runs on a quiet 32-core virtual machine, whose ext4 has no journal and is
mounted with `discard`. The gain on a journaling file system is therefore reasoned, not measured.

## A redo log in front of the rows

An entry changes a few bytes in about 20 pages. A vote waited for all of them, and for checkpoints and WAL truncations.

| Option | Verdict |
|---|---|
| Smaller pages | They save little in a large log ([quorum-journal.md](quorum-journal.md)) |
| One database, with new rows in memory until a flush | Every read must merge two sources, and checkpoints still delay votes |
| A plain preallocated file | It would reach the floor, but needs its own framing and recovery, which SQLite has |
| **A second SQLite file for votes, and rows flushed by another thread** | Chosen. Unflushed rows are an open transaction, so reads are unchanged |

The redo log is erased by deleting a key from the rows' file, so it is never truncated or zeroed. The same key binds
the two files to each other and authenticates each record.

`roverlake` at full load on 16 cores, 17 s each:

| | Before | After |
|---|--:|--:|
| Written per node, with flushes and checkpoints, MB/s | 7.3 | 1.7 to 2.4 |
| A vote's sync, p50 / p99 / maximum, ms | 1.1 / 6.8 / 17.7 | 1.1 / 5.1 / 8.9 |
| A transaction at the leader, ms | 3.5 / 9.8 / 23.9 | 3.8 / 10.1 / 22.2 |
| Cores per node | 0.30 | 0.32 |

A vote itself writes less than 8 kB (`test_storage.py`). With three healthy nodes the latency is the same, because the
quorum already hid one node's pauses. The gain is for two nodes, and `test_node_faults.py` commits through a hung flush.

I expected less CPU time, and was wrong. In a loop without threads, sockets or a disk, the replica needs less than
1 ms per commit even under the profiler. A node spends 2 to 3 ms, presumably on wake-ups: two messages per commit and
75 reads a second each cross from the event loop to the replica's thread and back. Sending `Commit` only when no
`Accept` follows would remove some, but gives most takeovers a second round. I did not try it.

## What the workers do to the log's syncs

| Guess | Measurement |
|---|---|
| Punched holes are discards, which stall the device | Wrong. Writing zeros instead doubled the workers' writes, and a vote's sync went from 5.1 to 6.1 ms at p99 |
| The workers' syncs run together | Traces show nine of twelve in one burst: they end together, and then sleep equally long. The interval is now random. Its own gain was not measured |
| The disk tier, which 0.1.0 lacked, never syncs | Linux writes its files 30 s later in bulk. The tier now starts each file's write-back at once |

`python -m benchmarks.log_shared_disk journal` has twelve workers save 9 MB/s each. Times run from the append of a
token to its commit, so they include up to 10 ms of batching:

| Log | Tier's write-back | Duration | p50 / p99 / maximum, ms | Written per commit and node |
|---|---|--:|--:|--:|
| Redo log | Left to the kernel | 40 s | 9.2 / 78 / 155 | 37 kB |
| One database | At once | 20 s | 8.2 / 52 / 101 | 101 kB |
| **Redo log** | **At once** | 40 s | 8.5 / 43 / 81 | 35 kB |

## What the checks found

- An idle node flushed forever: each expiry of a segment started another. The erasure test found it.
- My fix for that let a blocking flush continue a segment that a restart would skip. The simulation found the lost votes.
- With five nodes, two that had lost the same write confirmed a wrong read. A read now needs a quorum, not two nodes.
- The simulation counted a damaged directory as good once its copy was installed, and could then damage a second one.
  As documented, a directory now stays bad until its node votes again.
- A review found that `--force-new-cluster` lost confirmed entries if its write failed. Closing the files flushed the
  storage with the new history's empty index, which deleted every redo record. It now writes the rows without a storage.
