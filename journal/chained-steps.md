# Chained steps: the coordinator leaves the token's path

## Problem

A token took seven messages: from the coordinator through six workers and back. On separate machines
each costs 1 to 2 ms, and the coordinator needs another 0.3 ms to turn a result into a step. At ten
groups, every step also crossed that one machine's network stack.

## Options

Only the last was built.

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
