# Timeouts

## Problem

The serving packages had 145 constants that end in `_S`. Their relations were comments, such as "as long as the
failure detector waits". Two names each had two values, and three modules discounted their own pauses.

## Choices

| Question | Choice | Rejected, without being built |
|---|---|---|
| Which durations move? | Those that depend on another component's | All, which would separate local constants from their only use |
| Fields or formulas? | A few fields, and properties that derive from them | One field per duration, which needs a check for every relation |
| How does it reach the cores? | On the `Clock`, which every part already has | A parameter beside the clock in each constructor |
| Options? | Only `--eviction-timeout`, as before | One per field: nodes could then disagree, and no check spans processes |

All values stayed the same. Gateways and clients use the defaults, because they have no coordinator settings. A test
passes its own value, and the inequalities apply to it too.

`Clock(max_advance_s=...)` is the one discount of a process's own pause for elapsed time. The journal's
`LeaderMonitor` has a deadline instead of a periodic reading, and keeps its own rule.

## The remaining constants

A second review of every constant that ends in `_S` found seventeen that still depended on another duration, most of them
only in a comment. No value changed.

| Dependence | Treatment | Examples |
|---|---|---|
| On another role's duration, by a ratio | A property of `Timeouts` | The client's chunk timeout is four keepalive intervals; a disk error is reported for five surveys |
| On another role's duration, only by order | A field with an inequality | A worker's lease outlasts a leader transfer; a log is orphaned long after an election |
| Within one package | An expression over the other constant | The follower's idle timeout is two checkpoint intervals |

The membership used the default takeover grace period instead of its own `Timeouts`, and no longer does. Workers, gateways
and clients have no settings for these durations, so their constants name a value of `DEFAULT_TIMEOUTS`.

## Substitution and migration

With `--eviction-timeout=3`, a spare joined a lost shard after 0.2 s and served after 0.5 s. The outage thus ended before
the migration delay of 1 s, and one empty worker recomputed all sessions that two other groups could have shared. The
group test saw this only if its kills came after the takeover grace period, as on a loaded machine. A delay of 4 s
before the kills reproduced it. `substitution_s` is now at least `migration_delay_s`. The default is unchanged.

That minimum was wrong for a single group, whose sessions have no migration target. In the simulation, with an eviction
timeout of 1 s, a worker without replicas was paused for 3 s. It was down after 2.2 s, and the spare had not joined when
it resumed. Without another active group, `single_group_substitution_s` now applies, which has no such minimum. Prompt
pacing was a wrong guess: after a kill, tokens resumed within 0.2 s of the spare's admission.
