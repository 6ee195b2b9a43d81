# Allocating KV blocks on demand

## Problem

A session reserved blocks up to `max_tokens`. Stock clients send none, so a one-line question reserved 8,192
tokens, and a pool of 16 contexts ran 16 chats.

## What a session counts for

The figures are for 512 blocks and short prompts. Only the chosen rule was run; the others are arithmetic.

| Rule | Chats | Outcome |
|---|--:|---|
| Its `max_tokens` | 16 | Never preempts. It remains as `--kv-headroom` with the context length |
| Its tokens, below a fixed share of the pool | 460 at 90% | It queues the last tenth of a workload that fits exactly, such as 170 full contexts on a ring that is sized for them. With short chats, it admits far more than can grow |
| Its tokens and 512 more | 170 | Too few |
| Its tokens and 256 more, at most `max_tokens` (chosen) | 256 | `benchmarks.default_chats` ran 200 of 200 |

The watermark is thus one free block for each session that can still grow. A session never counts for more than
it did before, so a workload that fitted is neither queued nor preempted.

## Whom to preempt

| Rule | Outcome |
|---|---|
| The session that needs the block | Not built. A long answer could be preempted without end |
| The newest session | Not built. One key's 200 long answers would pause the only chat of another key |
| The newest of the key with the most blocks | A key with one long session loses to any number of keys with short ones, again after each resumption |
| The same, except the oldest session (chosen) | Every session becomes the oldest in the end |

A preempted session returns to the coordinator's queue by the path of a declined one. So it needs no new state in
the scheduler, survives a takeover, and may continue in another group.

## Telling a request that it is queued

A new `status` value would break clients that match the documented ones, so it is `paused` with its own reason.

## A wrong first measurement

The benchmark first counted the chats with a token when the earliest had 300, and found 149. None was queued: the
others were admitted and still in prefill, which gets only four rows of a step that is full of decoding rows.
The benchmark now waits until every chat has a token or a reason.
