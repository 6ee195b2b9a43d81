# A hot standby, and schedulers that restart alone

## Problem

At 200 sessions of 8,000 tokens, a coordinator's fault stalled clients for 1.1 to 1.7 s, and a scheduler's
stalled every group for 1.5 to 3 s. The targets are 300 ms for a kill, 600 ms for a freeze and 150 ms for a
planned stop. About 110 ms cannot be removed: a session has waited up to 50 ms when the fault occurs, its
next step takes 36 ms, and then there are an election and a commit.

| Phase | [Before](takeover.md) | Now |
|---|---|---|
| Detection | 0.7 s | None for a kill or a resignation, 0.3 s for silence |
| The scheduler's connections, inventories and adoption | 0.17 s; 371 kB per worker, which is 74 ms at 40 Mbit/s | Three round trips; about 4 kB per worker |
| Starting the sequences, and one step | 0.16 to 0.24 s; 6 MB of prompts, and 200 block copies on every worker | No prompt and no copy |
| Restoring the prefix cache | 1.1 s, in the background | Done in advance |

## Options

| Option | Result |
|---|---|
| Schedulers outlive the coordinator | Not built: they share its machine, so the loss of that machine would still be slow |
| The active scheduler streams its state to the standby | Not built: it needs a connection between coordinators, a snapshot protocol, and work on the step path |
| Keep only the block tree ready, and start sequences by copy-on-write | Measured below: it leaves most of the remaining CPU time |
| A shadow lists the workers' block headers, and gets their tokens from the log | Chosen. It serves a takeover and a lone restart, and a cold start is the same code with an empty mirror |
| Follow the log through a stream of transactions | etcd has no confirmed stream. Reads every 0.1 s work on both stores, and the leader's replay overlaps the workers' handshakes |

The scheduler's CPU time for 6,000 blocks on twelve workers, in three runs each on a busy host:

| Variant | Block tree, ms | Blocks of 200 sequences, ms |
|---|---|---|
| No shadow, copy-on-write | 106, 92, 93 | 49, 47, 47 |
| No shadow, continuing in place | 62, 51, 62 | 17, 16, 16 |
| Shadow, copy-on-write | 5, 5, 5 | 22, 22, 21 |
| Shadow, continuing in place | 5, 5, 5 | 8, 8, 8 |

The first two rows build the tree with the same code, so their difference there is the host's noise.

Every coordinator follows the log and keeps shadows during its own term too. That costs one more process per
group and one more reader of the log, and makes a deposed coordinator ready at once.

## Results

The longest gap in the simulation of `roverlake` at full load, for five seeds. It charges no CPU time.

| Fault | Longest gap, ms |
|---|---|
| None (three seeds) | 61, 60, 61 |
| Coordinator, detected within 25 ms | 108, 146, 113, 116, 115 |
| The same, with the sessions resuming in random order | 129, 178, 131, 143, 135 |
| Coordinator, detected 0.1 s later | 208, 238, 209, 203, 209 |
| Coordinator, detected 0.3 s later | 409, 437, 404, 404, 405 |
| Scheduler killed | 122, 148, 138, 121, 140 |
| Scheduler frozen | 408, 432, 438, 417, 434 |

## Real processes at full contexts

A kill took up to 286 ms, and a planned stop about 200, where the simulation had 110. Every frame was traced on an
otherwise idle 32-vCPU host, where the coordinators, schedulers, log nodes and gateways share five vCPUs.

| Finding | Cost | Change |
|---|---|---|
| The kernel frees a killed process's memory before it closes the sockets. glibc kept a freed blob for each thread, and a first leader on another host had 565 MB | About 50 ms until the election, against 30 for a later leader | `mallopt` bounds what an arena keeps |
| The first 64 sessions were divided into steps of four rows, which filled the pipeline. The simulation loads all sessions in one event | The others waited 30 ms | Parts of 28 sessions, each in one step per lane, and up to twice the usual depth |
| With that change, the first part's next rows were chained as seven steps of two rows | 21 ms of each device | No chaining before the first result |
| A takeover abandons a block that was allocated ahead of the log. The next shadow could list it after its replacement, and the session continued in the block with one token of KV instead of up to 255 | Probably the gaps of 343, 370, 404 and 908 ms in 16 takeovers | Continue in the block with the most KV |
| The stopping coordinator kept reading prompts for its shadow, and a log node's reads delay its votes | 20 to 30 ms per commit | It stops following at SIGTERM |
| A garbage collection in the new scheduler | 5 to 8 ms, in some takeovers | `gc.freeze` at its start |

The longest gaps, with the standby started about 5 s earlier and no token compared:

| Version | Kill, ms | SIGTERM, ms |
|---|---|---|
| Before | 223, 233, 242 | 191, 214, 302 |
| With the first two changes and the fifth, eight faults each | Median 213, worst 404 | Median 193, worst 908 |
| Also the third and the fourth, eleven faults each, all traced | Median 226, worst 302 | Median 190, worst 237 |

So the changes removed the outliers, and barely moved the medians. The doubled depth and `gc.freeze` came after
these runs. In the two slowest kills of the last row, the last part waited for a free step, and one commit took 40 ms.

