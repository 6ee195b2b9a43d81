# Streams that survive failovers and resumes

## Problem

A stream must continue through a coordinator failover, and on another gateway after a disconnect,
with no token or character duplicated or lost. The coordinator knows only token ids, but a
character or a stop string can span tokens.

## Decisions

These were chosen by reasoning and are held by `tests/gateway`; the alternatives were not built.

**A cursor over the session's tokens, not a queue per stream.** A bounded queue must block the
coordinator's connection or drop a slow client. A list of token ids is already bounded by the
context length, so the gateway appends to it and formats a chunk only when the socket accepts one.
Snapshots and updates go through one merge: an overlap must match, and a gap causes a new
subscription. A failover needs no other code.

**Decode from position 0 on every resume.** The alternative is to store decoder state in the log,
which adds a write per token and a format. With replay, the text and the position of a stop string
are functions of the log. The log may hold a few tokens beyond a stop string, and `FinishSession`
may be lost with its gateway; every reader still finds the same end.

**The final chunk has no tokens.** If held-back text were attached to the last token's chunk when
the finish arrived with that token, and sent alone otherwise, a resume at the last position could
not know whether the client had it.

**A new channel for each attempt.** A late reply to an earlier attempt then matches nothing. After
the first snapshot, attempts use `GetSession`, because `OpenSession` would recreate a deleted
session.

**Silence is summed over ticks, each capped at 0.2 s.** Comparing timestamps would make a gateway
that wakes from its own pause declare a healthy coordinator silent.

## Wrong guesses

- The first version assumed that the coordinator refuses every request after 5 s without a log
  quorum. It holds subscriptions instead, which is right for open streams but left a resuming
  client without response headers. The gateway now answers that client with a 503 itself.
- The blocking client relied on asyncio to close an abandoned async generator. Python takes the
  finalizer from the thread that first calls `anext`, which was the caller's, so the socket stayed
  open and the session kept generating. `anext` now runs on the client's own loop.
