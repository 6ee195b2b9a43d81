# Where a ring keeps its backups

## The problem

With fewer than twelve `roverlake` workers, most backups are on disk, and the stall after a failure is the
longest read of any one disk. A layer with its KV takes 0.53 to 0.58 s. More disks shorten the stall, but a
worker that runs two ranges sends each token's activations twice, which saturates its link.

## The options

`python -m benchmarks.ring_model` runs the production cores in virtual time, with the profile's links, devices
and disks, and 0.5 ms per message. Each row is one run with seed 1, in which the middle worker freezes for 9 s.
There are 170 sessions on six workers, and otherwise 200. These are modelled figures, not measurements.

| Workers | Layout | Stall, s | Healthy, tokens/s | One down | Restored, s |
|--:|---|--:|--:|--:|--:|
| 6 | `neighbours`, `mixed`, `wide` | 3.39 | 21.3 | 19.9 | 8 |
| 6 | `scatter` | 1.84 | 20.7 | 14.1 | 5 |
| 7 | `neighbours` | 3.14 | 20.2 | 19.8 | 9 |
| 7 | **`mixed`** | 2.19 | 19.6 | 19.0 | 11 |
| 7 | `wide` | 1.41 | 18.4 | 18.9 | 20 |
| 7 | `scatter` | 1.45 | 19.4 | 12.7 | 5 |
| 8 | `neighbours` | 1.98 | 20.3 | 20.1 | 8 |
| 8 | **`mixed`** | 1.39 | 20.1 | 20.0 | 9 |
| 8 | `wide` | 0.88 | 18.8 | 19.1 | 16 |
| 8 | `scatter` | 0.85 | 19.1 | 12.8 | 4 |
| 10 | **`mixed`** | 0.80 | 20.3 | 20.4 | 5 |

The stall of `mixed` on seven workers is from a later run, after the change in [layer-moves.md](layer-moves.md) that
lowered it from 2.4 s. No rejoin or drain stalled a session for more than 0.24 s.

- `neighbours` misses 3 s on seven workers. The paper model had 2.4 s, with fractions of layers and contexts of
  8,000 tokens. With whole layers and 8,192 tokens, a worker holds 14 layers, not 15, and reads five.
- `scatter` loses over a third of the rate for the whole outage.
- `wide` was the first default, and the guess that it costs nothing while healthy was wrong. To consolidate
  from disk, both the helper and the neighbour need each scattered layer's KV. On seven workers, KV then takes
  30% of a link instead of 19%, because each extra peer also gets 16 bytes of addressing per token. Copying the KV
  after the failure instead would take about half a minute per layer, over saturated links.
- `mixed` adds one helper, chosen far from the failed worker because the nearer ones are busy shifting
  boundaries. It gains about half of what `wide` does, for at most a third of the cost. It is the default, because a
  token rate is paid all day and a stall only at a failure.

On six workers, the five survivors are full to the last layer, so nothing can move after a scattered recovery
without a second stall. `mixed` and `wide` therefore add no helper there.

## The comparison with faster merges

The same command, after [the routes after a failure](ring-routes-after-a-failure.md) changed:

| Workers | Stall limit, s | Layout | Stall, s | Healthy, tokens/s | One down | Restored, s |
|--:|--:|---|--:|--:|--:|--:|
| 7 | 3 | `neighbours` | 3.11 | 20.2 | 19.8 | 10 |
| 7 | 3 | **`mixed`** | 2.20 | 19.8 | 20.0 | 12 |
| 7 | 3 | `wide` | 1.43 | 18.9 | 18.5 | 21 |
| 8 | 2 | `neighbours` | 1.94 | 20.6 | 20.5 | 8 |
| 8 | 2 | **`mixed`** | 1.38 | 20.5 | 20.6 | 10 |
| 8 | 2 | `wide` | 0.85 | 18.9 | 19.6 | 16 |

`mixed` stays the default. `neighbours` misses one limit and has no margin on the other, and `wide` costs 5 to 8% of the healthy rate.

## The healthy rate of seven workers

`mixed` misses 20 tokens/s in the model. Its rate varies from 19.5 to 19.8 between runs, and none of these closed the
gap, so none was kept. Each is one run. A stage of twelve layers keeps its device about 90% busy.

| Change | Tokens/s | Largest read, layers |
|---|--:|--:|
| None, with a pipeline depth of 11.7 | 19.5 | 3 |
| A fixed depth of 8, 12 or 12.8 | 17.4, 19.6, 19.4 | 3 |
| 8 bytes of KV addressing per token instead of 16 | 19.7 | 3 |
| The helper with the fewest backups | 19.8 | 4 |
| One layer per helper instead of three | 19.5 | 4 |

## Smaller choices

| Choice | Effect on seven workers |
|---|---|
| Put the longer ranges apart, not side by side | The worst read falls from four layers to three |
| Prefer the helper with the most free memory, not the fewest backups | Three layers instead of four, but 11 to 18 backups per worker instead of 12 to 15 |
| Size the pool for `--sessions`, not for all free memory | The prefix cache fills any pool, and a failover reads all of it |

Six workers hold 168 full contexts, not the paper model's 175. The contexts are longer, backups on disk keep
their tails in memory, and after a failure one worker has both the embedding and the output matrix.
170 would need 691 MB of that worker's 687, and 688 MB even without the second matrix.

The pool's size comes from a bisection over the real planner, because those three terms depend on the layout. That
takes 0.2 to 1.3 s, once. One layout takes 20 to 70 ms, and a failover's route under 10 ms.
