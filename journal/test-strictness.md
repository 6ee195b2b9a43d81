# Are the tests of 0.1.0 still as strict?

## The problem

The restructuring and the features after 8f45e9d changed most test files. A passing suite proves little if its checks
were loosened on the way, and the diff is too large to read.

## Method

A script parsed both trees, and matched tests, helpers and constants by name. It compared them line by line with
lower-case identifiers masked, so that a rename drops out and a changed number, string or operator remains. A model that
had written none of the changes read the remainder.

| Test functions of 8f45e9d | Count |
|---|--:|
| Identical | 503 |
| Only identifiers or set-up lines without numbers differ, or assertions were added | 36 |
| Read, because more differs | 103 |
| Read, because the name is gone | 18 |

## Restored

| Check | How it had been loosened |
|---|---|
| A popular document is computed once in each group | It allowed 45 repeated rows. The system was wrong: see [shared-prefix-waiters.md](shared-prefix-waiters.md) |
| `verify` withholds wrong tokens | Seeds 37 and 39 were dropped when a search for the rare state was added. Both run again, beside that search |
| A restarted worker has exactly its full blocks | The partial block was exempt, because an idle one is now stored after 2 s. The test disables that write instead |
| A report lists a chain's headers | It compared sets, which hides a duplicate. It now compares the list, in block order |
| A deposed leader cannot commit | The error's text was no longer checked |
| A follow-up loads its conversation (newer than 0.1.0) | With the partial last block, one test accepted either of two counts, and another lost its check of `cached_tokens`. Both are exact again |

## Replaced by a check that is as strict

| Check | Now |
|---|---|
| A full queue answers all 306 requests within 0.04 s | Every refusal arrives by then, and each request is refused, queued or running. The accepted ones need 0.12 s, because the simulation now has the production writer's limit on a transaction |
| Random faults last up to 6 s | Down timeout + eviction timeout + 3 s, which is 6 s with the same settings |
| No block is leaked | Exact apart from probes and saves, which did not exist, and exact again within 5 s |
| Without a quorum, no log node counts as healthy | Exactly the failed nodes are reported unreachable. The test waits for that report |
| An orphaned block's generation is reset | The block is returned as an orphan, and the shadow's test checks the reset |
| Ten tests whose names have changed | The same scenarios. One bound went from `>` to `>=` 10 s, which is the specified wait |

## Changed with the product

| Old check | Why it no longer applies |
|---|---|
| 220 and 22 sessions fit, and 101 GB suffice | KV pools leave 0.5% of the memory free: 218, 21 and 102 GB |
| `finish_reason` is `cancelled`; a large or negative `max_tokens` is a 400 | Deliberate changes of the API |
| `repeat_penalty`, `response_format`, the role `tool` and Q5_1 are refused | They are supported. Other unsupported values replace them |
| Two readers of a session have two subscriptions | They share one |
| A scheduler's fault ends the term | It restarts alone, which a stricter test checks |
| The matrix of certificate roles; the prefetch cache's lifetime | Tests per role, and of the follower that replaced the cache |
| Peer links linger (two tests); a handler hides a reset | Both workarounds are removed, with their causes |
