# The promises on a ring of seven shared machines

The [earlier checks](separate-machines.md) predate rings, the quorum journal and the hot standby. This one
covers them together, on machines that share all roles, so that one fault hits several roles.

**In four runs with faults, none of 6,291,638 tokens was wrong, repeated, skipped or lost. The worst stall after a
fault of one machine was 4.2 s. Damage on one worker's disk followed by its neighbour's failure stalled sessions for
16.9 s, and for 2.3 s [after the fixes](#repetition-after-the-fixes), which repaired the damage in between.**

## Method

Seven virtual machines with 8 cores each ran one worker of a `--workers 7` ring, with mutual TLS. Machines 0, 2
and 4 also ran a log node, 1 and 3 a coordinator, and 5 and 0 a gateway. The model, step time, memory and disk
cap were those of `roverlake`. The links were tunnels with a round trip of at least 2 ms, and **had no
40 Mbit/s cap**, so recovery was faster than the profile allows. Speeds vary between such machines. A power
loss dropped unsynced writes, and a silent one also sent no resets.

An eighth machine ran 200 clients with unshared contexts of about 7,000 tokens. Each cycled through six
seeded requests for 150 to 750 tokens, and resumed on the other gateway after an error or 2.5 s of silence. Short
requests tested admission. The recorder and the checker use only HTTP and `splitserve reference`.

| Promise | Check |
|---|---|
| P1 | Every token equals the reference, and every chunk's position equals the count received |
| P2 | Every resume joins exactly, and every accepted session is read again at the end |
| P3 | No gap between tokens exceeds 10 s after one machine's fault; no process exits or logs a traceback |
| P4 | Only indirectly: P1 after pauses and partitions, and no decrease of the epoch |
| P5 | Refusals have a documented code and occur only beyond the redundancy; pauses report the right position |

The checker detected each defect that was seeded into a record: a changed, a missing and a repeated token, a
silent end, an 11 s gap and a truncated stored session.

## Results

Each figure is the worst gap between two tokens of any session, in seconds, from one trial. An outage lasted 5 s
unless stated. Faults followed a fixed schedule, so several began while the state was still `degraded`.

| Fault | e74a368 | bfc3a22 |
|---|--:|--:|
| None | 0.25 | 0.36 |
| Silent power loss of 6 | 2.01 | |
| Silent power loss of 1 (the active coordinator; in the second run, the standby) | 2.71 | 2.30 |
| Power loss of 2 (in the second run, it returned with an old log directory) | 2.34 | 2.07 |
| Power loss of 3, the active coordinator (silent in the first run) | 2.85 | 2.55 |
| Power loss of 4 (silent; in the second run, for 2 s, with resets and an empty disk) | 2.50 | 2.11 |
| Power loss of 5 | 3.07 | |
| Power loss of 0 (silent for 18 s; in the second run, for 5 s with all clocks wrong) | 3.15 | 3.27 |
| Isolation of the active coordinator's machine, 8 s | 3.00 | |
| One-way partition of 2, 8 s | 2.77 | |
| Cut link between 4 and 5, 12 s | 3.11 | |
| Pause of the active coordinator's machine | 3.16 | |
| 5% packet loss on 0, 15 s | 0.73 | |
| 20% packet loss on the active coordinator's machine, 15 s | 3.88 | |
| Disk of 2 at 20 operations/s and 4 MiB/s, 20 s | 0.59 | |
| Full disk on 4, 20 s (its log node reported no failed write) | 0.52 | |
| Clocks wrong by -10 h to +14 h, 15 s | 0.19 | |
| 50 flipped bits in each file of 2 | 0.59 | |
| Power loss of 2 for 2 s, with more flipped bits | 3.05 | |
| **Beyond the redundancy** | | |
| Partition of three machines from four, 12 s | 13.8 | 14.9 |
| Power loss of 5 and 6, a primary and its backup, 12 s | 35.0 | 31.1 |
| Power loss of all, 4 s | 30.3 | 25.0 |
| 20 flipped bits in each file of 5, then power loss of 6 for 20 s | | 16.9 |
| Tokens checked | 1,823,803 | 1,122,337 |
| Sessions read again | 5,270 | 3,424 |

The first run's power losses of single intact machines and of all, its partitions of one machine or link and
its pause happened while some contexts still waited for prefill. The second run prefilled all contexts first, and
had 19.5 tokens/s per session without a fault. In the first run, placeholders replaced the llguidance and
regex packages, which these requests do not use, and the admission probe waited for its previous request.

## Anomalies

| Observation | Outcome |
|---|---|
| Jitter made healthy workers suspect every few seconds, and moved layers away and back | Fixed. The second run stayed `healthy` in its 14 s before the first fault |
| After the power loss of all, workers with 687 MB of memory read up to 940 MB, in 12 s | At most 629 MB in 8.3 s at bfc3a22, but 842 MB in 10.8 s at 807faa8, so still open |
| Torn writes of a power loss were reported as disk damage | Changed before the second run |
| A damaged lease file made a worker refuse its own cluster for 15 s | Fixed by a checksum. At 807faa8, a worker with damaged files accepted the coordinator after 0.2 s |
| Damaged backups were found only when read: the state was `healthy` between such findings | Resending the damaged weights caused the 16.9 s stall. Fixed; see below |
| Of 200 simultaneous new contexts, the last got its first token after 603 s while the others decoded | P3 excludes prefill. Without decoding, all took about 170 s. See below |

Not checked: garbled frames, six or twelve workers, and the 200 ms goal, which applies to pairs.

## Repetition after the fixes

The method was the same. All contexts were prefilled before the first fault.

| Fault | cc08d00 | 807faa8 |
|---|--:|--:|
| Power loss of 0 | 2.97 | |
| Power loss of 0, with all clocks wrong | 3.18 | 2.97 |
| Silent power loss of 1, the active coordinator | 2.58 | 2.46 |
| Power loss of 2 (at 807faa8, for 2 s and with 50 flipped bits in each file) | 2.18 | 2.04 |
| Power loss of 3, the active coordinator | 2.50 | 2.50 |
| Silent power loss of 4 | 2.25 | 2.08 |
| Power loss of 5 | 2.95 | 3.15 |
| Silent power loss of 6 | 2.36 | |
| Pause of the active coordinator's machine | | 2.48 |
| 5% packet loss on 0, 15 s | 0.91 | |
| 20% packet loss on the active coordinator's machine, 15 s | 2.97 | 4.20 |
| Clocks wrong by -10 h to +14 h | 0.66 | 0.33 |
| 50 flipped bits in each file of 2 | 0.86 | |
| 20 flipped bits in each file of 5 | | 0.65 |
| Power loss of 6 for 20 s, 55 s after those flips | | 2.29 |
| Power loss of all, 4 s (beyond the redundancy) | | 30.6 |
| Tokens checked | 1,665,837 | 1,679,661 |
| Sessions read again | 4,918 | 5,237 |

No request was refused, so these runs did not exercise P5's error codes. The state was `healthy` 23 to 28 s after
the start of each 5 s power loss.

Flipped bits on a running machine made the state `degraded` within 4 s, and it was `healthy` again after 32 and 34 s.
One poll read `healthy` between the log node's repair and the worker's first finding. `healthy` does not mean that
every file is intact: worker 5 found more damaged weights after the power loss of all. The likely cause is that the
disk's copy of a layer in memory is verified only after its eviction.

### A burst of 200 long prompts

All clients sent their first request at once, and each sent a follow-up when its answer ended. A follow-up shares
all but 30 prompt tokens with the first request. The figures cover the requests sent before the last context got its
first token. The first column includes faults. The second is from a separate ring with 5 cores per machine, whose
920,353 tokens also equalled the reference.

| | e74a368 | cc08d00 | 807faa8 |
|---|--:|--:|--:|
| First token of a new context, median / worst, s | 131 / 603 | 127 / 262 | 125 / 274 |
| First token of a follow-up, median / worst, s | 0.2 / 116 | 119 / 244 | 133 / 256 |
| First token of a 34-token probe, median / worst, s | 0.1 / 33 | 0.1 / 0.6 | 0.1 / 0.8 |
| Follow-ups sent | 1,841 | 184 | 185 |

The drop from 603 s is not evidence of a faster prefill, because the later runs decoded far less meanwhile: **nearly
every follow-up waits until the burst ends.** [prefill-order.md](prefill-order.md) has the fix. It first looked like a regression, but the early follow-ups
at e74a368 waited too, and were all released together after 133 s, just after the first power loss.

The prefill queue's priority is the arrival time plus `PREFILL_AGING_S` (2 ms) per pending token. A request therefore
passes a prompt of 7,000 tokens only if it arrives within 14 s of it, which matches the records. The probes repeat one
cached prompt, which probably leaves so few rows that they bypass the queue. A new short prompt was not tried.

## A real model on six workers

SmolLM2-135M-Instruct ran on a local ring of six (`cluster up --workers 6 --threads 1`). The openai SDK streamed six
completions of 120 tokens at temperature 0.7, and each worker in turn was killed after the 20th token. All 720 tokens
equalled the reference's. The host had other load, so the stalls of 0.3 to 1.0 s are no measurement.
