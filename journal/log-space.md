# A full token log

## Problem

At its quota, etcd raises the NOSPACE alarm, which outlasts restarts and rejects every transaction that
has a put. Deletion, expiry and elections all replace the leader record, so nothing could free space. With
a quota of 16 MiB, release 0.1.0 accepted 542 and 549 prompts of 8,000 tokens from one key in two runs, and
then reported `the token log has no quorum`. The same load is now refused after 287 prompts; a deletion and
a short request then succeed, and the state stays `healthy`.

## Admission

Each session is admitted against the larger of two figures. etcd's `dbSizeInUse` includes other clusters'
data, but is polled twice a second. The ledger's estimate is immediate, and has a figure for each tenant.
The alternatives below were rejected by reasoning, not measured.

| Decision | Alternative | Reason |
|---|---|---|
| Reserve `max_tokens` until the answer ends | A fixed margin | With 20 alternatives a token takes 164 more bytes, so short prompts could outgrow any margin |
| Keep the reservation without a client | Release it at a disconnection | A resume must never be refused |
| A tenant may use three times the free space | A fixed share | A half wastes space with one key, and two keys fill the log. Here successive keys get 75%, 19%, 5% and so on |
| Read the quota from etcd's `/metrics` | An option | An option can disagree with etcd |
| Sizes and tenant in the index record | Read the headers after a takeover | The index scan runs anyway |

Log nodes have a quota of 10 GiB instead of 8, so that 80% of it is the former size, and a log that 0.1.0
filled is writable after the upgrade.

The measurement must not exceed the estimate by much, since it arrives up to 1.5 s after a burst was admitted.
A journal node at first reported all used pages, which include its last 15 s of entries, so new prompts counted
twice. With a quota of 8 MiB, one key's 4.1 MB then made the log refuse every key. A node now reports only its rows.

## The alarm

Every coordinator, elected or not, compacts, defragments and clears the alarm. My first version compacted
to the revision in the alarm response's header. Its test passed, in 6 to 26 s, because defragmentation
freed a few pages or automatic compaction did the work. It now takes the revision from the members'
status, and the test disables automatic compaction and checks the file's size.

I expected defragmentation to free enough of a log that 0.1.0 had filled. It did not: 16,777,216 of
16,777,216 bytes were in use, and the alarm returned each time. In that state etcd 3.4.16 accepts no
transaction that could fence a deletion.

| Option | Reason for rejection |
|---|---|
| Unfenced `kv/deleterange` | A delayed request of a deposed leader could delete a chunk that its successor uses |
| A ballast key, deleted at the alarm | A log of 0.1.0 has none, and another application that filled the store would take the space |

So live data at the quota needs a larger quota, and the status says so. With the admission limit, that
takes a user's own etcd which 0.1.0 or another application filled, or whose quota was lowered.
