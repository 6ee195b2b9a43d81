# Independent check on separate machines

The [earlier checks on separate machines](separate-machines.md) predate rings, the quorum journal and the hot
standby. This one ran commit 408421c once, with a checker written independently of the source.

**No token was wrong, repeated, skipped or lost** among 7,153,166 tokens of 27,763 sessions. **One stall on the
ring exceeded the 10 s limit: 37 s.** Several stall targets of the pairs were missed. Less than half of the
schedule ran, so each row has one or two observations instead of three.

## Set-up

Twenty AMD EPYC virtual machines, connected by tunnels with an MTU of 1500. Their speeds varied: CPU steal was
between 0 and 20%. The model was `synthetic:roverlake` with its disk rates, and contexts had 7,000 to 8,100 tokens.

| | A: pairs | B: ring |
|---|---|---|
| Servers | 12 workers with 4 cores; machines 0 and 1 have 8 | 6 workers with 7 cores |
| Other roles | Coordinator, gateway and log node on 0 and 1; log node on 2 | Log on 0, 2, 4; coordinators on 1, 3; gateways on 5, 0 |
| Clients, on their own machine | 200 | 160 |
| Link cap | 40 Mbit/s after the prefill, except on machines 0 and 1 | None |
| Median round trip under load, per machine | 1.7 to 2.7 ms; 2.4 to 3.9 ms with the cap | 1.6 to 2.1 ms; 4.2 ms on machine 0 |
| Healthy tokens/s, median / slowest client | 25.7 / 25.3; 17.3 / 16.1 with the cap | 15.9 / 15.7 |
| Longest token gap in those 20 to 45 s | 120 ms; 251 ms with the cap | 123 ms |
| Tokens compared | 5,201,171 | 1,686,052, and 265,943 around the upgrade |

Half of the clients use `splitserve.client`. The others use raw HTTP and reconnect after 2.5 s of silence.

## Promises

The checker detected all 16 defects that were seeded into its own record.

| Promise | Check | Result |
|---|---|---|
| No wrong, repeated or skipped token | Tokens, texts and positions against `splitserve reference` | Held |
| Delivered tokens survive | Stored positions before resuming and at the end; 24,979 sessions replayed | Held |
| One worker's fault stalls for at most 10 s | Longest token gap per fault | Exceeded once; see Findings |
| Fencing | Indirectly: tokens, and epochs that never decrease or have two coordinators | Held |
| No refusal within the redundancy | Two probes a second, without retries | Held |
| Deleted sessions and those of another key are unreadable | 1,201 and 1,198 reads | Held |
| Sessions of 0.1.0 survive the upgrade | 24 open sessions through the migration from etcd, then the change to a ring | Held; they continued within 42 s and 19 s |

## Stalls of the pairs

A stall is the longest token gap that starts between 2 s before a fault and the next fault, so it includes the
recovery and noise. Healthy gaps reached 251 ms (293 ms in ten minutes between faults), so this set-up cannot
resolve the targets of 150 and 200 ms. `*` marks a fault that began while the status was not `healthy`.
Reconnections of raw clients are excluded: they took up to 3.4 s after a silent gateway, and 0.7 s after a killed one.

