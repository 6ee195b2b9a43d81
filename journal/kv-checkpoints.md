# KV checkpoints

**Problem.** A rebooted `roverlake` worker lacks about 360 MB of KV. Fetching it takes over a minute
on an idle 40 Mbit/s link, and without a replica every token is recomputed.

Figures are rough: single runs at low priority on a busy host.

## Design

The alternatives in this table were rejected by reasoning, and not built.

| Choice | Alternative | Why not |
|---|---|---|
| Only full blocks | Tail blocks too | Each would be rewritten every second, to save at most 255 tokens a session |
| One sparse file with a slot per block | A file per block | One sync per block instead of one per second |
| The same | An append-only log | Bounding it and erasing a session both need compaction |
| Checksums of the entry and of the data | Sync the data, then write the entry | Two syncs, and no protection against later damage |
| Erase by punching a hole | Write zeros | It doubles the writes of a full pool. It remains the fallback |
| Copy on the event loop, 256 KiB at a time | Copy on the disk thread | The copy holds the GIL in either case, and would race with block reuse |
| A set of changed blocks | A queue of copies | A slow disk would grow the queue without bound |

Chunks matter for real models: reading one 15 MB block at once held the GIL for 14 ms, and 229 kB of
it for 0.06 ms.

A restored block takes the path of a peer's KV, so the generation rules apply unchanged. One rule is
new: a drop resets a block to generation 0, which any stored generation would exceed, so the worker
remembers drops until the restore ends.

After a disk error the file is deleted, because dropped blocks would otherwise stay in it.

## Measurements

`python -m benchmarks.worker_background --profile NAME`, with 400 MB of KV outside the page cache.
CPU includes the 11 to 12% that the benchmark's polls cost an empty worker.

| Block size | Restore, read then write | Restore, overlapped | Poll p99: empty worker | Restoring | Receiving and writing blocks |
|---|--:|--:|--:|--:|--:|
| 57 kB | 2.3 s | 2.6 s | 1.9 ms | 2.8 ms | 2.6 ms, CPU 18% |
| 573 kB | 1.9 s | 1.8 s | 3.2 ms | 6.2 ms | 3.9 ms, CPU 31% |
| 15 MB | 1.6 s | 0.5 s | 1.9 ms | 3.1 ms | 3.1 ms, CPU 56% |

Alone, reading and verifying the 57 kB blocks took 1.1 s, and writing them to the pool 0.4 s. The host
was busier in the overlapped runs (an empty worker's median poll rose from 0.6 to 0.9 ms), so
overlapping shows a gain only for large blocks.

The benchmark first filled blocks with `CopyBlocks`, and polls took up to 423 ms with 45 copies of
15 MB a second. **Open:** `CopyBlocks` still copies a whole block in one piece on the event loop.
