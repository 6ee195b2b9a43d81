# Parent links instead of block tables, and session tags instead of hashes

## Problem

Each row of a step must tell six workers where its sequence's KV is, in a way that cannot go stale
unnoticed. After a takeover, a new coordinator must learn whose tokens each block holds.

A row's activation is 640 B in the `roverlake` profile, and the links are the first resource to
saturate, so per-row metadata is a direct tax on the token rate.

## Options for naming KV

These are computed from the message formats. Only the chosen one was built.

| Option | Bytes per decode row at 8,000 tokens | Weakness |
|---|--:|---|
| Whole block table, 32 × (index, generation) | about 400 | 60% more link time on every hop |
| Tables kept on workers, rows name a version | about 12 | Workers learn about sequences. Standbys need every update, and a missed one needs a repair path |
| **Immutable parent link in each block's header** | about 18, and 35 more once per block | The worker walks 32 links per row |

With parent links there is no update to miss: the header travels with the block's KV, whichever way
the KV arrives. The walk is the generation check that the worker owes anyway. The blocks form a tree,
and that tree is also the prefix cache.

## Options for the content tag

The first plan was a hash chain over tokens, as in vLLM. It fails for the last block of a running
sequence. Steps run ahead of the log, so after a crash that block's hash covers a token or two that
the new coordinator does not know, and it cannot verify the block. It would recompute half a block
per session: 200 × 128 rows, over 2 s at the links' 11,500 rows/s.

The tag is instead the **tag of the session that allocated the block**. A session's tokens are
deterministic, so any valid prefix of the block is that session's KV, however far ahead of the log.
Ancestors hold the same session's earlier tokens by construction. Nothing is hashed, so nothing can
collide, and prefix matching compares the tokens themselves.

The cost: a block generation has one owner, so a follow-up turn always copies the partial last block,
even where it could have appended in place. The copy is local to each worker and crosses no link.

## Lazy takeover

A session generates only while a gateway subscribes to it, and gateways resubscribe after a takeover.
So the log needs no list of open sessions, and abandoned sessions do not lengthen a takeover. A
resumed session is admitted like a new one, through the prefix cache, with no second code path.
