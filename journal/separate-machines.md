# The promises on separate virtual machines

A local cluster shares one kernel, and its proxy has no latency, no TCP backoff and no loss of
unsynced writes. This check used 20 separate virtual machines, and a recorder and checker that share
no code with `splitserve bench` and use only HTTP and `splitserve reference`.

**No token was wrong or lost. The rate and the 200 ms stall goal were missed, restoration was slow,
and a coordinator takeover sometimes stalled streams for more than 2 s.** A
[second](#second-check-commit-2dbb0d8), a [third](#third-check-commit-5af46fe), a
[fourth](#fourth-check-commit-b71ae2b), a [fifth](#fifth-check-commit-ebc32c6) and a
[sixth check](#sixth-check-commit-e3a3ee8) cover later commits.

## Set-up

- The commands of [deployment.md](../docs/deployment.md), with mutual TLS and API keys. Twelve
  `roverlake` workers (4 cores each), three log nodes (2), two coordinators (3), two gateways (2) and
  a client (4); AMD EPYC.
- The network capped each worker at 40 Mbit/s each way once the weights were loaded. Minimum round
  trips were mostly 1 to 4 ms. Traffic crossed user-space tunnels, which are slower than a real
  network, and the machines' speeds vary. Each figure is one observation.
- 200 clients ran multi-turn conversations without think time. Another created a two-token session
  each second, without retries, to observe refusals.
- A stall is the longest gap between two tokens of any stream, rejoin included. Follow-up turns'
  first tokens are not in it: they took up to 0.31 s when healthy and 0.96 s in worker faults.
- A power loss kills the processes without closing their connections, and drops unsynced writes.

## Promises

| Promise | Result |
|---|---|
| P1 | Held. All 3,486,124 tokens of 12,997 sessions, and their text, equal the reference. Positions were contiguous. The comparison detected a token altered as a control |
| P2 | Held. Recomputation would hide a lost token, so the stored position was read before each of 495 resumes: none was below the tokens received. All 11,403 streamed sessions replayed identically at the end |
| P3 | Held: the worst stall for one worker was 931 ms. The goal of 200 ms, rejoin included, was met in 3 of 14 cases |
| P4 | No violation, but clients see it only indirectly: epochs never decreased or had two owners, and tokens stayed correct after an evicted worker and deposed coordinators returned |
| P5 | Held. Streams paused at the correct position, and new sessions got 503 `redundancy_exhausted` with `Retry-After` |
| Takeover within 2 s | Missed in 2 of 4 partitions, measured as the stall: 1.84 to 2.34 s. 4.6 s if only the workers were unreachable |
| Log leader fault within 1.5 s | Held: 0.60 to 1.22 s in five faults |
| Streams and access | Held. A chunk arrived at least every 1.03 s, and only gateway faults broke connections. Another key got 404 and an invalid key 401. 318 deleted sessions stayed deleted |

Not checked: garbled replies, slow devices, spares, full disks, HTTPS and real models.

## Unshared contexts of 7,000 to 8,192 tokens (commit 25d00c9)

Prefill of 1.4 million tokens took 226 s.

| State | Median tokens/s per client | Token gap: median, 99th percentile |
|---|--:|--:|
| Healthy (target: about 20) | 15.2 | 65, 92 ms |
| After a worker kill | 10.8 | 92, 122 ms |
| Caps removed | 21.5 | 46, 73 ms |

The sampled workers, coordinator and etcd leader each used about half a core during restoration.

| Fault | Stall | From the fault's end until the worker had caught up |
|---|---|---|
| Worker frozen for 5 s, three times | 192, 221, 213 ms | 7, 8, 11 s |
| Worker partitioned for 6 s, three times | 218, 355, 169 ms | 12, 13, 7 s |
| Worker killed, and restarted after 5 s | 193 ms; 432 ms while restoring | Incomplete 397 s after the kill; done 5 s after the caps were removed |
| Active coordinator partitioned for 6 s | 2.34 s | |

Catch-up outlasted the schedule, so the second and third partitions and the coordinator's began
while the previous worker was still restoring.

## Shared contexts of up to 1,600 tokens (commit 64ece41)

This commit added KV checkpoints. The healthy rate was 16.0 tokens/s. Partitions lasted 6 s unless
stated.

| Fault | Stall | Recovery |
|---|---|---|
| Worker's outbound, inbound traffic dropped | 223, 219 ms | 11, 9 s; the second began during the first's catch-up |
| One direction between two workers dropped | 201 ms | 1 s |
| Worker partitioned for 20 s | 178 ms | Evicted; rejoined unaided, healthy 20 s later |
| Worker power loss | 411 ms | Weights and checkpoint read in 3 s; still restoring after 149 s, when all machines lost power |
| Worker drained and added again | 931 ms | 2 s |
| Worker machine replaced | 499 ms | 256 s from its start: kernels 14 s, weights 172 s, KV 70 s |
| Active coordinator: two-way, outbound, inbound | 1.98, 1.84, 2.02 s | No connection broke |
| Active coordinator cut from the workers for 14 s | 4.61 s | The standby took over; two requests got 503 |
| Log leader: two-way, outbound, inbound | 0.74, 0.70, 1.22 s | About 1 s |
| Log follower: inbound, power loss | 108, 141 ms | 1 s; 4 s from its restart |
| Log leader power loss | 604 ms | 8 s from its restart |
| Log leader's machine replaced | 721 ms | A voter 7 s after its start |
| Both copies of a shard lost power for 10 s | 23.4 s | Paused after 1 s; all streaming 13 s after the restart |
| All 19 servers lost power within 2 s, log first | 27.9 s | Serving 9 s after the restart; all streaming after 19 s |
| No quorum: two log nodes partitioned for 13 s | About 14 s | Paused after 2 s, refusing after 5 s, healthy 1 s after the repair |
| No quorum: two log nodes lost power, one returned | 24.1 s | Stayed paused; resumed 4 s after `--trust-directory` |
| No quorum: two log directories deleted | 37.2 s | Stayed paused; all streaming 18 s after `--force-new-cluster`, with no token lost |
| Gateway power loss | 24.4 s | The recorder's 12 s read timeout ran into the quorum partition, so the figure is not the product's. All 96 streams resumed |

The log machine's replacement and the `--trust-directory` outage overlapped the worker machine's
replacement; their intervals are excluded from its stall. The loss of both copies overlapped the
restoration after the worker's power loss.

## Defects observed at these commits

1. **Bulk transfers leave the link idle.** KV was restored at 9.5 Mbit/s at first and about 6 on
   average, while the survivor sent 23 of its 40 Mbit/s. Weights reached an idle worker at 12 Mbit/s.
   An untested guess is that round-trip jitter exceeds the pacer's 2 ms delay target. The first
   estimate of 330 s for the restoration was wrong, because the rate fell.
2. **Healthy links are suspected of losing steps:** 57 times in the four minutes without one worker,
   and once with no fault at all. Every worker stall above 230 ms coincided with such a suspicion.
3. **Status misleads during transitions.** After a takeover, it reports `shard 0 has no live copy`
   and `/health` is 503 for up to 0.4 s. At the first start it reports `no coordinator is active`
   while the coordinator waits for workers. After the full power loss it was `healthy` 9 s before
   the last stream resumed.
4. **A log node with an empty directory suggested `--trust-directory`** while the only node with data
   was stopped.

## Second check (commit 2dbb0d8)

The set-up, recorder and checks were the same, on 20 new virtual machines. This time every fault hit
one 27-minute run with 200 unshared contexts of 7,000 to 8,192 tokens, and each began in the state
`healthy`. Nothing was rerun. The machines differ between the checks, so small differences mean little.

**No token was wrong or lost. Restoration is much faster and no link was falsely suspected. The rate
is still below its target: 16.2 tokens/s in one healthy interval and 14.3 in another.**

| Promise | Result |
|---|---|
| P1 | Held. All 2,334,662 tokens of 6,402 sessions, and their text, equal the reference. The comparison detected a token altered as a control |
| P2 | Held. None of 200 stored positions read before a resume was below the tokens received. All 5,309 streamed sessions replayed identically |
| P3 | Held: at most 217 ms. The goal of 200 ms was met in 5 of 8 cases; one interval without a fault had a gap of 207 ms |
| P4 | No violation, on the same indirect evidence |
| P5 | Held. Without a shard, streams paused after 1 s; without a quorum, after 2 s. Without a quorum or a coordinator, refusals began after 5 to 6 s |
| Takeover within 2 s | Held in three full partitions. Missed if only the workers were unreachable |
| Log leader fault within 1.5 s | Held: 0.62 to 1.09 s in five faults |
| Streams and access | Held. A chunk arrived at least every 1.09 s, and only the gateways' power loss broke connections. Keys were isolated. 218 deleted sessions stayed deleted, and a cancelled one stayed cancelled |

| Fault | Stall | Recovery |
|---|---|---|
| Worker frozen for 5 s, twice | 194, 217 ms | Healthy 3, 2 s after the fault's end |
| Worker partitioned for 6 s, twice | 201, 215 ms | 4, 3 s |
| Worker drained and added again | 196 ms | 2 s |
| Worker killed, and restarted after 5 s | 176 ms | 19 s from its restart |
| Worker power loss | 186 ms | 36 s from its restart |
| Worker machine replaced | 196 ms | 205 s from its start: kernels 14 s, then weights (101 s) and KV (191 s) together |
| Active coordinator partitioned, three times | 1.81, 1.73, 1.64 s | Standby elected 0.8, 0.9, 0.8 s after the injection began |
| Active coordinator cut from the workers | 5.27 s | Standby elected after 4.0 s; two requests got 503 |
| Both coordinators lost power for 10 s | 13.2 s | All streaming 3 s after the restart |
| Log leader: two-way, outbound, inbound | 0.77, 0.74, 1.09 s | About 1 s |
| Log leader: power loss, machine replaced | 0.62, 0.75 s | A voter 2 s after its start |
| No quorum: two log nodes partitioned for 13 s | 13.9 s | Healthy 2 s after the repair |
| No quorum: two log nodes lost power | 21.4 s | Stayed paused with one restarted; resumed 3 s after the second |
| Both copies of a shard lost power for 10 s | 48.8 s | Serving 30 s after the restart |
| Both copies of a shard lost their directories | 361 s | Serving 60 s after the restart. Clients started no new turn during the rebuild |
| All 19 servers lost power | 150 s | Serving 37 s after the restart; three quarters streaming 10 s later |

Not repeated: one-way worker partitions, `--trust-directory` and `--force-new-cluster`.

### Link suspicions and TCP

No link was suspected, even while a worker was absent or loading for three minutes. Each worker's TCP
counters were sampled every 0.1 s. In the first 21 minutes, which contain every injection,
retransmission timeouts on established connections occurred only during injected faults. Each worker
also sent tail loss probes in 38 to 91 of the samples. The first check has no such counters, so the
cause of its suspicions remains unproven. Healthy workers were still suspected briefly, mostly the
same one.

### Defects observed at this commit

1. **Cached weights were not synced.** Power losses 7 to 10 minutes after the download left two to
   seven damaged blobs on a worker. They were detected, but fetching them took most of the 30 and 37 s
   above. Commit b5de19d addresses this; it was not checked on these machines.
2. **After the full power loss, about 50 sessions recomputed their whole context,** although every
   checkpointed block was read. By the code, a session without a full block of its own was admitted
   before the adopted blocks were labelled. Commit ae4c43f addresses this; it was not checked here either.
3. **A coordinator that is cut from the workers only** refuses sessions with `shard 0 has no live copy`
   until the standby takes over.
4. **Status still misleads.** It was `healthy` for 293 s while sessions waited for their KV. At the
   first start it reports `no coordinator is active` while the coordinator waits for workers.
5. **Rejected requests make a disconnected session generate.** It advanced by about ten tokens after
   a resume beyond its position and a reused `Idempotency-Key`, which both got 400.

## Third check (commit 5af46fe)

This commit contains the fixes b5de19d, ae4c43f and 62e531b. The set-up, recorder and checks were the
same, on 20 new virtual machines. Five faults hit one run with 200 unshared long contexts, in the four
minutes after prefill. Each began in the state `healthy`, and nothing was rerun.

**No token was wrong or lost, and the stall after a full power loss fell from 150 s to 27.5 s. The
rate is still below its target: 17.5 and 16.6 tokens/s in two healthy intervals.**

| Promise | Result |
|---|---|
| P1 | Held. All 765,877 tokens of 2,339 sessions, and their text, equal the reference. The comparison detected a token altered as a control |
| P2 | Held. None of 200 stored positions read before a resume was below the tokens received. All 1,889 streamed sessions replayed identically |
| P3 | Held: at most 207 ms. The goal of 200 ms was met in 2 of 3 cases |
| P4 | No violation, on the same indirect evidence |
| P5 | Held, but exercised only by the full power loss: 200 streams paused at the correct position, and one request got 503 `redundancy_exhausted` with `Retry-After` |
| Takeover within 2 s | Held narrowly: the stall was 1.93 s, and a follow-up turn's first token took 1.99 s |
| Streams and access | Held. A chunk arrived at least every 1.03 s, and only the full power loss broke connections. Keys were isolated. 90 deleted sessions stayed deleted, and a cancelled one stayed cancelled |

| Fault | Stall | Recovery |
|---|---|---|
| Worker frozen for 5 s | 185 ms | Healthy 2 s after the fault's end |
| Worker partitioned for 6 s | 156 ms | 3 s |
| Worker power loss | 207 ms | 21 s from its restart (second check: 36 s) |
| Active coordinator partitioned for 6 s | 1.93 s | Standby elected 0.9 s after the injection began |
| All 19 servers lost power for 10 to 12 s | 27.5 s | Serving 8 s after the restart; all 200 streaming after 16 s |

- **No blob was damaged** in the 13 worker power losses, 5 to 7 minutes after the download.
- **There is no sign that a session recomputed its whole context.** In the 36 s after the full restart,
  27,281 tokens missed the prefix cache (second check: 392,000). Checkpoints hold only full blocks, and
  a rough estimate from the record attributes about 31,000 tokens to partial blocks and new turns.
  The metric is a total, so this is an inference.
- Two defects of the second check remain. The state was `healthy` 4.5 s before the last stream
  resumed, and a disconnected session advanced from position 25 to 42 with only rejected requests.

The other faults were not repeated, including a coordinator that is cut from the workers only.

On three more machines, `python -m tests.simulation.scenarios FIRST COUNT stream` passed all seeds from
0 to 9,999, with 8,559,283 tokens in 116,998 simulated seconds.

## Fourth check (commit b71ae2b)

Since the third check, steps moved into a child process of the coordinator, and takeover, token
records, KV checks and streaming were rewritten. The set-up, recorder and checks were the same, except
that the caps began after prefill. All faults hit one 20-minute run with 200 unshared long contexts.
Each began in the state `healthy`, and none was repeated. From the coordinator faults on, three more
clients streamed Responses and `n=3` completions, and resumed at random.

**No token was wrong or lost, and no worker fault stalled a stream for more than 200 ms. A frozen
group process exceeded the 2 s takeover bound. The healthy rate was 18.9 and 17.7 tokens/s in two
intervals, still below the target of about 20.**

| Promise | Result |
|---|---|
| P1 | Held. All 3,651,181 tokens of 9,356 sessions, and their text, equal the reference. The comparison detected a token altered as a control |
| P2 | Held. None of 293 stored positions read before a resume was below the tokens received. All 8,184 streamed sessions replayed identically |
| P3 | Held: 151 to 200 ms in nine cases. One interval without a fault had a gap of 190 ms. Follow-up turns' first tokens took up to 0.40 s |
| P4 | No violation, on the same indirect evidence |
| P5 | Held. Without a shard, streams paused and refusals began after 1 s; without a quorum, after 2 and 5 s |
| Takeover within 2 s | Held in five faults, and missed with a frozen group process. No connection broke |
| Log leader fault within 1.5 s | Held in two faults |
| Streams and access | Held. A chunk arrived at least every 1.05 s, and only gateways' power losses broke connections. Keys were isolated, and 237 deleted sessions stayed deleted |
| Responses and `n` | Held. Sequence numbers and positions were contiguous through 279 resume attempts, and all 66,000 tokens equal the reference |

| Fault | Stall | Recovery |
|---|---|---|
| Worker frozen for 5 s, partitioned for 6 s | 176, 200 ms | Healthy 3, 5 s after the fault's end |
| Worker's outbound, inbound traffic dropped | 152, 165 ms | 4 s |
| One direction between two workers dropped | 151 ms | 2 s |
| Worker power loss | 157 ms | 15 s from its restart |
| Worker partitioned for 20 s, and evicted | 184 ms | 11 s |
| Worker drained and added again | 175 ms | 3 s |
| Worker machine replaced | 197 ms | 201 s from its start; 14.5 tokens/s from the loss until then |
| Active coordinator: partition, freeze, power loss | 1.30, 1.34, 1.45 s | |
| Active coordinator cut from the workers | 1.71 s | No request was refused (second check: 5.27 s, two refusals) |
| Group process killed | 1.30 s | The standby took over |
| Group process frozen | 4.23 s | The coordinator resigned after its 3 s silence timeout |
| Log leader: partition, freeze | 0.76, 0.71 s | |
| No quorum for 13 s | 14.0 s | |
| Gateway power loss | 12.8 s | The recorder's read timeout is 12 s of it. All 93 streams resumed |
| Both copies of a shard lost power for 10 s | 23.1 s | Serving 5 s after the restart |
| All 19 servers lost power for about 10 s | 28.1 s | Serving 11 s after the first restart |

The state now stays `degraded` until the last session's KV is rebuilt. Not checked: several groups,
the erasure of a drained worker's KV, and `background`, `store` and `previous_response_id`.

### Deployment from the cluster file, and 30 minutes without a fault

Twenty more machines followed [deployment.md](../docs/deployment.md), with two cores each (coordinators:
three). They have no systemd, so the unit was not tested. The page had two defects at this commit:

1. The command without systemd left `/opt/splitserve/bin` off `PATH`. Log nodes missed the bundled
   etcd, tried to download it, and exited.
2. `credentials create` failed because the build machine could not resolve the log hosts. Its error
   names `--host`, which worked; the page did not.

`splitserve bench --workload long-context --seed 73 --duration 1800` then found no violation. The caps
began 166 s into the measured period, so the rates are slightly too high for capped links.

| Figure | Result |
|---|---|
| Evictions, refusals, pauses | 0 |
| Token gap: median, 99th percentile, maximum | 57, 96, 234 ms |
| Rate | Median 16.8 tokens/s per session; 3,394 in total |
| Steps that overran the emulated step time | 7.65% |
| Suspicions | 37 of workers and 1 of a link; 268 of 698,215 steps were repeated |
| Compared with the reference | The first 24 minutes: 4,895,986 of 6,164,406 tokens, all equal |

| Resident MB, child processes included | Start | 20 minutes | End |
|---|--:|--:|--:|
| Worker | 919 to 1,028 | 920 to 1,028 | 920 to 1,028 |
| Coordinator: active, standby | 321, 190 | 328, 191 | 329, 191 |
| Gateway | 111 to 113 | 113 to 115 | 113 to 115 |
| Log node | 142 to 148 | 304 to 310 | 385 to 388 |

etcd still grew by 8 MB per minute. No session had reached the retention of an hour, so this run does
not show that its memory levels off.

### Simulation and log size

`python -m tests.simulation.scenarios FIRST COUNT stream` passed all seeds from 0 to 9,999, with
9,442,106 tokens in 118,166 simulated seconds. `python -m benchmarks.token_log` ran once on eight cores:

| Figure, with 47,002 sessions in the log | Result |
|---|---|
| Database | 736 MB; 748 MB at the end |
| Election, three times | 0.73, 0.72, 0.73 s |
| Loading 200 sessions by id | 0.33, 0.17, 0.16 s |
| Loading 1,000 sessions by tag | 0.65, 0.43, 0.36 s |
| Commit at full load | Median 12 ms; 99th percentile 22 to 39 ms |
| Longest commit with the etcd leader paused, killed | 676, 588 ms |
| A killed member's rejoin | 5.9 to 6.2 s |

## Fifth check (commit ebc32c6)

This commit adds chained steps, more sampling fields, per-role credentials and a standby that prefetches
sessions. The machine sizes were the same, but the MTU was 1,500 bytes instead of 60,000, and the
network's stated minimum round trip was 4 ms. Each node ran from the cluster file with its own role's
credentials. Prefill took 102 s, and the caps began after it. All faults hit one 20-minute run with 200
unshared long contexts, and none was repeated.

During the faults, about 45% of the turns used a random subset of the penalties, `min_p`, `logit_bias`
(up to 1,024 ids) and `logprobs` (up to 20 alternatives). A fifth of the turns dropped their connection
once, and returned on the other gateway after 0.25 s. Those gaps are not counted as stalls; they took up
to 0.5 s, also in worker faults.

**No token or log probability was wrong or lost. Six of ten worker faults missed the 200 ms goal, by up
to 51 ms, and healthy links are suspected again. The healthy rate was 19.5 tokens/s in two intervals of
45 and 60 s, and 18.7 in 25 s with the new fields and the disconnections.**

| Promise | Result |
|---|---|
| P1 | Held. All 4,090,846 tokens of 10,417 sessions, their text and 767,687 log probability entries (one CRC-32 each) equal the reference. 3,883 sessions used a new field. The comparison detected a token and an entry altered as controls |
| P2 | Held. None of 1,799 stored positions read before a resume was below the tokens received. All 9,153 streamed sessions replayed identically, log probabilities included |
| P3 | Held: at most 251 ms, and no refusal. Follow-up turns' first tokens took up to 0.40 s |
| P4 | No violation, on the same indirect evidence |
| P5 | Held. Without a shard, streams paused after 1 s and refusals began 2 s later; without a quorum, after 2 and 5 s |
| Takeover within 2 s | Held in five faults, and missed with a frozen group process. No connection broke and no request was refused |
| Log leader fault within 1.5 s | Held in three faults |
| Streams and access | Held. A chunk arrived at least every 1.01 s, and only gateways' power losses broke connections. Keys were isolated, and 253 deleted sessions stayed deleted |

| Fault | Stall | Recovery |
|---|---|---|
| Last worker frozen for 5 s; first worker partitioned for 6 s | 208, 213 ms | Healthy 2, 5 s after the fault's end |
| Worker's outbound, inbound traffic dropped | 231, 177 ms | 4 s |
| One direction between two workers dropped | 183 ms | 1 s |
| All traffic from the last shard to the first dropped | 112 ms | The state stayed `healthy` |
| First worker killed; last worker's power loss | 174, 225 ms | 15, 13 s from the restart |
| Last worker cut from the coordinators only for 20 s, and evicted | 207 ms | 8 s |
| First worker's machine replaced | 251 ms, at a link suspicion during the restoration | 233 s from its start; 16.2 tokens/s meanwhile |
| Active coordinator: partition, freeze, power loss | 1.51, 1.49, 1.54 s | |
| Active coordinator cut from the workers | 1.71 s | |
| Group process killed, frozen | 1.53, 2.73 s | The silence timeout is now 1.5 s |
| Log leader: partition, freeze, power loss | 0.71, 0.70, 0.75 s | |
| No quorum for 13 s | 13.8 s | |
| Gateway power loss | 12.9 s | The recorder's read timeout is 12 s of it |
| Both copies of the last shard lost power for 10 s | 21.6 s | Serving 5 s after the restart |
| All 19 servers lost power for about 10 s | 27.2 s | Serving 9 s after the restart |

Not checked: several groups, draining, Responses and `n`, a reconnection to a full group, the refusal of
another role's certificate, and 30 minutes without a fault.

### Defects observed at this commit

1. **Links without an injected fault were suspected of losing steps 32 times in 22 minutes** (fourth
   check: once in 30). Each made the state `degraded` for about 0.5 s. Outside any fault they coincided
   with gaps of up to 245 ms, and with one of 388 ms just as all 200 first turns and the caps began. The
   cause is unknown, and both the code and the MTU changed.
   - Three occurred during prefill, without caps or chained steps.
   - In two minutes with five of them, no worker had a TCP retransmission timeout or a fast retransmit.
   - A 100 Hz UDP probe on the same link was over 25 ms late before only two of nine. Its one-way delays
     include clock offsets, so this is weak evidence against the network.
2. **A frozen group process still exceeds the 2 s takeover bound,** although its stall fell from 4.23 s.

### Simulation

At commit bb48753, shortly before this one, 800 new seeds passed with `stream`, and 70 with each of the
five policies. The latter also ended with no step, cursor or held capacity left. They showed that first
workers kept the token ids of chained steps after the sessions had expired, which commit 8da7900 addresses.

## Sixth check (commit e3a3ee8)

The only source change is that RPC sockets use Reno instead of BBR, which `ss` confirmed on every worker.
The set-up and the mixed load were the fifth check's, on new machines with a stated minimum round trip of
3 ms. The load ran for 13 minutes, including 104 s of prefill. No fault was repeated.

**No token or log probability was wrong or lost. False link suspicions fell from 1.5 to 0.3 per minute.
Five of eight worker faults missed the 200 ms goal, by up to 61 ms. The healthy minute's 17.9 tokens/s
missed the workload's minimum of 18.** The mixed load gave 18.0 in 25 s before the faults, and 19.8 in
30 s after them. These three intervals had no suspicion and no gap above 124 ms. BBR did not run on these
machines, so no difference from the fifth check can be attributed to Reno alone.

| Promise | Result |
|---|---|
| P1 | Held. All 2,223,889 tokens of 5,832 sessions, their text and 437,394 log probability entries equal the reference. 2,200 sessions used the additional sampling fields |
| P2 | Held. None of 1,169 stored positions was below the tokens received. All 5,091 streamed sessions replayed identically |
| P3 | Held: at most 261 ms, and no refusal. Follow-up turns' first tokens took up to 0.42 s, and deliberate reconnections 0.52 s |
| P4 | No violation, on the same indirect evidence |
| P5 | Held. Without a shard, streams paused after 1 s and refusals began 2 s later; without a quorum, after 2 and 5 s |
| Takeover within 2 s | Held in six faults, and **missed again with a frozen group process** |
| Log leader fault within 1.5 s | Held in three faults |
| Streams and access | Held. A chunk arrived at least every 1.01 s, and only gateways' power losses broke connections. Keys were isolated, and 148 deleted sessions stayed deleted |

| Fault | Stall |
|---|---|
| Worker frozen for 5 s, partitioned for 6 s, killed, powered off | 210, 212, 186, 195 ms |
| Worker's outbound, inbound traffic dropped; one direction between two workers | 261, 235, 196 ms |
| Worker partitioned for 20 s, and evicted | 247 ms |
| Active coordinator: partition, kill, freeze, power loss, cut from the workers | 1.70, 1.54, 1.53, 1.38, 1.83 s |
| Group process killed, frozen | 1.47, 3.03 s |
| Log leader: partition, freeze, power loss | 0.75, 0.73, 0.59 s |
| No quorum for 13 s | 13.8 s |
| Gateway power loss, including the recorder's read timeout of 12 s | 13.0 s |
| Both copies of a shard, and all 19 servers, lost power for about 10 s | 21.5, 26.7 s |

Four links without an injected fault were suspected, for about 0.5 s each: during prefill, during another
worker's partition, during a KV rebuild, and 9 s after a takeover. So BBR was not the only cause. Running,
reachable workers were suspected of answering late 21 times, 16 of them during prefill or a KV rebuild.

Not checked: a replaced machine, the cut from the last shard to the first, a worker cut from the
coordinators only, and everything that the fifth check omitted.
