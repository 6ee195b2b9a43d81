# Chained steps: the coordinator leaves the token's path

## Problem

A token took seven messages: from the coordinator through six workers and back. On separate machines
each costs 1 to 2 ms, and the coordinator needs another 0.3 ms to turn a result into a step. At ten
groups, every step also crossed that one machine's network stack.

## Options

The last was built first, and [the third later](#several-steps-ahead).

| Option | Weakness |
|---|---|
| A batch circulates among the workers until the coordinator changes it | Workers would allocate blocks and apply stop conditions. Batches change every few rounds anyway |
| The next step waits on the first worker, and only the last worker can release it | One more link to monitor per route, and waiting steps need cancellation and timeouts |
| Several steps wait ahead | A prompt waits behind them, and its parts need ordering |
| **One step per route waits, as a hint. The coordinator still sends the complete step** | Two more small messages per step, off the critical path |

With the last option, a cut link from the last worker to the first needs no detection: the route
behaves as it did before. A worker may drop a waiting step at any time.

The coordinator forms the batch that the oldest step's result would release, about one step time early.
Three kinds of row are left out, and wait for the result: the first of a block, one with penalties, and
every row under `--replication verify`. A row that follows a stop token is computed in vain. Its KV is
that of the real token, so the rule that a position is assigned one token still holds.

## Gain

`python -m benchmarks.scheduler_model --seeds 1 6`, in tokens/s. The model's coordinator takes no time.

| Overhead per message | Healthy, before | After | One down, before | After |
|---|--:|--:|--:|--:|
| 0.6 ms | 25.3, 25.3 | 25.5, 25.6 | 19.0, 19.1 | 19.3, 19.4 |
| 1.7 ms | 19.5, 19.6 | 20.2, 20.2 | 17.2, 17.2 | 17.6, 17.5 |

Those two seeds suggested longer stalls. Twelve freezes at 0.7 ms did not confirm that, but show two costs:

| Mean (worst), ms | Before | After |
|---|--:|--:|
| Stall | 133 (151) | 127 (143) |
| Longest gap at the rejoin, where a returning row also runs on its old route | 86 (97) | 103 (119) |
| First token, p95 | 185 (208) | 199 (215) |

On separate machines, chaining was switched on and off at random each second
([vm-token-time.md](vm-token-time.md)). It saved 1.0 and 1.4 ms (±0.4) of a token's 51 to 55.

## What the simulation found

- Under `mirror`, two lanes of a sequence can share a route, and one step then yielded two consecutive
  tokens. Both were logged with the second one's position. Tokens are now recorded one at a time.
- The detector declared a step lost that the first worker had started before the coordinator had its
  inputs. A step now has no deadline, and its replies are ignored, until its source's result arrives.

## Several steps ahead

One waiting step hides about 2 ms of the coordinator's delay. In the second [run of ten groups](scale-run.md),
185 of 231 suspicions came in bursts of seven or more within 0.1 s, so that machine's network paused for over
25 ms at times, and probably for shorter times far more often. Each such pause stopped every group.

The scheduler now runs up to 16 ms ahead of the results. An *anticipated* step counts as finished: its slot is
free, and its outputs join the ordinary decode queue as references to tokens that do not exist yet.

| Question | Chosen | Rejected, without being built |
|---|---|---|
| A queued row needs a place in a full batch | The queue stays first in, first out, and a step takes inputs from several sources | One source per step: every displaced row would wait for the whole lookahead |
| The parts of a prompt must stay in order | A step waits for every anticipated step, so steps become ready in order | No prompts in chained steps: none would ever start at full load |
| The first row of a block | The block is allocated one token early | Leaving it unchained adds 16 ms to one gap in 256 |
| Rows with penalties | Their route anticipates one step | Each of their tokens would take 16 ms longer |

The scheduler model, with 1.2 ms plus a log-normal 0.8 ms per message. The pauses have a mean of 5 ms, and take a
tenth of the group process's time. Means of three seeds, in ms:

| Lookahead | Token | First token, p95 | Token, with pauses | First token, p95 |
|---|--:|--:|--:|--:|
| One step | 46.6 | 151 | 47.8 | 166 |
| 8 ms | 46.4 | 163 | 47.0 | 171 |
| **16 ms** | 46.3 | 179 | 46.6 | 174 |
| 40 ms | 46.2 | 192 | 46.3 | 206 |

With real processes and an unloaded coordinator it gains nothing: 51.6 and 51.7 ms (±0.7). Its gain alone has
not been measured at ten groups. The complete step and the next chained one now share a write, which halves the
coordinator's packets to first workers; that was not measured alone either.

**It lengthens a failover by about 5 ms in the model,** probably because the survivor's own lane has already
committed its next steps. Sixty seeds at 0.7 ms per message; mean (worst) stall in ms:

| Variant | Freeze | Disconnection |
|---|--:|--:|
| Before this change, the new [depth rule](batching.md#waiting-time-as-load) and the delayed KV stream | 129 (150) | 106 (294) |
| After, with one step | 132 (152) | 101 (151) |
| **After, with 16 ms** | 137 (160) | 106 (159) |
| 16 ms, but one step while any step is late | 136 (156) | 109 (168) |

Twelve seeds had suggested that the last variant recovers a third of the loss. It does not, and was removed.

The worker used to discard all waiting steps every 5 s. With several of them, a later step could then overtake
a discarded one and be rejected, so entries now expire by age.

### Independent check

On one host, with 200 sessions and contexts of up to 3,000 tokens, under worker, link, coordinator and log faults.
No promise was violated; P4 was checked only through the tokens and the epochs.

| Commit | Groups | Stolen time | Tokens, all equal to the reference | Worst stall of a worker or link fault |
|---|---|--:|--:|--:|
| b4bd497 | 1 and 3 | 17 to 42% | 1,798,971 | 241 ms |
| 53119b3 | 1 and 3 | 16 to 42% | 1,570,374 | 292 ms |
| efc235f | 1 | Up to 1% | 1,225,405 | 174 ms |

It found that only 0.3% of the simulation's chained steps had two sources, so a larger simulation was added. It also
found [lost steps after a takeover](takeover.md#links-between-workers), and a
[slow download](weight-distribution.md#unsolved-a-contended-host) that remains unsolved.
