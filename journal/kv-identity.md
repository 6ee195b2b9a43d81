# The identity of KV

## Problem

A new coordinator adopted blocks by their tag, which is a counter seeded by the term. After
`--force-new-cluster` from a directory that had missed a takeover, the term repeated, and so did the
tags. When we reproduced that, 4 of 4 answers were wrong, and one key's answer contained another key's prompt.

A review found three related faults. A takeover forgot that KV had been invalidated. `verify` repeated a
dispute of two against one without end. A drop reset a block to generation 0, so a late frame restored it.

## Options

| Option | Result |
|---|---|
| Delete the workers' KV in the runbook | Not built: it depends on the operator, and on every worker being up |
| A new cluster id at `--force-new-cluster` | Not built: it misses a restore of all directories, and a user's own etcd |
| A hash of the block's tokens | Not built: a header is immutable, and exists before the generated tokens do |
| A digest of the inputs: model, tenant, prompt and sampling record | Chosen. Tokens are a pure function of these. It also covers the digests of the block's ancestors, which may belong to other sessions. It adds 18 bytes to an encoded header, and nothing to a decode step |
| The digest in every segment and KV range | Not built: it would nearly double their size on the token path |

Workers still compare only (block, generation), so three measures keep that pair unique. A group starts
its generations at a random 39-bit offset, and skips any that a worker reports. It adopts no generation that
has two headers. If a late worker reports a generation in use under another header, the group recomputes all
KV. Only frames in transit from the lost history depend on the random offset alone.

Live workers and gateways refused the lower term of a rolled-back log until they restarted. They now report
their epoch, and the coordinator resigns and asks for a higher one at its next election. That is also the
right reaction for a deposed coordinator, so the two cases need not be told apart. `Hello` has the election's
nonce, because a repeated term would otherwise be accepted and its configurations ignored.

## Results

`tests/simulation/rollback.py`, seeds 0 to 149, with one or two rollbacks each:

| Variant | Failed seeds |
|---|--:|
| Without content digests | 12 |
| With digests, and every offset 0 | 0 |
| With digests and random offsets | 0 |

## Invalidated and deleted KV

A defect sets the group's minimum generation to its next one. The value is committed with the conviction,
and limits adoption. It also covers a defect that is reported before adoption, which invalidated nothing.

`verify` does not vote at the first dispute: a copy that has fetched another's damaged KV would make a wrong
majority. It votes after the recomputation, and counts workers, not routes.

A drop leaves a tombstone, and goes to all workers, since the KV may not have reached them yet.

## Failures and wrong guesses

- Permanent tombstones cannot work. A new term may adopt a block from the one worker that missed the drop,
  and the others would then reject every step. Likewise, dropping a higher generation of a lost history
  must leave no tombstone.
- The first version cleared the tombstones when all join epochs rose. Join epochs then became durable, and
  seed 37 ended in exactly that outage. Tombstones now stop applying to the frames of a new term only.
- The first diagnosis of seed 37 was one generation on two block indexes. That case was unhandled too, but
  it was not the cause.
- In 120 random seeds with offset 0, removing the check of late headers gave no wrong token, so that case
  has a scripted schedule. Its negative control broke four times as schedules shifted, so the control now
  constructs the conflict: every worker restores a checkpoint with the indices and generations of a cached
  prefix, but with other digests and KV. Each seed must yield a wrong token without the check, and none with it.

## Limits

A minimum generation is lost if the log is rolled back past it. It is also lost if the coordinator dies
before the commit and the defective worker restarts before the next term reaches it.
