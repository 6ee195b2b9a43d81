# The time of a coordinator takeover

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
  not built: it would be a second state machine, for a part that is no longer critical.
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
still causes refusals until the takeover.
