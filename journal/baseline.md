# The baseline

The tag `baseline` is commit `9273736d47c2682bee5f4fee4bcc7409bc10ac7e`, the first that ran
the whole main job. Later work is measured against it.

## Method

An external black-box driver started `cluster up` with default settings, applied a workload over HTTP,
and compared every token with `splitserve reference`. [docs/performance.md](../docs/performance.md)
describes the workloads. Each run had a new seed. All hosts were shared 32-vCPU virtual machines.

## Figures

AMD EPYC of family 26, one run each. No token was wrong.

| Workload | Worst stall | Median tokens/s | Evictions | Verdict |
|---|--:|--:|--:|---|
| Smoke | 152 ms | 18.3 | 1, the kill | Passed |
| Steady | 87 ms | 21.5 | 0 | Passed |
| Main | 177 ms | 16.9 | 1, the kill | **Failed** the limit of 18 tokens/s |
| Outage | 77 s, reported as a pause | 13.9 | 2 | Passed |

Minutes after the main run, that host had 7% stolen time, and 17% later
([token-time.md](token-time.md)). The main workload was therefore compared on another host, of family
25, alternating with commit 59055a5. That commit adds the adaptive pipeline depth, stricter hedging, KV
checkpoints and integrity checks. These are all six runs, in order:

| Commit | Time that vCPUs waited for the host | Worst stall | Median tokens/s | Slowest 1% | After the kill | Verdict |
|---|--:|--:|--:|--:|--:|---|
| baseline | 2,295 s | 328 ms | 12.3 | 8.2 | 12.3 | Failed the rate |
| 59055a5 | 877 s | 219 ms | 16.3 | 13.3 | 16.6 | Failed the rate |
| baseline | 524 s | 269 ms | 16.1 | 13.5 | 13.7 | Failed the rate |
| 59055a5 | 138 s | 176 ms | 20.8 | 17.4 | 17.2 | Passed |
| baseline | 5 s | 169 ms | 19.9 | 15.6 | 15.3 | Passed |
| 59055a5 | 22 s | 178 ms | 19.9 | 16.9 | 16.8 | Passed |

A run lasts about 430 s, or 13,800 vCPU-seconds. **The baseline passed the main workload only in the one
run of four whose host was uncontended.** Contention fell during the series, which favours the second
commit of each pair, so only the last pair is comparable. It shows no gain in the median, 10% with a
worker down, and 12% more CPU time per token.

The steady workload, alternating with commit 2dbb0d8 on an uncontended host of family 25. The later
changes neither gain nor lose while every worker is healthy:

| Commit | Median tokens/s, three runs | Worst stall, ms |
|---|---|---|
| baseline | 22.24, 22.44, 22.38 | 83, 81, 83 |
| 2dbb0d8 | 22.46, 22.49, 22.47 | 87, 80, 77 |

## After the work on the token path

The steady workload, alternating with 011e0df on a host of family 25. [token-time.md](token-time.md) has
each change's own gain; part of it is a more exact emulation. CPU time per token fell by about 3%.

| Commit | Median tokens/s | Worst stall, ms | Stolen time, % |
|---|---|---|---|
| baseline | 22.05, 22.29, 22.00 | 88, 404, 90 | 0.1, 0.1, 0.3 |
| 011e0df | 24.52, **23.09**, 24.67 | 82, 137, 87 | 0.0, 1.0, 0.1 |

The second run missed the required 24 tokens/s.

By mistake, one reboot run at 7710ba4 shared its pinned cores with a second full cluster, and then with
that cluster's token check. Its worst stall was **303 ms** against a limit of 300, with the driver itself
up to 241 ms late, and restoration took 19.6 and 213 s. The figures in the docs are from a second run.

The main workload, alternating with 7710ba4 on a host of family 25, with under 0.1% stolen time:

| Commit | Median tokens/s | Slowest 1% | After the kill | Worst stall, ms |
|---|---|---|---|---|
| baseline | 19.8, 19.9, 19.6 | 15.5, 15.7, 14.8 | 15.5, 15.6, 14.8 | 154, 186, 153 |
| 7710ba4 | 22.5, 22.5, 22.7 | 18.9, 19.0, 18.8 | 18.9, 18.9, 18.8 | 154, 157, 144 |
