# History checker

## Problem

A load run has to decide whether the promises held from what clients can observe, without
trusting the cluster under test and without causing stalls itself.

## Decisions

None of the alternatives was built.

- **Record first, check later.** Running the reference during the load would compete with the
  cluster for cores. A file can also be checked again after the checker changes.
- **A separate HTTP client.** `splitserve.client` resumes transparently, which would hide the
  broken connections that the checker has to judge.
- **The fault list decides whether redundancy was exceeded.** If `/status` decided, a cluster could
  excuse any stall by reporting `unavailable`. The status is used only for external faults.
- **Read the stored position before each resume.** Generation is deterministic, so a cluster that
  lost committed tokens would regenerate them and pass the token comparison.
- **Draw the action and role, then wait for an eligible node.** Drawing among the eligible faults
  would make the sequence depend on timing, and favour the roles that recover fastest.

## Wrong guess

The first run on a real cluster (`demo` profile, 16 sessions, 31 faults with up to four at once,
28,597 tokens) reported P4 violations, one per gateway: `eviction_count` had risen with the epoch
unchanged. The check assumed that both change together. The coordinator fences a worker at once,
because failover must not wait for etcd, and reports the epoch once it is committed; the next
sample, 0.25 s later, had it. The check now requires the new epoch within 10 s, and the same
history passes.

## Driver pauses

Against a mock server at 200 sessions and 4,600 tokens/s, the driver used about 0.3 of a core.
Keeping each client's context in an `array` instead of a list cut the longest garbage collection
under load from 5.9 to 2.2 ms of CPU time (one run each). The longest event-loop lag was 75 ms, on
a host with a load average of up to 90 on 32 cores. All of these figures are rough.

Against a mock at 400 sessions and 10,000 tokens/s, one process took 53 µs of CPU time per token (busy
host). 50,000 tokens/s therefore need about three cores, so the load is divided among processes and the
client stays on aiohttp. Removing its read timeout saved only 5 µs, so that stays too.

## Time of the token check

Checking the 7 million tokens of a 30-minute run took 10 minutes, because the reference generated each
answer one row at a time. Prefixes were already reused within a client.

| 512 tokens at position 7,000 of `roverlake` | CPU time, alternating on a busy host |
|---|--:|
| Generated one at a time | 766, 787, 842 ms |
| Predicted in batches of 256 | 249, 235, 193 ms |

The check now feeds the received tokens back in batches, and samples every row (teacher forcing). By
induction, all predictions match exactly if the answer equals the generated one. This relies on kernels
whose results do not depend on batching, which the cluster needs anyway. A defect in that property would
show as a mismatch, because the cluster decodes one row per session.

## Comparing settings on one preload

Resuming a cluster restores its preloaded contexts from KV checkpoints, so `benchmarks.compare_settings`
preloads once. Two things would have biased it:

- With one seed, a later variant would find whole conversations in the prefix cache. With different
  seeds, the loads would differ. Each variant instead adds its own offset to all new prompt tokens.
- After a variant with replication, both copies hold every context, and `replay` would recompute only the
  latest answers. It gets a new cluster and its own preload.

Rates used to include the ramp-up and the drain, when fewer sessions run and each is faster. They now
cover only the time at full load.