| Fault | Target, ms | Stalls, ms | Result |
|---|---|---|---|
| Log node killed | 200 | 92, 183 | Met |
| Log node frozen | 200 | 117, 217 | Missed; that gap began before the fault |
| Log node, SIGTERM | 150 | 129, 211 | Missed |
| Coordinator killed | 300 | 227, 271 | Met |
| Coordinator frozen | 600 | 488, 483 | Met |
| Coordinator, SIGTERM | 150 | 225, 231 | Missed |
| Coordinator, SIGUSR1 | 300 | 286\*, 266 | Met |
| Scheduler killed | 300 | 223, 250 | Met |
| Scheduler frozen | 600 | 497, 507\* | Met |
| Gateway killed | 300 | 231, 348 | Missed |
| Gateway frozen | 1,000 | 664, 667 | Met |
| Gateway, SIGTERM | 150 | 251\* | Missed |
| Worker killed | 200 | 211 | Missed; that gap began 22 s later |
| Worker, silent power loss | 200 | 191 | Met |
| Worker frozen | 200 | 257, 262 | Missed; both gaps began after it resumed |
| Worker, SIGTERM | 150 | 236 | Missed |
| Machine with all roles, power loss | 600 | 669, 663 | Missed |
| Machine with all roles, silent power loss | 600 | 706\* | Missed |
| Machine with all roles, partitioned | 600 | 683\* | Missed |
| Worker and log node, partitioned | 200 | 172\* | Met |
| Worker and log node, disk at 20 IOPS | 200 | 188 | Met |
| Worker and log node, full disk | 200 | 159 | Met |
| 1% loss on all server links | 10,000 | 291 | 14.1 tokens/s misses the target of 18 |
| 20% loss on one worker | 10,000 | 251 | 16.7 tokens/s |

## Stalls of the ring

During the first six rows only the 80 raw clients decoded, because the other clients' prefill had not finished.

| Fault | Stall, s |
|---|---|
| Power loss of 2 (log) | 4.5\* |
| Silent power loss of 1 (active coordinator) | 3.5 |
| Power loss of 3 (active coordinator) | 3.8\* |
| Silent power loss of 0 (log, gateway) | 4.4\* |
| Power loss of 5 (gateway) | **32.8\*; 37.0 with a reconnection** |
| Power loss of 4 (log), restarted with an empty disk | 3.9\* |
| Clocks wrong by -10 h to +14 h; clocks corrected | 0.17; 0.20\* |
| Power loss of 1 (active coordinator) with wrong clocks | 4.0\* |
| Power loss of 2, restarted with an old disk | 3.2\* |
| Flipped bits in 587 files of the running machine 2 | 0.37\*; the log was `damaged` after 3 s, and repaired 13 s later |

## Findings

All are open at 408421c. [A later analysis](failure-during-rejoin.md) has the causes of 1 and 3.

1. **The 37 s stall.** Worker 0 needed 34 s from its restart to listening, and rejoined in the second in which its
   neighbour 5 lost power. Two adjacent workers were therefore unavailable, which the schedule did not intend.
   Open sessions paused at the right position, but no probe was refused. As a single fault this violates the 10 s
   limit; as a fault beyond the redundancy it lacks the promised refusal.
2. **Slow worker start after a power loss:** those 34 s, and 23 s for worker 5. Both exceed the eviction timeout of
   15 s. The cause was not measured.
3. **Slow first tokens on the ring.** After the six power losses, 54 requests waited more than 10 s for their first
   token, the longest at least 292 s. The cause was not measured.
4. **The ring does not converge on uneven machines.** In eight minutes without a fault it logged 267 routes, and
   11 times a worker that lagged behind its KV. The status was often `degraded`.
5. **Repeated takeovers at the first start.** A's coordinators deposed each other four times in 6 s while the
   workers were provisioned. The deposed one logged six `TaskGroup ... is shutting down` tracebacks from
   `WorkerClient.handle_message`. There was no other traceback, and no unexpected exit.

## Not covered

- Scheduled but not run, on both: every intended fault beyond the redundancy, and so the refusals there.
- On A: the remaining repetitions, added delay, loss on the coordinator's machine, and a 20 s partition.
- On B: packet loss, slow and full disks, partitions, lost quorum, restarts with flipped bits, drains, SIGTERM,
  a handover, a full log, and backup and restore.
- Not scheduled: corrupted frames, a slow or miscomputing device, one-way partitions, spares, several groups,
  scheduler nodes, `--store etcd` after the upgrade, the systemd unit, erasure from files, client isolation, HTTPS,
  30 healthy minutes, and real models.
