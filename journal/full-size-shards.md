# Reloading 7 GB shards under load

The `roverlake` profile divides sizes and link rates by 25, so it cannot show whether hashing, page
faults or the transfer of a real shard stall streams. This run of commit 87cbdcb used unscaled weights.

**No stream stalled for more than 176 ms, and all 2,182,332 tokens equal the reference. An empty disk
was restored in 122 and 162 s (goal: 190 s). A restart with its disk took 43 s, and misses the
required 30 s. The healthy rate, 19 to 22 tokens/s, misses the required 24.** No code was changed.

## Method

- `synthetic:full-size` in six shards with two copies. Each of twelve workers had a virtual machine
  with 4 cores and 16 GiB, and `--memory 8000000000 --threads 2 --step-time 0.225,0.004,0.002`.
  Three log nodes (2 cores), one coordinator (8), one gateway (3) and the client (8) had their own.
  AMD EPYC, mutual TLS. Only the weights are unscaled: KV and activations are those of `roverlake`.
- After the cold start, the network capped every machine at 1,000 Mbit/s each way. Traffic crossed
  user-space tunnels, in which one plain TCP connection reached only 438 to 751 Mbit/s, **so the
  reload did not saturate the cap**. The machines' speeds vary, and each figure is one observation.
- Median ICMP round trips were 1.4 to 4.1 ms, typically 2.5, both with and without load.
- Two runs of `splitserve bench --url URL --model synthetic:full-size --workload long-context --seed 41`
  had 200 sessions for 290 and 250 s, the second with `--token-offset 1`. `--check` compared the tokens.
- Each fault sent SIGKILL to a worker with 14 layers (7.0 GB), and restarted it after 10 s. Meanwhile,
  its directory was deleted, or the page cache was dropped as a reboot would. Compiled kernels stayed.
- A stall is the longest gap between two tokens of any stream. The rejoin lasts from 1 s before
  `/status` is healthy until 4 s after. Rates are medians per session.

## Results

| | With its disk | With its disk (a) | Empty disk | Empty disk (b) |
|---|--:|--:|--:|--:|
| Stall at the fault, ms | 137 | 154 | 150 | 154 |
| Stall during the reload, ms | 121 | | 176 | 165 |
| Stall at the rejoin, ms | 106 | | 130 | 77 |
| Tokens/s while the worker was down | 17.8 | | 18.7 | 18.5 |
| Tokens/s during the reload | 18.2 | | 18.7 | 18.4 |
| From the restart until healthy, s | 43 | 40 | 122 | 162 |
| Weight transfer rate | 170 MB/s | 185 MB/s | 460 Mbit/s | 350 Mbit/s |

(a) The last turns started as this fault began, so its reload had little load.
(b) The last turns started 5 s before the rejoin, which had about three quarters of the load.

Intervals without a fault had stalls of 111 to 145 ms. The two longest stalls during a reload coincide
with suspicions of a serving worker or its links. A follow-up turn's first token took at most 0.44 s.
The coordinator supplied the weights, because a serving copy refuses to. KV was complete 9 to 24 s
after each restart, so the weights determined the restoration time.

The cold start, without caps, took 258 s: 28 s until placement, with kernel compilation, and 230 s in
which the coordinator sent 40.9 GB. At 1,000 Mbit/s, that transfer would need at least 327 s. The
prefill of 200 contexts took 107 s.

| Role | Peak resident memory, MB | Cores, healthy | The whole machine, with tunnels |
|---|--:|--:|--:|
| Worker | 8,244 (13 layers: 7,734) | 0.6 to 1.3 | 0.8 to 1.6 |
| Coordinator | 846 | 0.6 to 0.8 | 0.8 to 1.1 |
| Log node | 249 | 0.2; leader 0.4 | 0.3 to 0.7 |
| Gateway | 130 | 0.2 | 0.4 to 0.6 |

A worker used 0.7 cores while downloading, and 1.5 while loading from its disk. For the last 7 s of
full load, during a reload, every worker was pinned to two cores: the rate went from 18.7 to 18.6.
The tunnels could still use the other two.

## A token's time

Three healthy intervals had 21.0, 22.0 and 19.3 tokens/s. The 45 ms of the best one divide as follows,
by calculation and not by a trace: 34 ms that the profile requires, 9 ms for seven hops of half a round
trip, and 3 ms for all else. Real compute overran the emulated time in 2.3% and 4.7% of the two runs'
steps. The busiest worker used twice the CPU time of the least busy one, with as many layers.

## Why the reload is below the link rate

Two idle machines, capped as above, ran the transfer code alone with alternating variants. A second
connection measured the round trip of 4 KiB requests, whose idle median was 6 ms.

| Variant | Mbit/s over 3 s | Mbit/s over 6 s | Median round trip, ms |
|---|---|---|---|
| Default pacer | 368, 229, 235 | 406, 388, 372 | 5 to 7 |
| `TARGET_DELAY_S` of 4 ms instead of 2 | 193, 523, 228 | 529, 468, 484 | 6 to 8 |
| `_RATE_HISTORY_S` of 100 ms instead of 20 | | 208, 227, 241 | 6 to 7 |
| A fixed window of 2 MiB | 664, 448, 417 | | 8 to 25 |

Plain TCP gave 438, 751, 464 and 447 Mbit/s over 4 s. The first guess, that the pacer wastes half of
the link, was therefore wrong: the tunnels are the main limit. A 4 ms target gained a quarter in the
longer trials, but lost in two of the shorter ones. It was not adopted, because it permits twice the
queue on a saturated link, and its cost to tokens was not measured.

## Why the restart with a disk is slow

The cause is not proven. In both restarts, resident memory grew at 650 MB/s for the first 2 GB, and
then at 160 MB/s while the worker still used 1.5 cores. So it was not waiting for the disk, and the
same code took three times the CPU time per byte. The likely cause is page faults on memory that the
hypervisor had reclaimed.

A load touches new pages twice, in the page cache and in the buffer. Dropping each blob's page cache
after reading it (`POSIX_FADV_DONTNEED`) was tried on another virtual machine (rough, busy host). Loading
4 GiB took 6.1, 6.7 and 7.2 s with it, and 15.1, 5.6 and 6.4 s without. That shows no consistent gain,
so it was not adopted.

## Defects observed

1. **Healthy workers and links are often suspected.** The coordinator logged 92 suspicions in twelve
   minutes with four faults. Ten were of links that "lose steps". A typical one lasts 0.5 s, during
   which `/status` is `degraded`. At most 0.3% of a run's steps were repeated.
2. **A worker that is downloading shows as `suspect` instead of `loading`,** for up to 9 s at a time,
   mostly while it also fetches KV.