**A planned stop misses 150 ms.** It consists of 45 to 50 ms since the session's previous token, 10 ms for the
election, 35 ms for the handshakes and the log's replay, 20 to 40 ms to start 200 sequences, 40 ms for a step and 10 to
20 ms for its commit. The first part is work that the old term has already done and the new one repeats. Saving it
needs the adoption of steps in flight, whose rows the new scheduler does not know. That was not built.

## The goal of 200 ms for a freeze: missed

A freeze costs its detection time plus 110 ms plus CPU time, so even a timeout of 0.1 s misses the goal.
Batches that circulate without the coordinator were budgeted, and not built. Their tokens still need a
leader to commit them, so they would save only the scheduler's start and the first step, about 50 ms. That
leaves a timeout of about 0.1 s, and healthy hosts have shown pauses of 170 ms. Only two concurrent writers
would remove the detection time. The journal's one writer and one entry in flight are what make its election
cheap and its model small enough to check, and every step would have to be reported twice.

## Degraded coordinators

Token rates cannot be compared, because a standby has none. Both coordinators can probe the same workers.
The thresholds follow from the faults: the smallest delay to detect is 20 ms, so the leader must be 12 ms
and twice slower, for most of five workers. One late probe stays in the mean for 1.5 s, so the condition
must last 2 s. A probe is timed from when it was due, or a process that runs 6 ms in every 66 would look healthy.

A fixed pause after each takeover would prevent flapping, but would also ignore a second fault. Instead a
coordinator assumes that it would be at least as slow as it was at best during its last term.
A coordinator that was degraded for its whole term then ignored its successor's 20% packet loss for five minutes.
So the successor's lowest latency now lowers that bound too: it shows that the leader's load was not the cause.

### False takeovers on a host without a free core

A system test that kills only workers saw a takeover for latency. Three copies of it on four cores all failed, with 18
takeovers, all for latency and none for missed heartbeats. So the guesses of a blocked event loop, a garbage collection
and a paused host were wrong. In a probe's 130 ms, the leader ran for about 15 ms and waited in the run queue for 60 to
130. The standby ran for 7 and waited for 10 to 50. The wait moves with the leadership, and 12% of a core is not busy.

| Option | Result |
|---|---|
| The leader subtracts its wait, or counts it as busy | Not built: it would keep the lead on a starved host while the standby's host is idle |
| The standby adds three times its own wait to its latency | Chosen. It adds nothing on an idle host. A standby on a contended host tolerates a slower leader |

### That correction hid faulty links

The test with 20% packet loss on the leader then timed out in a CI run beside other load. Every figure here is
diagnostic: four cores, shared with other work. With two clusters and two busy loops, that test failed 2 runs of 2, and
the one with a delay 1 of 1. The leader's mean latency was 34 to 41 ms and the standby's 8 or 9, but the standby added three
times a wait of 17 to 21 ms. The guess that the leader counted as busy was wrong: none of its probes did.

The options were replayed on recorded probes. A cell counts how often the condition lasted 2 s.

| Option | Loss, 2 runs of 60 s | Delay, 60 s | No fault, 200 streams, 3 runs |
|---|---|---|---|
| No correction | 9, 10 | 29 | 32, 117, 44 |
| The standby adds three times its wait | 0, 0 | 0 | 0, 0, 0 |
| Both subtract their waits | 0, 0 | 22 | 0, 0, 0 |
| Also, every timeout counts in full | 7, 8 | 22 | 0, 3, 0 |

Subtraction alone misses loss, because the leader spends about half of a timeout in the run queue. The last option's false
takeovers are from a leader that often waited for longer than the timeout. So a probe now times out only after the event
loop has polled the socket once more. That comparison was chosen, in addition to the second, which still replaces a leader
on a starved host. Under the same contention the tests with loss, delay and a slowed process passed 10 runs of 10. Three copies of the test
with 200 streams had no takeover for latency in 150 to 180 s each, although they fail from overload, as they did before.
A leader that uses over 60% of a core is still never judged slow.

## What was deleted, and what was not

The heap reserve, the second way to load sessions, the chunk cache and its timer, and the per-term prefetch
are gone. Spare connections remain, because a handshake per worker would use up the budget. Prefix recovery,
the 3 s in which a new scheduler is no outage, and the limits per event remain for cold starts. The wait for
the last inventories is now as long as the first route took, so a dead worker costs a prepared takeover
some tens of milliseconds instead of 300.

## Failures and wrong guesses

- A restarted scheduler had its sequences after 26 ms and sent its first step after 105 ms, because its
  lease came with the next renewal. The gap was 210 ms. Only a trace in virtual time showed it.
- A new cluster's first leader was deposed as degraded while it sent the weights. Probes during weight
  transfers are now discarded.
- Orphans must keep their place in the inventory. A paged listing shows children before their parents, and
  a length that is reset later is never reported again, because reports list only changes.
- A shadow must not erase a deleted session's blocks: the active scheduler may keep them for the
  conversation's next turn, whose blocks would then be orphans. The new leader checks all tags instead.
- One simulated gap of 173 ms looked like a fault of the resume order. The simulated gateway had not
  counted the committed tokens that arrive with a new subscription's snapshot.
- With a standby that had run for only 7 s, short prompts waited 2 s for the prefixes of thousands of
  finished sessions. A prompt without a full block no longer waits. A longer, unknown one still does.
- SIGTERM handed the leadership over, but the process did not exit, and the test restarted it without noticing.
