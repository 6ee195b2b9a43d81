# A process for each replica group

Figures are rough: they come from a busy host, at the lowest scheduling priority.

## Problem

One group took 50 to 65% of the coordinator's event loop. The target is ten groups: 4,000 steps and
50,000 tokens a second.

## Design

| Question | Choice | Rejected without a measurement |
|---|---|---|
| Who connects to a worker? | Both: the main process for device commands, and the group for steps | One connection, owned by the group. Spares would need a handover, and weights would cross the step loop |
| Who matches prefixes? | The group, by comparing tokens. The main process only estimates, from hashes | Asking every group, which sends each prompt ten times |
| Who knows the free blocks? | The group. The main process subtracts unconfirmed runs from the last report, and a group may decline | Queues in the groups, which are not fair across API keys |
| What if a group's process dies? | The term ends | Restarting it alone, which is a second recovery path for a rare fault |

One group uses the same mechanism as ten. Its effect on the token rate has not been measured.

All groups count block generations from the same epoch. A late message for a worker that has moved to
another group could therefore name a valid block, so a worker ties the group's connection to its KV pool.

## The main process at ten groups

`python -m benchmarks.coordinator run` has real coordinators and log nodes, and stand-in groups.
**The goal of 50,000 tokens/s and 200 turns/s in well under one core was missed.**

| Version | Offered turns/s | Tokens/s | Turns/s | CPU | Takeover stall |
|---|--:|---|---|---|---|
| An entry and a callback per token | 200 | 34,000, 40,000 | 151, 171 | 81, 92% | 5.3, 7.1 s |
| Tokens in columns; up to 82 operations for entries | 200 | 28,000 to 47,000 | 112 to 195 | Up to 91% | 4.6 to 10.6 s |
| Final | 200 | 35,000 to 40,000 | 149 to 169 | 73 to 81% | 6.2 to 9.1 s |
| Final | 110 | 49,000, 47,000, 30,000 | 105, 106, 67 | 82, 85, 57% | 4.7, 4.7, 13.3 s |

110 turns/s corresponds to the 450-token answers of the `long-context` workload. The worst of those
runs overlapped the start of other clusters. Without a fault, its two better runs had gaps of 1.0 and
2.3 s, first tokens included. A run with other allocator settings (huge pages), at a load average of 46,
stalled altogether, and was not examined.

The final version also deflates large batch records, delivers one commit's tokens while the next is in
flight, shares lookups of new session ids, and sends fewer outputs per group. The noise exceeded the gain
of each, so none has a figure of its own.

## The next bottlenecks

- **Memory latency.** On this host, a dictionary lookup that reaches one of 2,000 scattered objects
  takes 1 to 2 µs, and a token needs about seven. The guess had been 4 µs per token in all. The remedy
  is NumPy arrays indexed by a session's slot, for the positions, the subscribers and the log's tail.
- **One transaction in flight, of at most 128 operations.** etcd's JSON interface took about 0.15 ms
  per operation and 0.13 ms per kB. A turn needs five operations and a checkpoint two, so at 11 commits
  a second, turns queue, and tokens queue behind them.

## Mistakes

- The unused share of cleanup first went to entries alone. A transaction could then open as many
  sessions as it checkpointed, which lets batch records pile up. The share is now divided.
- With the new faults, the simulation needed minutes of seeds to notice that peer fencing had been
  removed. A restart with frames still in flight shows it in 10 of 25 seeds, and is now in the mix.
