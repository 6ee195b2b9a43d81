# Bit-exact kernels

## Problem

A step may run twice, on any copy of a shard and in any batch, so a row's output must have the same
bits whatever the batch, chunking, layer split, block placement, thread count or CPU. NumPy's
matmul, `exp` and `sin` do not have that property. The kernels must also fit inside the `roverlake`
profile's emulated step time on two threads.

## Decision

Every output element is one fixed sequence of IEEE 754 operations on 16-lane vectors. LLVM splits
the vectors over narrower registers, and tile sizes differ by CPU, but neither changes the sequence.

| Op | What fixes the bits |
|---|---|
| Matmul | A lane is an output. Each output is one chain of fused multiply-adds in column order. |
| Quantized matmul | Exact integer dot products of 32 columns, scaled and added in column order. |
| Attention | A lane is a position modulo 16. The online softmax checks for a rescale at fixed positions. A fixed tree merges the lanes. Block tables are expanded to 16-token groups first, so the block size has no effect. |
| RoPE | Frequencies come from `decimal`. Sines and cosines are a float64 Taylor series. |
| Sampling | Probabilities are 30-bit integers, so sums are exact. Top-k and top-p are logit thresholds found by bisection, and keep ties. One SplitMix64 value, keyed by seed and position, indexes the cumulative weights, so no logarithm is needed. |

Fused multiply-add is used on every target. An x86 CPU without it gets the same bits from the C
library, slowly. The tests compare generic, AVX2 and AVX-512 code on one host. ARM is untested.

[attention.md](attention.md) and [quantized-matmul.md](quantized-matmul.md) describe the present
kernels. The rest of this page is about the first attention kernel, which made three passes.

## Roofline

All figures on this page are rough (busy host) unless noted: a 32-vCPU AMD EPYC (family 26,
AVX-512) virtual machine. Microbenchmarks gave, for one thread, 199 GFLOP/s, 1.4 ns per vector of
the quintic `exp2`, and 27 GB/s of sequential reads; 24 threads read 232 GB/s.

A row at position 8,000 reads 128 kB of KV per layer, in scattered 4 kB pieces, or 1.8 MB per
14-layer shard. Twelve workers that each run 25 such rows per 5.2 ms need 103 GB/s. The floor for
25 rows on two threads is 0.8 ms at the sequential rate, and one worker takes 2.8 ms. A row whose
KV is cached costs about a quarter of one whose KV is not, so the scattered reads dominate decode.

```sh
python -m benchmarks.kernels --first-layer 66 --contexts 200 --threads 2 --processes 12 --paced \
    12x1@8000 25x1@8000 25x3@8000 1x64@7000
```

Last shard, with the output head and sampling; median (p99) in ms, one run each:

| Step | Emulated time | 1 worker | 6 workers | 12 workers | 12 workers, an earlier run |
|---|--:|--:|--:|--:|--:|
| 12 rows | 4.1 | 1.3 (1.7) | 1.8 (2.7) | 1.8 (3.1) | 2.7 (5.3) |
| 25 rows | 5.2 | 2.8 (3.9) | 3.6 (6.2) | 4.3 (6.6) | 5.7 (11.0) |
| 25 × 3 rows | 9.4 | 3.5 (5.4) | 5.1 (6.6) | 5.9 (8.8) | 7.9 (14.9) |
| 64-row prefill chunk | 8.3 | 2.0 (2.4) | 2.7 (3.7) | 2.8 (3.8) | 3.6 (5.5) |

The 25-row step has little or no margin when all twelve workers run it without a pause.

An older CPU misses the emulated times. On an idle 32-vCPU EPYC of family 25, the first version
took 4.2–5.3, 8.3–10.4, 13.6–15.4 and 8.2–8.6 ms with twelve workers (medians of three runs). That
prompted the AVX2 changes below; the final version was not measured there.

The whole 80-layer model on one thread takes 1.5 ms for one row at position 7,500, and 55 ms for
256 rows at position 3,500.

## Options tried

Variants took turns on one thread; medians of nine rounds, in ms. Differences below about 10% are
noise.

| Variant | 25 rows | 25 × 3 rows | 64-row chunk | Kept |
|---|--:|--:|--:|---|
| First version: 256-token chunks, prefetch 512 tokens ahead, huge pages | 5.6 | 10.6 | 5.8 | |
| No prefetch | 14.2 | 18.8 | 5.4 | no |
| No huge pages | 6.9 | 11.3 | 5.7 | no |
| Prefetch 1,024 tokens ahead | 5.7 | 10.7 | 6.0 | no |
| Prefetch into L2 only | 6.2 | 10.6 | 5.0 | no |
| Non-temporal prefetch | 6.1 | 10.3 | 4.8 | no |
| Prefetch during the `exp2` pass instead | 6.7 | 11.7 | 5.5 | no |
| Prefetch in address order, over all passes | 5.8 | 10.5 | 5.0 | no |
| One extra prefetch six blocks ahead, for the TLB | 6.4 | 10.9 | 5.1 | no |
| 512-token chunks | 5.2 | 9.1 | 4.6 | yes |

The guess that bursts of prefetches stall the core was wrong: spreading them gained nothing. The
gain of 512-token chunks did not show in a later two-thread comparison, and 1,024 was no better.

With AVX2 code on the same host, each change on top of the previous one, in ms of CPU time:

| Variant | 25 rows | 25 × 3 rows | 64-row chunk |
|---|--:|--:|--:|
| First version | 8.0 | 14.7 | 9.4 |
| Value slices of two elements instead of four | 8.4 | 17.7 | 10.5 |
| Cubic instead of quintic `exp2` for the attention weights | 6.2 | 13.7 | 8.7 |
| Both, with 512-token chunks | 7.1 | 12.3 | 7.4 |

With four-element slices, 26 of the 74 instructions of the AVX2 value loop accessed the stack. The
narrower slices were kept for that reason, although their gain did not show through the noise.

The cubic has a relative error of 7.5e-5, against 1.1e-7 for the quintic and 4.9e-4 for the float16
values that it weights. The attention test's tolerance was widened to that bound. The tolerance of
the comparison with Hugging Face transformers is unchanged. SwiGLU and sampling use the quintic.
