# KV block rules in the worker

**Problem.** Blocks are reused, and steps, copies and KV arrive late, twice or out of order. The
worker must never compute from another use of a block, and it checks about 380 chain links for each
4 ms step.

## Checking chains

| Option | Outcome |
|---|---|
| Walk the parent links for every segment | Kept as the slow path: it also names every failed block |
| Cache "chain is valid", and invalidate on any reset of a full block | Not built: a full prefix cache evicts blocks about as often as a session steps |
| Walk in Numba | Not built: the core and its simulator would depend on the compiler |
| Cache the ancestors and their generations; compare with the generations of full blocks | Chosen |

Headers are immutable, so the cached list needs no invalidation, and each step still checks every
ancestor. Checking 12 rows on 30-block chains and building the batch took a median of 190 to 230 µs
in a running worker (rough, busy host).

## Cases that the basic rules missed

These came from reasoning about the rules, not from failures. Each has a test.

- **A device can refuse a step after the check.** New headers are therefore installed at commit.
  Until then, a block that is being reset is hidden from reads.
- **A fenced step may already have run.** It has overwritten the blocks that it was to reset, so
  those are dropped instead of keeping their old valid length.
- **All shards use the same blocks and generations.** A worker with an outdated configuration could
  fetch well-formed KV from a peer that has moved to another shard. Each payload now carries a hash
  of the pool handle, which costs 9 bytes a message.
- **One step can reset a block that another of its segments reads.** The check applies all headers
  of the step first.
- **A new coordinator may drop thousands of blocks,** up to 400 MB on `roverlake`. Invalidation is
  immediate; zeroing runs in 1 MiB batches and skips positions that have become valid again.

`CopyBlocks` still copies on the event loop, so a very large message can delay a poll.

Disk checkpoints can use `KvCache.read_payload` and `write_payload`, which carry headers and apply
the same rules as a peer's KV.
