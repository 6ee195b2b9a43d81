# Failure detection: poll when a step is late, and hedge only to a current copy

## Problem

A token takes 35 to 55 ms, and repeating a lane's hundred rows on the survivor takes about one more
token time. A 200 ms stall therefore leaves about 100 ms to notice a freeze, a cut link or a slow
device, and to say which of twelve workers and twenty links has it. The same code must not accuse a
real model whose steps take seconds.

## Options

Only the last was built. The message rates are computed.

| Option | Messages/s to the coordinator, 12 workers | Weakness |
|---|--:|---|
| Heartbeats every 10 ms | 1,200 | Misses a hung device and a cut link |
| A message after each hop | 2,600 | Six times the results' own rate |
| Hedge every late step on the opposite route | 0 | Never learns whom to avoid, and has no opposite route once a worker is down |
| **Poll every 100 ms, and at once when a step is 25% late** | 120, more while steps are late | Costs one round trip |

A poll harms nobody, so its trigger can be aggressive. The reports list finished and pending steps,
which locates the fault. They also refresh the KV counts just before the failover needs them: isolating
a worker at full load rerouted 100 sequences and recomputed 100 and 110 tokens in two runs.

The reply deadline is the largest of 25 ms, twice the group's **median** peak jitter, and half a step's
latency. With a worker's own jitter, a slow worker would extend its own deadline. The core's clock
advances at most 15 ms per event, so its own pauses accuse nobody.

## Fixed against adaptive deadlines

`python -m benchmarks.compare_settings --deadline 0 10 25 100 --host quiet noisy delayed`, on `roverlake`
at full load. `noisy` adds 32 processes that are each busy half of the time, and `delayed` adds 1 to 5 ms to
the links. One run each: 12 s and about 4,850 steps without a fault, two freezes and a crash. All 1,352,034
tokens equalled the reference.

| Host | Deadline | Tokens/s | Wasted steps | Wasted reroutes | Longest gap without a fault, ms | Freezes, ms | Crash, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| quiet | adaptive | 26.3 | 0 | 0 | 63 | 152, 141 | 136 |
| quiet | 10 ms | 26.5 | 0 | 0 | 63 | 131, 135 | 140 |
| quiet | 25 ms | 26.5 | 0 | 0 | 64 | 151, 142 | 148 |
| quiet | 100 ms | 26.6 | 0 | 0 | 68 | 220, 210 | 129 |
| noisy | adaptive | 21.5 | 0 | 0 | 81 | 182, 162 | 165 |
| noisy | 10 ms | 21.5 | 13 | 200 | 128 | 157, 143 | 149 |
| noisy | 25 ms | 20.3 | 0 | 0 | 84 | 157, 153 | 140 |
| noisy | 100 ms | 20.4 | 0 | 0 | 98 | 227, 265 | 138 |
| delayed | adaptive | 18.5 | 0 | 0 | 90 | 171, 164 | 167 |
| delayed | 10 ms | 18.6 | 0 | 0 | 88 | 159, 156 | 144 |
| delayed | 25 ms | 18.8 | 0 | 0 | 79 | 162, 173 | 135 |
| delayed | 100 ms | 18.8 | 0 | 0 | 82 | 244, 250 | 149 |

A freeze's stall follows the deadline almost one to one; a crash closes its connections and needs none.
10 ms saves 10 to 20 ms, but moved a lane needlessly within 12 s on the noisy host. 100 ms misses the goal
of 200 ms. **On this profile a fixed 25 ms is as good as the adaptive deadline**, and 17 ms better on the
noisy host. The adaptive one stays the default because it needs no tuning for a model whose steps are
ten times as long. Runs of 12 s cannot show rare false suspicions.

## Wrong guesses

**"A false suspicion is harmless."** The router first accepted a lag of 64 tokens to avoid a suspect,
and 16 to return to a lane. Both look small, but a hundred sequences move together. On separate virtual
machines, one link suspicion moved a lane onto a copy that was catching up, and streams stalled for
931 ms. In two of three freezes, the worst gap came two seconds after the worker resumed. The limits are
now 10 and 7 tokens. A new state, `STALLED`, accepts 256 after 0.3 s of continued evidence, so that a
prompt on a frozen worker does not wait the full 2 s.

**"A step that never arrived blames its link."** A worker that wakes answers its queued poll before it
reads its queued steps. Links are no longer blamed while either end is suspect.

**"The log's heartbeat shows that the coordinator is alive."** A coordinator that reached etcd but no
worker, or no gateway, kept the leadership, and no token flowed for the 60 s of the test. Resigning on
every outage would make the coordinators alternate whenever a shard is really lost. Instead gateways
report the outage to the standby, which takes over only if it reaches what the leader cannot. Cut off
from all workers, the stall was 4.6 s.

**"Discounting the coordinator's own pauses is enough."** Its network can pause while its processes run. At ten
groups, single pauses of that kind appear to have made up to 84 workers suspect at once. A late worker is now a
suspect only once a later poll has an answer; `STALLED` and `DOWN` do not wait for that. Twelve freezes in the model
had exactly the same stalls with and without the rule. Ten groups had 231 suspicions in three minutes before it, and
7 in one minute after it, none in a burst; the machines and other code differed too.
