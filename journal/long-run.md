# The 30-minute run

## The first attempt was stopped

After 11 minutes and 97 faults it had 36 violations. Those listed were connection timeouts in the first
seconds of the load. Another cluster and a token check were then using the same machine. Tokens from both
gateways reached the driver in batches half a second apart, so the driver's own event loop was starved,
and a connection needs several iterations of it. The simulation had meanwhile found two coordinator
bugs, so the run was repeated on the fixed code, with the same seed and limits, and with other jobs kept
off its cores.

## The second attempt, at 2dbb0d8

It had no violation in 244 faults and 5.8 million tokens, at a median of 15.3 tokens/s. Memory did not level
off in two roles.

**The coordinator** grew in steps of 19 MiB, to 454 MiB, whenever a worker loaded weights. That is the
size of a blob. The C allocator keeps a freed buffer in each thread's arena, and blobs were read on the
default pool of up to 32 threads. Reading one shard eight times in a test process:

| Reader threads | Resident MiB after each pass |
|---|---|
| The default pool | 250, 308, 365, 383, 383, 383, 384, 384 |
| Four | 97 each time |

**The log nodes** grow until sessions expire, and the default retention is twice the length of the run.
Showing their plateau at full load needs a shorter `--retention` or a run of over an hour.

## The third run, at 352ebd6

The same seed, with four reader threads and `--retention 300`, had no violation, and memory levelled off.
[docs/performance.md](../docs/performance.md) has the figures. The worst stall for a fault of the active
coordinator fell from 2.2 to 1.45 s.

The faults restart most processes several times, so each trend covers only the last third of a node's
longest-lived process. That would hide a slow leak; a run without faults is the better evidence for one.
