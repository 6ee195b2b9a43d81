# The time of a coordinator takeover

This entry describes the rebuild that a cold start still needs. [A hot standby](hot-standby.md) has replaced it otherwise.

Figures are rough: a local `demo` cluster with 200 MB workers on a busy host, 200 sessions of about
7,500 tokens, and about 2,000 finished sessions in the KV cache. The host's load differed between the
rows, so they do not isolate any change.

## Problem

On separate machines, clients stalled for up to 2.2 s and once for 3 s, against a target of 2 s. If
the coordinator lost only its workers, they stalled for 5.3 s and two requests got 503.

## Results

| Version | Load average | Stall | Next turn's first token | Stall when cut from the workers |
|---|--:|---|---|---|
| Before | 80 | 3.8, 3.6, 2.4 s | Up to 9.1 s | 5.1 s |
| The changes below, except the last | 25 to 60 | 1.71, 1.76, 1.54 s | Up to 2.2 s | 2.26, 1.99 s |
| All | 25 | 1.28, 1.19, 1.25 s | Up to 1.65 s | 1.70, 1.74 s |

No request was refused. The parts of the last row:

| Part | Time |
|---|---|
| Election | 0.71 to 0.74 s |
| TLS connections and `Hello` | 0.06 to 0.08 s |
| Loading 200 sessions | Done 0.12 to 0.18 s after the election, so it is not on the critical path |
| The group's connections, twelve inventories and adoption | 0.17 to 0.18 s |
| Admitting 200 sessions, and one step | 0.16 to 0.24 s |
| Labelling the finished sessions' blocks | 1.1 to 1.2 s, in the background |

## Changes

- **A standby prefetches prompts.** They were nearly all the bytes that a new leader read. Chunks are
  addressed by content, so the cache needs no invalidation. A standby that follows the whole log was
  not built: it would be a second state machine, for a part that is not critical in one group.
- **A resubscription names the session's tag,** and gets no copy of its prompt back.
- **Labels load newest first, in pages.** A new turn used to wait for every retained session. It now
  starts once its own prefix is known.
- **Adoption orders the cache with one sort,** instead of walking the chain of every leaf.
- **One batch starts all sequences,** with one `CopyBlocks` per worker instead of 200.

The election timeout stays at 0.7 s. A shorter one would turn a stall of the event loop into a takeover.

## A coordinator without its workers

Gateways used to report only once the workers were down, after 2 s, and the standby then collected
evidence for 1.5 s. They now report after 0.4 s of silence from all copies of a shard, and 0.5 s of
evidence is enough, so the takeover precedes the first refusal. If one of the standby's own probes fails,
the workers are really down, and it waits 2.5 s after their return, which is longer than the active
coordinator's connection timeout. A partition that resets connections, instead of dropping packets,
is an outage at once. New requests therefore wait for the first 2 s of an outage, unlogged, and the
gateway repeats them to the next leader. The cost is that a real outage's first refusals come up to 2 s late.

## Ten groups

At 2,000 sessions, takeovers [on separate machines](scale-run.md) took 4.7 to 5.7 s. The benchmark had
missed the causes, because its stand-in groups needed no worker connections and no adoption. It now runs
real group processes, with 120 stand-in workers behind TLS: `python -m benchmarks.coordinator run`.

| Cause | Evidence | Change |
|---|---|---|
| 120 handshakes blocked the main process before anything else began | 0.56 s. This host's OpenSSL prefers P-384, at 4.4 ms each | A standby keeps its connections open |
| Each page of 256 sessions waited for etcd, on an event loop that the resumed sessions kept busy | 0.2 s per page | A standby follows the batch records, so interrupted answers load without a read, and before new turns |
| The replay read every batch record, and grouped the tokens by session every 32,768 rows | 0.1 to 0.17 s of CPU | Only missing records are read, and grouped once |
| The index scan competed with admission; a group process took 9,000 page faults | 2,200 faults afterwards; no separate time | The scan waits, and groups touch 24 MiB in advance |

| Version | Longest stall, s | Median, s | Slowest first token, s |
|---|---|---|---|
| Before | 2.89, 2.84, 2.86 | 2.43, 2.38, 2.44 | 3.1, 3.6, 4.1 |
| First attempt, alternating with those | 1.70, 3.13, 2.51, and one run without a result | 1.52, 2.15, 1.86 | 1.9, 3.4, 3.8 |
| Final, three takeovers in one run | 1.64, 1.71, 1.92 | 1.48, 1.61, 1.76 | 1.7, 2.5, 2.3 |

Each includes 0.73 s of election. The load average was 20 to 75, and in the run without a result the
coordinators got 5% of a core. **The changes have not been measured on separate machines.** A standby now uses
12% of a core instead of 8%, and each idle group process 24 MiB more.

The 3.13 s were a bug, which the new log lines showed: a fetch saw the standby's own leader record before
the election had returned, and discarded the cache.

The standby is still no second state machine. It caches immutable data, and the new leader lists the
batch records itself. Two options were rejected:

- **Forcing X25519** makes a handshake 1.2 ms, but overrides the host's cryptographic policy.
- **Block headers from one shard only** would shrink the inventories. On separate machines, these were
  complete 1.1 to 1.3 s after the election, against about 1 s on loopback, so the links were a small part.

## A frozen group process

The timeout fell from 3 to 1.5 s. With a three-group cluster and four busy loops on two cores, the longest
of 2,646 intervals between a group's statuses was 0.17 s, on a clock that omits the main process's own
pauses. Streams had resumed 3.1 s after a freeze there, and 1.5 s after a kill. A false alarm costs a
takeover, so the margin stays wide.

## Links between workers

An independent check of three groups on one host found that each takeover lost about 40 steps, and made healthy links
suspect. Workers closed a link whenever its peer's record changed or was missing. A new term changes every record's
epoch, and lists the members one by one, so the first steps met connections that were still in their handshakes.

A link now belongs to an address and an incarnation, and stays open for 5 s after its peer is no longer listed. Nothing
is sent to an unlisted peer, and receivers check every frame as before. Six takeovers then lost no step. At three groups,
the stalls fell from 1.90, 1.95 and 1.73 s to 1.23, 1.27 and 1.51 s, with 23 to 37% stolen time in both runs.
