# Disk errors on a worker

## Problem

One failed write turned KV checkpoints off until the next pool or restart, and only the worker's log said so. The
weight cache had the same fault: a blob whose write failed was never written again, and a spare reported blobs as
staged that it had discarded. The cost appeared only at the next failure, as a recomputation or a download.

## Checkpoints

| Option | Result |
|---|---|
| Keep the file and retry the write | Rejected. After an I/O error, erasure may fail too, and a log node may need the space |
| Delete the file and retry with a backoff | Not enough. A disk that is too small would be filled and emptied every 8 s |
| The same, but write only once all full blocks fit | Chosen |

The problem is cleared after a complete, synced pass, so the status does not flap with each retry. These options
were compared by reasoning, not measured.

## Weights

A loaded blob is still in its buffer, so the worker verifies it there and writes it again, with no download. The
first design had a spare download failed blobs again by itself. That cannot work, because the coordinator serves a
blob only while its `LoadBlob` is open. So a spare keeps that request open and retries from memory. It holds no
load slot meanwhile, and can still take a shard. No scheduler polls a spare, so its problem is only in its log.

## Compiled kernels

Numba's cache was the only node file without a checksum. An independent check flipped one bit in it 24 times. Eight
times the worker crashed at every start, and 16 times it ran the damaged code. The self-test would catch some wrong
kernels, but the cache also holds the block rules, which it does not exercise.

Each entry now has a BLAKE3 checksum beside it, and is deleted if that is missing or wrong. This also covers files
that a power loss truncated, since Numba does not sync them. Subclassing Numba's cache would avoid a second read,
but depends on private attributes of its dispatchers.

A deleted entry must be compiled again, which is the suspected cause of the workers that took 19 to 34 s to start
[after a power loss](separate-machine-check.md). Since 178c23a, a new entry's files, its checksum and their directory are
flushed. Neither the cause nor the effect was measured.
